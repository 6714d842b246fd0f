"""Runs a job for the newest closed round, and takes over the shards of late nodes."""

import collections
import logging
import time

from protoblend.control.consensus.follower import LogFollower
from protoblend.rounds.inputs import RoundInputs
from protoblend.rounds.job import RoundJob
from protoblend.rounds.owners import Owners
from protoblend.rounds.pool import ComputePool
from protoblend.rounds.shards import get_shard_map
from protoblend.serving.metrics import Metrics

logger = logging.getLogger(__name__)

_POLL_INTERVAL_SECONDS = 0.1
# A node is late after twice the time that this one needed, plus time for its heartbeat.
_TAKEOVER_FACTOR = 2.0
_TAKEOVER_MARGIN_SECONDS = 1.0
# More than one accumulates only if rounds close faster than their blends are cached.
_MAX_RETIRED_JOB_COUNT = 8


class Scheduler:
    def __init__(
        self,
        node_name: str,
        follower: LogFollower,
        inputs: RoundInputs,
        owners: Owners,
        pool: ComputePool,
        metrics: Metrics,
    ) -> None:
        # The newest round for which this node has finished its own shards.
        self.computed_round = 0
        self._node_name = node_name
        self._follower = follower
        self._inputs = inputs
        self._owners = owners
        self._pool = pool
        self._metrics = metrics
        self._job: RoundJob | None = None
        # The jobs before the live one, oldest first, until their blends have been cached.
        self._retired_jobs = collections.deque[RoundJob](maxlen=_MAX_RETIRED_JOB_COUNT)
        self._start_time = 0.0
        self._takeover_time = 0.0
        self._assigned_nodes: frozenset[str] | None = None
        # Whether the live job started before this process had computed a round, or prefetched one.
        self._is_job_cold = False

    def get_live_job(self) -> RoundJob | None:
        return self._job

    def list_retired_jobs(self) -> list[RoundJob]:
        return list(self._retired_jobs)

    def release_retired_job(self, job: RoundJob) -> None:
        if job in self._retired_jobs:
            self._retired_jobs.remove(job)

    def get_kernel_failure(self) -> str | None:
        return self._job.get_kernel_failure() if self._job else None

    def is_recovering(self) -> bool:
        """Whether this node's first job is unfinished, or others that started with it may be."""
        job = self.start_newest_job()
        if job is None or not self._is_job_cold:
            return False
        return self.computed_round != job.round or (
            time.monotonic() < self._takeover_time
            and any(node.computed_round < job.round for node in self._owners.live_nodes.values())
        )

    def start_newest_job(self) -> RoundJob | None:
        """Make the newest closed round the live one, unless it is already. Return its job."""
        newest_round = self._follower.state.newest_closed_round
        if newest_round is not None and (self._job is None or self._job.round != newest_round):
            if self._job is not None:
                self._job.retire()
                self._retired_jobs.append(self._job)
            self._job = RoundJob(newest_round, self._inputs, self._pool, self._metrics)
            self._start_time, self._assigned_nodes = time.monotonic(), None
            self._is_job_cold = self.computed_round == 0 and newest_round > 1
            self._assign_shards(self._job)
        return self._job

    async def schedule_shards(self) -> None:
        await self._follower.round_signal.wait(_POLL_INTERVAL_SECONDS)
        self._owners.refresh()
        # During a replay of the log, the newest closed round is not known yet.
        job = self.start_newest_job() if self._follower.failure is None else self._job
        if job is None:
            return
        if self.computed_round != job.round and (job.is_idle or job.is_lost):
            self.computed_round = job.round
            elapsed_seconds = time.monotonic() - self._start_time
            self._takeover_time = (
                self._start_time + _TAKEOVER_FACTOR * elapsed_seconds + _TAKEOVER_MARGIN_SECONDS
            )
            logger.info(
                "computed %d of %d blends of round %d within %.2f s "
                "(loading %.2f s, preparing %.2f s, planning %.2f s)",
                *(len(job.blends), len(job.loaded.receipts.site_ids) if job.loaded else 0),
                *(job.round, elapsed_seconds),
                *(job.load_seconds, job.prepare_seconds, job.plan_seconds),
            )
        self._assign_shards(job)

    def _assign_shards(self, job: RoundJob) -> None:
        is_taking_over = self.computed_round == job.round and time.monotonic() > self._takeover_time
        if self._is_job_cold:
            # After a restart of the cluster, a node is late because it still replays or loads.
            # Loading its shards here too would slow both. A site that asks is still served.
            owners = self._owners
            nodes = frozenset(owners.serving_nodes if is_taking_over else owners.live_nodes)
        else:
            nodes = frozenset(
                name
                for name, node in self._owners.serving_nodes.items()
                if name == self._node_name or node.computed_round >= job.round or not is_taking_over
            )
        if nodes != self._assigned_nodes:
            self._assigned_nodes = nodes
            job.assign_shards(get_shard_map(nodes).select_shards(self._node_name))
