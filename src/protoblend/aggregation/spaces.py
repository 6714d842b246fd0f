"""One space of a closed round: from its reference uploads to `Blend` objects."""

import bisect
import functools
import hashlib
import zlib
from collections.abc import Mapping
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from protoblend.aggregation.arithmetic import Floats, Integers
from protoblend.aggregation.compaction import compact_blends
from protoblend.aggregation.native.jit import start_call
from protoblend.aggregation.peer.deviations import compute_fleet_deviations, sample_sites
from protoblend.aggregation.sites import (
    CLASS_BITS,
    Blender,
    TileBlends,
    build_site_table,
    list_recipients,
    split_evenly,
)
from protoblend.aggregation.strategies import prepare_space
from protoblend.aggregation.versions import STAGES
from protoblend.protocol.blends import COMPACT_TAG, PEERS_ONLY_TAG, Blend
from protoblend.protocol.limits import CLASS_COUNT
from protoblend.protocol.room_types import NO_ROOM_TYPE, compute_room_type_bucket
from protoblend.protocol.rounds import WITHDRAWAL_MARKER_PREFIX, RoundRecord
from protoblend.protocol.uploads import ROOM_TYPE_TAG, Upload

# A space's name and dimension.
SpaceKey = tuple[str, int]

# A site that holds fleet deviations gets new ones once in this many rounds.
_DEVIATIONS_INTERVAL_ROUNDS = 6
# Every positive float with 3 significant bits, by its bit pattern after this shift.
_ROUNDED_SHIFT = 50
_ROUNDED_FLOATS = (
    (np.arange(1 << 63 - _ROUNDED_SHIFT) << _ROUNDED_SHIFT).view(np.float64).astype(object)
)


class PreparedSpace:
    """The reference sites of one space."""

    def __init__(
        self,
        record: RoundRecord,
        input_digest: str,
        key: SpaceKey,
        uploads: Mapping[str, Upload],
        thread_count: int,
    ) -> None:
        self.site_ids = site_ids = sorted(uploads)
        self._record = record
        self._stages = stages = STAGES[record.algorithm_version]
        self._name, dimension = key
        self._input_digest = input_digest
        self._settings_digest = _compute_settings_digest(record)
        self._describe_room_type = functools.lru_cache(4096)(
            functools.partial(_describe_room_type, record)
        )
        ordered = list(uploads.values())
        if site_ids != list(uploads):
            ordered = [uploads[site_id] for site_id in site_ids]
        excluded_sites = [
            bisect.bisect_left(site_ids, site_id)
            for site_id in record.excluded_sites
            if site_id in uploads
        ]
        table = build_site_table(ordered, dimension, excluded_sites, stages)
        get_indices = start_call(
            lambda: {site_id: index for index, site_id in enumerate(site_ids)}, thread_count
        )
        has_deviations = stages.describes_round and record.strategy == "peer"
        sample = [ordered[site] for site in sample_sites(table) if has_deviations]
        # With one thread, they are computed only if a site asks for them.
        self._get_deviations = functools.cache(
            start_call(lambda: compute_fleet_deviations(sample), thread_count)
        )
        self._factory = prepare_space(record.strategy, record.parameters, table, thread_count)
        self._table, self._indices, self._sample_size = table, get_indices(), len(sample)

    @functools.cached_property
    def _deviations_key(self) -> str:
        """Sites repeat the key in their uploads, so it changes only when the sample doubles."""
        deviations = self._get_deviations()
        key = self._name, self._table.dimension, deviations and deviations.is_logarithmic
        return _hash_fields((*key, self._sample_size.bit_length()))

    def create_batch(self, uploads: Mapping[str, Upload], thread_count: int) -> "Batch":
        reference_ids, indices, other_ids, others, table = [], [], [], [], self._table
        for site_id, upload in uploads.items():
            if (index := self._indices.get(site_id)) is None:
                other_ids.append(site_id)
                others.append(upload)
            else:
                reference_ids.append(site_id)
                indices.append(index)
        other_table = build_site_table(others, table.dimension, [], table.stages)
        recipients = list_recipients(table, np.array(indices, np.int64), other_table)
        blender = self._factory(recipients, thread_count)
        return Batch(self, blender, reference_ids + other_ids, recipients.table.tags)

    def build_blends(
        self, site_ids: list[str], site_tags: list[dict[str, str]], tile: TileBlends
    ) -> list[Blend]:
        """Return the blends in `tile`, each with the fields that its site's tags ask for."""
        is_compact = [self._stages.compacts_blends and COMPACT_TAG in tags for tags in site_tags]
        compact_rows = compact_blends(tile, is_compact, self._stages.checks_compact_steps)
        # A memoryview copies without releasing the GIL, which is slow to get back on a busy node.
        values, dimension = tile.rows.ravel().data, tile.rows.shape[2]
        is_filled = tile.support > 0
        blends, class_masks = [], (is_filled @ CLASS_BITS).tolist()
        support, support_stop = _convert_support(tile.support[is_filled]), 0
        holder_buckets = tile.holder_buckets.tolist()
        for query, (site_id, tags) in enumerate(zip(site_ids, site_tags, strict=True)):
            classes = _list_classes(class_masks[query])
            support_start, support_stop = support_stop, support_stop + len(classes)
            start = query * CLASS_COUNT * dimension
            stop = start if compact_rows[query] else start + len(classes) * dimension
            has_model = PEERS_ONLY_TAG in tags
            deviations = self._get_deviations() if has_model and classes else None
            key = self._deviations_key if deviations and is_compact[query] else ""
            if key and tags[COMPACT_TAG] == key and not self._renews_deviations(site_id):
                deviations = None
            bucket, room_type_digest = self._describe_room_type(
                tags.get(ROOM_TYPE_TAG) if has_model else None
            )
            has_other_types = bool(room_type_digest and classes) and holder_buckets[query] != bucket
            blend = Blend(
                site_id=site_id,
                round=self._record.round,
                space=self._name,
                input_digest=self._input_digest,
                classes=classes,
                prototypes=values[start:stop].tobytes(),
                support=support[support_start:support_stop],
                settings_digest=self._settings_digest if has_model else "",
                fleet_deviations=deviations,
                compact_prototypes=compact_rows[query],
                deviations_key=key,
                room_type_digest=room_type_digest,
                has_other_room_types=has_other_types,
            )
            blends.append(blend)
        return blends

    def _renews_deviations(self, site_id: str) -> bool:
        """Refreshes are staggered over rounds, but a withdrawal invalidates every site's copy."""
        turn = (self._record.round + zlib.crc32(site_id.encode())) % _DEVIATIONS_INTERVAL_ROUNDS
        return turn == 0 or self._record.round == self._record.first_valid_round


class Batch(NamedTuple):
    """Some recipients of one space, in the order of their blender."""

    space: PreparedSpace
    blender: Blender
    site_ids: list[str]
    tags: list[dict[str, str]]


class BlendTile:
    """Sites whose blends are cheapest to compute together. Thread-safe."""

    def __init__(self, batch: Batch, sites: Integers) -> None:
        self.site_ids = [batch.site_ids[site] for site in sites.tolist()]
        self._batch = batch
        self._sites = sites

    def split(self) -> list["BlendTile"]:
        """Return the two halves of this tile, or one tile if it has one site."""
        parts = split_evenly(self._sites, -(-len(self._sites) // 2))
        return [BlendTile(self._batch, sites) for sites in parts]

    def compute_blends(self) -> list[Blend]:
        """Return the blends of `site_ids` in their order, computed on the calling thread."""
        space, blender, _, tags = self._batch
        site_tags = [tags[site] for site in self._sites.tolist()]
        return space.build_blends(self.site_ids, site_tags, blender.compute_tile(self._sites))


def _convert_support(values: Floats) -> tuple[float, ...]:
    """Return `values` as a tuple. Results of `round_support` need no new float objects."""
    indices = values.view(np.int64) >> _ROUNDED_SHIFT
    if (indices << _ROUNDED_SHIFT).tobytes() == values.tobytes():
        return tuple(_ROUNDED_FLOATS[indices].tolist())
    return tuple(values.tolist())


@functools.lru_cache(4096)
def _list_classes(class_mask: int) -> tuple[int, ...]:
    return tuple(label for label in range(CLASS_COUNT) if class_mask >> label & 1)


def _compute_settings_digest(record: RoundRecord) -> str:
    """Return a digest of what an operator can correct."""
    stages = STAGES[record.algorithm_version]
    if not stages.describes_round:
        # No record below feature level 4 has a marker, so those rounds keep their bytes.
        markers = [
            item for item in record.excluded_sites if item.startswith(WITHDRAWAL_MARKER_PREFIX)
        ]
        return _hash_fields(tuple(markers)) if markers else ""
    parameters = sorted((name, float(value)) for name, value in record.parameters.items())
    withdrawals: object = sorted(record.excluded_sites)
    if stages.digests_withdrawal_round:
        # An upgrade voids earlier blends too: the former rule may have given a site unlike peers.
        withdrawals = record.algorithm_version, record.first_valid_round or 0
    return _hash_fields((record.strategy, parameters, withdrawals))


def _describe_room_type(record: RoundRecord, name: str | None) -> tuple[int, str]:
    """Return the bucket of `name`, and the `settings_digest` if only it had withdrawals."""
    bucket = compute_room_type_bucket(name)
    if bucket == NO_ROOM_TYPE or not STAGES[record.algorithm_version].digests_room_types:
        return bucket, ""
    first_valid_round = record.get_first_valid_round(bucket)
    return bucket, _compute_settings_digest(replace(record, first_valid_round=first_valid_round))


def _hash_fields(fields: tuple[object, ...]) -> str:
    return hashlib.sha256(msgspec.msgpack.encode(fields)).hexdigest()[:8]
