"""Fleets made from the Wi-CaL recordings.

H. Choi, M. Fujimoto, T. Matsui, S. Misaki and K. Yasumoto recorded and labelled the data: "Wi-CaL:
WiFi Sensing and Machine Learning Based Device-Free Crowd Counting and Localization", IEEE Access,
2022. It has no licence, so it is read from a clone of narajinx/Wi-CaL-WiFi-Crowd-Estimation.
"""

import dataclasses
import functools
import itertools
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

import numpy as np

from protoblend.evaluation.sources import MemoryFleet, SiteData, SiteInfo

ROOM_CAPACITIES = {"small": 5, "medium": 10}
DAY_COUNT = 3
LINK_COUNT = 4
ROW_SECONDS = 6.0
_RUN_LENGTH = 8
# The least frequent count keeps at least this share of its rows.
_MIN_ROW_SHARE = 0.15
_DAY_PART = 0.45
_GAIN_CHANGE_DB = 2.0
_EMPTY_SHARE = 0.9


class Labelling(NamedTuple):
    """`label_count` rows, consecutive within each of `class_share` of the room's counts."""

    label_count: int
    # 0 stands for the empty room alone.
    class_share: float = 0.6
    # Whether those are the lowest counts, instead of random ones.
    is_low: bool = False


DONOR_LABELLING = Labelling(300, 1.0)
LABELLINGS = {
    "0": Labelling(0),
    "30 empty": Labelling(30, 0.0),
    "3": Labelling(3),
    "10": Labelling(10),
    "30": Labelling(30),
    "100 all": Labelling(100, 1.0),
}


class Case(NamedTuple):
    """One column of the report: a split, and its targets' labels or its room."""

    split: str
    name: str


# Harder variants of `links`. See `_create_stress_fleets`.
STRESS_SPLITS = ("rooms", "gain", "empty")
CASES = (
    *(Case("links", name) for name in LABELLINGS),
    *(Case("days", name) for name in ("0", "10", "30", "100 all")),
    *(Case("paper", room) for room in ROOM_CAPACITIES),
    *(Case(split, name) for split in STRESS_SPLITS for name in ("0", "30")),
)


@functools.cache
def load_room(clone_directory: Path, room: str) -> np.ndarray:
    """Return the room's recordings as `[day, count, row, feature]`, with rows in time order."""
    directory = clone_directory / "datasets" / f"{room}-room"
    return np.array(
        [
            [
                np.loadtxt(
                    directory / f"sess{day + 1}" / f"P={count}.csv", np.float32, delimiter=","
                )
                for count in range(ROOM_CAPACITIES[room] + 1)
            ]
            for day in range(DAY_COUNT)
        ]
    )


def split_links(clone_directory: Path, room: str) -> list[np.ndarray]:
    """Return the room's recordings for each link."""
    return np.split(load_room(clone_directory, room), LINK_COUNT, axis=-1)


def create_fleets(clone_directory: Path, case: Case, seed: int) -> Iterator[MemoryFleet]:
    """Yield a fleet for each choice of days and targets. Only targets have test rows."""
    if case.split == "paper":
        for day in range(DAY_COUNT):
            yield _create_paper_fleet(clone_directory, case.name, day, seed)
        return
    if case.split in STRESS_SPLITS:
        yield from _create_stress_fleets(clone_directory, case, seed)
        return
    if case.split == "links":
        choices = itertools.product(range(DAY_COUNT - 1), range(LINK_COUNT))
    else:
        choices = itertools.product([0], range(DAY_COUNT))
    for day, target_index in choices:
        sites = []
        for room_index, room in enumerate(ROOM_CAPACITIES):
            if case.split == "links":
                parts = [link[day : day + 2] for link in split_links(clone_directory, room)]
            else:
                days = load_room(clone_directory, room)
                size = int(_DAY_PART * days.shape[2])
                parts = [(rows[:, :size], rows[:, -size:]) for rows in days]
            for index, (train, test) in enumerate(parts):
                rng = np.random.default_rng([seed, day, target_index, room_index, index])
                is_target = index == target_index
                labelling = LABELLINGS[case.name] if is_target else DONOR_LABELLING
                site = _create_site(f"{room}-{index}", train, test, labelling, rng)
                sites.append(site if is_target else _remove_test_rows(site))
        yield index_test_rows(sites)


def _create_stress_fleets(clone_directory: Path, case: Case, seed: int) -> Iterator[MemoryFleet]:
    """Change the fleets of `links`.

    `rooms`: a target's only peers are the other room's links, and all have the same room type.
    `gain`: a target's test rows are 2 dB stronger or weaker.
    `empty`: 90% of a target's test rows show the empty room, which it has not labelled.
    """
    fleets = create_fleets(clone_directory, Case("links", case.name), seed)
    for index, fleet in enumerate(fleets):
        donors = [site for site in fleet.sites if not len(site.test_labels)]
        targets = [site for site in fleet.sites if len(site.test_labels)]
        if case.split == "rooms":
            for target in targets:
                peers = [site for site in donors if site.tags != target.tags]
                tags = target.tags
                yield index_test_rows([dataclasses.replace(s, tags=tags) for s in (target, *peers)])
            continue
        if case.split == "gain":
            gain = np.float32(10 ** ((-1) ** (index + seed) * _GAIN_CHANGE_DB / 20))
            targets = [
                dataclasses.replace(s, test_features=gain * s.test_features) for s in targets
            ]
        else:
            day, link = divmod(index, LINK_COUNT)
            for target_index, site in enumerate(targets):
                days = split_links(clone_directory, site.info.room_type)[link]
                empty_rows = np.concatenate(np.delete(days, day, axis=0)[:, 0])
                targets[target_index] = _fill_with_empty_rows(site, empty_rows)
        yield index_test_rows([*targets, *donors])


def _fill_with_empty_rows(site: SiteData, empty_rows: np.ndarray) -> SiteData:
    """Spread runs of the site's first occupied test rows evenly among `empty_rows`."""
    count = round(len(empty_rows) * (1 - _EMPTY_SHARE) / _EMPTY_SHARE)
    occupied = np.flatnonzero(site.test_labels)[:count]
    indices = np.arange(count) // _RUN_LENGTH * _RUN_LENGTH * len(empty_rows) // count
    is_kept = site.train_labels != 0
    return dataclasses.replace(
        site,
        train_features=site.train_features[is_kept],
        train_labels=site.train_labels[is_kept],
        train_times=site.train_times[is_kept],
        test_features=np.insert(empty_rows, indices, site.test_features[occupied], axis=0),
        test_labels=np.insert(np.zeros(len(empty_rows), int), indices, site.test_labels[occupied]),
    )


def _create_paper_fleet(
    clone_directory: Path, target_room: str, test_day: int, seed: int
) -> MemoryFleet:
    sites = []
    for room_index, room in enumerate(ROOM_CAPACITIES):
        days = load_room(clone_directory, room)
        rng = np.random.default_rng([seed, test_day, room_index])
        train = np.delete(days, test_day, axis=0)
        day_indices, labels, row_indices = np.indices(train.shape[:3]).reshape(3, -1)
        site = _create_site(f"{room}-0", train[-1], days[test_day], Labelling(0), rng)
        site = dataclasses.replace(
            site,
            train_features=train.reshape(len(labels), -1),
            train_labels=labels,
            train_times=86400.0 * day_indices + 3600.0 * labels + ROW_SECONDS * row_indices,
            unlabelled_features=None,
        )
        sites.append(site if room == target_room else _remove_test_rows(site))
    return index_test_rows(sites)


def _create_site(
    site_id: str,
    train: np.ndarray,
    test: np.ndarray,
    labelling: Labelling,
    rng: np.random.Generator,
) -> SiteData:
    """`train` and `test` are `[count, row, feature]`. The other `train` rows stay unlabelled."""
    room = site_id.split("-")[0]
    test_labels, test_rows = _draw_runs(rng, *test.shape[:2])
    history_labels, history_rows = _draw_runs(rng, *train.shape[:2])
    labels, rows, times = draw_labelled_rows(rng, *train.shape[:2], labelling)
    is_labelled = np.zeros(train.shape[:2], bool)
    is_labelled[labels, rows] = True
    history = train[history_labels, history_rows][~is_labelled[history_labels, history_rows]]
    return SiteData(
        info=SiteInfo(site_id, len(labels), room, "esp32"),
        tags={"room_type": room, "hardware": "esp32"},
        train_features=train[labels, rows],
        train_labels=labels,
        train_times=times,
        test_features=test[test_labels, test_rows],
        test_labels=test_labels,
        test_row_indices=np.arange(len(test_labels)),
        unlabelled_features=history,
    )


def draw_labelled_rows(
    rng: np.random.Generator, class_count: int, row_count: int, labelling: Labelling
) -> tuple[np.ndarray, np.ndarray, np.ndarray]:
    """Return the labels, the row indices and the times, one count after another."""
    size = round(labelling.class_share * class_count)
    classes = rng.permutation(size if labelling.is_low else class_count)[:size]
    classes = classes if len(classes) else np.zeros(1, int)
    sizes = np.bincount(np.arange(labelling.label_count) % len(classes), minlength=len(classes))
    rows = np.concatenate([rng.integers(row_count - size + 1) + np.arange(size) for size in sizes])
    times = 3600.0 * np.repeat(np.arange(len(classes)), sizes) + ROW_SECONDS * rows
    return np.repeat(classes, sizes), rows, times


def _draw_runs(
    rng: np.random.Generator, class_count: int, row_count: int
) -> tuple[np.ndarray, np.ndarray]:
    """Return labels and row indices: shuffled runs of consecutive rows, with skewed classes."""
    weights = rng.lognormal(0, 0.7, class_count)
    runs = []
    for label, share in enumerate(np.maximum(weights / weights.max(), _MIN_ROW_SHARE)):
        stops = rng.integers(_RUN_LENGTH // 2, _RUN_LENGTH * 3 // 2 + 1, row_count).cumsum()
        class_runs = np.split(np.arange(row_count), stops[stops < row_count])
        indices = rng.permutation(len(class_runs))[: round(share * len(class_runs))]
        runs += [np.stack([np.full(len(class_runs[i]), label), class_runs[i]]) for i in indices]
    labels, rows = np.hstack([runs[index] for index in rng.permutation(len(runs))])
    return labels, rows


def _remove_test_rows(site: SiteData) -> SiteData:
    """Return a site that uploads the same, but is not scored."""
    return dataclasses.replace(
        site,
        test_features=site.test_features[:0],
        test_labels=site.test_labels[:0],
    )


def index_test_rows(sites: list[SiteData]) -> MemoryFleet:
    offsets = itertools.accumulate((len(site.test_labels) for site in sites), initial=0)
    return MemoryFleet(
        [
            dataclasses.replace(site, test_row_indices=offset + np.arange(len(site.test_labels)))
            for site, offset in zip(sites, offsets, strict=False)
        ]
    )
