"""Runs simulated sites against a cluster, records their history and checks it.

A fault test runs a simulation as a task, and injects its own faults meanwhile:

    simulation = Simulation(SimulationOptions(cluster_directory=directory, uploads="typical"))
    task = asyncio.create_task(simulation.run())
    await simulation.wait_for_round(1, seconds_before_close=0.1)
    with simulation.declare_outage():
        ...  # Stop a majority of the aggregators, and start them again.
    report = await task
"""

import asyncio
import contextlib
import math
import shutil
import tempfile
from collections.abc import Iterator, Sequence
from pathlib import Path

from protoblend.admin.client.api import AdminClient
from protoblend.config.cluster import Cluster, load_cluster
from protoblend.protocol.uploads import Upload
from protoblend.simulation.history.checker import check_histories
from protoblend.simulation.history.files import History
from protoblend.simulation.history.report import HistoryReport
from protoblend.simulation.load.coordinator import Coordinator, ProgressReporter
from protoblend.simulation.load.options import SimulationOptions


class Simulation:
    """One run. `report_progress` receives a sentence at each stage."""

    def __init__(
        self, options: SimulationOptions, report_progress: ProgressReporter = lambda _: None
    ) -> None:
        self.options = options
        self.cluster = load_cluster(options.cluster_directory)
        self._report_progress = report_progress
        self._coordinator = Coordinator(options, self.cluster, report_progress)

    async def run(self) -> HistoryReport:
        """Record a history and check it."""
        directory = self.options.history_directory or Path(
            tempfile.mkdtemp(prefix="protoblend-history-")
        )
        is_kept = self.options.history_directory is not None
        try:
            await self.record_history(directory)
            self._report_progress("Checking the history and recomputing the blends")
            report = await asyncio.to_thread(check_against_cluster, [directory], self.cluster)
            if not report.passed:
                is_kept = True
                self._report_progress(f"The history is in {directory}")
            return report
        finally:
            if not is_kept:
                shutil.rmtree(directory)

    async def record_history(self, directory: Path) -> None:
        """Run the sites, and leave their history in the new or empty `directory`."""
        history = History(directory)
        history.create_directory()
        history.write_header(await self._coordinator.run_sites(history))

    async def wait_for_round(self, index: int, seconds_before_close: float | None = None) -> int:
        """Wait until the measured round `index` (from 0) has opened, and return its number.

        With `seconds_before_close`, which may be negative, wait for that moment of the round.
        """
        return await self._coordinator.wait_for_round(index, seconds_before_close)

    def get_oldest_blend_round(self) -> float:
        """Return the oldest round among the online sites' blends, or 0 while one has none."""
        return self._coordinator.get_oldest_blend_round()

    def finish_after(self, extra_round_count: int) -> None:
        """End after the open round and this many more, unless `round_count` ends the run first."""
        self._coordinator.finish_after(extra_round_count)

    @contextlib.contextmanager
    def declare_outage(self) -> Iterator[None]:
        """Mark a period without a reachable majority. The 60 s deadlines restart at its end."""
        outages = self._coordinator.outages
        index = len(outages)
        outages.append((self._coordinator.get_time(), math.inf))
        try:
            yield
        finally:
            outages[index] = (outages[index][0], self._coordinator.get_time())


def check_against_cluster(
    directories: Sequence[Path], cluster: Cluster, outages: Sequence[tuple[float, float]] = ()
) -> HistoryReport:
    """Check histories. `cluster` is asked only for the uploads of sites that none recorded."""

    async def fetch_uploads(round_number: int, site_ids: list[str]) -> dict[str, Upload]:
        async with AdminClient(cluster) as admin:
            return await admin.get_uploads(round_number, site_ids)

    return check_histories(
        directories, lambda *arguments: asyncio.run(fetch_uploads(*arguments)), outages
    )
