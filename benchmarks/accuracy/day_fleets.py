"""Fleets whose sites live through whole days.

A target is labelled on one day, counts through a second, gets its blend and is scored on a third.
"""

import dataclasses
import functools
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

import numpy as np

from benchmarks.accuracy import wical
from benchmarks.accuracy.answers import Answers, answer_requests
from protoblend.evaluation.sources import MemoryFleet, SiteData, SiteInfo
from protoblend.simulation.fleets.fleet import ROOM_TYPES, Scenario
from protoblend.simulation.fleets.scenarios import GENERATORS
from protoblend.simulation.fleets.schedules import ROWS_PER_HOUR, SCHEDULES, draw_day, draw_schedule

RECORDED_SOURCE = "wical"
SOURCES = (RECORDED_SOURCE, *GENERATORS)
# With `random`, every site has another schedule on each day.
SCHEDULE_NAMES = (*SCHEDULES, "random")
LABELLINGS = {
    "0": wical.Labelling(0),
    "3": wical.Labelling(3),
    "10": wical.Labelling(10),
    "30": wical.Labelling(30),
    "30 low": wical.Labelling(30, 0.45, is_low=True),
    "100": wical.Labelling(100, 1.0),
    "300": wical.DONOR_LABELLING,
    "4 answers": Answers([4]),
    "4 late answers": Answers([0, 4]),
    "10 answers": Answers([4, 6]),
    "4 random": Answers([4], is_random=True),
}
CONDITIONS = {
    "plain": "nothing unusual",
    "bursts": "2% of every site's rows have three times the noise",
    "gain": "a target's gain changes by 2 dB at a random time of the scored day's first half",
    "small_room": "a target holds up to 2 people, and no labelled site has its room type",
    "unlike": "no other site has a target's room type",
    "other_room": "only sites of other room types are labelled, and they have a target's tag",
    "misspelled": "a target's room type is misspelled",
    "decibels": "every site's features are in decibels",
    "few_features": "every site has only each 7th feature",
    "mixed": "every site's features are 32 random combinations, of either sign",
}
_FEATURE_MAPS = {
    "decibels": lambda rows: 20 * np.log10(np.abs(rows) + 0.01) - 40,
    "few_features": lambda rows: rows[:, ::7],
    "mixed": lambda rows: rows @ np.random.default_rng(0).standard_normal((rows.shape[1], 32), "f"),
}
_BURST_SHARE, _BURST_GAIN = 0.02, 3.0
_GAIN_CHANGE_DB = 2.0
_SMALL_ROOM_CAPACITY = 2
_GENERATED_CAPACITIES = dict(zip(ROOM_TYPES, (20, 20, 5, 10), strict=True))
_GENERATED_SITE_COUNT = 60
_GENERATED_TARGET_COUNT = 4
# The generators' `time` of the three days.
_GENERATED_TIMES = (0.0, 6 / 7, 1.0)
# A site that is not scored needs only enough rows for its upload.
_DONOR_ROWS_PER_HOUR = 50


class DayCase(NamedTuple):
    source: str
    schedule: str
    labelling: str
    condition: str = "plain"
    rows_per_hour: int = ROWS_PER_HOUR


class Room(NamedTuple):
    site_id: str
    tags: dict[str, str]
    capacity: int
    # (rng, labels, day) -> a row for each label. `day` is 0, 1 or 2.
    draw_rows: Callable[[np.random.Generator, np.ndarray, int], np.ndarray]


def create_recorded_fleet(
    clone_directory: Path, case: DayCase, room: str, link: int, test_day: int, seed: int
) -> MemoryFleet:
    """One link of `room` is the target. The other three links of both rooms have 300 labels."""
    rooms = {
        (name, index): link_room
        for name in wical.ROOM_CAPACITIES
        for index, link_room in enumerate(list_recorded_rooms(clone_directory, name, test_day))
    }
    donors = [donor for (_, index), donor in rooms.items() if index != link]
    rng = np.random.default_rng([seed, wical.ROOM_CAPACITIES[room], link, test_day])
    return create_fleet(case, [rooms[room, link]], donors, rng)


def list_recorded_rooms(clone_directory: Path, name: str, test_day: int) -> list[Room]:
    """Return a site for each link of the room `name`."""
    days = np.roll(np.arange(wical.DAY_COUNT), -1 - test_day)
    return [
        Room(
            f"{name}-{index}",
            {"room_type": name, "hardware": "esp32"},
            wical.ROOM_CAPACITIES[name],
            functools.partial(_replay_rows, recording[days]),
        )
        for index, recording in enumerate(wical.split_links(clone_directory, name))
    ]


def create_generated_fleet(case: DayCase, seed: int) -> MemoryFleet:
    """Four sites of one room type, which depends on `seed`, are the targets."""
    rooms = generate_rooms(case.source, _GENERATED_SITE_COUNT, seed)
    room_type = ROOM_TYPES[seed % len(ROOM_TYPES)]
    rooms.sort(key=lambda room: room.tags["room_type"] != room_type)
    targets, donors = rooms[:_GENERATED_TARGET_COUNT], rooms[_GENERATED_TARGET_COUNT:]
    return create_fleet(case, targets, donors, np.random.default_rng(seed))


def generate_rooms(generator: str, site_count: int, seed: int) -> list[Room]:
    def generate_room(site_index: int) -> Room:
        site = GENERATORS[generator](Scenario(site_count, (1, 1), 1), seed, site_index)
        return Room(
            site.site_id,
            site.tags,
            _GENERATED_CAPACITIES[site.room_type],
            lambda rng, labels, day: site.draw_features(labels, _GENERATED_TIMES[day]),
        )

    return [*map(generate_room, range(site_count))]


def create_fleet(
    case: DayCase, targets: list[Room], donors: list[Room], rng: np.random.Generator
) -> MemoryFleet:
    """All sites follow the case's schedule. Only `targets`, which come first, have test rows."""
    room_type = targets[0].tags["room_type"]
    if case.condition in ("unlike", "other_room"):
        donors = [room for room in donors if room.tags["room_type"] != room_type]
    if case.condition == "other_room":
        donors = [_replace_room_type(room, room_type) for room in donors]
    elif case.condition == "misspelled":
        targets = [_replace_room_type(room, room_type + room_type[-1]) for room in targets]
    elif case.condition == "small_room":
        targets = [room._replace(capacity=_SMALL_ROOM_CAPACITY) for room in targets]
        targets = [_replace_room_type(room, "cabin") for room in targets]
    return wical.index_test_rows(
        [
            _create_site(room, case, index < len(targets), site_rng)
            for index, room in enumerate([*targets, *donors])
            for site_rng in rng.spawn(1)
        ]
    )


def _replace_room_type(room: Room, room_type: str) -> Room:
    return room._replace(tags=room.tags | {"room_type": room_type})


def _create_site(room: Room, case: DayCase, is_target: bool, rng: np.random.Generator) -> SiteData:
    # Separate streams give every labelling and condition the same days.
    label_rng, day_rng, condition_rng = rng.spawn(3)
    labelling = LABELLINGS[case.labelling] if is_target else wical.DONOR_LABELLING
    convert_rows = _FEATURE_MAPS.get(case.condition, np.asarray)

    def draw_whole_day(
        day: int, rows_per_hour: int, day_rng=day_rng
    ) -> tuple[np.ndarray, np.ndarray]:
        schedule = SCHEDULES.get(case.schedule) or draw_schedule(day_rng)
        counts = draw_day(day_rng, schedule, room.capacity, rows_per_hour)
        rows = convert_rows(room.draw_rows(day_rng, counts, day))
        if case.condition == "bursts":
            _add_bursts(condition_rng, rows, counts)
        return rows, counts

    history, counts = draw_whole_day(1, case.rows_per_hour if is_target else _DONOR_ROWS_PER_HOUR)
    if isinstance(labelling, Answers):
        days = draw_whole_day(0, case.rows_per_hour, label_rng), (history, counts)
        samples, labels, times = answer_requests(label_rng, labelling, days)
    else:
        labels, _, times = wical.draw_labelled_rows(
            label_rng, room.capacity + 1, labelling.label_count, labelling
        )
        samples = convert_rows(room.draw_rows(label_rng, labels, 0)) if len(labels) else history[:0]
    site = SiteData(
        info=SiteInfo(room.site_id, len(labels), room.tags["room_type"], room.tags["hardware"]),
        tags=room.tags,
        train_features=samples,
        train_labels=labels,
        train_times=times,
        test_features=history[:0],
        test_labels=labels[:0],
        test_row_indices=labels[:0],
        unlabelled_features=history,
    )
    if not is_target:
        return site
    rows, counts = draw_whole_day(2, case.rows_per_hour)
    if case.condition == "gain":
        gain = 10 ** (condition_rng.choice([-1, 1]) * _GAIN_CHANGE_DB / 20)
        rows[condition_rng.integers(len(rows) // 2) :] *= np.float32(gain)
    return dataclasses.replace(site, test_features=rows, test_labels=counts)


def _add_bursts(rng: np.random.Generator, rows: np.ndarray, counts: np.ndarray) -> None:
    """Multiply some rows' residuals from their count's mean, in place. Magnitudes stay positive."""
    is_burst, is_magnitude = rng.random(len(rows)) < _BURST_SHARE, rows.min(axis=0) >= 0
    for count in np.unique(counts):
        mean, is_selected = rows[counts == count].mean(axis=0), is_burst & (counts == count)
        noisy = mean + _BURST_GAIN * (rows[is_selected] - mean)
        rows[is_selected] = np.where(is_magnitude, np.abs(noisy), noisy)


def _replay_rows(
    recording: np.ndarray, rng: np.random.Generator, labels: np.ndarray, day: int
) -> np.ndarray:
    """Play each count's rows of `recording[day]` in a loop, from a random row on.

    Exact repeats would make an empty night too easy to recognize, so the empty room continues with
    phase-randomized copies.
    """
    rows = np.empty((len(labels), recording.shape[-1]), np.float32)
    for label, row_count in zip(*np.unique(labels, return_counts=True), strict=True):
        source = recording[day, label]
        if label == 0 and row_count > len(source):
            source = _randomize_phases(rng, source, -(-row_count // len(source)))
        start = rng.integers(
            len(source) - row_count + 1 if row_count < len(source) else len(source)
        )
        rows[labels == label] = source[(start + np.arange(row_count)) % len(source)]
    return rows


def _randomize_phases(rng: np.random.Generator, rows: np.ndarray, copy_count: int) -> np.ndarray:
    """Return copies with the mean, the cross-spectrum and the range of `rows`."""
    spectrum = np.fft.rfft(rows, axis=0)
    phases = np.exp(2j * np.pi * rng.random((copy_count, len(spectrum), 1))).astype(np.complex64)
    phases[:, 0] = 1
    copies = np.fft.irfft(spectrum * phases, len(rows), axis=1).reshape(-1, rows.shape[1])
    return copies.clip(rows.min(axis=0), rows.max(axis=0))
