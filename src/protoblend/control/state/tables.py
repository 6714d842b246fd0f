"""Arrays with one row for each site, and the dense indexes that select their rows.

An index is local to a process. Log entries name sites by identifier, and a checkpoint lists the
identifiers that its indexes stand for. See journal/state-in-arrays.md.
"""

import copy
import itertools
import struct
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, ClassVar, Self

import numpy as np
from numpy.typing import NDArray

Indexes = NDArray[np.integer[Any]]
Rows = NDArray[np.void]
# A call on this many Python objects holds the GIL for a few milliseconds.
ITEMS_PER_STEP = 16384


class Interner:
    """Gives each string an index from 1 on, and never reuses one. Index 0 stands for no string."""

    def __init__(self, values: Sequence[str] = ()) -> None:
        self.values = ["", *values]
        self.indexes: dict[str, int] = {}
        for start in range(0, len(values), ITEMS_PER_STEP):
            self.indexes.update(
                zip(values[start : start + ITEMS_PER_STEP], itertools.count(start + 1))
            )
        if len(self.indexes) < len(values):
            raise ValueError("a list of identifiers has a duplicate")
        self._encoded_values = np.zeros(1, "S1")

    def intern(self, value: str) -> int:
        if (index := self.indexes.setdefault(value, len(self.values))) == len(self.values):
            self.values.append(value)
        return index

    def intern_all(self, values: Iterable[str]) -> Indexes:
        # A generator lets other threads run.
        return np.fromiter((self.intern(value) for value in values), np.int32)

    def list_values(self, indexes: Indexes) -> list[str]:
        return [
            self.values[index]
            for step in split_steps(len(indexes))
            for index in indexes[step].tolist()
        ]

    def encode_values(self, indexes: Indexes) -> NDArray[np.bytes_]:
        """Return the strings of `indexes` as an array. A thread can call this."""
        encoded = self._encoded_values
        if new_values := self.values[len(encoded) :]:
            parts = [
                np.array([*map(str.encode, new_values[step])])
                for step in split_steps(len(new_values))
            ]
            encoded = self._encoded_values = np.concatenate([encoded, *parts])
        return encoded.take(indexes)


class Names:
    """The indexes that the tables of one state share. Copies of a state may share them too."""

    def __init__(self, site_ids: Sequence[str] = ()) -> None:
        self.sites, self.spaces = Interner(site_ids), Interner()


class Layout:
    """A packed little-endian row. NumPy reads many rows at once, and `struct` one row faster."""

    def __init__(self, **codes: str) -> None:
        """`codes` are the fields' format characters of `struct`."""
        row_struct = struct.Struct("<" + "".join(codes.values()))
        self.size_bytes = row_struct.size
        self.pack, self.unpack_from = row_struct.pack, row_struct.unpack_from
        self.zero_row = row_struct.unpack(bytes(row_struct.size))
        self.dtype = np.dtype(
            [
                (name, f"V{code[:-1]}" if code[-1] in "sp" else f"<{code}")
                for name, code in codes.items()
            ]
        )


class RowBuffer:
    """Rows that are zero until they are written."""

    layout: ClassVar[Layout]

    def __init__(self) -> None:
        self._buffer = bytearray(self.layout.size_bytes)

    def __copy__(self) -> Self:
        other = object.__new__(type(self))
        other.__dict__.update(self.__dict__, _buffer=copy.copy(self._buffer))
        return other

    def read_row(self, index: int) -> tuple[Any, ...]:
        return self.layout.unpack_from(self._buffer, index * self.layout.size_bytes)

    def allocate_rows(self, row_count: int) -> Rows:
        """Return a writable view of the first rows, which is valid until the next allocation."""
        if (size_bytes := row_count * self.layout.size_bytes) > len(self._buffer):
            # A new buffer, because a thread may hold a view of the old one.
            buffer = bytearray(size_bytes + row_count // 4 * self.layout.size_bytes)
            buffer[: len(self._buffer)] = self._buffer
            self._buffer = buffer
        return np.frombuffer(self._buffer, self.layout.dtype, row_count)


class SiteRows(RowBuffer):
    """One row for each index of `names.sites`. Row 0 stays zero, and stands for unknown sites."""

    def __init__(self, names: Names | None = None) -> None:
        super().__init__()
        self.names = names or Names()
        self._indexes = self.names.sites.indexes

    @property
    def rows(self) -> Rows:
        """A writable view, which is valid until the next site gets an index.

        It may reallocate the table, so only the thread that applies the log may call this.
        """
        return self.allocate_rows(len(self.names.sites.values))

    def read_site(self, site_id: str) -> tuple[Any, ...]:
        layout = self.layout
        offset = self._indexes.get(site_id, 0) * layout.size_bytes
        if 0 < offset < len(self._buffer):
            return layout.unpack_from(self._buffer, offset)
        return layout.zero_row

    def write_site(self, site_id: str, *fields: object) -> None:
        offset = self.names.sites.intern(site_id) * self.layout.size_bytes
        if offset >= len(self._buffer):
            self.allocate_rows(len(self.names.sites.values))
        self._buffer[offset : offset + self.layout.size_bytes] = self.layout.pack(*fields)

    def find_sites(self, site_ids: Iterable[str]) -> Indexes:
        """Return 0 for a site without an index."""
        return np.array([self._indexes.get(site_id, 0) for site_id in site_ids], np.intp)

    def remove_sites(self, site_ids: Iterable[str]) -> None:
        self.rows[self.find_sites(site_ids)] = np.zeros(1, self.layout.dtype)


def split_steps(item_count: int) -> list[slice]:
    return [slice(start, start + ITEMS_PER_STEP) for start in range(0, item_count, ITEMS_PER_STEP)]


def split_repeats(indexes: Indexes) -> list[Indexes]:
    """Return the positions of each index's first occurrence, then of its second, and so on."""
    positions = np.arange(len(indexes))
    if len(set(indexes.tolist())) == len(indexes):
        return [positions]
    order = np.argsort(indexes, kind="stable")
    sorted_indexes, ranks = indexes[order], np.empty_like(positions)
    ranks[order] = positions - np.searchsorted(sorted_indexes, sorted_indexes)
    return [np.flatnonzero(ranks == rank) for rank in range(ranks.max() + 1)]


def fill_rows(rows: Rows, columns: Mapping[str, bytes | memoryview]) -> Rows:
    """Set each field of `rows` from its stored column, and return them. Raises `ValueError`."""
    for name in rows.dtype.names or ():
        if name not in columns or len(columns[name]) != len(rows) * rows[name].itemsize:
            raise ValueError(f"column {name} does not have {len(rows)} rows")
    # All fields of a step at once, while its rows are in the CPU's cache.
    for step in split_steps(len(rows)):
        for name in rows.dtype.names or ():
            rows[name][step] = np.frombuffer(columns[name], rows.dtype[name])[step]
    return rows
