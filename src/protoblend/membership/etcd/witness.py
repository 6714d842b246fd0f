"""Records how far this node's etcd member has written its write-ahead log.

The guard can then tell damage to the newest entries from a torn write. The record never runs ahead
of what is fsynced in the log, so a power failure alone cannot make a disk look damaged. It also
holds the log index that is known to be committed, which etcd writes only with the next entry.
"""

import asyncio
import contextlib
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from protoblend.commit_log.etcd_log import CommitPosition
from protoblend.commit_log.head_file import read_head_index, write_head_file
from protoblend.membership.etcd.wal import WalEnd, find_written_end, sync_wal
from protoblend.protocol.errors import UnavailableError
from protoblend.runtime.tasks import spawn_task

_WITNESS_FILE = "wal-head"
_LOCATION_SLOT, _LOG_INDEX_SLOT = 0, 1
_TIMEOUT_SECONDS = 4.0
_MIN_POLL_INTERVAL_SECONDS, _MAX_POLL_INTERVAL_SECONDS = 0.002, 0.1

# With one thread, the write of a stopped member's witness cannot overtake that of its successor.
_executor = ThreadPoolExecutor(1, "wal-witness")


def read_witnessed_location(member_directory: Path) -> int:
    """Return the `WalEnd.location` up to which the log must be intact, or 0. Blocking.

    Raises `ValueError` if the record is damaged.
    """
    return read_head_index(member_directory / _WITNESS_FILE, _LOCATION_SLOT)


def read_witnessed_index(member_directory: Path) -> int:
    """Return a committed log index whose entry is at or before that location, or 0. Blocking."""
    with contextlib.suppress(ValueError):
        return read_head_index(member_directory / _WITNESS_FILE, _LOG_INDEX_SLOT)
    return 0


class WalWitness:
    """For one run of a member. Use it only once the member has cut off any torn write."""

    def __init__(self, member_directory: Path) -> None:
        self._directory = member_directory
        self._end = WalEnd()
        self._log_index = 0
        self._requested_positions: list[CommitPosition] = []
        self._update: asyncio.Task[None] | None = None

    async def record_position(self, position: CommitPosition) -> None:
        """Return once the member has logged `position`, and that is recorded on disk."""
        self._requested_positions.append(position)
        try:
            await self._wait_for_record(position.log_index)
        finally:
            self._requested_positions.remove(position)

    async def _wait_for_record(self, log_index: int) -> None:
        deadline, interval_seconds = time.monotonic() + _TIMEOUT_SECONDS, 0.0
        while self._log_index < log_index:
            if (remaining_seconds := deadline - time.monotonic()) <= 0:
                raise UnavailableError(f"log index {log_index} is not on disk yet")
            await asyncio.sleep(min(interval_seconds, _MAX_POLL_INTERVAL_SECONDS))
            interval_seconds = 2 * interval_seconds or _MIN_POLL_INTERVAL_SECONDS
            if (update := self._update) is None or update.done():
                update = self._update = spawn_task(self._update_end())
            await asyncio.wait([update], timeout=remaining_seconds)
            if update.done() and (error := update.exception()):
                raise UnavailableError(f"cannot record the end of etcd's log: {error}")

    async def _update_end(self) -> None:
        self._end, self._log_index = await asyncio.get_running_loop().run_in_executor(
            _executor, self._write_end, self._requested_positions.copy()
        )

    def _write_end(self, positions: list[CommitPosition]) -> tuple[WalEnd, int]:
        wal_directory = self._directory / "wal"
        end = find_written_end(wal_directory, self._end)
        if end.location > self._end.location:
            sync_wal(wal_directory, end.location)
        # Requests that arrived during that flush share the next one.
        positions += self._requested_positions
        covered = (item.log_index for item in positions if end.position.covers(item.raft_position))
        log_index = max([self._log_index, *covered])
        if log_index > self._log_index:
            if not self._log_index:
                log_index = max(log_index, read_witnessed_index(self._directory))
            write_head_file(self._directory / _WITNESS_FILE, end.location, log_index)
        return end, log_index
