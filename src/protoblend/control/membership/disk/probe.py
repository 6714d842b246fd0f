"""Tests whether the data directory can store an upload, also while no upload arrives."""

import asyncio
import contextlib
import os
import shutil
import tempfile
import time
from pathlib import Path

from protoblend.storage.segments import SEGMENT_DIRECTORY

PROBE_INTERVAL_SECONDS = 1.0
_PROBE_FILE = "probe"
_STALL_SECONDS = 3.0
# Two files of etcd's write-ahead log.
_NEARLY_FULL_MARGIN_BYTES = 128_000_000


class DiskProbe:
    def __init__(self, data_directory: Path, min_free_bytes: int) -> None:
        self.is_nearly_full = False
        self._directory = data_directory
        self._min_free_bytes = min_free_bytes
        self._failure: str | None = None
        # The monotonic start time of the write in progress.
        self._start_time: float | None = None
        # The same for its flush, without the delays of the event loop, and the last two durations.
        self._flush_start_time: float | None = None
        self._flush_durations_seconds = 0.0, 0.0

    def get_failure(self) -> str | None:
        if self._start_time is not None and time.monotonic() - self._start_time > _STALL_SECONDS:
            return f"a write to the data directory has taken over {_STALL_SECONDS:g} s"
        return self._failure

    def get_flush_seconds(self) -> float:
        """A single slow flush counts only while it lasts."""
        start_time, now = self._flush_start_time, time.monotonic()
        return max(min(self._flush_durations_seconds), now - (start_time or now))

    async def probe_disk(self) -> None:
        self._start_time = time.monotonic()
        try:
            self._failure = await asyncio.to_thread(self._write_file)
        finally:
            self._start_time = None

    def _write_file(self) -> str | None:
        try:
            usable_bytes = shutil.disk_usage(self._directory).free - self._min_free_bytes
            self.is_nearly_full = usable_bytes < _NEARLY_FULL_MARGIN_BYTES
            if usable_bytes < 0:
                return f"the data directory has fewer than {self._min_free_bytes} bytes free"
            descriptor = os.open(self._directory / _PROBE_FILE, os.O_WRONLY | os.O_CREAT, 0o600)
            try:
                os.write(descriptor, b"\0")
                self._flush_file(descriptor)
            finally:
                os.close(descriptor)
            self._create_file()
        except OSError as error:
            return f"this node cannot write to its data directory: {error.strerror}"
        return None

    def _create_file(self) -> None:
        """Each round's segment needs a new inode and new blocks. This file has no name."""
        directory = self._directory / SEGMENT_DIRECTORY
        # The repairer creates a missing directory again.
        with contextlib.suppress(FileNotFoundError), tempfile.TemporaryFile(dir=directory) as file:
            os.write(file.fileno(), b"\0")

    def _flush_file(self, descriptor: int) -> None:
        start_time = self._flush_start_time = time.monotonic()
        try:
            os.fdatasync(descriptor)
        finally:
            previous_seconds = self._flush_durations_seconds[1]
            self._flush_durations_seconds = previous_seconds, time.monotonic() - start_time
            self._flush_start_time = None
