"""Moves closed rounds out of the state into manifests, then checkpoints and compacts the log."""

import asyncio
import time
from collections.abc import Callable

import msgspec

from protoblend.commit_log.commands import RecordCheckpoint, SealRound
from protoblend.commit_log.interface import Checkpoint
from protoblend.commit_log.state import ClusterState, encode_state
from protoblend.replication.follower import LogFollower
from protoblend.replication.replicator import Replicator
from protoblend.storage.segments import SegmentKey

# Sealing holds the GIL for up to a second at 100,000 sites, so it waits for blend delivery.
_SEAL_DELAY_SECONDS_PER_SITE = 0.0005
# With more, the responsible node is failing at it, and the others step in.
_MAX_UNSEALED_ROUND_COUNT = 2
# Bounds etcd's size and a restart's replay in very long rounds.
_MAX_ENTRIES_BETWEEN_CHECKPOINTS = 20_000


class Checkpointer:
    """Runs on every aggregator, but only the one that `is_responsible` works. Overlap is safe."""

    def __init__(
        self, follower: LogFollower, replicator: Replicator, is_responsible: Callable[[], bool]
    ) -> None:
        self._follower = follower
        self._replicator = replicator
        self._is_responsible = is_responsible
        self._seal_times: dict[int, float] = {}
        self._checkpointed_summary: object = None

    async def maintain_log(self) -> None:
        state = self._follower.state
        if not self._is_responsible() and len(state.unsealed_rounds) <= _MAX_UNSEALED_ROUND_COUNT:
            return
        self._seal_times = {
            number: self._seal_times.get(number)
            or time.monotonic() + len(receipts.digests) * _SEAL_DELAY_SECONDS_PER_SITE
            for number, receipts in state.unsealed_rounds.items()
        }
        for round_number, seal_time in self._seal_times.items():
            if seal_time <= time.monotonic() or round_number != state.newest_closed_round:
                await self._seal_round(round_number)
        state = self._follower.state
        entry_count = self._follower.applied_index - max(state.checkpoint_digests)
        summary = _summarize_state(state)
        if summary != self._checkpointed_summary or entry_count > _MAX_ENTRIES_BETWEEN_CHECKPOINTS:
            await self.write_checkpoint()
            self._checkpointed_summary = summary

    async def _seal_round(self, round_number: int) -> None:
        receipts = self._follower.state.unsealed_rounds.get(round_number)
        if receipts is None:
            return
        payload = msgspec.msgpack.encode(await asyncio.to_thread(receipts.build_manifest))
        membership = self._follower.state.membership
        key = SegmentKey("manifest", round_number)
        digest = await self._replicator.write_payload(key, payload, membership)
        await self._follower.submit_or_raise(
            SealRound(round=round_number, epoch=membership.epoch, manifest_digest=digest)
        )

    async def store_checkpoint(self) -> Checkpoint:
        """Put the applied state on a quorum of disks, where a restore or a recovery finds it."""
        state, index = self._follower.state, self._follower.applied_index
        key = SegmentKey("checkpoint", index)
        digest = await self._replicator.write_payload(key, encode_state(state), state.membership)
        return Checkpoint(index, digest)

    async def write_checkpoint(self) -> None:
        """Store a checkpoint, make it the one that nodes load, and compact the log."""
        log = self._follower.log
        previous = await log.get_checkpoint()
        if previous is None or self._follower.applied_index <= previous.log_index:
            return
        epoch = self._follower.state.membership.epoch
        index, digest = await self.store_checkpoint()
        await self._follower.submit_or_raise(
            RecordCheckpoint(
                log_index=index, epoch=epoch, digest=digest, oldest_index=previous.log_index
            )
        )
        if self._follower.state.checkpoint_digests.get(index) == digest:
            await log.set_checkpoint(Checkpoint(index, digest))
            # One checkpoint behind, so that a slightly lagging node need not reload.
            await log.compact(previous.log_index)


def _summarize_state(state: ClusterState) -> object:
    """Changes with each seal and each admin command, so recovery from a checkpoint sees them."""
    sealed = (n for n in reversed(state.closed_rounds) if n not in state.unsealed_rounds)
    return next(sealed, None), state.admin_request_ids[-1:], state.membership.epoch
