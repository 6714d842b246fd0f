"""The status `ok` after a fault of the sensor, and with labels that leave a gap."""

import argparse
import copy
import itertools
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.accuracy import day_fleets, wical
from benchmarks.accuracy.day_fleets import Room
from benchmarks.accuracy.results import format_table
from benchmarks.accuracy.sharing import MAX_OK_ERROR
from protoblend.evaluation.parallel import map_batches
from protoblend.runtime.cpus import get_cpu_count
from protoblend.site.encoder import create_encoder
from protoblend.site.model.estimator import SiteModel

# A fault may go unnoticed for this many rows.
DETECTION_ROW_COUNT = 64
_PERIOD_LENGTH, _PERIOD_COUNT, _SAMPLES_PER_PERIOD = 32, 48, 10
_MAX_COUNT, _GENERATED_ROOM_COUNT = 10, 12

# (healthy rows, another room's rows of the same counts, rng) -> the sensor's rows
Fault = Callable[[np.ndarray, np.ndarray, np.random.Generator], np.ndarray]
FAULTS: dict[str, Fault] = {
    "healthy": lambda rows, other, rng: rows,
    "dead": lambda rows, other, rng: np.abs(rng.normal(0, 0.01 * np.abs(rows).mean(), rows.shape)),
    "frozen": lambda rows, other, rng: rows[:1].repeat(len(rows), axis=0),
    "partly frozen": lambda rows, other, rng: np.where(np.arange(rows.shape[1]) % 8, rows[0], rows),
    "looping": lambda rows, other, rng: rows[np.arange(len(rows)) % 40],
    "times 4": lambda rows, other, rng: 4 * rows,
    "times 1/4": lambda rows, other, rng: rows / 4,
    "times 1/256": lambda rows, other, rng: rows / 256,
    "moved": lambda rows, other, rng: other,
}
# The labelled counts of a room for 10.
GAPS = {"labels 0, 10": (0, 10), "labels 0, 1, 8": (0, 1, 8), "labels 0, 5, 10": (0, 5, 10)}


def score_room(room: Room, other: Room, step: int, rng: np.random.Generator) -> dict[str, list]:
    """Return each case's numbers of rows, `ok` rows and wrong ones, with each `step`th feature."""
    capacity, scores = min(room.capacity, other.capacity, _MAX_COUNT), {}

    def draw_rows(source: Room, counts: np.ndarray, day: int) -> np.ndarray:
        return source.draw_rows(rng, counts, day)[:, ::step]

    def train_model(classes: np.ndarray) -> SiteModel:
        labels = np.resize(classes, 33).repeat(_SAMPLES_PER_PERIOD)
        samples = draw_rows(room, labels, 0)
        model = SiteModel(create_encoder(samples.shape[1]), capacity=capacity)
        model.add_samples(samples, labels)
        usual_counts = rng.choice(classes, _PERIOD_COUNT).repeat(_PERIOD_LENGTH)
        model.count_rows(draw_rows(room, usual_counts, 1), in_order=False)
        return model

    def score_rows(model: SiteModel, rows: np.ndarray) -> list:
        estimates = copy.copy(model).count_rows(rows)
        is_ok = (estimates.status == "ok")[DETECTION_ROW_COUNT:]
        is_wrong = np.abs(estimates.counts - counts)[DETECTION_ROW_COUNT:] > MAX_OK_ERROR
        return [len(is_ok), is_ok.sum(), (is_ok & is_wrong).sum()]

    counts = rng.integers(capacity + 1, size=_PERIOD_COUNT).repeat(_PERIOD_LENGTH)
    model = train_model(np.arange(capacity + 1))
    rows, other_rows = draw_rows(room, counts, 2), draw_rows(other, counts, 2)
    for name, fault in FAULTS.items():
        scores[name] = score_rows(model, fault(rows, other_rows, rng))
    for name, classes in GAPS.items() if capacity == _MAX_COUNT else ():
        scores[name] = score_rows(train_model(np.array(classes)), rows)
    return scores


def list_rooms(source: str, clone_directory: Path | None, seed: int) -> list[Room]:
    if source not in wical.ROOM_CAPACITIES:
        return day_fleets.generate_rooms(source, _GENERATED_ROOM_COUNT, seed)
    return day_fleets.list_recorded_rooms(clone_directory, source, seed % wical.DAY_COUNT)


def measure_source(rooms: list[Room], step: int, seed: int, process_count: int) -> dict[str, tuple]:
    """Return each case's `ok` rows and wrong `ok` rows, in percent of all rows."""

    def score_index(index: int) -> dict[str, list]:
        return score_room(
            rooms[index], rooms[index - 1], step, np.random.default_rng([seed, index])
        )

    totals = defaultdict(lambda: np.zeros(3))
    with threadpool_limits(1):
        for scores in map_batches(score_index, range(len(rooms)), process_count):
            for name, score in scores.items():
                totals[name] += score
    return {name: tuple(100 * total[1:] / total[0]) for name, total in totals.items()}


def main() -> None:
    parser = argparse.ArgumentParser(f"python -m {__spec__.name}", description=__doc__)
    sources = [*wical.ROOM_CAPACITIES, *day_fleets.GENERATORS]
    parser.add_argument("--wical", type=Path, help="a clone of the Wi-CaL repository")
    parser.add_argument("--sources", nargs="+", choices=sources, default=sources)
    parser.add_argument("--feature-step", type=int, default=1, help="keep only each nth feature")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--processes", type=int, default=get_cpu_count())
    options, columns = parser.parse_args(), {}
    if options.wical is None and set(options.sources) & set(wical.ROOM_CAPACITIES):
        parser.error("the recorded rooms need --wical")
    for source in options.sources:
        rooms = list_rooms(source, options.wical, options.seed)
        figures = measure_source(rooms, options.feature_step, options.seed, options.processes)
        for index, unit in enumerate(("ok %", "wrong %")):
            columns[f"{source} {unit}"] = {name: item[index] for name, item in figures.items()}
    print(format_table("Case", columns, [*itertools.chain(FAULTS, GAPS)]))


if __name__ == "__main__":
    main()
