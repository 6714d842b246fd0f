"""A round's blends in a memory file, which the compute process writes and the front ends read.

The file holds each site's position in the order of publication, an entry for each position, the
sorted site identifiers, and then the encoded blends. Nothing that is published changes again.
A reader uses only the positions that a `BoardStatus` has announced, so the processes share no lock.
"""

import functools
import mmap
import os
import threading
import weakref
from collections.abc import Sequence

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from protoblend.protocol.blends import Blend, FleetDeviations

Rows = NDArray[np.intp]
Entries = NDArray[np.int64]

# The columns of an entry. Many blends share one copy of their fleet deviations.
_ROW, _OFFSET, _SIZE, _DEVIATIONS_OFFSET, _DEVIATIONS_SIZE = _COLUMNS = range(5)
_INTEGER_SIZE_BYTES = 8
_CACHED_DEVIATIONS_COUNT = 64
_decode_blend = msgspec.msgpack.Decoder(Blend).decode


class BoardStatus(msgspec.Struct, frozen=True):
    round: int
    # Opens the file while the compute process has it open. `inode` tells it from a later file.
    path: str
    inode: int
    site_count: int
    site_id_size_bytes: int
    published_count: int = 0

    @property
    def table_size_bytes(self) -> int:
        row_size_bytes = (1 + len(_COLUMNS)) * _INTEGER_SIZE_BYTES + self.site_id_size_bytes
        return max(self.site_count * row_size_bytes, 1)


class BoardReader:
    def __init__(self, status: BoardStatus, access: int = mmap.ACCESS_READ) -> None:
        """Raises `OSError`, also if the compute process has closed the file."""
        self.status = status
        flags = os.O_RDONLY if access == mmap.ACCESS_READ else os.O_RDWR
        self._descriptor = os.open(status.path, flags)
        weakref.finalize(self, os.close, self._descriptor)
        if os.fstat(self._descriptor).st_ino != status.inode:
            raise FileNotFoundError(f"{status.path} no longer holds round {status.round}")
        table = mmap.mmap(self._descriptor, status.table_size_bytes, access=access)
        count = status.site_count
        integers = np.frombuffer(table, np.int64, (1 + len(_COLUMNS)) * count)
        # By row: 1 + the index of the site's entry, or 0.
        self._positions, self._entries = (
            integers[:count],
            integers[count:].reshape(-1, len(_COLUMNS)),
        )
        self._site_ids = np.frombuffer(
            table, f"S{status.site_id_size_bytes}", count, integers.nbytes
        )
        self._read_deviations = functools.lru_cache(_CACHED_DEVIATIONS_COUNT)(
            functools.partial(_read_deviations, self._descriptor)
        )

    def find_rows(self, site_ids: Sequence[str]) -> Rows:
        """Return each site's row, or -1 if it took no part in the round."""
        if not self.status.site_count:
            return np.full(len(site_ids), -1)
        names = np.array(site_ids, np.bytes_)
        # A search for longer strings would convert the whole column.
        rows = self._site_ids.searchsorted(names.astype(self._site_ids.dtype))
        return np.where(self._site_ids.take(rows, mode="clip") == names, rows, -1)

    def mark_published(self, rows: Rows) -> NDArray[np.bool_]:
        """`rows` must not contain -1."""
        positions = self._positions[rows]
        return (positions > 0) & (positions <= self.status.published_count)

    def advance(self, status: BoardStatus) -> Rows:
        """Adopt a later `status` of the same file, and return the rows that it adds."""
        start, self.status = self.status.published_count, status
        return self._entries[start : status.published_count, _ROW]

    def read_blend(self, row: int) -> Blend:
        """`row` must be published."""
        _, offset, size_bytes, *deviations = self._entries[self._positions[row] - 1].tolist()
        blend = _decode_blend(_read_bytes(self._descriptor, offset, size_bytes))
        if not any(deviations):
            return blend
        return replace(blend, fleet_deviations=self._read_deviations(*deviations))

    def find_blend(self, site_id: str) -> Blend | None:
        rows = self.find_rows([site_id])
        return self.read_blend(rows[0]) if rows[0] >= 0 and self.mark_published(rows)[0] else None


class Board(BoardReader):
    """The memory is freed once this object and every reader are gone."""

    def __init__(self, round_number: int, site_ids: NDArray[np.bytes_]) -> None:
        """`site_ids` are sorted. Raises `OSError`."""
        descriptor = os.memfd_create(f"blends-{round_number}")
        weakref.finalize(self, os.close, descriptor)
        path, inode = f"/proc/{os.getpid()}/fd/{descriptor}", os.fstat(descriptor).st_ino
        status = BoardStatus(round_number, path, inode, len(site_ids), site_ids.itemsize)
        os.posix_fallocate(descriptor, 0, status.table_size_bytes)
        super().__init__(status, mmap.ACCESS_WRITE)
        self._site_ids[:] = site_ids
        self._end_offset = status.table_size_bytes
        self._lock = threading.Lock()
        self._deviations: dict[FleetDeviations | None, tuple[int, int]] = {None: (0, 0)}

    def write_blends(self, blends: Sequence[Blend]) -> Entries:
        """Return the argument of `publish_entries`. Thread-safe. Raises `OSError`."""
        entries = np.empty((len(blends), len(_COLUMNS)), np.int64)
        content, ends = bytearray(), [0]
        encode_into = msgspec.msgpack.Encoder().encode_into
        for blend in blends:
            encode_into(replace(blend, fleet_deviations=None), content, -1)
            ends.append(len(content))
        locations = [self._write_deviations(blend.fleet_deviations) for blend in blends]
        entries[:, _ROW] = self.find_rows([blend.site_id for blend in blends])
        entries[:, _OFFSET] = np.add(ends[:-1], self._append_bytes(content))
        entries[:, _SIZE] = np.diff(ends)
        entries[:, _DEVIATIONS_OFFSET:] = np.reshape(locations, (-1, 2))
        return entries

    def publish_entries(self, entries: Entries) -> None:
        """Add those of `entries` whose sites have no blend yet to `status`."""
        entries = entries[np.unique(entries[:, _ROW], return_index=True)[1]]
        entries = entries[(entries[:, _ROW] >= 0) & (self._positions[entries[:, _ROW]] == 0)]
        start = self.status.published_count
        stop = start + len(entries)
        self._entries[start:stop] = entries
        self._positions[entries[:, _ROW]] = np.arange(start, stop) + 1
        self.status = replace(self.status, published_count=stop)

    def list_published_rows(self) -> Rows:
        return self._entries[: self.status.published_count, _ROW]

    def list_site_ids(self, rows: Rows) -> list[str]:
        return list(map(bytes.decode, self._site_ids[rows].tolist()))

    def _write_deviations(self, deviations: FleetDeviations | None) -> tuple[int, int]:
        if (location := self._deviations.get(deviations)) is None:
            content = msgspec.msgpack.encode(deviations)
            location = self._deviations[deviations] = self._append_bytes(content), len(content)
        return location

    def _append_bytes(self, content: bytes | bytearray) -> int:
        with self._lock:
            offset = self._end_offset
            self._end_offset += len(content)
        if os.pwrite(self._descriptor, content, offset) != len(content):
            raise OSError(f"no memory is left for the blends of round {self.status.round}")
        return offset


def _read_bytes(descriptor: int, offset: int, size_bytes: int) -> bytearray:
    """A mapping would cost each of the front ends a page fault for each blend."""
    os.preadv(descriptor, [content := bytearray(size_bytes)], offset)
    return content


def _read_deviations(descriptor: int, offset: int, size_bytes: int) -> FleetDeviations:
    return msgspec.msgpack.decode(_read_bytes(descriptor, offset, size_bytes), type=FleetDeviations)
