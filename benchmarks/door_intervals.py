"""Measures the label errors that a door counter's interval totals give in simulated rooms.

Each policy says how much of an interval with passages gets the interval's closing count.
"""

import argparse

import numpy as np

from protoblend.site.labels import select_samples

DAY_COUNT, ROW_SECONDS = 30, 10
# The labelled seconds at the end of an interval, from its length and its number of passages.
POLICIES = {
    "whole": lambda seconds, passage_count: seconds,
    "fifth": lambda seconds, passage_count: seconds / 5,
    "60 s": lambda seconds, passage_count: min(seconds / 5, 60),
    "1/5n": lambda seconds, passage_count: seconds / 5 / passage_count,
    "both": lambda seconds, passage_count: min(seconds / 5 / passage_count, 60),
    "none": lambda seconds, passage_count: 0,
}


def draw_visits(room, generator):
    """Return the seconds of one day's entries and exits."""
    if room == "meeting":
        starts = 3600 * generator.choice(np.arange(8, 18), 5, replace=False)
        starts = np.repeat(starts, generator.integers(2, 13, 5))
        return starts + generator.normal([[0], [3300]], 150, (2, len(starts)))
    visit_count, mean_seconds = {"office": (25, 5400), "shop": (300, 600)}[room]
    entries = generator.uniform(8 * 3600, 18 * 3600, visit_count)
    return np.array([entries, entries + generator.exponential(mean_seconds, visit_count)])


def measure_policies(room, interval_seconds, generator):
    """Yield each policy's label MAE and samples a day, among the samples that are not both 0."""
    visits = np.hstack([86400 * day + draw_visits(room, generator) for day in range(DAY_COUNT)])
    entries, exits = np.sort(visits)
    times = np.arange(ROW_SECONDS / 2, 86400 * DAY_COUNT, ROW_SECONDS)
    ends = (times // interval_seconds + 1) * interval_seconds
    counts, labels = (entries.searchsorted(x) - exits.searchsorted(x) for x in (times, ends))
    passages = np.sort(visits, axis=None)
    passage_counts = passages.searchsorted(ends) - passages.searchsorted(ends - interval_seconds)
    for get_seconds in POLICIES.values():
        seconds = np.vectorize(get_seconds, [float])(interval_seconds, passage_counts.clip(1))
        is_labelled = (passage_counts == 0) | (ends - times < seconds)
        indices = np.flatnonzero(is_labelled & (labels <= 20))
        indices = indices[select_samples(times[indices], labels[indices], indices < 0)]
        indices = indices[(labels + counts)[indices] > 0]
        errors = np.abs(labels - counts)[indices]
        yield f"{errors.sum() / max(len(errors), 1):.2f} ({len(errors) / DAY_COUNT:.0f})"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seed", type=int, default=0)
    generator = np.random.default_rng(parser.parse_args().seed)
    print("| Room | Minutes |", " | ".join(POLICIES), "|")
    for room in "meeting", "office", "shop":
        for minutes in 1, 5, 15, 60:
            cells = measure_policies(room, 60 * minutes, generator)
            print(f"| {room} | {minutes} |", " | ".join(cells), "|")


if __name__ == "__main__":
    main()
