"""Keeps an aggregator's commit record on its disk, and lets it vote while that disk is trusted."""

import asyncio
import logging
import math
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import TypeVar, TypeVarTuple

from protoblend.control.archive.payload_writer import write_local_payload
from protoblend.control.consensus.follower import LogFollower
from protoblend.control.log.record.chain import NULL_POSITION
from protoblend.control.log.record.files import RecordFiles
from protoblend.control.state.snapshots import iterate_state_chunks
from protoblend.protocol.errors import ProblemError
from protoblend.replication.replica import Replica
from protoblend.storage.parts import find_fallback_checkpoint
from protoblend.storage.segments import SegmentKey

logger = logging.getLogger(__name__)

_Arguments = TypeVarTuple("_Arguments")
_Result = TypeVar("_Result")

_IDLE_SECONDS = 10.0
# A small fleet would take years to fill a file, which would keep its expired receipts.
_ROUNDS_PER_FILE = 16
# Each attempt to write a base frame can append the whole state to a checkpoint's segment.
_MIN_BASE_RETRY_SECONDS, _MAX_BASE_RETRY_SECONDS = 0.25, 8.0


class RecordWriter:
    """Invariant: a checkpoint and the files on this disk have every entry that it has voted for."""

    def __init__(self, data_directory: Path, follower: LogFollower, replica: Replica) -> None:
        assert follower.record_log is not None
        # Why the last write failed, or None if it succeeded.
        self.failure: str | None = None
        # Whether the files were a copy when they were opened, until `adopt_files`.
        self.is_copy = False
        # Whether the files continue the record in memory.
        self._is_open = False
        # Whether the files have changed since they were written, so the chain must replace them.
        self._is_damaged = False
        self._base_retry_seconds = _MIN_BASE_RETRY_SECONDS
        self._stored_published_index = 0
        # The open round divided by `_ROUNDS_PER_FILE`, at the last rotation of the files.
        self._rotation_number = 0
        self._files = RecordFiles(data_directory)
        self._record, self._signal = follower.record_log.record, follower.record_log.signal
        self._follower = follower
        self._replica = replica
        self._executor = ThreadPoolExecutor(1, "record-writer")
        self._lock = asyncio.Lock()

    @property
    def location(self) -> int:
        """The end of the fsynced files, which a later `open_files` may require."""
        return self._files.location if self._is_open else 0

    @property
    def disk_id(self) -> str | None:
        """The identifier under which this disk votes, if it does."""
        return self._record.disk_id

    async def open_files(self, min_location: int) -> str | None:
        """Load the record unless it is open, or return why it may have lost a vote."""
        if self._is_open:
            return None
        async with self._lock:
            stored = await self._run(self._files.load, min_location)
            if stored.damage is None:
                self._record.replace_chain(*stored[:4])
                self.is_copy = stored.is_copy
                self._stored_published_index, self._is_open = stored.published_index, True
            return stored.damage

    async def create_files(self) -> None:
        """Start an empty record, for a disk that has been admitted under a new identifier."""
        self.close_files()
        async with self._lock:
            await self._run(self._files.delete_files)
            self._record.durable_index, self._is_open = -1, True

    async def adopt_files(self) -> None:
        """Record that the disk guard has approved the open files, even if they are a copy."""
        async with self._lock:
            if self._is_open:
                await self._run(self._files.renew_end_file)
                self.is_copy = False

    def close_files(self) -> None:
        self._record.disk_id, self._is_open, self._is_damaged = None, False, False

    def start_voting(self, disk_id: str) -> None:
        if self._is_open:
            self._record.disk_id = disk_id
            self._signal.notify()

    def stop_voting(self) -> None:
        self._record.disk_id = None

    async def is_unchanged(self) -> bool:
        return not self._is_open or await self._run(self._files.is_unchanged)

    async def write_entries(self) -> None:
        """Wait for new entries, and store all of them with one fsync."""
        while not self._has_new_entries():
            await self._signal.wait(_IDLE_SECONDS)
        try:
            await self._write_frame()
        except (OSError, ProblemError) as error:
            self.failure = f"this node cannot write its commit record: {error}"
            if self._needs_base_frame():
                await asyncio.sleep(seconds := self._base_retry_seconds)
                self._base_retry_seconds = min(2 * seconds, _MAX_BASE_RETRY_SECONDS)
            raise
        self.failure, self._base_retry_seconds = None, _MIN_BASE_RETRY_SECONDS

    def _needs_base_frame(self) -> bool:
        return self._is_damaged or self._record.durable_index < self._record.chain.base_index

    async def _write_frame(self) -> None:
        record, is_damaged = self._record, self._is_damaged
        checkpoint_index = await self._store_checkpoint() if self._needs_base_frame() else None
        async with self._lock:
            index = record.durable_index if checkpoint_index is None else checkpoint_index
            chain = record.chain
            if self._has_new_entries() and chain.base_index <= index <= chain.last_index:
                frame = record.create_frame(is_base=checkpoint_index is not None)
                end = chain.get_position(chain.last_index)
                if is_damaged and self._is_damaged:
                    await self._run(self._files.replace_frames, frame)
                    self._is_damaged = False
                else:
                    self._schedule_rotation()
                    await self._run(self._files.append_frame, frame)
                self._stored_published_index = frame.published_index
                record.set_durable(end)
                self._signal.notify()

    def _schedule_rotation(self) -> None:
        state = self._follower.current_state
        if state is not None and state.round // _ROUNDS_PER_FILE > self._rotation_number:
            self._rotation_number = state.round // _ROUNDS_PER_FILE
            self._files.is_rotation_due = True

    async def maintain_files(self) -> None:
        """Verify the files, which only a start reads otherwise, and delete the expired ones."""
        if (disk_id := self.disk_id) is None or self._is_damaged:
            return
        path = await asyncio.to_thread(self._files.find_damaged_file)
        if path is None:
            await self._repair_position_files()
            await self._delete_expired_files()
        elif self.disk_id == disk_id:
            logger.error("%s is damaged; writing the commit record again from memory", path)
            self._is_damaged = True
            self._signal.notify()

    async def _repair_position_files(self) -> None:
        async with self._lock:
            if self.disk_id and (path := await self._run(self._files.repair_position_files)):
                logger.error("%s was damaged, and has been written again from memory", path)

    async def _delete_expired_files(self) -> None:
        """Other nodes may need what is in memory, and `recover` what follows a checkpoint."""
        base_index = self._record.chain.base_index
        expired_number = await self._run(self._files.find_expired_number, base_index)
        if self.disk_id and expired_number:
            checkpoint_index = await self._find_checkpoint_index(self._replica.archived_index)
            last_index = min(checkpoint_index, base_index)
            async with self._lock:
                if self.disk_id:
                    await self._run(self._files.delete_expired_files, last_index)

    def _has_new_entries(self) -> bool:
        record = self._record
        if record.disk_id is None or record.chain.contains_position(NULL_POSITION):
            return False
        return self._is_damaged or record.needs_frame(self._stored_published_index)

    async def _store_checkpoint(self) -> int:
        """Return the index of a checkpoint on this disk from which the record can continue."""
        # The founding has stored the initial state on a majority.
        index = self._record.chain.base_index and await self._find_checkpoint_index()
        if self._record.chain.base_index <= index <= self._record.confirmed_index:
            return index
        index, chunks = self._follower.applied_index, iterate_state_chunks(self._follower.state)
        await write_local_payload(self._replica, SegmentKey("checkpoint", index), chunks)
        return index

    async def _find_checkpoint_index(self, max_index: float = math.inf) -> int:
        store = self._replica.store
        found = await self._replica.disk.run_read(
            lambda: find_fallback_checkpoint(store, max_index)
        )
        return found.log_index if found else 0

    async def _run(
        self, function: Callable[[*_Arguments], _Result], *arguments: *_Arguments
    ) -> _Result:
        return await asyncio.get_running_loop().run_in_executor(
            self._executor, function, *arguments
        )
