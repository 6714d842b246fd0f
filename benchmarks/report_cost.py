"""Time the summary of one round, and the report on the largest possible history, in one process."""

import argparse
import asyncio
import itertools
import time
from collections.abc import Awaitable, Callable
from types import SimpleNamespace

import msgspec

from protoblend.commit_log.commands import CloseRound
from protoblend.commit_log.initial_state import create_initial_state
from protoblend.commit_log.outcomes import MAX_COHORT_COUNT, OutcomeHistory, Period, Tally
from protoblend.commit_log.registry import SiteRecord
from protoblend.commit_log.voters import Membership
from protoblend.node.state.views.report.builder import build_report
from protoblend.node.state.views.report.gauges import build_metrics
from protoblend.node.state.views.report.recorder import OutcomeRecorder
from protoblend.protocol.rounds import RoundSettings
from protoblend.protocol.uploads import GAIN_TAG, MODE_TAG, Upload, create_upload
from protoblend.simulation.synthetic_uploads import UploadRecipe, generate_upload

DISTINCT_UPLOAD_COUNT = 5000
SILENT_FRACTION = 0.1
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
    uploads = [create_site_upload(index) for index in range(DISTINCT_UPLOAD_COUNT)]
    state = create_initial_state(RoundSettings(), Membership(voters={}), 0.0, None)
    state.sites = {f"site-{index:07}": SiteRecord(1) for index in range(site_count)}
    site_ids = list(state.sites)[round(SILENT_FRACTION * site_count) :]
    job = SimpleNamespace(
        round=1, data=SimpleNamespace(uploads=dict(zip(site_ids, itertools.cycle(uploads))))
    )
    state.apply(CloseRound(round=1, closed_at=600.0, is_scheduled=True))

    async def submit_command(command: object) -> None:
        assert command.period.compute_total().enrolled_count == site_count

    follower = SimpleNamespace(state=state, submit_or_raise=submit_command)
    scheduler = SimpleNamespace(computed_round=1, get_live_job=lambda: job)
    for _ in range(REPEAT_COUNT):
        recorder = OutcomeRecorder(follower, None, None, scheduler, lambda: True)
        await measure_step(f"summary of {site_count:,} sites", recorder.record_outcomes)


async def measure_history() -> None:
    tally = Tally(1, 20_000, 19_000, 9000, 8000, 500, 9000, 100, 100, 10, 2000.5, 900.5)
    cohorts = tuple(((f"room-type-{n}", "intel-ax210"), tally) for n in range(MAX_COHORT_COUNT))
    history = OutcomeHistory()
    for number in range(1, 95 * 24):
        history.add_round(Period(number, number, 1, 3600 * number, 3600 * number, cohorts), [])
    print(f"history: {len(msgspec.msgpack.encode(history)):,} bytes")
    periods = history.list_periods()
    for _ in range(REPEAT_COUNT):
        await measure_step("report", lambda: asyncio.to_thread(build_report, periods, [], 0))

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
