"""Time the summary of a round, the dashboard's lists and the report, in one process.

One node summarizes every changed upload here, from memory. In a cluster the nodes share them.
"""

import argparse
import asyncio
import gc
import itertools
import time
from collections.abc import Awaitable, Callable

import msgspec
import numpy as np

from protoblend.control.state.commands import FEATURE_LEVEL
from protoblend.control.state.outcomes import (
    MAX_COHORT_COUNT,
    OutcomeHistory,
    Period,
    Shortlists,
    Tally,
)
from protoblend.protocol.uploads import GAIN_TAG, MODE_TAG, Upload, create_upload
from protoblend.reporting.dashboard.measurer import Measures
from protoblend.reporting.dashboard.site_checks import MEASURE_COUNT
from protoblend.reporting.dashboard.site_lists import SiteLists, merge_measures
from protoblend.reporting.report.builder import build_report
from protoblend.reporting.report.gauges import build_metrics
from protoblend.reporting.report.recorder import summarize_round
from protoblend.simulation.synthetic_uploads import UploadRecipe, generate_upload
from tests.support.site_tables import MemoryCluster

DISTINCT_UPLOAD_COUNT = 5000
SILENT_FRACTION = 0.1
CHANGED_FRACTION = 0.03
REPEAT_COUNT = 3


async def measure_step(name: str, step: Callable[[], Awaitable[object]]) -> None:
    """Print the wall time, the CPU time and the longest pause of the event loop."""
    start_time, start_cpu_time, max_pause_seconds = time.monotonic(), time.process_time(), 0.0
    task = asyncio.ensure_future(step())
    while not task.done():
        sleep_time = time.monotonic()
        await asyncio.sleep(0.002)
        max_pause_seconds = max(max_pause_seconds, time.monotonic() - sleep_time - 0.002)
    task.result()
    print(
        f"{name}: {time.monotonic() - start_time:.3f} s, CPU "
        f"{time.process_time() - start_cpu_time:.3f} s, pause {1000 * max_pause_seconds:.0f} ms"
    )


def create_site_upload(index: int) -> Upload:
    """Every site has an unlabelled mean, and every second one has labels."""
    upload = generate_upload(UploadRecipe(0, index, 0, "typical"))
    rows = slice(None if index % 2 else 0)
    return create_upload(
        upload.space,
        upload.classes[rows],
        upload.sample_counts[rows],
        upload.get_prototypes()[rows],
        upload.tags | {GAIN_TAG: f"{index % 50 / 100 - 0.1:.2f}", MODE_TAG: "sharing"},
        unlabelled_mean=upload.get_prototypes().mean(axis=0),
        unlabelled_count=1000,
    )


async def measure_summary(site_count: int) -> None:
    contents = [create_site_upload(index) for index in range(DISTINCT_UPLOAD_COUNT)]
    rng, cluster = np.random.default_rng(0), MemoryCluster()
    site_ids = [f"site-{index:07}" for index in rng.permutation(site_count)]
    cluster.enroll_sites(site_ids)
    del site_ids[: round(SILENT_FRACTION * site_count)]
    uploads, node = dict(zip(site_ids, itertools.cycle(contents))), cluster.start_node()

    async def summarize_newest_round() -> None:
        table = await node.tables.load_table(cluster.state.round - 1)
        command = await asyncio.to_thread(summarize_round, table, cluster.time, FEATURE_LEVEL)
        total = command.period.compute_total()
        assert (total.enrolled_count, total.participating_count) == (site_count, len(uploads))

    for name in ["all new", *[f"{CHANGED_FRACTION:.0%} changed"] * REPEAT_COUNT]:
        # The round's own work builds the index, and a node freezes its long-lived objects.
        index = await node.results.load_index(cluster.run_round(uploads))
        gc.freeze()
        await measure_step(f"summary of {site_count:,} sites, {name}", summarize_newest_round)
        for row in rng.choice(len(site_ids), round(CHANGED_FRACTION * len(site_ids))):
            uploads[site_ids[row]] = contents[rng.integers(len(contents))]

    table = await node.tables.load_table(cluster.state.round - 1)
    values = rng.lognormal(size=(len(uploads), MEASURE_COUNT)).astype("<f4")
    measures = [Measures(np.arange(len(uploads), dtype="<i4").tobytes(), values.tobytes())]

    async def build_lists() -> None:
        merged = await asyncio.to_thread(merge_measures, table, index, measures)
        lists = await asyncio.to_thread(SiteLists, table, merged)
        await lists.get_page(cluster.state, "silent", slice(10))

    await measure_step("the dashboard's lists", build_lists)


async def measure_history() -> None:
    tally = Tally(1, 20_000, 19_000, 9000, 8000, 500, 9000, 100, 100, 10, 2000.5, 900.5)
    cohorts = tuple(((f"room-type-{n}", "intel-ax210"), tally) for n in range(MAX_COHORT_COUNT))
    history = OutcomeHistory()
    for number in range(1, 95 * 24):
        history.add_round(Period(number, number, 1, 3600 * number, 3600 * number, cohorts), [])
    print(f"history: {len(msgspec.msgpack.encode(history)):,} bytes")
    periods = history.list_periods()
    for _ in range(REPEAT_COUNT):
        await measure_step(
            "report", lambda: asyncio.to_thread(build_report, periods, Shortlists(), 0)
        )

        async def run_on_loop() -> None:
            build_metrics(history)

        await measure_step("metrics, once a round", run_on_loop)


async def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.report_cost", description=__doc__)
    parser.add_argument("--sites", nargs="+", type=int, default=[4000, 100_000, 1_000_000])
    for site_count in parser.parse_args().sites:
        await measure_summary(site_count)
    await measure_history()


if __name__ == "__main__":
    asyncio.run(main())
