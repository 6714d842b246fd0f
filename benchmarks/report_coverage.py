"""How often the report's 95% intervals contain the true gain of a simulated pilot.

    python -m benchmarks.report_coverage --pilots 100 --first-seed 1000 [--wical CLONE]

A pilot runs real site models, the kernel and the report's summaries in one process. Its true gain
is the mean over its sites of their MAE on a later day without the blend, minus that with it. A site
without a label above 0 gets the best constant as its count without a blend. The pilot then switches
to `fedproto`. Pilots differ in their generator, size, labels and occupancy.
"""

import argparse
import concurrent.futures
import copy
import functools
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.accuracy import day_fleets, wical
from protoblend.aggregation import PreparedRound
from protoblend.control.state.commands import FEATURE_LEVEL_0_4_0
from protoblend.control.state.outcomes import OutcomeHistory
from protoblend.protocol.rounds import RoundRecord
from protoblend.protocol.scores import NO_BLEND
from protoblend.protocol.uploads import SCORES_TAG
from protoblend.reporting.report.builder import build_report
from protoblend.reporting.report.recorder import summarize_round
from protoblend.simulation.fleets.scenarios import GENERATORS
from protoblend.simulation.fleets.schedules import SCHEDULES, draw_day
from protoblend.site.encoder import create_encoder
from protoblend.site.model import SiteModel
from tests.support.site_tables import create_table

# The shares of sites with each labelling of `draw_labels`.
LABEL_MIXES = {
    "deployment": {"none": 0.5, "empty": 0.1, "visit": 0.15, "counter": 0.25},
    "few": {"scattered": 0.35, "visit": 0.35, "counter": 0.3},
    "staged": {"none": 0.4, "scattered": 0.2, "staged": 0.4},
    "labelled": {"visit": 0.1, "staged": 0.2, "counter": 0.7},
    "mixed": {"none": 0.3, "scattered": 0.15, "visit": 0.15, "staged": 0.1, "counter": 0.3},
}
_SITE_COUNTS = 24, 40, 60
_ROW_SECONDS, _PERIOD_LENGTH = 30.0, 10
_DAY_ROW_COUNT = 720
_LATE_SAMPLE_COUNT = 100
_SCHEDULES = {"bus": "bus", "classroom": "classroom", "hotel_room": "hotel"}


class Interval(NamedTuple):
    gain: float
    margin: float
    true_gain: float

    @property
    def is_covering(self):
        """False for a missing interval."""
        return bool(abs(self.gain - self.true_gain) <= self.margin)


class PilotResult(NamedTuple):
    source: str
    label_mix: str
    # The estimate for all sites, and the gain of those that measure it.
    estimate: Interval
    measured: Interval
    verdict: str
    # After the door counters' sites have got more labels, which hardly changes a gain.
    trend: str
    # After the switch to `fedproto`.
    switched: Interval
    switched_trend: str


def draw_counts(rng, room, pattern, row_count):
    """Return the true counts of consecutive rows."""
    if pattern == "days":
        schedule = SCHEDULES[_SCHEDULES.get(room.tags["room_type"], "shop")]
        days = [draw_day(rng, schedule, room.capacity, 30) for _ in range(row_count // 720 + 2)]
        return np.concatenate(days)[rng.integers(720) :][:row_count]
    period_count = -(-row_count // _PERIOD_LENGTH)
    counts = rng.integers(1, room.capacity + 1, period_count) * (rng.random(period_count) > 0.25)
    return np.repeat(counts, _PERIOD_LENGTH)[:row_count]


def draw_labels(rng, room, pattern, labelling):
    """Return labels and their times."""
    step_seconds = _ROW_SECONDS
    if labelling == "none":
        labels = np.zeros(0, np.int64)
    elif labelling == "empty":
        labels = np.zeros(rng.integers(10, 60), np.int64)
    elif labelling == "scattered":
        labels, step_seconds = (
            rng.choice(draw_counts(rng, room, pattern, 720), rng.integers(3, 25)),
            900,
        )
    elif labelling == "staged":
        labels = np.repeat(np.arange(room.capacity + 1), rng.integers(5, 15))
    elif labelling == "visit":
        day = draw_counts(rng, room, pattern, 720)
        labels = day[rng.choice(np.flatnonzero(day)) :][: rng.integers(10, 45)]
    else:
        labels = draw_counts(rng, room, pattern, rng.integers(500, 1500))
    return labels, step_seconds * np.arange(len(labels))


def list_rooms(source, rng, seed, site_count, clone_directory):
    if source != day_fleets.RECORDED_SOURCE:
        return day_fleets.generate_rooms(source, site_count, seed)
    # Three sites replay each link, each in another order of the days.
    return [
        day_fleets.Room(
            f"{name}-{link}-{copy_index}",
            {"room_type": name, "hardware": "esp32"},
            capacity,
            functools.partial(day_fleets._replay_rows, recording[rng.permutation(wical.DAY_COUNT)]),
        )
        for name, capacity in wical.ROOM_CAPACITIES.items()
        for link, recording in enumerate(wical.split_links(clone_directory, name))
        for copy_index in range(3)
    ]


class PilotSite:
    def __init__(self, rng, room, pattern, labelling):
        self.tags = room.tags
        labels, times = draw_labels(rng, room, pattern, labelling)
        history, self._counts = (draw_counts(rng, room, pattern, _DAY_ROW_COUNT) for _ in range(2))
        self._rows = room.draw_rows(rng, self._counts, 2)
        self.model = SiteModel(create_encoder(self._rows.shape[1]))
        self._late_samples = None
        if len(labels):
            samples = room.draw_rows(rng, labels, 0), labels, times
            stop = len(labels) - _LATE_SAMPLE_COUNT * (labelling == "counter")
            self.model.add_samples(*(column[:stop] for column in samples))
            self._late_samples = (
                [column[stop:] for column in samples] if stop < len(labels) else None
            )
        self.model.add_unlabelled_rows(room.draw_rows(rng, history, 1))
        self._has_occupied_label = labels.any()

    def add_late_samples(self):
        if self._late_samples:
            self.model.add_samples(*self._late_samples)

    def build_upload(self):
        """A site needs several uploads to score itself."""
        upload = self.model.build_upload(self.tags)
        return upload if self.model._scoring.data is None else self.build_upload()

    def measure_gain(self):
        if self.model.build_upload(self.tags).tags[SCORES_TAG] == NO_BLEND:
            return 0.0
        alone_error = np.abs(self._counts - np.median(self._counts)).mean()
        if self._has_occupied_label:
            alone_error = self._measure_error("shadow")
        return alone_error - self._measure_error("sharing")

    def _measure_error(self, mode):
        model = copy.copy(self.model)
        model.mode = mode
        return np.abs(model.estimate_counts(self._rows).counts - self._counts).mean()


class Pilot:
    def __init__(self, sites):
        self._sites, self._history, self._table = sites, OutcomeHistory(), None
        self._round = 0
        self._uploads = [site.model.build_upload(site.tags) for site in sites]

    def run_round(self, strategy):
        """Deliver the blends of the last uploads, and summarize the uploads that follow."""
        # A blend that hardly differs from the last one waits for six rounds.
        self._round += 6
        uploads = {f"site-{index:04}": upload for index, upload in enumerate(self._uploads)}
        prepared = PreparedRound(
            RoundRecord(round=self._round, strategy=strategy), uploads, "0" * 64
        )
        for site, blend in zip(self._sites, prepared.compute_blends(list(uploads)), strict=True):
            site.model.apply_blend(blend)
        self._uploads = [site.build_upload() for site in self._sites]
        previous, self._table = self._table, create_table(self._uploads, self._round)
        command = summarize_round(
            self._table, 600.0 * self._round, FEATURE_LEVEL_0_4_0, previous or self._table
        )
        self._history.add_round(command.period, command.shortlists)
        return build_report(self._history.list_periods(), command.shortlists, 0).fleet

    def add_late_samples(self):
        for site in self._sites:
            site.add_late_samples()

    def compare_intervals(self, fleet):
        """Return the intervals of the estimate and of the measured gain."""
        gains = np.array([site.measure_gain() for site in self._sites])
        is_measured = ~np.isnan(self._table.summaries["gain"])
        latest = fleet.history[-1]
        values = (
            (fleet.estimated_gain, fleet.estimated_gain_margin, gains.mean()),
            (
                latest.gain,
                latest.gain_margin,
                gains[is_measured].mean() if is_measured.any() else None,
            ),
        )
        return [Interval(*np.array(item, float).tolist()) for item in values]


def create_pilot(source, label_mix, seed, site_count, clone_directory=None):
    rng = np.random.default_rng(seed)
    rooms = list_rooms(source, rng, seed, site_count, clone_directory)
    names, shares = zip(*LABEL_MIXES[label_mix].items(), strict=True)
    indices = np.searchsorted(np.cumsum(shares), (rng.permutation(len(rooms)) + 0.5) / len(rooms))
    pattern = rng.choice(["periods", "days"])
    return Pilot(
        [PilotSite(rng, room, pattern, names[i]) for room, i in zip(rooms, indices, strict=True)]
    )


def run_pilot(source, label_mix, seed, site_count, clone_directory=None):
    pilot = create_pilot(source, label_mix, seed, site_count, clone_directory)
    fleet = pilot.run_round("peer")
    estimate, measured = pilot.compare_intervals(fleet)
    pilot.add_late_samples()
    trend = pilot.run_round("peer").trend
    switched_fleet = pilot.run_round("fedproto")
    switched = pilot.compare_intervals(switched_fleet)[0]
    return PilotResult(
        source, label_mix, estimate, measured, fleet.verdict, trend, switched, switched_fleet.trend
    )


def print_results(name, results):
    def describe(intervals):
        gains, margins, true_gains = np.array(intervals).T
        return (
            f"{sum(item.is_covering for item in intervals)} of {np.isfinite(margins).sum()} "
            f"(gain {np.nanmean(gains):.2f} ± {np.nanmedian(margins):.2f}, "
            f"true {true_gains[np.isfinite(margins)].mean():.2f})"
        )

    wrong_count = sum(
        item.verdict == ("hurting" if item.estimate.true_gain > 0 else "helping")
        for item in results
    )
    harmed = [item for item in results if item.switched.true_gain < item.estimate.true_gain - 0.2]
    print(
        f"{name}, {len(results)} pilots:\n"
        f"  covered: estimate {describe([item.estimate for item in results])}, "
        f"measured {describe([item.measured for item in results])}, "
        f"under fedproto {describe([item.switched for item in results])}\n"
        f"  verdicts: {sum(item.verdict == 'helping' for item in results)} helping, "
        f"{wrong_count} with the wrong sign; false trends: "
        f"{sum(item.trend in ('improving', 'worsening') for item in results)}; fedproto costs over "
        f"0.2 in {len(harmed)}, and the trend is worsening in "
        f"{sum(item.switched_trend == 'worsening' for item in harmed)} of them"
    )


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pilots", type=int, default=100)
    parser.add_argument("--first-seed", type=int, default=1000)
    parser.add_argument("--processes", type=int, default=3)
    parser.add_argument("--wical", type=Path, help="A clone of Wi-CaL, in place of the generators.")
    options = parser.parse_args()
    sources = [day_fleets.RECORDED_SOURCE] if options.wical else list(GENERATORS)
    cases = [
        (
            sources[seed % len(sources)],
            list(LABEL_MIXES)[seed % len(LABEL_MIXES)],
            seed,
            _SITE_COUNTS[seed // 15 % len(_SITE_COUNTS)],
            options.wical,
        )
        for seed in range(options.first_seed, options.first_seed + options.pilots)
    ]
    with concurrent.futures.ProcessPoolExecutor(options.processes) as executor:
        results = list(executor.map(run_pilot, *zip(*cases, strict=True)))
    for field in ("source", "label_mix"):
        for value in dict.fromkeys(getattr(item, field) for item in results):
            print_results(value, [item for item in results if getattr(item, field) == value])
    print_results("All", results)


if __name__ == "__main__":
    main()
