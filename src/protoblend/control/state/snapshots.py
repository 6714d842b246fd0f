"""The MessagePack encoding of the state, which checkpoints and backups hold, and of manifests."""

import itertools
import struct
from collections.abc import Iterable, Iterator, Mapping

import msgspec

from protoblend.control.state.latest_rounds import LatestRounds
from protoblend.control.state.latest_uploads import LatestUploads, StoredLatestUploads
from protoblend.control.state.machine import ClusterState
from protoblend.control.state.receipts import RoundReceipts, StoredReceipts
from protoblend.control.state.registry import SiteRecord
from protoblend.protocol.rounds import Manifest

# A chunk takes a few milliseconds to encode.
_ITEMS_PER_CHUNK = 4096
_COLUMN_FEATURE_LEVEL = 3
_HEADER = struct.Struct(">BI")
_ARRAY_32, _MAP_32 = 0xDD, 0xDF
_EMPTY_MAP = msgspec.Raw(msgspec.msgpack.encode({}))

_encode = msgspec.msgpack.Encoder().encode


def iterate_state_chunks(state: ClusterState) -> Iterator[bytes]:
    """Yield the encoding of `state` as it is now, even if it changes during the iteration."""
    fields = msgspec.structs.fields(ClusterState)
    values = {field.encode_name: getattr(state, field.name) for field in fields}
    level = state.feature_level
    large_values = {
        "sites": _iterate_map(state.sites.copy()),
        "latest_rounds": _iterate_latest_rounds(state.latest_rounds.copy()),
        "latest_uploads": _iterate_columns(state.latest_uploads.copy_columns()),
        "open_round": _iterate_receipts(state.open_round, level),
        "unsealed_rounds": _iterate_nested_map(
            {key: _iterate_receipts(item, level) for key, item in state.unsealed_rounds.items()}
        ),
    }
    return _iterate_nested_map(
        {name: large_values.get(name) or [_encode(value)] for name, value in values.items()}
    )


def iterate_manifest_chunks(manifest: Manifest) -> Iterator[bytes]:
    return _iterate_columns(manifest)


def encode_state(state: ClusterState) -> bytes:
    return b"".join(iterate_state_chunks(state))


def decode_state(payload: bytes) -> ClusterState:
    """Raises `msgspec.DecodeError`. No step holds the GIL for long, so a thread can call this."""
    fields = msgspec.msgpack.decode(payload, type=dict[str, msgspec.Raw])
    sites, latest_rounds = (fields.pop(name, _EMPTY_MAP) for name in ("sites", "latest_rounds"))
    state = msgspec.msgpack.decode(_encode(fields), type=ClusterState, dec_hook=_decode_table)
    for part in _split_map(sites):
        state.sites |= msgspec.msgpack.decode(part, type=dict[str, SiteRecord])
    rounds: dict[str, int] = {}
    for part in _split_map(latest_rounds):
        rounds |= msgspec.msgpack.decode(part, type=dict[str, int])
    state.latest_rounds = LatestRounds(rounds)
    return state


def _split_map(encoded: msgspec.Raw) -> Iterator[bytes]:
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


def _decode_table(table_type: type, fields: object) -> RoundReceipts | LatestUploads:
    if table_type is LatestUploads:
        return LatestUploads(msgspec.convert(fields, StoredLatestUploads, builtin_types=(bytes,)))
    return RoundReceipts.from_stored(
        msgspec.convert(fields, StoredReceipts, builtin_types=(bytes,))
    )


def _iterate_latest_rounds(table: LatestRounds) -> Iterator[bytes]:
    while table.merge_step():
        yield b""
    yield from _iterate_map(table.merge_all())


def _iterate_receipts(receipts: RoundReceipts, feature_level: int) -> Iterator[bytes]:
    if feature_level >= _COLUMN_FEATURE_LEVEL:
        return _iterate_columns(receipts.copy_columns())
    uploads = receipts.iterate_uploads(range(receipts.upload_count))
    rows = _iterate_array(uploads, receipts.upload_count)
    return _iterate_nested_map({"record": [_encode(receipts.record)], "uploads": rows})


def _iterate_columns(table: msgspec.Struct) -> Iterator[bytes]:
    return _iterate_nested_map(
        {
            name: _iterate_array(iter(value), len(value))
            if isinstance(value, list)
            else map(_encode, [value])
            for name, value in msgspec.structs.asdict(table).items()
            if value is not msgspec.UNSET
        }
    )


def _iterate_array(items: Iterator[object], item_count: int) -> Iterator[bytes]:
    yield _HEADER.pack(_ARRAY_32, item_count)
    yield from _encode_items(items)


def _iterate_map(items: Mapping[str, object]) -> Iterator[bytes]:
    yield _HEADER.pack(_MAP_32, len(items))
    yield from _encode_items(itertools.chain.from_iterable(items.items()))


def _iterate_nested_map(
    chunks_by_key: Mapping[str, Iterable[bytes]] | Mapping[int, Iterable[bytes]],
) -> Iterator[bytes]:
    yield _HEADER.pack(_MAP_32, len(chunks_by_key))
    for key, chunks in chunks_by_key.items():
        yield _encode(key)
        yield from chunks


def _encode_items(items: Iterator[object]) -> Iterator[bytes]:
    """Yield the items' encodings without the header of an array around them."""
    while batch := list(itertools.islice(items, _ITEMS_PER_CHUNK)):
        yield _encode(batch)[1 if len(batch) < 16 else 3 :]
