"""One space of a closed round: from its reference uploads to encoded blends."""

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

from protoblend.aggregation.arithmetic import Integers
from protoblend.aggregation.columns import Column, Profile, UploadColumns
from protoblend.aggregation.encoding import BlendEncoder, SharedFields
from protoblend.aggregation.native.jit import map_ranges, start_call
from protoblend.aggregation.peer.deviations import compute_fleet_deviations, sample_sites
from protoblend.aggregation.sites import (
    BATCH_SIZE,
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
from protoblend.protocol.encoded_blends import EncodedBlends
from protoblend.protocol.room_types import NO_ROOM_TYPE, compute_room_type_bucket
from protoblend.protocol.rounds import WITHDRAWAL_MARKER_PREFIX, RoundRecord

# A space's name and dimension.
SpaceKey = tuple[str, int]

# A site that holds fleet deviations gets new ones once in this many rounds.
_DEVIATIONS_INTERVAL_ROUNDS = 6


class _Options(NamedTuple):
    """What the tags of one profile ask for."""

    has_model: bool
    is_compact: bool
    # Whether the site holds fleet deviations that have the round's key.
    holds_deviations: bool
    bucket: int
    # An index into the distinct room type digests of a tile, of which the first is empty.
    digest_index: int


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
        self._encoder = BlendEncoder(dimension, stages.checks_compact_steps)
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

    def encode_blends(
        self, site_ids: NDArray[np.bytes_], table: SiteTable, tile: TileBlends
    ) -> EncodedBlends:
        """Return the blends in `tile`, each with the fields that its site's tags ask for."""
        profile_indices, profiles = table.profiles
        digests = {"": 0}
        options = np.array([self._get_options(profile, digests) for profile in profiles])
        has_model, is_compact, holds_deviations, buckets, digest_indices = options[
            profile_indices
        ].T
        has_classes = (tile.support > 0).any(axis=1)
        has_deviations = has_model & has_classes
        deviations = self._get_deviations() if has_deviations.any() else None
        has_deviations &= deviations is not None
        has_key = has_deviations & is_compact
        holders = np.flatnonzero(has_key & holds_deviations)
        has_deviations[holders] = self._mark_renewals(site_ids[holders])
        has_other_types = (digest_indices > 0) & has_classes & (tile.holder_buckets != buckets)
        columns = has_model, has_deviations, has_key, has_other_types, digest_indices
        shape, digest_values = (2, 2, 2, 2, len(digests)), list(digests)
        codes, indices = np.unique(np.ravel_multi_index(columns, shape), return_inverse=True)
        shared_fields = [
            SharedFields(
                round=self._record.round,
                space=self._name,
                input_digest=self._input_digest,
                settings_digest=self._settings_digest if model_flag else "",
                fleet_deviations=deviations if deviations_flag else None,
                deviations_key=self._deviations_key if key_flag else "",
                room_type_digest=digest_values[digest_index],
                has_other_room_types=bool(other_types_flag),
            )
            for model_flag, deviations_flag, key_flag, other_types_flag, digest_index in zip(
                *np.unravel_index(codes, shape), strict=True
            )
        ]
        return self._encoder.encode_tile(site_ids, tile, is_compact, Column(indices, shared_fields))

    def _get_options(self, profile: Profile, digests: dict[str, int]) -> _Options:
        """Add the room type digest of `profile` to `digests`, if it is new."""
        has_model, held_key = profile.is_peers_only, profile.deviations_key
        is_compact = held_key is not None and self._stages.compacts_blends
        bucket, digest = self._describe_room_type(profile.room_type if has_model else None)
        holds_deviations = has_model and bool(held_key) and held_key == self._deviations_key
        digest_index = digests.setdefault(digest, len(digests))
        return _Options(has_model, is_compact, holds_deviations, bucket, digest_index)

    def _mark_renewals(self, site_ids: NDArray[np.bytes_]) -> NDArray[np.bool_]:
        """Refreshes are staggered over rounds, but a withdrawal invalidates every site's copy."""
        checksums = np.fromiter(map(zlib.crc32, site_ids.tolist()), np.int64, len(site_ids))
        turns = (self._record.round + checksums) % _DEVIATIONS_INTERVAL_ROUNDS
        return np.asarray((turns == 0) | (self._record.round == self._record.first_valid_round))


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

    def encode_blends(self) -> EncodedBlends:
        """Return the blends of `site_ids` in their order, computed on the calling thread."""
        recipients = self._build_recipients()
        tile = self.space.strategy.create_blender(recipients, self._cell).compute_tile()
        return self.space.encode_blends(self._site_ids, recipients.table, tile)

    def compute_blends(self) -> list[Blend]:
        """Like `encode_blends`, as objects."""
        return self.encode_blends().decode_blends()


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
