"""The tables in a checkpoint below feature level 5, where each of them lists its own site names."""

import itertools
from collections.abc import Iterator

import msgspec
import numpy as np

from protoblend.control.state import chunks
from protoblend.control.state.commands import Digest, Sequence, UploadReference
from protoblend.control.state.latest_rounds import LatestRounds
from protoblend.control.state.latest_uploads import LatestUploads
from protoblend.control.state.receipts import RECEIPT, RoundReceipts, convert_uploads
from protoblend.control.state.sites import SiteRecord, SiteTable
from protoblend.control.state.tables import Indexes, Names, fill_rows
from protoblend.protocol.rounds import RoundRecord

_COLUMN_FEATURE_LEVEL = 3
_NUMBER_COLUMNS = "sketch", "payload_round", "payload_sequence", "round", "sequence"


class _StoredLatestUploads(msgspec.Struct):
    site_ids: list[str] = []
    digests: bytes = b""
    space_keys: list[str] = []
    # `_NUMBER_COLUMNS`, as little-endian u64.
    number_columns: list[bytes] = msgspec.field(default_factory=lambda: [b""] * 5)


class _StoredReceipts(msgspec.Struct):
    record: RoundRecord
    # Feature level 3: the columns. Sequences and sketches are little-endian u64.
    site_ids: list[str] = []
    sequences: bytes = b""
    row_digests: bytes = b""
    row_space_keys: list[str] = []
    sketches: bytes = b""
    payload_ages: bytes = b""
    # Feature level 2.
    uploads: list[UploadReference] = []
    # Feature level 1.
    digests: dict[str, dict[Sequence, Digest]] = {}
    space_keys: dict[str, str] = {}


def iterate_sites(sites: SiteTable) -> Iterator[bytes]:
    return chunks.iterate_map(sites.items(), len(sites))


def decode_sites(encoded: msgspec.Raw) -> SiteTable:
    sites = SiteTable()
    for part in chunks.split_map(encoded):
        sites.update(msgspec.msgpack.decode(part, type=dict[str, SiteRecord]))
    return sites


def iterate_latest_rounds(table: LatestRounds) -> Iterator[bytes]:
    numbers = table.rows["round"]
    items = zip(table.names.sites.values, map(int, numbers), strict=False)
    return chunks.iterate_map(itertools.compress(items, numbers), int(np.count_nonzero(numbers)))


def load_latest_rounds(table: LatestRounds, encoded: msgspec.Raw) -> None:
    for part in chunks.split_map(encoded):
        for site_id, number in msgspec.msgpack.decode(part, type=dict[str, int]).items():
            table.write_site(site_id, number)


def iterate_latest_uploads(table: LatestUploads) -> Iterator[bytes]:
    rows = table.rows.take(sites := np.flatnonzero(table.rows["space"]))
    yield from chunks.iterate_struct(
        _StoredLatestUploads(
            table.names.sites.list_values(sites),
            rows["digest"].tobytes(),
            table.names.spaces.list_values(rows["space"]),
            [rows[name].tobytes() for name in _NUMBER_COLUMNS],
        )
    )


def load_latest_uploads(table: LatestUploads, encoded: msgspec.Raw) -> None:
    stored = msgspec.msgpack.decode(encoded, type=_StoredLatestUploads)
    sites, names = table.names.sites.intern_all(stored.site_ids), table.names
    columns = dict(zip(_NUMBER_COLUMNS, stored.number_columns, strict=True))
    columns |= {
        "digest": stored.digests,
        "space": _encode(names.spaces.intern_all(stored.space_keys)),
    }
    table.rows[sites] = fill_rows(np.empty(len(sites), table.layout.dtype), columns)


def iterate_receipts(receipts: RoundReceipts, feature_level: int) -> Iterator[bytes]:
    """The result has the receipts that exist now."""
    record, rows, names = receipts.record, receipts.rows, receipts.names

    def iterate_chunks() -> Iterator[bytes]:
        site_ids = names.sites.list_values(rows["site"])
        space_keys = names.spaces.list_values(rows["space"])
        if feature_level >= _COLUMN_FEATURE_LEVEL:
            columns = [
                rows[name].tobytes() for name in ("sequence", "digest", "sketch", "payload_age")
            ]
            stored = _StoredReceipts(
                record, site_ids, columns[0], columns[1], space_keys, columns[2], columns[3]
            )
        else:
            fields = site_ids, rows["sequence"].tolist(), rows["digest"].tolist(), space_keys
            stored = _StoredReceipts(record, uploads=list(map(UploadReference, *fields)))
        yield from chunks.iterate_struct(stored)

    return iterate_chunks()


def decode_receipts(names: Names, encoded: msgspec.Raw) -> RoundReceipts:
    stored = msgspec.msgpack.decode(encoded, type=_StoredReceipts)
    columns = {
        "site": _encode(names.sites.intern_all(stored.site_ids)),
        "space": _encode(names.spaces.intern_all(stored.row_space_keys)),
        "digest": stored.row_digests,
        "sketch": stored.sketches,
        "sequence": stored.sequences,
        "payload_age": stored.payload_ages,
    }
    rows = fill_rows(np.empty(len(stored.site_ids), RECEIPT.dtype), columns)
    uploads = [
        UploadReference(site_id, sequence, digest, stored.space_keys.get(site_id, ""))
        for site_id, digests in stored.digests.items()
        for sequence, digest in digests.items()
    ]
    return RoundReceipts(
        stored.record, names, np.append(rows, convert_uploads(names, uploads + stored.uploads))
    )


def _encode(indexes: Indexes) -> bytes:
    return indexes.astype("<i4").tobytes()
