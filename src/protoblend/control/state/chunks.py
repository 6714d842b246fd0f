"""MessagePack in pieces that each take a few milliseconds, so that an event loop keeps running."""

import itertools
import struct
from collections.abc import Iterable, Iterator, Mapping

import msgspec

_ITEMS_PER_CHUNK = 4096
_HEADER = struct.Struct(">BI")
_BINARY_32, _ARRAY_32, _MAP_32 = 0xC6, 0xDD, 0xDF
_PAIR = b"\x92"

Chunks = Iterable[bytes]
encode = msgspec.msgpack.Encoder().encode


def iterate_binary(parts: Chunks, size_bytes: int) -> Iterator[bytes]:
    yield _HEADER.pack(_BINARY_32, size_bytes)
    yield from parts


def iterate_array(items: Iterable[object], item_count: int) -> Iterator[bytes]:
    yield _HEADER.pack(_ARRAY_32, item_count)
    yield from _encode_items(iter(items))


def iterate_map(items: Iterable[tuple[str, object]], item_count: int) -> Iterator[bytes]:
    yield _HEADER.pack(_MAP_32, item_count)
    yield from _encode_items(itertools.chain.from_iterable(items))


def iterate_pair(first: Chunks, second: Chunks) -> Iterator[bytes]:
    return itertools.chain([_PAIR], first, second)


def iterate_nested_map(values: Mapping[str, Chunks] | Mapping[int, Chunks]) -> Iterator[bytes]:
    yield _HEADER.pack(_MAP_32, len(values))
    for key, chunks in values.items():
        yield encode(key)
        yield from chunks


def iterate_struct(table: msgspec.Struct) -> Iterator[bytes]:
    return iterate_nested_map(
        {
            name: iterate_array(value, len(value))
            if isinstance(value, list)
            else map(encode, [value])
            for name, value in msgspec.structs.asdict(table).items()
            if value is not msgspec.UNSET
        }
    )


def is_pair(encoded: msgspec.Raw) -> bool:
    return memoryview(encoded)[:1] == _PAIR


def split_map(encoded: msgspec.Raw) -> Iterator[bytes]:
    """Yield the encodings of small maps that together have the items of `encoded`."""
    content = memoryview(encoded)
    if content[0] != _MAP_32:
        yield bytes(content)
        return
    # The same bytes are an array of alternating keys and values.
    header = _HEADER.pack(_ARRAY_32, 2 * _HEADER.unpack_from(content)[1])
    items = msgspec.msgpack.decode(header + content[_HEADER.size :], type=list[msgspec.Raw])
    for start in range(0, len(items), _ITEMS_PER_CHUNK):
        chunk = items[start : start + _ITEMS_PER_CHUNK]
        yield _HEADER.pack(_MAP_32, len(chunk) // 2) + b"".join(chunk)


def _encode_items(items: Iterator[object]) -> Iterator[bytes]:
    """Yield the items' encodings without the header of an array around them."""
    while batch := list(itertools.islice(items, _ITEMS_PER_CHUNK)):
        yield encode(batch)[1 if len(batch) < 16 else 3 :]
