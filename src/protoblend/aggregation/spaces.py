"""One space of a closed round: from its reference uploads to `Blend` objects."""

import functools
import hashlib
import zlib
from collections.abc import Callable
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from protoblend.aggregation.arithmetic import Floats, Integers
from protoblend.aggregation.columns import Profile, UploadColumns
from protoblend.aggregation.compaction import compact_blends
from protoblend.aggregation.native.jit import map_ranges, start_call
from protoblend.aggregation.peer.deviations import compute_fleet_deviations, sample_sites
from protoblend.aggregation.sites import (
    BATCH_SIZE,
    CLASS_BITS,
    Batch,
    Blender,
    Recipients,
    SiteTable,
    TileBlends,
    build_site_table,
)
from protoblend.aggregation.strategies import prepare_space
from protoblend.aggregation.versions import STAGES
from protoblend.protocol.blends import Blend
from protoblend.protocol.limits import CLASS_COUNT
from protoblend.protocol.room_types import NO_ROOM_TYPE, compute_room_type_bucket
from protoblend.protocol.rounds import WITHDRAWAL_MARKER_PREFIX, RoundRecord

# A space's name and dimension.
SpaceKey = tuple[str, int]

# A site that holds fleet deviations gets new ones once in this many rounds.
_DEVIATIONS_INTERVAL_ROUNDS = 6
# Every positive float with 3 significant bits, by its bit pattern after this shift.
_ROUNDED_SHIFT = 50
_ROUNDED_FLOATS = (
    (np.arange(1 << 63 - _ROUNDED_SHIFT) << _ROUNDED_SHIFT).view(np.float64).astype(object)
)


class _Options(NamedTuple):
    """What the tags of one profile ask for."""

    has_model: bool
    # The key of the deviations that the site holds, or None unless it gets a compact blend.
    held_key: str | None
    bucket: int
    room_type_digest: str


class PreparedSpace:
    """The reference sites of one space."""

    def __init__(
        self,
        record: RoundRecord,
        input_digest: str,
        key: SpaceKey,
        uploads: UploadColumns,
        thread_count: int,
    ) -> None:
        order = uploads.site_ids.argsort(kind="stable")
        self._site_ids, descriptions = uploads.site_ids[order], uploads.descriptions[order].tolist()
        self._record = record
        self._stages = stages = STAGES[record.algorithm_version]
        self._name, dimension = key
        self._input_digest = input_digest
        self._settings_digest = _compute_settings_digest(record)
        self._describe_room_type = functools.lru_cache(4096)(
            functools.partial(_describe_room_type, record)
        )
        excluded = self._find_references(np.array([*map(str.encode, record.excluded_sites)], "S"))
        table = build_site_table(descriptions, dimension, excluded[excluded >= 0].tolist(), stages)
        has_deviations = stages.describes_round and record.strategy == "peer"
        sample = [descriptions[site].upload for site in sample_sites(table) if has_deviations]
        # With one thread, they are computed only if a site asks for them.
        self._get_deviations = functools.cache(
            start_call(lambda: compute_fleet_deviations(sample), thread_count)
        )
        self.strategy = prepare_space(record.strategy, record.parameters, table, thread_count)
        self._table, self._sample_size = table, len(sample)

    @functools.cached_property
    def _deviations_key(self) -> str:
        """Sites repeat the key in their uploads, so it changes only when the sample doubles."""
        deviations = self._get_deviations()
        key = self._name, self._table.dimension, deviations and deviations.is_logarithmic
        return _hash_fields((*key, self._sample_size.bit_length()))

    def list_site_ids(self, reference_indices: Integers) -> list[str]:
        return list(map(bytes.decode, self._site_ids[reference_indices].tolist()))

    def plan_tiles(
        self, uploads: UploadColumns, tile_size: int, thread_count: int
    ) -> list["BlendTile"]:
        indices = np.empty(len(uploads), np.int64)

        def find_block(start: int, stop: int) -> None:
            indices[start:stop] = self._find_references(uploads.site_ids[start:stop])

        def build_recipients(sites: slice | Integers) -> Recipients:
            descriptions, dimension = uploads.descriptions[sites].tolist(), self._table.dimension
            excluded = np.flatnonzero(np.isin(indices[sites], self._table.excluded_sites)).tolist()
            table = build_site_table(descriptions, dimension, excluded, self._stages)
            return Recipients(table, indices[sites])

        map_ranges(find_block, len(uploads), BATCH_SIZE, thread_count)
        batch = Batch(len(uploads), build_recipients)
        return [
            BlendTile(
                uploads.site_ids[sites],
                uploads.rows[sites],
                self,
                functools.partial(build_recipients, sites),
                cell,
            )
            for cell, sites in self.strategy.plan_tiles(batch, tile_size, thread_count)
        ]

    def _find_references(self, site_ids: NDArray[np.bytes_]) -> Integers:
        """Return the index of each of `site_ids` among the reference sites, or -1."""
        if not len(self._site_ids):
            return np.full(len(site_ids), -1)
        # A search for longer strings would convert the whole column.
        indices = self._site_ids.searchsorted(site_ids.astype(self._site_ids.dtype))
        return np.where(self._site_ids.take(indices, mode="clip") == site_ids, indices, -1)

    def build_blends(self, site_ids: list[str], table: SiteTable, tile: TileBlends) -> list[Blend]:
        """Return the blends in `tile`, each with the fields that its site's tags ask for."""
        profile_indices, profiles = table.profiles
        all_options = [self._get_options(profile) for profile in profiles]
        is_compact = np.array([options.held_key is not None for options in all_options])
        compact_rows = compact_blends(
            tile, is_compact[profile_indices], self._stages.checks_compact_steps
        )
        # A memoryview copies without releasing the GIL, which is slow to get back on a busy node.
        values, dimension = tile.rows.ravel().data, tile.rows.shape[2]
        is_filled = tile.support > 0
        support, support_stop = _convert_support(tile.support[is_filled]), 0
        blends, round_number = [], self._record.round
        for site_id, options, classes, compact_prototypes, holder_bucket, start in zip(
            site_ids,
            map(all_options.__getitem__, profile_indices.tolist()),
            map(_list_classes, (is_filled @ CLASS_BITS).tolist()),
            compact_rows,
            tile.holder_buckets.tolist(),
            range(0, len(values), CLASS_COUNT * dimension),
            strict=True,
        ):
            has_model, held_key, bucket, room_type_digest = options
            support_start, support_stop = support_stop, support_stop + len(classes)
            deviations = self._get_deviations() if has_model and classes else None
            key = self._deviations_key if deviations and held_key is not None else ""
            if key and held_key == key and not self._renews_deviations(site_id):
                deviations = None
            stop = start + len(classes) * dimension
            blend = Blend(
                site_id=site_id,
                round=round_number,
                space=self._name,
                input_digest=self._input_digest,
                classes=classes,
                prototypes=b"" if compact_prototypes else values[start:stop].tobytes(),
                support=support[support_start:support_stop],
                settings_digest=self._settings_digest if has_model else "",
                fleet_deviations=deviations,
                compact_prototypes=compact_prototypes,
                deviations_key=key,
                room_type_digest=room_type_digest,
                has_other_room_types=bool(room_type_digest and classes) and holder_bucket != bucket,
            )
            blends.append(blend)
        return blends

    def _get_options(self, profile: Profile) -> _Options:
        held_key = profile.deviations_key if self._stages.compacts_blends else None
        room_type = profile.room_type if profile.is_peers_only else None
        return _Options(profile.is_peers_only, held_key, *self._describe_room_type(room_type))

    def _renews_deviations(self, site_id: str) -> bool:
        """Refreshes are staggered over rounds, but a withdrawal invalidates every site's copy."""
        turn = (self._record.round + zlib.crc32(site_id.encode())) % _DEVIATIONS_INTERVAL_ROUNDS
        return turn == 0 or self._record.round == self._record.first_valid_round


@dataclass(frozen=True, eq=False)
class BlendTile:
    """Sites whose blends are cheapest to compute together. Thread-safe."""

    _site_ids: NDArray[np.bytes_]
    # The sites' `UploadColumns.rows`.
    rows: Integers
    space: PreparedSpace
    _build_recipients: Callable[[], Recipients]
    _cell: int

    @property
    def site_ids(self) -> list[str]:
        return list(map(bytes.decode, self._site_ids.tolist()))

    def create_blender(self) -> Blender:
        return self.space.strategy.create_blender(self._build_recipients(), self._cell)

    def compute_blends(self) -> list[Blend]:
        """Return the blends of `site_ids` in their order, computed on the calling thread."""
        recipients = self._build_recipients()
        tile = self.space.strategy.create_blender(recipients, self._cell).compute_tile()
        return self.space.build_blends(self.site_ids, recipients.table, tile)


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
