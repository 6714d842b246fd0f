"""Reads the bbolt database of an etcd member, without etcd and without a write. Blocking."""

import contextlib
import struct
from collections.abc import Iterator
from pathlib import Path
from typing import BinaryIO

# Page number, flags, element count, and the number of overflow pages.
_PAGE_HEADER = struct.Struct("<QHHI")
# Magic number, page size, root page and transaction number, which the checksum follows.
_META = struct.Struct("<I4xI4xQ24xQQ")
_MAGIC = 0xED0CDAED
_BRANCH_FLAG, _LEAF_FLAG = 1, 2
# The key's offset from the element, its size, and the child's page or the value's size.
_ELEMENTS = {_BRANCH_FLAG: struct.Struct("<IIQ"), _LEAF_FLAG: struct.Struct("<4xIII")}
# The root page, or 0 if the bucket's only page follows inline.
_BUCKET_HEADER = struct.Struct("<Q8x")


class Database:
    def __init__(self, file: BinaryIO) -> None:
        self._file = file
        self._size_bytes = file.seek(0, 2)
        page_size = _META.unpack(self._read_bytes(_PAGE_HEADER.size, _META.size))[1]
        roots = []
        for offset in (0, page_size):
            data = self._read_bytes(offset + _PAGE_HEADER.size, _META.size)
            magic, _, root_page, transaction, checksum = _META.unpack(data)
            if magic == _MAGIC and checksum == _compute_fnv1a(data[:-8]):
                roots.append((transaction, root_page))
        if not roots:
            raise ValueError("etcd's database has no intact meta page")
        self._page_size: int = page_size
        self._buckets = dict(self._iterate_tree(self._read_page(max(roots)[1]), set()))

    def iterate_items(self, bucket_name: bytes) -> Iterator[tuple[bytes, bytes]]:
        """Yield a bucket's keys and values, in the order of the keys."""
        if bucket := self._buckets.get(bucket_name):
            (root_page,) = _BUCKET_HEADER.unpack_from(bucket)
            page = self._read_page(root_page) if root_page else bucket[_BUCKET_HEADER.size :]
            yield from self._iterate_tree(page, set())

    def read_applied_index(self) -> int:
        """Return the Raft index of the last entry whose effect the database holds."""
        return int.from_bytes(dict(self.iterate_items(b"meta")).get(b"consistent_index", b""))

    def _iterate_tree(self, page: bytes, visited: set[int]) -> Iterator[tuple[bytes, bytes]]:
        _, flags, count, _ = _PAGE_HEADER.unpack_from(page)
        if (element := _ELEMENTS.get(flags)) is None:
            raise ValueError(f"a page of etcd's database has flags {flags}")
        for index in range(count):
            offset = _PAGE_HEADER.size + index * element.size
            key_offset, key_size, target = element.unpack_from(page, offset)
            if flags == _LEAF_FLAG:
                key_end = offset + key_offset + key_size
                yield page[key_end - key_size : key_end], page[key_end : key_end + target]
            elif target not in visited:
                visited.add(target)
                yield from self._iterate_tree(self._read_page(target), visited)

    def _read_page(self, number: int) -> bytes:
        offset = number * self._page_size
        header = _PAGE_HEADER.unpack(self._read_bytes(offset, _PAGE_HEADER.size))
        if header[0] != number:
            raise ValueError(f"page {number} of etcd's database is damaged")
        return self._read_bytes(offset, (1 + header[-1]) * self._page_size)

    def _read_bytes(self, offset: int, size_bytes: int) -> bytes:
        if offset + size_bytes > self._size_bytes:
            raise ValueError(f"etcd's database ends before offset {offset + size_bytes}")
        self._file.seek(offset)
        return self._file.read(size_bytes)


def _compute_fnv1a(data: bytes) -> int:
    value = 0xCBF29CE484222325
    for byte in data:
        value = (value ^ byte) * 0x100000001B3 % 2**64
    return value


@contextlib.contextmanager
def open_database(member_directory: Path) -> Iterator[Database]:
    """Raises `ValueError` for a damaged structure. Keys and values have no checksum."""
    with (member_directory / "snap/db").open("rb") as file:
        try:
            yield Database(file)
        except struct.error as error:
            raise ValueError(f"etcd's database is damaged: {error}") from None
