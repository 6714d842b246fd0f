"""Runs a job for the newest closed round, and takes over the shards of late nodes.

If no upload arrives shortly before a close, the job starts early. Its blends stay hidden, and are
used only if the round closes with exactly those inputs. Otherwise the next job copies those that
are still right. See journal/compute-process.md.
"""

import asyncio
import collections
import contextlib
import logging
import time
from collections.abc import Callable

from msgspec.structs import replace

from protoblend.control.state.machine import ClusterState
from protoblend.protocol.rounds import RoundRecord
from protoblend.rounds.board import BoardStatus
from protoblend.rounds.board_file import BoardFile
from protoblend.rounds.early_blends import EarlyBlends
from protoblend.rounds.job import RoundJob
from protoblend.rounds.shards import get_shard_map
from protoblend.rounds.state_copy import StateCopy
from protoblend.runtime.tasks import spawn_task

logger = logging.getLogger(__name__)

# A node is late after twice the time that this one needed, plus time for its heartbeat.
_TAKEOVER_FACTOR = 2.0
_TAKEOVER_MARGIN_SECONDS = 1.0
# More than one accumulates only if rounds close faster than their blends are cached.
_MAX_RETIRED_JOB_COUNT = 8
_MAX_RUNNING_RETIRED_COUNT = 4
# An early job starts at most this long before the close: a margin, and a generous CPU time.
_EARLY_MARGIN_SECONDS = 0.75
_EARLY_CPU_SECONDS_PER_SITE = 0.0005
# The next board's pages are allocated this long before the close: a margin, and a time for each.
_RESERVATION_MARGIN_SECONDS = 1.0
_RESERVATION_SECONDS_PER_BYTE = 2e-8
# A smaller board is not worth a thread.
_MIN_RESERVED_SIZE_BYTES = 32 << 20
# Until a round has been computed: a compact blend of dimension 256.
_DEFAULT_BLEND_SIZE_BYTES = 7000.0


class Scheduler:
    def __init__(
        self,
        node_name: str,
        copy: StateCopy,
        create_job: Callable[[int], RoundJob],
        thread_count: int,
    ) -> None:
        # The newest round for which this node has finished its own shards.
        self.computed_round = 0
        self._node_name = node_name
        self._copy = copy
        self._owners = copy.owners
        self._create_job = create_job
        self._thread_count = thread_count
        self._job: RoundJob | None = None
        # The jobs before the live one, oldest first, until their blends have been cached.
        self._retired_jobs = collections.deque[RoundJob](maxlen=_MAX_RETIRED_JOB_COUNT)
        self._released_blend_count = 0
        self._start_time = self._takeover_time = 0.0
        # Whether the live job started before this process had computed a round, or prefetched one.
        self._is_job_cold = False
        # The inputs of the open round, the time since which they are unchanged, and their job.
        self._open_inputs: object = None
        self._open_inputs_time = 0.0
        self._early_job: RoundJob | None = None
        self._early_record: RoundRecord | None = None
        # Those of a discarded early job, until the next job starts.
        self._early_blends: EarlyBlends | None = None
        self._reserved_file: BoardFile | None = None
        self._blend_size_bytes = _DEFAULT_BLEND_SIZE_BYTES

    @property
    def started_round(self) -> int:
        """See `ComputeStatus`."""
        return max((job.round for job in self._list_jobs() if job.is_started), default=0)

    def list_open_boards(self) -> tuple[BoardStatus, ...]:
        jobs = (job for job in self._list_jobs() if not job.task.done())
        return tuple(job.board.status for job in jobs if job.board)

    def count_computed_blends(self) -> int:
        return self._released_blend_count + sum(job.computed_count for job in self._list_jobs())

    def get_live_job(self) -> RoundJob | None:
        return self._job

    def find_job(self, round_number: int) -> RoundJob | None:
        """Return the live or retired job of a closed round."""
        return next((job for job in self._list_jobs() if job.round == round_number), None)

    def list_retired_jobs(self) -> list[RoundJob]:
        return list(self._retired_jobs)

    def release_retired_job(self, job: RoundJob) -> None:
        if job in self._retired_jobs:
            self._retired_jobs.remove(job)
            self._released_blend_count += job.computed_count
            job.task.cancel()

    def get_kernel_failure(self) -> str | None:
        return self._job.get_kernel_failure() if self._job else None

    def should_defer_prefetch(self) -> bool:
        """Whether the live job is unfinished, or after a restart those of other nodes may be."""
        if (job := self.start_newest_job()) is None:
            return False
        return self.computed_round != job.round or (
            self._is_job_cold
            and time.monotonic() < self._takeover_time
            and any(node.computed_round < job.round for node in self._owners.live_nodes.values())
        )

    def start_newest_job(self) -> RoundJob | None:
        """Make the newest closed round the live one, unless it is already. Return its job."""
        newest_round = self._copy.state.newest_closed_round
        if newest_round is not None and (self._job is None or self._job.round != newest_round):
            if self._job is not None:
                self._retire_job(self._job)
            self._job = self._adopt_early_job(newest_round) or self._start_job(newest_round)
            self._start_time = time.monotonic()
            self._is_job_cold = self.computed_round == 0 and newest_round > 1
            self._assign_shards(self._job)
        return self._job

    def schedule_shards(self) -> None:
        """Call this after each change of the state, of the nodes or of a job."""
        # During a replay of the log, the newest closed round is not known yet.
        is_confirmed = self._copy.current_state is not None and self._copy.conditions.is_confirmed
        if job := self.start_newest_job() if is_confirmed else self._job:
            if self.computed_round != job.round and (job.is_idle or job.is_lost):
                self._finish_job(job)
            self._assign_shards(job)
        if is_confirmed:
            self._schedule_early_job(self._copy.state)
            self._reserve_board(self._copy.state)

    def _start_job(self, round_number: int) -> RoundJob:
        job = self._create_job(round_number)
        job.reserved_file, self._reserved_file = self._reserved_file, None
        job.early_blends, self._early_blends = self._early_blends, None
        return job

    def _reserve_board(self, state: ClusterState) -> None:
        site_count = len(state.open_round.site_ids) / max(len(self._owners.serving_nodes), 1)
        size_bytes = int(site_count * self._blend_size_bytes)
        seconds = _RESERVATION_MARGIN_SECONDS + _RESERVATION_SECONDS_PER_BYTE * size_bytes
        if (
            size_bytes >= _MIN_RESERVED_SIZE_BYTES
            and 0 < self._copy.get_seconds_until_close() <= seconds
            and not (self._reserved_file or self._early_job)
        ):
            with contextlib.suppress(OSError):
                self._reserved_file = BoardFile()
                spawn_task(asyncio.to_thread(self._reserved_file.reserve_pages, size_bytes))

    def _list_jobs(self) -> list[RoundJob]:
        return [*self._retired_jobs, self._job] if self._job else []

    def _retire_job(self, job: RoundJob) -> None:
        """If rounds close faster than they are computed, only the oldest few jobs go on."""
        job.retire()
        if sum(not other.task.done() for other in self._retired_jobs) >= _MAX_RUNNING_RETIRED_COUNT:
            job.task.cancel()
        if len(self._retired_jobs) == _MAX_RETIRED_JOB_COUNT:
            self.release_retired_job(self._retired_jobs[0])
        self._retired_jobs.append(job)

    def _finish_job(self, job: RoundJob) -> None:
        self.computed_round, job_seconds = job.round, job.get_first_pass_seconds()
        self._takeover_time = (
            self._start_time + _TAKEOVER_FACTOR * job_seconds + _TAKEOVER_MARGIN_SECONDS
        )
        if job.board and job.computed_count:
            job.board.file.release_unused_pages()
            self._blend_size_bytes = (
                job.board.file.used_size_bytes / job.board.status.published_count
            )
        logger.info(
            "computed %d of %d blends of round %d within %.2f s "
            "(loading %.2f s, preparing %.2f s, planning %.2f s, starting %.2f s early)",
            *(job.computed_count, job.board.status.site_count if job.board else 0),
            *(job.round, job_seconds, job.load_seconds, job.prepare_seconds, job.plan_seconds),
            self._start_time - job.start_time,
        )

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
        job.assign_shards(get_shard_map(nodes).select_shards(self._node_name))

    def _schedule_early_job(self, state: ClusterState) -> None:
        """The inputs must have been unchanged for as long as remains, so few jobs are wasted."""
        now, nodes = time.monotonic(), frozenset(self._owners.serving_nodes)
        inputs = self._identify_inputs(state.round, state.open_round.upload_count)
        if inputs != self._open_inputs:
            self._open_inputs, self._open_inputs_time = inputs, now
            self._discard_early_job()
        if self._early_job is None and self._node_name in nodes and state.open_round.upload_count:
            cpu_seconds = _EARLY_CPU_SECONDS_PER_SITE * len(state.open_round.site_ids) / len(nodes)
            limit_seconds = _EARLY_MARGIN_SECONDS + cpu_seconds / self._thread_count
            quiet_seconds = min(now - self._open_inputs_time, limit_seconds)
            is_idle = self._job is None or self._job.is_idle
            if is_idle and 0 < self._copy.get_seconds_until_close() <= quiet_seconds:
                self._early_job = self._start_job(state.round)
                self._early_record = state.create_closing_record()
        if self._early_job is not None:
            self._early_job.assign_shards(get_shard_map(nodes).select_shards(self._node_name))

    def _adopt_early_job(self, round_number: int) -> RoundJob | None:
        job, early_record = self._early_job, self._early_record
        receipts = self._copy.state.unsealed_rounds.get(round_number)
        if job is not None and early_record is not None and receipts is not None:
            record = receipts.record
            times = {"closes_at": record.closes_at, "duration_seconds": record.duration_seconds}
            inputs = self._identify_inputs(round_number, receipts.upload_count)
            if inputs == self._open_inputs and record == replace(early_record, **times):
                self._early_job = None
                return job
        self._discard_early_job()
        return None

    def _identify_inputs(self, round_number: int, upload_count: int) -> object:
        """Receipts are only appended, and only an operator's command changes a round's record."""
        state = self._copy.state
        versions = self._copy.snapshot_count, state.feature_level, state.registry_version
        return round_number, upload_count, versions

    def _discard_early_job(self) -> None:
        if self._early_job is not None:
            self._early_blends = self._early_job.early_blends
            self._early_job.task.cancel()
            self._early_job = None
