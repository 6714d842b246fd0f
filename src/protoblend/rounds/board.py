"""A round's blends in a memory file, which the compute process writes and the front ends read.

The file holds each site's position in the order of publication, an entry for each position, the
sorted site identifiers, and then the encoded blends. Nothing that is published changes again.
A reader uses only the positions that a `BoardStatus` has announced, so the processes share no lock.
"""

import functools
import mmap
import os
import weakref
from collections.abc import Sequence

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from protoblend.protocol.blends import Blend, FleetDeviations, decode_blend
from protoblend.protocol.encoded_blends import EncodedBlends
from protoblend.rounds.board_file import BoardFile

Rows = NDArray[np.intp]
Entries = NDArray[np.int64]

# The columns of an entry. Many blends share one copy of their encoded fleet deviations, which
# belongs at the index `_SPLIT` of the encoded blend.
_ROW, _OFFSET, _SIZE, _SPLIT, _DEVIATIONS_OFFSET, _DEVIATIONS_SIZE = _COLUMNS = range(6)
_INTEGER_SIZE_BYTES = 8
_SPACING_SECONDS_PER_SITE = 5e-7
_MAX_SPACING_SECONDS = 0.2
_CACHED_DEVIATIONS_COUNT = 64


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


def get_spacing_seconds(boards: Sequence[BoardStatus]) -> float:
    """Return the time between two statuses of `boards`, or two requests for their blends.

    A status wakes every front end, and a request can cause a call to every other node.
    """
    site_count = sum(board.site_count for board in boards)
    return min(site_count * _SPACING_SECONDS_PER_SITE, _MAX_SPACING_SECONDS)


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
            functools.partial(os.pread, self._descriptor)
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

    def read_encoded_blend(self, row: int) -> bytes:
        """Return the blend in MessagePack, as a site gets it. `row` must be published."""
        entry = self._entries[self._positions.item(row) - 1].tolist()
        _, offset, size_bytes, split, deviations_offset, deviations_size_bytes = entry
        # A mapping would cost each of the front ends a page fault for each blend.
        content = os.pread(self._descriptor, size_bytes, offset)
        if not deviations_size_bytes:
            return content
        deviations = self._read_deviations(deviations_size_bytes, deviations_offset)
        return b"".join((content[:split], deviations, content[split:]))

    def read_blend(self, row: int) -> Blend:
        """`row` must be published."""
        return decode_blend(self.read_encoded_blend(row))

    def find_blend(self, site_id: str) -> Blend | None:
        rows = self.find_rows([site_id])
        return self.read_blend(rows[0]) if rows[0] >= 0 and self.mark_published(rows)[0] else None


class Board(BoardReader):
    """The memory is freed once this object and every reader are gone."""

    def __init__(
        self, round_number: int, site_ids: NDArray[np.bytes_], file: BoardFile | None = None
    ) -> None:
        """`site_ids` are sorted, and `file` is unused. Raises `OSError`."""
        self.file = file or BoardFile()
        descriptor = self.file.descriptor
        path, inode = f"/proc/{os.getpid()}/fd/{descriptor}", os.fstat(descriptor).st_ino
        status = BoardStatus(round_number, path, inode, len(site_ids), site_ids.itemsize)
        os.posix_fallocate(
            descriptor, self.file.allocate_range(status.table_size_bytes), status.table_size_bytes
        )
        super().__init__(status, mmap.ACCESS_WRITE)
        self._site_ids[:] = site_ids
        self._deviations: dict[FleetDeviations, tuple[int, int]] = {}

    def write_blends(self, blends: Sequence[Blend]) -> Entries:
        """Like `write_tile`, for blends of any spaces."""
        entries = [np.empty((0, len(_COLUMNS)), np.int64)]
        parts: dict[FleetDeviations | None, list[Blend]] = {}
        for blend in blends:
            parts.setdefault(blend.fleet_deviations, []).append(blend)
        for part in parts.values():
            rows = self.find_rows([blend.site_id for blend in part])
            entries.append(self.write_tile(EncodedBlends.encode_blends(part), rows))
        return np.concatenate(entries)

    def write_tile(self, blends: EncodedBlends, rows: Rows) -> Entries:
        """Return the argument of `publish_entries`. Thread-safe. Raises `OSError`."""
        entries, sizes = np.zeros((len(rows), len(_COLUMNS)), np.int64), blends.sizes
        entries[:, _ROW], entries[:, _SIZE], entries[:, _SPLIT] = rows, sizes, blends.splits
        entries[:, _OFFSET] = self.file.append_parts([blends.content]) + sizes.cumsum() - sizes
        if blends.deviations is not None:
            location = self._write_deviations(blends.deviations)
            entries[blends.splits > 0, _DEVIATIONS_OFFSET:] = location
        return entries

    def group_by_deviations(self, rows: Rows) -> list[Rows]:
        """Return the indices into the published `rows`, in groups that `read_tile` accepts."""
        offsets = self._entries[self._positions[rows] - 1, _DEVIATIONS_OFFSET]
        return [np.flatnonzero(offsets == offset) for offset in np.unique(offsets)]

    def read_tile(self, rows: Rows) -> EncodedBlends:
        """Invert `write_tile` for some published `rows` that have the same fleet deviations."""
        entries = self._entries[self._positions[rows] - 1]
        read_range = functools.partial(os.pread, self._descriptor)
        # A tile's blends are adjacent, and each read releases the GIL.
        offsets, sizes = entries[:, _OFFSET], entries[:, _SIZE]
        starts = np.flatnonzero(np.append(True, offsets[1:] != (offsets + sizes)[:-1]))
        ranges = np.add.reduceat(sizes, starts).tolist(), offsets[starts].tolist()
        content, first_blend = b"".join(map(read_range, *ranges)), self.read_blend(rows[0])
        return EncodedBlends(content, sizes, entries[:, _SPLIT], first_blend.fleet_deviations)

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

    def _write_deviations(self, deviations: FleetDeviations) -> tuple[int, int]:
        if (location := self._deviations.get(deviations)) is None:
            content = msgspec.msgpack.encode(deviations)
            location = self._deviations[deviations] = (
                self.file.append_parts([content]),
                len(content),
            )
        return location
