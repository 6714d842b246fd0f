"""Records how far this node's etcd member has written its write-ahead log.

The guard can then tell damage to the newest entries from a torn write. The record never runs ahead
of what is fsynced in the log, so a power failure alone cannot make a disk look damaged.
"""

import asyncio
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from protoblend.commit_log.etcd_log import RaftPosition
from protoblend.commit_log.head_file import read_head_index, write_head_file
from protoblend.membership.etcd.wal import WalEnd, find_written_end, sync_wal
from protoblend.protocol.errors import UnavailableError
from protoblend.runtime.tasks import spawn_task

_WITNESS_FILE = "wal-head"
_TIMEOUT_SECONDS = 4.0
_MIN_POLL_INTERVAL_SECONDS, _MAX_POLL_INTERVAL_SECONDS = 0.002, 0.1

# With one thread, the write of a stopped member's witness cannot overtake that of its successor.
_executor = ThreadPoolExecutor(1, "wal-witness")


def read_witnessed_location(member_directory: Path) -> int:
    """Return the `WalEnd.location` up to which the log must be intact, or 0. Blocking.

    Raises `ValueError` if the record is damaged.
    """
    return read_head_index(member_directory / _WITNESS_FILE)


class WalWitness:
    """For one run of a member. Use it only once the member has cut off any torn write."""

    def __init__(self, member_directory: Path) -> None:
        self._directory = member_directory
        self._end = WalEnd()
        self._update: asyncio.Task[None] | None = None

    async def record_position(self, position: RaftPosition) -> None:
        """Return once the member has logged `position`, and that is recorded on disk."""
        deadline, interval_seconds = time.monotonic() + _TIMEOUT_SECONDS, 0.0
        while not self._end.position.covers(position):
            if (remaining_seconds := deadline - time.monotonic()) <= 0:
                raise UnavailableError(f"Raft index {position.raft_index} is not on disk yet")
            await asyncio.sleep(min(interval_seconds, _MAX_POLL_INTERVAL_SECONDS))
            interval_seconds = 2 * interval_seconds or _MIN_POLL_INTERVAL_SECONDS
            if (update := self._update) is None or update.done():
                update = self._update = spawn_task(self._update_end())
            await asyncio.wait([update], timeout=remaining_seconds)
            if update.done() and (error := update.exception()):
                raise UnavailableError(f"cannot record the end of etcd's log: {error}")

    async def _update_end(self) -> None:
        self._end = await asyncio.get_running_loop().run_in_executor(_executor, self._write_end)

    def _write_end(self) -> WalEnd:
        wal_directory = self._directory / "wal"
        end = find_written_end(wal_directory, self._end)
        if end.location > self._end.location:
            sync_wal(wal_directory, end.location)
            write_head_file(self._directory / _WITNESS_FILE, end.location)
        return end
