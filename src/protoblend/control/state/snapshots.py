"""The MessagePack encoding of the state, which checkpoints and backups hold, and of manifests.

From feature level 5 on, a table is a map from its fields to little-endian columns. `sites` is the
list of all site identifiers and such a table, and `space_keys` lists the spaces. A row of a site's
table belongs to the identifier at its position, and the columns `site` and `space` count from 1.
"""

import copy
import functools
import itertools
import struct
from collections.abc import Callable, Iterator, Mapping
from typing import Any, TypeVar

import msgspec
import numpy as np

from protoblend.control.state import chunks, level_4
from protoblend.control.state.commands import FEATURE_LEVEL_0_4_0
from protoblend.control.state.latest_rounds import LatestRounds
from protoblend.control.state.latest_uploads import LatestUploads
from protoblend.control.state.machine import ClusterState
from protoblend.control.state.receipts import RECEIPT, RoundReceipts
from protoblend.control.state.registry import Registry
from protoblend.control.state.sites import SiteTable
from protoblend.control.state.tables import Indexes, Interner, Names, Rows, fill_rows, split_steps
from protoblend.protocol.rounds import Manifest, RoundRecord

_Registry = TypeVar("_Registry", bound=Registry)
_Columns = dict[str, memoryview]
_Fields = dict[str, msgspec.Raw]
_EMPTY_MAP = msgspec.Raw(chunks.encode({}))
_TABLE_NAMES = (
    "sites",
    "space_keys",
    "latest_rounds",
    "latest_uploads",
    "open_round",
    "unsealed_rounds",
)
_decode = msgspec.msgpack.decode


def iterate_state_chunks(state: ClusterState) -> Iterator[bytes]:
    """Yield the encoding of `state` as it is now, even if it changes during the iteration."""
    sites, latest_rounds, latest_uploads = (
        copy.copy(state.sites),
        copy.copy(state.latest_rounds),
        copy.copy(state.latest_uploads),
    )
    iterate_receipts: Callable[[RoundReceipts], chunks.Chunks]
    if state.feature_level >= FEATURE_LEVEL_0_4_0:
        encoder = _TableEncoder(state)
        iterate_receipts = encoder.iterate_receipts
        values = {
            "sites": chunks.iterate_pair(
                encoder.iterate_names("site"), encoder.iterate_site_rows(sites.rows)
            ),
            "space_keys": encoder.iterate_names("space"),
            "latest_rounds": encoder.iterate_site_rows(latest_rounds.rows),
            "latest_uploads": encoder.iterate_site_rows(latest_uploads.rows),
        }
    else:
        iterate_receipts = functools.partial(
            level_4.iterate_receipts, feature_level=state.feature_level
        )
        values = {
            "sites": level_4.iterate_sites(sites),
            "latest_rounds": level_4.iterate_latest_rounds(latest_rounds),
            "latest_uploads": level_4.iterate_latest_uploads(latest_uploads),
        }
    rounds = {key: iterate_receipts(item) for key, item in state.unsealed_rounds.items()}
    tables = {
        **values,
        "open_round": iterate_receipts(state.open_round),
        "unsealed_rounds": chunks.iterate_nested_map(rounds),
    }
    other_values: dict[str, chunks.Chunks] = {
        field.encode_name: [chunks.encode(getattr(state, field.name))]
        for field in msgspec.structs.fields(ClusterState)
        if field.name not in tables
    }
    # An earlier release must find `format_version` before a table that it cannot read.
    return chunks.iterate_nested_map(other_values | tables)


def iterate_manifest_chunks(manifest: Manifest) -> Iterator[bytes]:
    return chunks.iterate_struct(manifest)


def encode_state(state: ClusterState) -> bytes:
    return b"".join(iterate_state_chunks(state))


def decode_state(payload: bytes) -> ClusterState:
    """Raises `msgspec.DecodeError`. No step holds the GIL for long, so a thread can call this."""
    return decode_registry(payload, ClusterState)


def decode_registry(payload: bytes, registry_type: type[_Registry]) -> _Registry:
    """Like `decode_state`, for the fields of `registry_type`."""
    fields = _decode(payload, type=_Fields)
    tables = {name: fields.pop(name, _EMPTY_MAP) for name in _TABLE_NAMES}
    fields["open_round"] = _EMPTY_MAP
    placeholder = RoundReceipts(RoundRecord(round=0))
    # This refuses a later format before its tables are read.
    registry = _decode(chunks.encode(fields), type=registry_type, dec_hook=lambda *_: placeholder)
    try:
        _load_tables(registry, tables)
    except (ValueError, struct.error) as error:
        raise msgspec.ValidationError(f"a table of the state is invalid: {error}") from None
    return registry


def _load_tables(registry: Registry, fields: _Fields) -> None:
    has_columns = chunks.is_pair(fields["sites"])
    if has_columns:
        site_ids, columns = _decode(fields["sites"], type=tuple[list[str], _Columns])
        registry.sites = SiteTable(Names(site_ids))
        fill_rows(registry.sites.rows[1:], columns)
    else:
        registry.sites = level_4.decode_sites(fields["sites"])
    if not isinstance(state := registry, ClusterState):
        return
    names = state.sites.names
    state.latest_rounds, state.latest_uploads = LatestRounds(names), LatestUploads(names)
    if has_columns:
        names.spaces = Interner(_decode(fields["space_keys"], type=list[str]))
        fill_rows(state.latest_rounds.rows[1:], _decode(fields["latest_rounds"], type=_Columns))
        fill_rows(state.latest_uploads.rows[1:], _decode(fields["latest_uploads"], type=_Columns))
        _verify_indexes(state.latest_uploads.rows["space"], 0, names.spaces)
    else:
        level_4.load_latest_rounds(state.latest_rounds, fields["latest_rounds"])
        level_4.load_latest_uploads(state.latest_uploads, fields["latest_uploads"])
    decode_receipts = _decode_receipts if has_columns else level_4.decode_receipts
    state.open_round = decode_receipts(names, fields["open_round"])
    rounds = _decode(fields["unsealed_rounds"], type=dict[int, msgspec.Raw])
    state.unsealed_rounds = {key: decode_receipts(names, item) for key, item in rounds.items()}


def _decode_receipts(names: Names, encoded: msgspec.Raw) -> RoundReceipts:
    record, columns = _decode(encoded, type=tuple[RoundRecord, _Columns])
    rows = fill_rows(np.empty(len(columns.get("payload_age", b"")), RECEIPT.dtype), columns)
    _verify_indexes(rows["site"], 1, names.sites)
    _verify_indexes(rows["space"], 1, names.spaces)
    return RoundReceipts(record, names, rows)


def _verify_indexes(indexes: Indexes, min_index: int, interner: Interner) -> None:
    if len(indexes) and not min_index <= indexes.min() <= indexes.max() < len(interner.values):
        raise ValueError(f"an index is outside {min_index} to {len(interner.values) - 1}")


class _TableEncoder:
    """Omits the names that no table uses, such as a deleted site's, and renumbers the rest."""

    def __init__(self, state: ClusterState) -> None:
        names, latest_spaces = state.sites.names, state.latest_uploads.rows["space"]
        has_site = state.sites.rows["is_enrolled"] | (state.latest_rounds.rows["round"] != 0)
        has_site |= latest_spaces > 0
        has_space = np.zeros(len(names.spaces.values), bool)
        has_space[latest_spaces] = True
        for receipts in (state.open_round, *state.unsealed_rounds.values()):
            assert receipts.names is names
            has_site |= receipts.get_site_mask()
            has_space[receipts.rows["space"]] = True
        has_space[0] = False
        self._interners = {"site": names.sites, "space": names.spaces}
        self._masks: Mapping[str, Any] = {"site": has_site, "space": has_space}

    def iterate_names(self, kind: str) -> Iterator[bytes]:
        values = itertools.compress(self._interners[kind].values, self._masks[kind].tobytes())
        return chunks.iterate_array(values, int(np.count_nonzero(self._masks[kind])))

    def iterate_site_rows(self, rows: Rows) -> Iterator[bytes]:
        return self._iterate_rows(rows, self._masks["site"])

    def iterate_receipts(self, receipts: RoundReceipts) -> Iterator[bytes]:
        columns = self._iterate_rows(receipts.rows, np.ones(receipts.upload_count, bool))
        return chunks.iterate_pair([chunks.encode(receipts.record)], columns)

    def _iterate_rows(self, rows: Rows, is_kept: Any) -> Iterator[bytes]:
        def iterate_column(name: str) -> Iterator[bytes]:
            new_indexes = np.cumsum(self._masks[name], dtype="<i4") if name in self._masks else None
            for step in split_steps(len(rows)):
                values = rows[name][step][is_kept[step]]
                yield (values if new_indexes is None else new_indexes[values]).tobytes()

        row_count = int(np.count_nonzero(is_kept))
        return chunks.iterate_nested_map(
            {
                name: chunks.iterate_binary(iterate_column(name), row_count * rows[name].itemsize)
                for name in rows.dtype.names or ()
            }
        )
