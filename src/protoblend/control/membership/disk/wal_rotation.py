"""Removes old and damaged files from the write-ahead log of a running etcd member.

etcd starts a new file only after 64 MB, and reads its files only at a start. Requests without an
effect fill the file, so no member stops or loses its vote. See journal/wal-rotation.md.
"""

import asyncio
import contextlib
import logging
from collections.abc import Callable
from pathlib import Path

from protoblend.control.etcd import wal
from protoblend.control.etcd.client import EtcdClient
from protoblend.control.etcd.comparison import ABSENT_KEY
from protoblend.protocol.rounds import RoundSettings
from protoblend.runtime.files import evict_page_cache, read_birth_time_ns

logger = logging.getLogger(__name__)

WAL_CHECK_INTERVAL_SECONDS = 10.0
_READ_BYTES_PER_SECOND = 2_000_000
# Each new file costs every aggregator 64 MB of writes.
_MIN_FILE_AGE_SECONDS, _MAX_FILE_AGE_SECONDS = 3600.0, 86400.0
# etcd deletes a file only after a snapshot in a later one, so a file must hold over 5,000 requests.
_PADDING_SIZE_BYTES = 8000
_PADDING_BATCH_SIZE = 64


class WalRotator:
    """Serves the one run of a member that began at the monotonic `member_start_time`."""

    def __init__(self, directory: Path, client: EtcdClient, member_start_time: float) -> None:
        self.member_start_time = member_start_time
        self._directory = directory
        self._client = client
        self._positions: dict[str, wal.WalPosition] = {}
        # The log is padded until its newest file has this sequence number.
        self._min_sequence = 0
        self._first_time_ns = 0

    async def check_files(
        self, settings: RoundSettings, position: wal.WalPosition | None, *, is_nearly_full: bool
    ) -> None:
        """Schedule the removal of each file that is damaged on the device, or too old.

        `position` is the guard's last checksum of the log. If any aggregator's disk
        `is_nearly_full`, only damage justifies a new file.
        """
        paths = await asyncio.to_thread(self._list_files)
        age_seconds = await asyncio.to_thread(self._compute_newest_age, paths)
        if age_seconds > compute_max_file_age(settings) and not is_nearly_full:
            self._min_sequence = max(self._min_sequence, _get_sequence(paths[-1]) + 1)
        self._positions = {
            path.name: self._positions.get(path.name, wal.WalPosition(path.name)) for path in paths
        }
        if position:
            known = self._positions.get(position.file_name, position)
            self._positions[position.file_name] = max(known, position)
        for path in paths:
            min_sequence = _get_sequence(path) + wal.RETAINED_FILE_COUNT
            is_intact = await asyncio.to_thread(self._verify_file, path, path != paths[-1])
            if not is_intact and min_sequence > self._min_sequence:
                logger.error("%s is damaged; filling etcd's log until etcd deletes that file", path)
                self._min_sequence = min_sequence
            await asyncio.sleep(self._positions[path.name].offset / _READ_BYTES_PER_SECOND)

    async def pad_log(self, is_enabled: Callable[[], bool]) -> None:
        """Return once the scheduled files have started, or `is_enabled` returns False."""
        # The deletion of an absent key goes through Raft, but makes no revision.
        key = ABSENT_KEY.ljust(_PADDING_SIZE_BYTES, b".")
        while self._min_sequence and is_enabled():
            paths = await asyncio.to_thread(self._list_files)
            if _get_sequence(paths[-1]) >= self._min_sequence:
                return
            for _ in range(_PADDING_BATCH_SIZE):
                await self._client.call("kv/deleterange", {"key": key}, dict)

    def _list_files(self) -> list[Path]:
        if not (paths := sorted(self._directory.glob("*.wal"))):
            raise FileNotFoundError(f"{self._directory} has no file of etcd's log")
        return paths

    def _compute_newest_age(self, paths: list[Path]) -> float:
        """Return the seconds from the first to the last write of the newest file.

        etcd creates each later file in advance, so only the first one's birth time counts.
        """
        times_ns = [path.stat().st_mtime_ns for path in paths]
        self._first_time_ns = self._first_time_ns or read_birth_time_ns(paths[0]) or times_ns[0]
        return (times_ns[-1] - [self._first_time_ns, *times_ns][-2]) / 1e9

    def _verify_file(self, path: Path, is_complete: bool) -> bool:
        """A file that etcd has deleted meanwhile counts as intact."""
        position = self._positions[path.name]
        with contextlib.suppress(OSError), path.open("rb") as file:
            if is_complete and (size_bytes := path.stat().st_size) > position.offset:
                position = wal.extend_wal_position(self._directory, position, size_bytes)
                self._positions[path.name] = position
            evict_page_cache(file.fileno())
            if wal.verify_wal_position(self._directory, position):
                return True
        return not path.exists()


def compute_max_file_age(settings: RoundSettings) -> float:
    """Return the seconds after which a new file starts, so that no entry outlives its receipts."""
    retention_seconds = settings.receipt_retention_rounds * settings.round_interval_seconds
    age_seconds = retention_seconds / wal.RETAINED_FILE_COUNT
    return min(max(age_seconds, _MIN_FILE_AGE_SECONDS), _MAX_FILE_AGE_SECONDS)


def _get_sequence(path: Path) -> int:
    return int(path.name.partition("-")[0], 16)
