"""Compare the statistics of the generators with those of the Wi-CaL recordings."""

import argparse
import itertools
from collections import defaultdict
from pathlib import Path

import numpy as np

from benchmarks.accuracy import wical
from benchmarks.accuracy.results import format_table
from protoblend.simulation.fleets.fleet import Scenario, SiteGenerator
from protoblend.simulation.fleets.population import DAYS_PER_TIME_UNIT
from protoblend.simulation.fleets.scenarios import GENERATORS

# The generated room types whose capacities are those of the recorded rooms.
_ROOM_CAPACITIES = {"hotel_room": 5, "shop_floor": 10}
_ROWS_PER_COUNT = 60


def measure_statistics(rows: np.ndarray) -> dict[str, float]:
    """Describe one cohort's `[site, day, count, row, feature]` recordings.

    Distances are root mean squares over features, in units of the within-class deviation.
    """
    rows = rows / np.sqrt(rows.var(axis=3).mean(axis=(0, 1, 2)))
    means = rows.mean(axis=3)
    noise = rows - means[:, :, :, None]
    curves = means.mean(axis=1)
    shapes = (curves - curves.mean(axis=1, keepdims=True)).reshape(len(rows), -1)
    shapes /= np.linalg.norm(shapes, axis=1, keepdims=True)
    day_means = means.mean(axis=2, keepdims=True)
    steps = np.sqrt(np.square(np.diff(curves, axis=1)).mean(axis=2)).mean(axis=0)
    site_noise = noise.reshape(len(rows), -1, rows.shape[-1])
    eigenvalues = np.linalg.eigvalsh(site_noise.transpose(0, 2, 1) @ site_noise)
    return {
        "site offset": np.sqrt(curves.mean(axis=1).var(axis=0, ddof=1).mean()),
        "cosine of count curves": np.mean([a @ b for a, b in itertools.combinations(shapes, 2)]),
        "day offset": np.sqrt(day_means.var(axis=1, ddof=1).mean()),
        "class offset within a day": np.sqrt((means - day_means).var(axis=1, ddof=1).mean()),
        "step from 0 to 1": steps[0],
        "step from 3 to 4": steps[3],
        "noise correlation": np.mean(noise[:, :, :, 1:] * noise[:, :, :, :-1]),
        "share of the first component": np.mean(eigenvalues[:, -1] / eigenvalues.sum(axis=1)),
        "empty room's noise ratio": noise[:, :, 0].std() / noise[:, :, 1:].std(),
    }


def measure_generator(generator: SiteGenerator, site_count: int, seed: int) -> dict[str, float]:
    """Return the mean statistics of the cohorts that resemble the recorded rooms.

    `draw_features` gives independent rows, so the correlation is that of the test rows.
    """
    cohorts, correlations = defaultdict(list), []
    for index in range(site_count):
        site = generator(Scenario(site_count=site_count), seed, index)
        if capacity := _ROOM_CAPACITIES.get(site.room_type):
            labels = np.arange(capacity + 1).repeat(_ROWS_PER_COUNT)
            times = 1 - np.arange(wical.DAY_COUNT) / DAYS_PER_TIME_UNIT
            rows = np.array([site.draw_features(labels, time) for time in times], np.float64)
            rows = rows.reshape(len(times), capacity + 1, _ROWS_PER_COUNT, -1)
            cohorts[site.room_type, site.hardware].append(rows)
            is_known = site.test.labels <= capacity
            noise = site.test.features[is_known] - rows[0].mean(axis=1)[site.test.labels[is_known]]
            noise /= noise.std(axis=0)
            is_same = np.diff(site.test.labels[is_known]) == 0
            correlations.append(np.mean((noise[1:] * noise[:-1])[is_same]))
    results = [measure_statistics(np.array(sites)) for sites in cohorts.values() if len(sites) > 1]
    means = {name: np.mean([result[name] for result in results]) for name in results[0]}
    return means | {"noise correlation": np.mean(correlations)}


def measure_table(clone_directory: Path) -> str:
    columns = {
        f"{room} room": measure_statistics(
            np.array(wical.split_links(clone_directory, room), float)
        )
        for room in wical.ROOM_CAPACITIES
    }
    columns |= {name: measure_generator(GENERATORS[name], 120, 0) for name in GENERATORS}
    return format_table("Statistic", columns, [*columns["motion"]])


def main() -> None:
    parser = argparse.ArgumentParser(
        "python -m benchmarks.accuracy.signal_statistics", description=__doc__
    )
    parser.add_argument("clone_directory", type=Path, help="a clone of the Wi-CaL repository")
    print(measure_table(parser.parse_args().clone_directory))


if __name__ == "__main__":
    main()
