"""Computes the blends of one closed round from its uploads."""

import functools
from collections.abc import Iterable, Mapping, Sequence

import msgspec
import numpy as np

from protoblend.aggregation.columns import UploadColumns, index_profiles, index_values
from protoblend.aggregation.dimensions import DefaultDimensions
from protoblend.aggregation.references import has_sample_size, select_reference_uploads
from protoblend.aggregation.sites import NO_HOLDER_REASON, TILE_SIZE
from protoblend.aggregation.spaces import BlendTile, PreparedSpace, SpaceKey
from protoblend.aggregation.versions import STAGES
from protoblend.protocol.blends import Blend
from protoblend.protocol.explanations import ClassExplanation, PeerWeight
from protoblend.protocol.parameters import select_parameters, validate_parameters
from protoblend.protocol.rounds import RoundRecord
from protoblend.protocol.uploads import Upload

# `fedapa` and `fedproto` blend every holder; an explanation lists this many of the heaviest.
MAX_EXPLAINED_PEER_COUNT = 256
_NO_SAMPLED_HOLDER_REASON = "no peer in this space's reference set holds the class"


class PreparedRound:
    """Computes any site's blend of one closed round. All methods are thread-safe.

    A blend's bytes depend only on `record`, `input_digest`, the reference set and the site's own
    upload. `uploads` are all of the round's uploads, or its reference set if `is_reference_set`.
    Methods that take site ids raise `KeyError` for one that is not in `uploads`.
    """

    tile_size: int = TILE_SIZE

    def __init__(
        self,
        record: RoundRecord,
        uploads: Mapping[str, Upload],
        input_digest: str,
        thread_count: int = 1,
        is_reference_set: bool = False,
    ) -> None:
        # Concurrent changes below feature level 4 can leave a later version's parameter in a round.
        parameters = select_parameters(record.parameters, record.algorithm_version)
        record = msgspec.structs.replace(record, parameters=parameters)
        validate_parameters(record.strategy, record.parameters, record.algorithm_version)
        self._record = record
        self._input_digest = input_digest
        self._uploads = uploads
        references = uploads if is_reference_set else select_reference_uploads(record, uploads)
        self._references = UploadColumns.convert(references)
        self._spaces = {
            key: PreparedSpace(record, input_digest, key, group, thread_count)
            for key, group in self._group_by_space(self._references).items()
        }

    @classmethod
    def from_references(
        cls,
        record: RoundRecord,
        reference_uploads: Mapping[str, Upload],
        input_digest: str,
        thread_count: int = 1,
    ) -> "PreparedRound":
        """Prepare a round from exactly the uploads that `select_references` marks."""
        return cls(record, reference_uploads, input_digest, thread_count, True)

    def plan_tiles(self, uploads: Mapping[str, Upload], thread_count: int = 1) -> list[BlendTile]:
        """Return tiles that cover `uploads`, which are any of the round's.

        A larger batch has fuller tiles, and so costs less for each site.
        """
        return [
            tile
            for key, group in self._group_by_space(UploadColumns.convert(uploads)).items()
            for tile in self._get_space(key).plan_tiles(group, self.tile_size, thread_count)
        ]

    def blend_uploads(self, uploads: Mapping[str, Upload]) -> list[Blend]:
        """Return the blends of `uploads` in their order, computed on the calling thread."""
        tiles = self.plan_tiles(uploads)
        blends = {blend.site_id: blend for tile in tiles for blend in tile.compute_blends()}
        return [blends[site_id] for site_id in uploads]

    def sort_sites(self, site_ids: Iterable[str]) -> list[str]:
        """Return `site_ids` tile by tile, which is the cheapest order for `compute_blends`."""
        tiles = self.plan_tiles(self._get_uploads(site_ids))
        return [site_id for tile in tiles for site_id in tile.site_ids]

    def compute_blends(self, site_ids: Sequence[str]) -> list[Blend]:
        """Return the blends of `site_ids` in their order, computed on the calling thread."""
        blends = {blend.site_id: blend for blend in self.blend_uploads(self._get_uploads(site_ids))}
        return [blends[site_id] for site_id in site_ids]

    def explain_blend(
        self,
        site_id: str,
        peer_offset: int = 0,
        upload: Upload | None = None,
        max_peer_count: int | None = MAX_EXPLAINED_PEER_COUNT,
    ) -> list[ClassExplanation]:
        """Return, for every class, the peers behind it or the reason why it is left out.

        Each class lists up to `max_peer_count` peers, or all, after the `peer_offset` heaviest.
        `upload` is the site's, if the round was prepared without it.
        """
        (tile,) = self.plan_tiles({site_id: upload or self._uploads[site_id]})
        support = (blender := tile.create_blender()).compute_tile().support[0].tolist()
        explanations = []
        for label, peers in enumerate(blender.explain_site(0)):
            reason = peers.unfilled_reason
            if reason == NO_HOLDER_REASON and self._may_be_sampled:
                reason = _NO_SAMPLED_HOLDER_REASON
            peer_count = int(np.count_nonzero(peers.weights > 0))
            heaviest = np.argsort(-peers.weights, kind="stable")[peer_offset:peer_count]
            heaviest = heaviest[:max_peer_count]
            site_ids = tile.space.list_site_ids(peers.sites[heaviest])
            values = peers.weights[heaviest].tolist(), peers.distances[heaviest].tolist()
            weights = list(map(PeerWeight, site_ids, *values))
            explanations.append(
                ClassExplanation(label, support[label], weights, reason, peer_count)
            )
        return explanations

    def _get_uploads(self, site_ids: Iterable[str]) -> dict[str, Upload]:
        return {site_id: self._uploads[site_id] for site_id in site_ids}

    def _get_space(self, key: SpaceKey) -> PreparedSpace:
        return self._spaces.get(key) or PreparedSpace(
            self._record, self._input_digest, key, UploadColumns.convert({}), 1
        )

    def _group_by_space(self, uploads: UploadColumns) -> dict[SpaceKey, UploadColumns]:
        descriptions = uploads.descriptions.tolist()
        indices, profiles = index_profiles(descriptions)
        keys = [(profile.space, profile.dimension) for profile in profiles]
        has_rows = np.array([dimension > 0 for _, dimension in keys], np.bool_)
        for site in np.flatnonzero(~has_rows[indices]).tolist():
            upload, indices[site] = descriptions[site].upload, len(keys)
            keys.append((upload.space, self._default_dimensions.find_dimension(upload)))
        key_indices, keys = index_values(keys)
        indices = key_indices[indices]
        used_indices = np.flatnonzero(np.bincount(indices)).tolist()
        if len(used_indices) == 1:
            return {keys[used_indices[0]]: uploads}
        return {keys[index]: uploads.select_sites(indices == index) for index in used_indices}

    @functools.cached_property
    def _may_be_sampled(self) -> bool:
        return has_sample_size(self._record, self._references.list_uploads())

    @functools.cached_property
    def _default_dimensions(self) -> DefaultDimensions:
        return DefaultDimensions(
            self._references.list_uploads(), STAGES[self._record.algorithm_version]
        )
