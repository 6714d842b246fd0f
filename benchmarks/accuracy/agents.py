"""Feed the Wi-CaL recordings as CSV to real agents on three nodes, and compare with `evaluate`."""

import argparse
import asyncio
import csv
import io
import itertools
import os
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

from benchmarks.accuracy import whole_days, wical
from benchmarks.accuracy.day_fleets import RECORDED_SOURCE, DayCase
from benchmarks.accuracy.results import Result
from protoblend.admin.client.api import AdminClient
from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.config.cluster import Cluster
from protoblend.evaluation.sources import MemoryFleet, SiteData
from protoblend.protocol.rounds import RoundSettings
from protoblend.simulation.fleets.schedules import ROWS_PER_HOUR

# Midnight UTC of the training day.
_START_SECONDS = 1_800_057_600
_UNLABELLED_START_SECONDS = 12 * 3600
_DAY_SECONDS = 86400
_ROW_SECONDS = 3600 / ROWS_PER_HOUR
_TEST_START_SECONDS = 2 * _DAY_SECONDS
_MAX_DIFFERENCE = 0.01
_DEFAULT_SCHEDULE = "hotel"


def format_rows(site: SiteData, part: str, has_test_labels: bool = False) -> Iterator[str]:
    """Yield the CSV lines of the site's `training` day or `test` day."""
    if part == "training":
        groups = [
            (site.train_features, site.train_labels, site.train_times),
            (site.unlabelled_features, None, _UNLABELLED_START_SECONDS),
        ]
    else:
        groups = [
            (site.test_features, site.test_labels if has_test_labels else None, _TEST_START_SECONDS)
        ]
    for rows, labels, times in groups:
        times = times + _ROW_SECONDS * np.arange(len(rows)) if np.isscalar(times) else times
        for index, row in enumerate(rows.tolist()):
            label = "" if labels is None else labels[index]
            cells = [site.info.site_id, *site.tags.values(), _START_SECONDS + times[index], label]
            yield ",".join(map(str, [*cells, *row])) + "\n"


def format_header(site: SiteData) -> str:
    names = [f"f{index}" for index in range(site.train_features.shape[1])]
    return ",".join(["site", *site.tags, "time", "label", *names]) + "\n"


def write_fleet_csv(sites: Sequence[SiteData], path: Path) -> None:
    with path.open("w") as file:
        file.write(format_header(sites[0]))
        for site in sites:
            file.writelines([*format_rows(site, "training"), *format_rows(site, "test", True)])


def run_command(*arguments: object, **options) -> str:
    command = [sys.executable, "-m", "protoblend.cli", *map(str, arguments)]
    result = subprocess.run(command, capture_output=True, text=True, **options)
    if result.returncode:
        raise RuntimeError(f"protoblend {arguments[0]} failed: {result.stderr}")
    return result.stdout


def predict_with_evaluate(sites: Sequence[SiteData], directory: Path) -> np.ndarray:
    write_fleet_csv(sites, directory / "fleet.csv")
    output_path = directory / "predictions.npz"
    options = ("--predictions", output_path, "--no-label-curve", "--processes", 2)
    split = ("--test-from", _START_SECONDS + _TEST_START_SECONDS)
    run_command("evaluate", directory / "fleet.csv", *options, *split)
    return np.load(output_path)["predictions"]


def predict_with_agents(
    sites: Sequence[SiteData], cluster: Cluster, directory: Path, process_count: int
) -> np.ndarray:
    """Run every agent on its training day, close the round, and restart it on its test day."""
    site_ids = {site.info.site_id: f"{directory.name}-{site.info.site_id}" for site in sites}
    tokens = _call_admin(cluster, lambda admin: admin.change_sites(site_ids.values()))

    def run_agent(site: SiteData, part: str) -> list[int]:
        site_id = site_ids[site.info.site_id]
        output = run_command(
            *("site", "run", "--site-id", site_id, "--url", ",".join(cluster.urls)),
            *("--ca", cluster.ca_path, "--state", directory / site_id),
            *(f"--tag={name}={value}" for name, value in site.tags.items()),
            *(f"--ignore-column={name}" for name in site.tags),
            input=format_header(site) + "".join(format_rows(site, part)),
            env=os.environ | {"PROTOBLEND_TOKEN": tokens[site_id]},
        )
        # An empty count is scored as 0, as `evaluate` does for a site that cannot count.
        return [int(row["count"] or 0) for row in csv.DictReader(io.StringIO(output))]

    async def close_round(admin: AdminClient) -> None:
        closed_round = (await admin.close_round()).round - 1
        await admin.get_blend_digests(closed_round, site_ids.values())

    targets = [site for site in sites if len(site.test_labels)]
    with ThreadPoolExecutor(process_count) as executor:
        list(executor.map(lambda site: run_agent(site, "training"), sites))
        _call_admin(cluster, close_round)
        counts = np.concatenate([*executor.map(lambda site: run_agent(site, "test"), targets)])
    # The uploads of the test day must not enter the next fleet's round.
    _call_admin(cluster, close_round)
    return counts


def _call_admin(cluster: Cluster, function):
    async def call_function():
        async with AdminClient(cluster) as admin:
            return await function(admin)

    return asyncio.run(call_function())


def list_fleets(
    clone_directory: Path, schedule: str, fleet_count: int
) -> Iterator[tuple[str, Iterable[MemoryFleet]]]:
    """Yield the fleets of each labelling: whole days of `schedule`, and one fleet of `links`."""
    selection = whole_days.Selection(clone_directory, fleet_count)
    for labelling in whole_days.MAIN_LABELLINGS:
        factories = selection.list_fleets(DayCase(RECORDED_SOURCE, schedule, labelling))
        yield f"{schedule} {labelling}", (create() for create in factories.values())
    for index, labelling in enumerate(wical.LABELLINGS):
        fleets = [*wical.create_fleets(clone_directory, wical.Case("links", labelling), 0)]
        yield f"links {labelling}", [fleets[index]]


def measure_agents(
    clone_directory: Path,
    process_count: int,
    schedule: str = _DEFAULT_SCHEDULE,
    fleet_count: int = wical.LINK_COUNT,
) -> Iterator[Result]:
    with tempfile.TemporaryDirectory(prefix="protoblend-accuracy-") as name:
        settings = RoundSettings(round_interval_seconds=_DAY_SECONDS)
        with LocalCluster.create(Path(name, "cluster"), settings=settings) as local:
            directories = (Path(name, f"fleet{index}") for index in itertools.count())
            for title, fleets in list_fleets(clone_directory, schedule, fleet_count):
                figures = [
                    _compare_counts(fleet.sites, local.cluster, next(directories), process_count)
                    for fleet in fleets
                ]
                mae, expected_mae, empty, expected_empty, equal_share = np.mean(figures, axis=0)
                yield Result(
                    f"{title}: agents against evaluate",
                    f"MAE of occupied rows {mae:.3f} against {expected_mae:.3f}, of empty rows "
                    f"{empty:.3f} against {expected_empty:.3f}; {equal_share:.2%} of counts equal",
                    max(abs(mae - expected_mae), abs(empty - expected_empty)) <= _MAX_DIFFERENCE,
                )


def _compare_counts(
    sites: Sequence[SiteData], cluster: Cluster, directory: Path, process_count: int
) -> list[float]:
    """Return both MAEs of occupied rows, both of empty rows, and the share of equal counts."""
    directory.mkdir()
    labels = np.concatenate([site.test_labels for site in sites])
    expected = predict_with_evaluate(sites, directory)
    counts = predict_with_agents(sites, cluster, directory, process_count)
    shutil.rmtree(directory)
    errors = np.abs([counts, expected] - labels).T
    return [*errors[labels > 0].mean(0), *errors[labels == 0].mean(0), np.mean(counts == expected)]


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.accuracy.agents", description=__doc__)
    parser.add_argument("clone_directory", type=Path, help="a clone of the Wi-CaL repository")
    parser.add_argument("--schedule", choices=whole_days.MAIN_SCHEDULES, default=_DEFAULT_SCHEDULE)
    parser.add_argument("--fleets", type=int, default=wical.LINK_COUNT, help="for each room")
    parser.add_argument("--processes", type=int, default=4)
    options = parser.parse_args()
    for result in measure_agents(
        options.clone_directory, options.processes, options.schedule, options.fleets
    ):
        print(result.format_line(), flush=True)


if __name__ == "__main__":
    main()
