"""Simulated sites that run for as long as a fault scenario does, and the check of their history."""

import asyncio
import contextlib

from protoblend.simulation.history.files import History
from protoblend.simulation.history.violations import BLEND_DEADLINE_SECONDS
from protoblend.simulation.load.options import SimulationOptions
from protoblend.simulation.load.simulation import Simulation
from tests.support.cluster import wait_until
from tests.support.faults.cluster import log_step

ROUND_INTERVAL_SECONDS = 2.0
# The time until the scheduled close, for each moment at which a fault can start.
MOMENTS = {"before-close": 0.4, "at-close": 0.0, "after-close": -0.05}
_DEFAULT_OPTIONS = {
    "site_count": 40,
    "uploads": "typical",
    # These sites use another node for each request, send no `after`, and race duplicates and
    # conflicting uploads on two nodes at once.
    "plain_fraction": 0.5,
    "plain_backs_off": False,
    "round_interval_seconds": ROUND_INTERVAL_SECONDS,
    # An upper bound. The run ends one round after the scenario.
    "round_count": 1000,
    "stall_timeout_seconds": 75.0,
}


class Load:
    def __init__(self, cluster, options):
        self.report = None
        self._cluster = cluster
        self._history = History(cluster.local.directory / "history")
        self._options = SimulationOptions(
            cluster_directory=cluster.local.directory,
            history_directory=self._history.directory,
            seed=cluster.seed,
            **_DEFAULT_OPTIONS | options,
        )
        self._simulation = Simulation(self._options, log_step)
        self._first_round = 0
        self.declare_outage = self._simulation.declare_outage

    async def get_open_round(self):
        return (await self._cluster.admin.get_current_round()).round

    async def wait_for_moment(self, moment):
        """Wait for one of `MOMENTS` in the next round, and return that round."""
        index = await self.get_open_round() + 1 - self._first_round
        return await self._simulation.wait_for_round(index, MOMENTS[moment])

    async def wait_for_first_close(self):
        """Wait for the close of the first measured round, which is the peak of a storm."""
        await self._simulation.wait_for_round(0, 0.0)

    async def wait_for_full_round(self):
        """Wait until every site holds the blend of a round that opens after this call.

        This is the availability promise, so it fails 60 s after the next round's scheduled close.
        """
        await self.wait_for_blends(await self.get_open_round() + 1)

    async def wait_for_blends(self, round_number):
        log_step(f"waiting for the blends of round {round_number}")

        def has_every_site_received_its_blend():
            return self._simulation.get_oldest_blend_round() >= round_number

        timeout_seconds = 2 * self._options.round_interval_seconds + BLEND_DEADLINE_SECONDS
        await wait_until(has_every_site_received_its_blend, timeout_seconds, 0.02)

    def list_exchanges(self):
        """Return every request of the finished run, with its answer."""
        batches = (batch for part in self._history.list_parts() for batch in part.read_batches())
        return [exchange for batch in batches for exchange in batch.exchanges]

    @contextlib.asynccontextmanager
    async def run_sites(self):
        task = asyncio.create_task(self._simulation.run())
        try:
            self._first_round = await self._simulation.wait_for_round(0)
            yield
            self._simulation.finish_after(1)
            self.report = await task
        finally:
            task.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await task


@contextlib.asynccontextmanager
async def run_load(cluster, *, expects_violations=False, **options):
    """Keep sites running during the block. Afterwards their history must pass the checker.

    `options` are fields of `SimulationOptions`.
    """
    load = Load(cluster, options)
    async with load.run_sites():
        yield load
    report = load.report
    log_step(
        f"checked {report.request_count} requests, "
        f"{sum(row.receipt_count for row in report.rounds)} receipts and "
        f"{sum(row.checked_blend_count for row in report.rounds)} blends; "
        f"close to blend: {report.close_to_blend}; refusals: {report.refusal_counts}"
    )
    if not expects_violations:
        details = "\n".join(f"{item.rule}: {item.detail}" for item in report.violations)
        assert report.passed, f"seed {cluster.seed}: {report.violation_counts}\n{details}"
        for name in cluster.local.node_names:
            assert not cluster.count_log_lines(name, "data is lost"), f"{name} reports lost data"


def run_delta_load(cluster, **options):
    """Like `run_load`, with new and unchanged uploads, both whole and as deltas."""
    return run_load(cluster, uploads="mixed", **options)
