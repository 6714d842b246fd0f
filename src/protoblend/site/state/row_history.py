"""A thinned history of the last 7 days of counted rows, for labels that arrive later.

Time is divided into intervals, and the first row of each is kept. The interval decides the row's
slot in the file, so each row is written once, and a wrong time overwrites only one slot. Writes are
not synced: a slot that fails its checksum is empty. See journal/late-labels.md.
"""

import contextlib
import logging
import math
import os
import struct
import threading
import zlib
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from protoblend.runtime.files import SECRET_MODE

FILE_NAME = "rows.bin"
FORMAT_VERSION = 1
RETENTION_SECONDS = 7 * 86400
MAX_SIZE_BYTES = 32_000_000
# The magic, the format version and the feature count.
_HEADER = struct.Struct("<6sHI")
_MAX_PENDING_SIZE_BYTES = 1 << 20

_logger = logging.getLogger("protoblend.site")


class RowHistory:
    """Thread-safe. A file of another format or feature count reads as empty, and is replaced."""

    def __init__(self, directory: Path, feature_count: int) -> None:
        self._path = directory / FILE_NAME
        self._header = _HEADER.pack(b"PBROWS", FORMAT_VERSION, feature_count)
        # The CRC-32 of the rest, the Unix time and the features.
        self._slot_format = struct.Struct(f"<Id{4 * feature_count}s")
        max_slot_count = (MAX_SIZE_BYTES - _HEADER.size) // self._slot_format.size
        self.interval_seconds = math.ceil(RETENTION_SECONDS / max_slot_count)
        self._slot_count = math.ceil(RETENTION_SECONDS / self.interval_seconds)
        self._last_interval: int | None = None
        self._pending_slots: dict[int, bytes] = {}
        self._lock, self._write_lock = threading.Lock(), threading.Lock()
        self._has_failed = False

    def add_rows(self, rows: NDArray[np.float32], times: NDArray[np.float64]) -> None:
        """Keep the first row of each interval. A row whose time is NaN is left out."""
        with self._lock:
            for row, time in zip(rows, times.tolist(), strict=True):
                if math.isfinite(time) and self._get_interval(time) != self._last_interval:
                    self._last_interval = self._get_interval(time)
                    content = struct.pack("<d", time) + row.astype("<f4").tobytes()
                    slot = zlib.crc32(content).to_bytes(4, "little") + content
                    self._pending_slots.setdefault(self._last_interval, slot)
        if len(self._pending_slots) * self._slot_format.size > _MAX_PENDING_SIZE_BYTES:
            self.write_rows()

    def write_rows(self) -> None:
        """Write the added rows. A failure is logged, and loses them."""
        with self._write_lock:
            with self._lock:
                slots, self._pending_slots = self._pending_slots, {}
            try:
                if slots:
                    self._write_slots(slots)
                    self._has_failed = False
            except OSError as error:
                if not self._has_failed:
                    _logger.error("later labels will not match these rows: %s", error)
                self._has_failed = True

    def read_times(self) -> NDArray[np.float64]:
        """Return the times of all rows, in ascending order."""
        self.write_rows()
        rows = self._read_slots(None)
        return np.sort(np.fromiter((time for time, _ in rows), np.float64))

    def read_rows(self, times: NDArray[np.float64]) -> Iterator[tuple[float, NDArray[np.float32]]]:
        """Yield the time and the features of the rows at `times`, which `read_times` returned."""
        for time, features in self._read_slots(map(self._get_interval, times)):
            yield time, np.frombuffer(features, "<f4")

    def delete_rows(self) -> None:
        with self._write_lock, contextlib.suppress(OSError):
            self._pending_slots = {}
            self._path.unlink()

    def _get_interval(self, time: float) -> int:
        return int(time // self.interval_seconds)

    def _get_offset(self, interval: int) -> int:
        return _HEADER.size + interval % self._slot_count * self._slot_format.size

    def _parse_slot(self, slot: bytes) -> tuple[float, bytes] | None:
        if len(slot) != self._slot_format.size:
            return None
        checksum, time, features = self._slot_format.unpack(slot)
        return (time, features) if checksum == zlib.crc32(slot[4:]) else None

    def _read_slots(self, intervals: Iterator[int] | None) -> Iterator[tuple[float, bytes]]:
        """Yield the intact slots of `intervals`, or of the whole file."""
        with contextlib.suppress(FileNotFoundError), self._path.open("rb") as file:
            if file.read(_HEADER.size) == self._header:
                slot_count = file.seek(0, os.SEEK_END) // self._slot_format.size
                for interval in intervals or range(min(slot_count, self._slot_count)):
                    file.seek(self._get_offset(interval))
                    if row := self._parse_slot(file.read(self._slot_format.size)):
                        yield row

    def _write_slots(self, slots: dict[int, bytes]) -> None:
        descriptor = os.open(self._path, os.O_RDWR | os.O_CREAT, SECRET_MODE)
        try:
            if os.pread(descriptor, _HEADER.size, 0) != self._header:
                os.ftruncate(descriptor, 0)
                os.pwrite(descriptor, self._header, 0)
            for interval, slot in slots.items():
                offset = self._get_offset(interval)
                stored = self._parse_slot(os.pread(descriptor, len(slot), offset))
                # A stored row may have a label by now, which a later file must be able to correct.
                if stored is None or self._get_interval(stored[0]) != interval:
                    os.pwrite(descriptor, slot, offset)
        finally:
            os.close(descriptor)
