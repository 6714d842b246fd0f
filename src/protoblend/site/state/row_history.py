"""A thinned history of the last 7 days of counted rows, for labels that arrive later.

Time is divided into intervals, and the first row of each is kept. The interval decides the row's
slot in the file, so each row is written once, and a wrong time affects only one slot. A write may
be torn: a slot that fails its checksum is empty. An expired row is overwritten with zeros.
See journal/late-labels.md.
"""

import contextlib
import errno
import glob
import itertools
import logging
import math
import os
import struct
import threading
import time
import zlib
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.runtime.files import SECRET_MODE, sync_path
from protoblend.site.state.live_rows import MAX_JITTER_SECONDS, LiveRowTracker
from protoblend.site.state.record_log import archive_file

FILE_NAME = "rows.bin"
FORMAT_VERSION = 1
RETENTION_SECONDS = 7 * 86400
# How often a running site calls `expire_rows`, and saves the result.
SCAN_INTERVAL_SECONDS = 3600.0
MAX_SIZE_BYTES = 32_000_000
# The magic, the format version and the feature count.
_HEADER = struct.Struct("<6sHI")
_MAX_PENDING_SIZE_BYTES, _SCAN_SIZE_BYTES = 1 << 20, 1 << 18
# A row's time may be local time, which is less than this ahead of UTC.
_MAX_ZONE_OFFSET_SECONDS = 86400
# XORed into the checksum of an ambiguous row.
_AMBIGUOUS_MASK = 0xFFFFFFFF

_logger = logging.getLogger("protoblend.site")


class RowLayout(NamedTuple):
    """The file keeps its columns when the site drops a feature. New rows have NaN in its column."""

    column_count: int
    # The column of each of the site's features.
    indices: tuple[int, ...]


class RecordedRow(NamedTuple):
    time: float
    features: NDArray[np.float32]
    is_ambiguous: bool = False


class RowHistory:
    """Thread-safe. A file of another format or layout reads as empty, and is renamed at a write.

    `is_writable` returns whether the directory still belongs to this history's site.
    """

    def __init__(
        self,
        directory: Path,
        feature_count: int,
        layout: RowLayout | None = None,
        is_writable: Callable[[], bool] = lambda: True,
    ) -> None:
        self._path, self._is_writable = directory / FILE_NAME, is_writable
        self._set_layout(layout or RowLayout(feature_count, tuple(range(feature_count))))
        # Whether the file has the rows of an earlier model, whose successor is not saved yet.
        self._is_file_obsolete = False
        self._last_interval: int | None = None
        # The rows that this instance has kept, and their number at the start of the last sync.
        self.added_count = self._synced_count = 0
        # The lowest and the highest time of the rows that were kept since that start.
        self._unsynced_times = math.inf, -math.inf
        self._live_rows = LiveRowTracker()
        # Each row, and its result of `LiveRowTracker.advance_time`.
        self._pending_rows: list[tuple[RecordedRow, float | None]] = []
        # By hour: the monotonic time of its last added row, until `take_new_hours`.
        self._new_hours: dict[float, float] = {}
        self._added_hours: set[float] = set()
        # Converts the times of the obsolete file's rows, if they are to be kept.
        self._convert_times: Callable[[NDArray[np.float64]], NDArray[np.float64]] | None = None
        self._lock, self._write_lock = threading.Lock(), threading.Lock()
        self._has_failed = self._has_new_file = self._has_ambiguous_rows = False

    @property
    def has_unsynced_rows(self) -> bool:
        """A read or an expiry also writes the pending rows, but does not sync them."""
        return bool(self._pending_rows) or self._synced_count < self.added_count

    @property
    def unsynced_span_seconds(self) -> float:
        """The length of the period whose rows a power loss could drop."""
        return max(self._unsynced_times[1] - self._unsynced_times[0], 0.0)

    def add_rows(self, rows: NDArray[np.float32], times: NDArray[np.float64]) -> None:
        """Keep the first row of each interval. A row whose time is NaN is left out."""
        now = time.time()
        if is_unordered := bool(np.count_nonzero(np.diff(times) <= -MAX_JITTER_SECONDS) > 1):
            # A clock is not set back twice within a batch, so the rows are in no order.
            order = np.argsort(times, kind="stable")
            rows, times = rows[order], times[order]
        hours = set((times[np.isfinite(times)] // 3600).tolist())
        with self._lock:
            self._new_hours |= dict.fromkeys(hours, time.monotonic())
            self._added_hours |= hours
        for features, seconds in zip(rows, times.tolist(), strict=True):
            if not math.isfinite(seconds):
                continue
            with self._lock:
                is_repeat = self._live_rows.check_repeat(seconds, features, now)
                if is_repeat or self._get_interval(seconds) == self._last_interval:
                    continue
                self._last_interval = self._get_interval(seconds)
                self.added_count += 1
                low, high = self._unsynced_times
                self._unsynced_times = min(low, seconds), max(high, seconds)
                row = RecordedRow(seconds, features.astype("<f4"))
                start_time = self._live_rows.advance_time(
                    seconds, now, is_in_order=not is_unordered
                )
                self._pending_rows.append((row, start_time))
            # Only the rows that wait for a retry need the whole buffer.
            if len(self._pending_rows) > self._max_pending_count // (1 if self._has_failed else 8):
                self.write_rows()

    def take_new_hours(self, min_idle_seconds: float) -> list[float]:
        """Return the hours with rows since the last call, but none for `min_idle_seconds`."""
        with self._lock:
            max_time = time.monotonic() - min_idle_seconds
            hours = [hour for hour, seconds in self._new_hours.items() if seconds <= max_time]
            for hour in hours:
                del self._new_hours[hour]
        return hours

    def write_rows(self) -> None:
        """Write the added rows. A failure is logged, and the next call retries the latest ones."""
        with self._write_lock:
            with self._lock:
                rows, self._pending_rows = self._pending_rows, []
            try:
                if rows:
                    self._write_slots(rows)
                    self._has_failed = False
            except OSError as error:
                if not self._has_failed:
                    _logger.error("later labels will not match these rows: %s", error)
                self._has_failed = True
                with self._lock:
                    self._pending_rows[:0] = rows[-self._max_pending_count // 2 :]

    def sync_rows(self) -> None:
        """Make the rows outlast a power loss, so that they can be labelled and corrected."""
        with self._lock:
            self._synced_count, self._unsynced_times = self.added_count, (math.inf, -math.inf)
        self.write_rows()
        with contextlib.suppress(OSError):
            sync_path(self._path)
            if self._has_new_file:
                sync_path(self._path.parent)
                self._has_new_file = False

    def read_times(self) -> NDArray[np.float64]:
        """Return the times of all rows, in ascending order."""
        self.write_rows()
        return np.sort(np.fromiter((row.time for row in self._read_slots(None)), np.float64))

    def scan_times(self) -> Iterator[NDArray[np.float64]]:
        """Yield batches of times, far quicker than `read_times`. Some may be of torn slots."""
        self.write_rows()
        return (times[np.isfinite(times)] for times in self._scan_times(0, self._slot_count))

    def scan_period(self, start: float, end: float) -> NDArray[np.float64]:
        """Return those of `scan_times` from `start` until before `end`, in ascending order."""
        first, last = self._get_interval(start), self._get_interval(end)
        times = np.concatenate([np.empty(0), *self._scan_times(first, last - first + 1)])
        return np.sort(times[(start <= times) & (times < end)])

    def read_unambiguous_rows(self, times: NDArray[np.float64]) -> Iterator[NDArray[np.float32]]:
        """Yield the features of those rows at `times` that a label can match."""
        rows = (x for x in self._read_slots(map(self._get_interval, times)) if not x.is_ambiguous)
        return (row.features for row in self._select_columns(rows))

    def read_rows(self, times: NDArray[np.float64]) -> Iterator[tuple[float, NDArray[np.float32]]]:
        """Yield the time and the features of the rows at `times`, which `read_times` returned."""
        return (row[:2] for row in self.read_marked_rows(times))

    def read_marked_rows(self, times: NDArray[np.float64]) -> Iterator[RecordedRow]:
        """Like `read_rows`, but also tell whether the clock has passed a row's time twice."""
        return self._select_columns(self._read_slots(map(self._get_interval, times)))

    def find_ambiguous_rows(self, times: NDArray[np.float64]) -> NDArray[np.bool_]:
        """Mark those of `times` that the clock has passed twice. Their labels fit no known row."""
        return np.isin(
            times, [row.time for row in self.read_marked_rows(times) if row.is_ambiguous]
        )

    def list_rows(self) -> Iterator[tuple[float, NDArray[np.float32]]]:
        """Yield every time and row in order of the slots, without writing. Raises `OSError`."""
        yield from (row[:2] for row in self._select_columns(self._read_slots(None)))
        if not self._has_failed:
            yield from [(row.time, row.features) for row, _ in self._pending_rows]

    def expire_rows(
        self, arrival_times: Mapping[int, float], max_earlier_time: float = math.inf
    ) -> dict[int, float]:
        """Erase the rows and archives that have been stored for `RETENTION_SECONDS`.

        A recording's rows have earlier times than the device, so the retention starts when this
        method first finds a row of their hour. `arrival_times` has that time for each hour, and the
        result replaces it. The rows of an earlier process arrived by `max_earlier_time`, also if it
        was killed before it noted their hour. Raises `OSError`.
        """
        self.write_rows()
        now, remaining = float(time.time()), dict[int, float]()
        with self._write_lock:
            if self._is_file_obsolete or not self._is_writable():
                return dict(arrival_times)
            for name in glob.glob(f"{FILE_NAME}.replaced-*", root_dir=self._path.parent):
                if (path := self._path.with_name(name)).stat().st_mtime < now - RETENTION_SECONDS:
                    path.unlink()
            with contextlib.suppress(FileNotFoundError), self._path.open("rb") as file:
                if file.read(_HEADER.size) != self._header:
                    return remaining
                for indices, times in self._scan_slots(file.fileno(), 0, self._slot_count):
                    hours, expired_hours = np.nan_to_num(times).clip(-1e15, 1e15) // 3600, []
                    for hour in map(int, np.unique(hours)):
                        max_time = now if hour in self._added_hours else max_earlier_time
                        arrival_time = arrival_times.get(hour, min(now, max_time))
                        end_time = (hour + 1) * 3600
                        # The device's clock may have been behind when the rows arrived.
                        start_time = max(arrival_time, end_time if end_time < now else -math.inf)
                        if now - start_time < RETENTION_SECONDS:
                            remaining[hour] = arrival_time
                        else:
                            expired_hours.append(hour)
                    self._erase_slots(indices[np.isin(hours, expired_hours)])
        return remaining

    def select_features(self, indices: Sequence[int]) -> RowLayout:
        """Keep only these features, without writing. Returns the layout to open the file with."""
        with self._write_lock, self._lock:
            layout = RowLayout(len(indices), tuple(range(len(indices))))
            if os.path.lexists(self._path) and not self._is_file_obsolete:
                columns = tuple(self._layout.indices[index] for index in indices)
                layout = self._layout._replace(indices=columns)
            self._set_layout(layout)
            self._pending_rows = [
                (row._replace(features=row.features[list(indices)]), start_time)
                for row, start_time in self._pending_rows
            ]
        return layout

    def mark_file_obsolete(
        self, convert_times: Callable[[NDArray[np.float64]], NDArray[np.float64]] | None = None
    ) -> None:
        """Neither read nor write the present file. `archive_obsolete_file` renames it.

        With `convert_times`, it then copies the rows into a new file, at the converted times.
        """
        self._is_file_obsolete, self._convert_times = os.path.lexists(self._path), convert_times

    @contextlib.contextmanager
    def archive_obsolete_file(self) -> Iterator[None]:
        """Rename an obsolete file for good only if the block, which saves the state, succeeds."""
        archive_path = archive_file(self._path, "replaced") if self._is_file_obsolete else None
        try:
            yield
        except BaseException:
            if archive_path:
                archive_path.rename(self._path)
            raise
        self._is_file_obsolete = False
        if archive_path and self._convert_times:
            try:
                self._copy_rows(archive_path, self._convert_times)
            except OSError as error:
                _logger.error("later labels will not match the rows in %s: %s", archive_path, error)

    def _copy_rows(
        self, path: Path, convert_times: Callable[[NDArray[np.float64]], NDArray[np.float64]]
    ) -> None:
        with self._write_lock, path.open("rb") as source:
            if source.read(_HEADER.size) != self._header:
                return
            with self._open_file() as descriptor:
                for indices, times in self._scan_slots(source.fileno(), 0, self._slot_count):
                    for index, seconds in zip(indices, convert_times(times).tolist(), strict=True):
                        if row := self._read_slot(source.fileno(), int(index)):
                            self._write_slot(descriptor, row._replace(time=seconds))
        self.sync_rows()

    def _set_layout(self, layout: RowLayout) -> None:
        self._layout, self._column_indices = layout, np.array(layout.indices)
        self._header = _HEADER.pack(b"PBROWS", FORMAT_VERSION, layout.column_count)
        # The CRC-32 of the rest, the Unix time and the features.
        self._slot_format = struct.Struct(f"<Id{4 * layout.column_count}s")
        # A small row's Python objects take far more memory than its slot.
        self._max_pending_count = _MAX_PENDING_SIZE_BYTES // (self._slot_format.size + 256)
        max_slot_count = (MAX_SIZE_BYTES - _HEADER.size) // self._slot_format.size
        self.interval_seconds = math.ceil(RETENTION_SECONDS / max_slot_count)
        self._slot_count = math.ceil(RETENTION_SECONDS / self.interval_seconds)

    def _get_interval(self, seconds: float) -> int:
        return int(seconds // self.interval_seconds)

    def _get_offset(self, interval: int) -> int:
        return _HEADER.size + interval % self._slot_count * self._slot_format.size

    def _read_slot(self, descriptor: int, interval: int) -> RecordedRow | None:
        """Return the row in the slot of `interval`, with all columns. It may be another week's."""
        slot = os.pread(descriptor, self._slot_format.size, self._get_offset(interval))
        if len(slot) != self._slot_format.size:
            return None
        checksum, seconds, features = self._slot_format.unpack(slot)
        if (mask := checksum ^ zlib.crc32(slot[4:])) not in (0, _AMBIGUOUS_MASK):
            return None
        if not math.isfinite(seconds):
            # Erased flash reads as 0xff, which can have a valid checksum.
            return None
        return RecordedRow(seconds, np.frombuffer(features, "<f4"), bool(mask))

    def _write_slot(self, descriptor: int, row: RecordedRow) -> None:
        content = struct.pack("<d", row.time) + row.features.tobytes()
        checksum = zlib.crc32(content) ^ _AMBIGUOUS_MASK * row.is_ambiguous
        offset = self._get_offset(self._get_interval(row.time))
        if (
            os.pwrite(descriptor, checksum.to_bytes(4, "little") + content, offset)
            < len(content) + 4
        ):
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    def _read_slots(self, intervals: Iterable[int] | None) -> Iterator[RecordedRow]:
        """Yield the rows in the slots of `intervals` or in all, as if no write had failed."""
        unwritten, now = self._list_unwritten_rows() if self._has_failed else {}, time.time()
        with contextlib.ExitStack() as stack:
            descriptor = None
            with contextlib.suppress(FileNotFoundError):
                file = stack.enter_context(self._path.open("rb"))
                if not self._is_file_obsolete and file.read(_HEADER.size) == self._header:
                    descriptor = file.fileno()
            if intervals is None:
                written = () if descriptor is None else self._list_written_slots(descriptor)
                intervals = itertools.chain((x for x in written if x not in unwritten), unwritten)
            for interval in intervals:
                row = None if descriptor is None else self._read_slot(descriptor, interval)
                for new, is_advance in unwritten.get(interval % self._slot_count, ()):
                    if row is None or self._can_replace(row.time, new.time, now):
                        row = new
                    elif abs(row.time - new.time) <= (self.interval_seconds if is_advance else 0):
                        is_same = row.features.tobytes() == new.features.tobytes()
                        row = row if is_same else row._replace(is_ambiguous=True)
                if row:
                    yield row

    def _list_unwritten_rows(self) -> dict[int, list[tuple[RecordedRow, bool]]]:
        """Return the pending rows of each slot, and whether the clock has advanced to them."""
        slots = dict[int, list[tuple[RecordedRow, bool]]]()
        with self._lock:
            for row, start_time in self._pending_rows:
                rows = slots.setdefault(self._get_interval(row.time) % self._slot_count, [])
                rows.append((self._expand_columns(row), start_time is not None))
        return slots

    def _expand_columns(self, row: RecordedRow) -> RecordedRow:
        columns = np.full(self._layout.column_count, np.nan, "<f4")
        columns[self._column_indices] = row.features
        return RecordedRow(row.time, columns)

    def _list_written_slots(self, descriptor: int) -> Iterator[int]:
        for indices, _ in self._scan_slots(descriptor, 0, self._slot_count):
            yield from indices.tolist()

    def _scan_times(self, first_interval: int, count: int) -> Iterator[NDArray[np.float64]]:
        with contextlib.suppress(FileNotFoundError), self._path.open("rb") as file:
            if not self._is_file_obsolete and file.read(_HEADER.size) == self._header:
                for _, times in self._scan_slots(file.fileno(), first_interval, count):
                    yield times

    def _scan_slots(
        self, descriptor: int, first_interval: int, count: int
    ) -> Iterator[tuple[NDArray[np.intp], NDArray[np.float64]]]:
        """Yield batches of the slots that are not all zeros: their indices and unchecked times."""
        size_bytes = self._slot_format.size
        max_batch_size = max(_SCAN_SIZE_BYTES // size_bytes, 1)
        time_dtype = np.dtype([("", "<u4"), ("time", "<f8"), ("", f"V{size_bytes - 12}")])
        start = first_interval % self._slot_count
        while batch_size := min(max_batch_size, count, self._slot_count - start):
            content = os.pread(descriptor, batch_size * size_bytes, self._get_offset(start))
            slots = np.frombuffer(content, f"S{size_bytes}", len(content) // size_bytes)
            indices = np.flatnonzero(slots != b"")
            yield start + indices, slots.view(time_dtype)["time"][indices]
            start, count = (start + batch_size) % self._slot_count, count - batch_size

    def _erase_slots(self, indices: NDArray[np.intp]) -> None:
        if not len(indices):
            return
        with self._path.open("r+b") as file:
            for run in np.split(indices, np.flatnonzero(np.diff(indices) > 1) + 1):
                file.seek(self._get_offset(int(run[0])))
                file.write(bytes(len(run) * self._slot_format.size))
        sync_path(self._path)

    def _select_columns(self, rows: Iterable[RecordedRow]) -> Iterator[RecordedRow]:
        indices = self._column_indices
        for row in rows:
            # A restored state may have a feature that later rows lack.
            if np.isfinite(features := row.features[indices]).all():
                yield RecordedRow(row.time, features, row.is_ambiguous)

    @contextlib.contextmanager
    def _open_file(self) -> Iterator[int]:
        if self._is_file_obsolete or not self._is_writable():
            raise OSError(f"the site's state is not saved in {self._path.parent}")
        with contextlib.suppress(FileNotFoundError), self._path.open("rb") as file:
            if not self._header.startswith(file.read(_HEADER.size)):
                archive_file(self._path, "replaced")
        descriptor = os.open(self._path, os.O_RDWR | os.O_CREAT, SECRET_MODE)
        try:
            if os.fstat(descriptor).st_size < _HEADER.size:
                os.pwrite(descriptor, self._header, 0)
                self._has_new_file = True
            yield descriptor
        finally:
            os.close(descriptor)

    def _write_slots(self, rows: list[tuple[RecordedRow, float | None]]) -> None:
        now, indices = time.time(), self._column_indices
        with self._open_file() as descriptor:
            for row, start_time in rows:
                stored = self._read_slot(descriptor, self._get_interval(row.time))
                if stored and stored.time == row.time and (stored[1][indices] == row[1]).all():
                    continue
                if start_time is not None and self._mark_ambiguous(
                    descriptor, start_time, row.time
                ):
                    continue
                if stored and stored.time == row.time:
                    self._write_ambiguous_row(descriptor, stored)
                elif stored is None or self._can_replace(stored.time, row.time, now):
                    self._write_slot(descriptor, self._expand_columns(row))

    def _can_replace(self, stored_time: float, new_time: float, now: float) -> bool:
        """Of two rows for one slot, keep the one of the last 7 days, or else the later one."""
        cycle_count = (
            self._get_interval(new_time) - self._get_interval(stored_time)
        ) // self._slot_count
        is_stored_recent, is_new_recent = (
            -RETENTION_SECONDS < seconds - now < _MAX_ZONE_OFFSET_SECONDS
            for seconds in (stored_time, new_time)
        )
        if cycle_count in (0, 1):
            # A stored row may have a label by now, which a later file must be able to correct. But
            # recording goes on after a week, however slow the device's clock is.
            return cycle_count == 1
        return cycle_count > 0 if is_stored_recent == is_new_recent else is_new_recent

    def _mark_ambiguous(self, descriptor: int, start_time: float, end_time: float) -> bool:
        """Mark the rows of a period that the clock has just passed, if it has done so before."""
        low, high = start_time - MAX_JITTER_SECONDS, end_time + MAX_JITTER_SECONDS
        intervals = range(self._get_interval(low), self._get_interval(high) + 1)
        slots = (self._read_slot(descriptor, interval) for interval in intervals)
        rows = [row for row in slots if row and low <= row.time <= high]
        if not any(row.time > start_time for row in rows):
            return False
        for row in rows:
            self._write_ambiguous_row(descriptor, row)
        return True

    def _write_ambiguous_row(self, descriptor: int, row: RecordedRow) -> None:
        if not self._has_ambiguous_rows:
            self._has_ambiguous_rows = True
            _logger.warning(
                "later labels cannot match rows like that at Unix time %.0f: the clock has passed "
                "its time twice, with other rows",
                row.time,
            )
        if not row.is_ambiguous:
            self._write_slot(descriptor, row._replace(is_ambiguous=True))
