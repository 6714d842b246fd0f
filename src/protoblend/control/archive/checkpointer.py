"""Moves closed rounds out of the state into manifests, then checkpoints and compacts the log."""

import time
from collections.abc import Callable

from protoblend.control.archive.manifests import ReceiptArchive
from protoblend.control.archive.payload_writer import write_compressed_payload
from protoblend.control.archive.retention import list_retained_segments
from protoblend.control.consensus.follower import LogFollower
from protoblend.control.log.interface import Checkpoint
from protoblend.control.state.commands import RecordCheckpoint, SealRound
from protoblend.control.state.machine import ClusterState
from protoblend.control.state.snapshots import iterate_manifest_chunks, iterate_state_chunks
from protoblend.protocol.errors import UnavailableError
from protoblend.protocol.rounds import ROUNDS_PER_DELTA_BASE, DeltaBase
from protoblend.replication.replicator import Replicator
from protoblend.storage.segments import SegmentKey

# Sealing waits for blend delivery.
_SEAL_DELAY_SECONDS_PER_SITE = 0.0005
_MAX_SEAL_DELAY_SECONDS = 90.0
# Above this backlog, every aggregator seals rounds.
_MAX_UNSEALED_ROUND_COUNT = 2
# Bounds etcd's size and a restart's replay in very long rounds. A large fleet's checkpoint costs
# far more, so its limit grows with the sites, up to a replay of a few seconds.
_MAX_ENTRIES_BETWEEN_CHECKPOINTS = 5000
_MAX_ENTRIES_PER_SITE = 0.1
_MAX_ENTRIES_OF_LARGE_FLEET = 25_000
# The pause after any node's checkpoint. Compaction stays at least this far behind, so a node of a
# large fleet that lags for seconds need not reload the state.
_CHECKPOINT_PAUSE_SECONDS_PER_ROW = 1.5e-4


class Checkpointer:
    """Runs on every aggregator, but only the one that `is_responsible` works. Overlap is safe."""

    def __init__(
        self,
        follower: LogFollower,
        replicator: Replicator,
        archive: ReceiptArchive,
        is_responsible: Callable[[], bool],
    ) -> None:
        self._follower = follower
        self._replicator = replicator
        self._archive = archive
        self._is_responsible = is_responsible
        self._next_checkpoint_time = 0.0
        self._newest_checkpoint_index: int | None = None
        self._seal_times: dict[int, float] = {}
        self._checkpointed_summary: object = None

    async def maintain_log(self) -> None:
        state = self._follower.state
        self._observe_checkpoint(state)
        if not self._is_responsible() and len(state.unsealed_rounds) <= _MAX_UNSEALED_ROUND_COUNT:
            return
        self._seal_times = {
            number: self._seal_times.get(number)
            or time.monotonic()
            + min(len(receipts.site_ids) * _SEAL_DELAY_SECONDS_PER_SITE, _MAX_SEAL_DELAY_SECONDS)
            for number, receipts in state.unsealed_rounds.items()
        }
        # One round that cannot be sealed must not hold up the others, or the compaction.
        failures: list[Exception] = []
        for round_number, seal_time in self._seal_times.items():
            if seal_time <= time.monotonic() or round_number != state.newest_closed_round:
                try:
                    await self._seal_round(round_number)
                except UnavailableError:
                    raise
                except Exception as error:
                    failures.append(error)
        await self._write_checkpoint_if_due()
        if failures:
            raise failures[0]

    async def _write_checkpoint_if_due(self) -> None:
        state = self._follower.state
        entry_count = self._follower.applied_index - max(state.checkpoint_digests)
        summary = _summarize_state(state)
        fleet_count = min(_MAX_ENTRIES_PER_SITE * len(state.sites), _MAX_ENTRIES_OF_LARGE_FLEET)
        max_count = max(_MAX_ENTRIES_BETWEEN_CHECKPOINTS, fleet_count)
        # A seal is followed by a checkpoint anyway, which is then smaller.
        is_log_long = entry_count > max_count and not state.unsealed_rounds
        is_due = summary != self._checkpointed_summary or is_log_long or self._lacks_checkpoint()
        self._observe_checkpoint(state)
        if is_due and time.monotonic() >= self._next_checkpoint_time:
            await self.write_checkpoint()
            self._observe_checkpoint(self._follower.state)
            self._checkpointed_summary = summary

    def _lacks_checkpoint(self) -> bool:
        """Whether no reachable node supplies a retained checkpoint, which a start may need."""
        incomplete_keys = self._replicator.replica.incomplete_keys
        keys = {key for key in incomplete_keys if key.kind in ("checkpoint", "checkpoint-copy")}
        return bool(keys) and not keys.isdisjoint(list_retained_segments(self._follower.state))

    def _observe_checkpoint(self, state: ClusterState) -> None:
        """Start the pause if `state` has a new checkpoint, whichever node wrote it."""
        index = max(state.checkpoint_digests)
        if self._newest_checkpoint_index not in (None, index):
            row_count = max(len(state.sites), state.open_round.upload_count)
            pause_seconds = row_count * _CHECKPOINT_PAUSE_SECONDS_PER_ROW
            self._next_checkpoint_time = time.monotonic() + pause_seconds
        self._newest_checkpoint_index = index

    async def _seal_round(self, round_number: int) -> None:
        if round_number not in self._follower.state.unsealed_rounds:
            return
        state = self._follower.state
        chunks = iterate_manifest_chunks(await self._archive.get_stored_manifest(round_number))
        epoch = state.membership.epoch
        key = SegmentKey("manifest", round_number)
        digest, base = await write_compressed_payload(
            self._replicator, key, chunks, state, _choose_manifest_base(state, round_number)
        )
        await self._follower.verify_history(state)
        await self._follower.submit_or_raise(
            SealRound(round=round_number, epoch=epoch, manifest_digest=digest, base=base)
        )

    async def store_checkpoint(self) -> Checkpoint:
        """Put the applied state on a quorum of disks, where a restore or a recovery finds it."""
        return (await self._store_state(None))[0]

    async def _store_state(self, base: DeltaBase | None) -> tuple[Checkpoint, DeltaBase | None]:
        state, index = self._follower.state, self._follower.applied_index
        key, chunks = SegmentKey("checkpoint", index), iterate_state_chunks(state)
        digest, base = await write_compressed_payload(self._replicator, key, chunks, state, base)
        return Checkpoint(index, digest), base

    async def write_checkpoint(self) -> None:
        """Store a checkpoint, make it the one that nodes load, and compact the log."""
        log = self._follower.log
        previous = await log.get_checkpoint()
        if previous is None or self._follower.applied_index <= previous.log_index:
            return
        state = self._follower.state
        await self._replicator.retry_refused_checkpoint(previous.log_index, state.membership)
        # After a pause, `state` may be of an undone history. No other disk or log may get it.
        await self._follower.verify_history(state)
        epoch = state.membership.epoch
        (index, digest), base = await self._store_state(_choose_checkpoint_base(state))
        await self._follower.verify_history(state)
        await self._follower.submit_or_raise(
            RecordCheckpoint(
                log_index=index,
                epoch=epoch,
                digest=digest,
                oldest_index=previous.log_index,
                base=base,
            )
        )
        if self._follower.state.checkpoint_digests.get(index) == digest:
            await log.set_checkpoint(Checkpoint(index, digest))
            # One checkpoint behind, so that a slightly lagging node need not reload.
            await log.compact(previous.log_index)


def _choose_manifest_base(state: ClusterState, round_number: int) -> DeltaBase | None:
    previous = state.get_stored_round(round_number - 1)
    if (
        round_number % ROUNDS_PER_DELTA_BASE == 0
        or previous is None
        or not previous.manifest_digest
    ):
        return None
    return previous.manifest_base or DeltaBase(round_number - 1, previous.manifest_digest)


def _choose_checkpoint_base(state: ClusterState) -> DeltaBase | None:
    if state.round % ROUNDS_PER_DELTA_BASE == 0:
        return None
    index, digest = max(state.checkpoint_digests.items())
    return state.checkpoint_bases.get(index) or DeltaBase(index, digest)


def _summarize_state(state: ClusterState) -> object:
    """Return a key that changes with each seal and admin command, which need a checkpoint."""
    sealed = (n for n in reversed(state.closed_rounds) if n not in state.unsealed_rounds)
    return (
        next(sealed, None),
        state.admin_request_ids[-1:],
        state.membership.epoch,
        state.feature_level,
        # With one node, a join has no other copy outside the commit log.
        len(state.sites) if len(state.membership.voters) == 1 else None,
    )
