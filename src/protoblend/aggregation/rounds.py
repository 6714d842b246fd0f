"""Computes the blends of one closed round from its uploads."""

import hashlib
import itertools
from collections import Counter, defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from protoblend.aggregation.arithmetic import Integers
from protoblend.aggregation.peer.deviations import compute_fleet_deviations, sample_sites
from protoblend.aggregation.references import select_reference_uploads
from protoblend.aggregation.sites import (
    TILE_SIZE,
    Blender,
    build_site_table,
    list_recipients,
    split_evenly,
)
from protoblend.aggregation.strategies import prepare_space, validate_parameters
from protoblend.protocol.blends import PEERS_ONLY_TAG, Blend, FleetDeviations
from protoblend.protocol.explanations import ClassExplanation, PeerWeight
from protoblend.protocol.limits import CLASS_COUNT
from protoblend.protocol.rounds import RoundRecord
from protoblend.protocol.uploads import Upload

# `fedapa` and `fedproto` blend every holder; an explanation lists this many of the heaviest.
MAX_EXPLAINED_PEER_COUNT = 256

# A space's name and dimension.
_SpaceKey = tuple[str, int]


class _Space:
    """The reference sites of one space, whose `site_ids` are sorted."""

    def __init__(
        self,
        record: RoundRecord,
        dimension: int,
        site_ids: list[str],
        uploads: Mapping[str, Upload],
        thread_count: int,
    ) -> None:
        self.site_ids = site_ids
        self._indices = {site_id: index for index, site_id in enumerate(site_ids)}
        self._table = table = build_site_table(
            [uploads[site_id] for site_id in site_ids],
            dimension,
            [self._indices[site] for site in record.excluded_sites if site in self._indices],
            record.algorithm_version,
        )
        self._factory = prepare_space(record.strategy, record.parameters, table, thread_count)
        self.fleet_deviations: FleetDeviations | None = None
        if record.algorithm_version >= 2 and record.strategy == "peer":
            self.fleet_deviations = compute_fleet_deviations(
                [uploads[site_ids[site]] for site in sample_sites(table)]
            )

    def create_blender(
        self, site_ids: list[str], uploads: Mapping[str, Upload], thread_count: int
    ) -> tuple[Blender, list[str]]:
        """Return a blender for `site_ids`, and those ids in the order of its recipients."""
        reference_ids = [site_id for site_id in site_ids if site_id in self._indices]
        other_ids = [site_id for site_id in site_ids if site_id not in self._indices]
        table = self._table
        others = [uploads[site_id] for site_id in other_ids]
        recipients = list_recipients(
            table,
            np.array([self._indices[site_id] for site_id in reference_ids], np.int64),
            build_site_table(others, table.dimension, [], table.algorithm_version),
        )
        return self._factory(recipients, thread_count), reference_ids + other_ids


class _Batch(NamedTuple):
    """Some recipients of one space, and the fields that their blends have in common."""

    space: _Space
    blender: Blender
    site_ids: list[str]
    tags: list[dict[str, str]]
    round: int
    space_name: str
    input_digest: str
    settings_digest: str


class BlendTile:
    """Sites whose blends are cheapest to compute together. Thread-safe."""

    def __init__(self, batch: _Batch, sites: Integers) -> None:
        self.site_ids = [batch.site_ids[site] for site in sites.tolist()]
        self._batch = batch
        self._sites = sites

    def split(self) -> list["BlendTile"]:
        """Return the two halves of this tile, or one tile if it has one site."""
        parts = split_evenly(self._sites, -(-len(self._sites) // 2))
        return [BlendTile(self._batch, sites) for sites in parts]

    def compute_blends(self) -> list[Blend]:
        """Return the blends of `site_ids` in their order, computed on the calling thread."""
        batch = self._batch
        tile = batch.blender.compute_tile(self._sites)
        # A memoryview copies without releasing the GIL, which is slow to get back on a busy node.
        values, dimension = tile.rows.ravel().data, tile.rows.shape[2]
        blends = []
        for query, support in enumerate(tile.support.tolist()):
            classes = tuple(itertools.compress(range(CLASS_COUNT), support))
            start = query * CLASS_COUNT * dimension
            has_model = PEERS_ONLY_TAG in batch.tags[self._sites[query]]
            blend = Blend(
                site_id=self.site_ids[query],
                round=batch.round,
                space=batch.space_name,
                input_digest=batch.input_digest,
                classes=classes,
                prototypes=values[start : start + len(classes) * dimension].tobytes(),
                support=tuple(filter(None, support)),
                settings_digest=batch.settings_digest if has_model else "",
                fleet_deviations=batch.space.fleet_deviations if has_model and classes else None,
            )
            blends.append(blend)
        return blends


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
        validate_parameters(record.strategy, record.parameters, record.algorithm_version)
        self._record = record
        self._digests = input_digest, _compute_settings_digest(record)
        self._uploads = uploads
        references = uploads if is_reference_set else select_reference_uploads(record, uploads)
        self._default_dimensions = _find_default_dimensions(references.values())
        self._spaces = {
            key: _Space(record, key[1], sorted(site_ids), references, thread_count)
            for key, site_ids in self._group_by_space(references).items()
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
            BlendTile(batch, sites)
            for batch in self._list_batches(uploads, thread_count)
            for sites in batch.blender.split_tiles(self.tile_size)
        ]

    def blend_uploads(self, uploads: Mapping[str, Upload]) -> list[Blend]:
        """Return the blends of `uploads` in their order, computed on the calling thread."""
        tiles = self.plan_tiles(uploads)
        blends = {blend.site_id: blend for tile in tiles for blend in tile.compute_blends()}
        return [blends[site_id] for site_id in uploads]

    def split_tiles(self, site_ids: Iterable[str]) -> list[list[str]]:
        """Return `site_ids` in the groups that are cheapest to pass to `compute_blends`."""
        return [tile.site_ids for tile in self.plan_tiles(self._get_uploads(site_ids))]

    def sort_sites(self, site_ids: Iterable[str]) -> list[str]:
        """Return `site_ids` in the order of `split_tiles`."""
        return [site_id for tile in self.split_tiles(site_ids) for site_id in tile]

    def compute_blends(self, site_ids: Sequence[str]) -> list[Blend]:
        """Return the blends of `site_ids` in their order, computed on the calling thread."""
        blends = {blend.site_id: blend for blend in self.blend_uploads(self._get_uploads(site_ids))}
        return [blends[site_id] for site_id in site_ids]

    def explain_blend(
        self, site_id: str, peer_offset: int = 0, upload: Upload | None = None
    ) -> list[ClassExplanation]:
        """Return, for every class, the peers behind it or the reason why it is left out.

        Each class lists up to `MAX_EXPLAINED_PEER_COUNT` peers, after the `peer_offset` heaviest.
        `upload` is the site's, if the round was prepared without it.
        """
        (batch,) = self._list_batches({site_id: upload or self._uploads[site_id]}, 1)
        support = batch.blender.compute_tile(np.array([0])).support[0].tolist()
        explanations = []
        for label, peers in enumerate(batch.blender.explain_site(0)):
            peer_count = int(np.count_nonzero(peers.weights > 0))
            heaviest = np.argsort(-peers.weights, kind="stable")[peer_offset:peer_count]
            weights = [
                PeerWeight(
                    batch.space.site_ids[peers.sites[index]],
                    float(peers.weights[index]),
                    float(peers.distances[index]),
                )
                for index in heaviest[:MAX_EXPLAINED_PEER_COUNT]
            ]
            explanations.append(
                ClassExplanation(label, support[label], weights, peers.unfilled_reason, peer_count)
            )
        return explanations

    def _get_uploads(self, site_ids: Iterable[str]) -> dict[str, Upload]:
        return {site_id: self._uploads[site_id] for site_id in site_ids}

    def _list_batches(self, uploads: Mapping[str, Upload], thread_count: int) -> list[_Batch]:
        batches = []
        for key, site_ids in self._group_by_space(uploads).items():
            space = self._spaces.get(key) or _Space(self._record, key[1], [], {}, 1)
            blender, ordered_ids = space.create_blender(site_ids, uploads, thread_count)
            tags = [uploads[site_id].tags for site_id in ordered_ids]
            common_fields = self._record.round, key[0], *self._digests
            batches.append(_Batch(space, blender, ordered_ids, tags, *common_fields))
        return batches

    def _group_by_space(self, uploads: Mapping[str, Upload]) -> dict[_SpaceKey, list[str]]:
        groups: dict[_SpaceKey, list[str]] = defaultdict(list)
        for site_id, upload in uploads.items():
            dimension = upload.dimension or self._default_dimensions.get(upload.space, 1)
            groups[upload.space, dimension].append(site_id)
        return groups


def _compute_settings_digest(record: RoundRecord) -> str:
    """Return a digest of what an operator can correct. Algorithm version 1 has none."""
    if record.algorithm_version < 2:
        return ""
    parameters = sorted((name, float(value)) for name, value in record.parameters.items())
    withdrawals: object = sorted(record.excluded_sites)
    if record.algorithm_version >= 3:
        # Without a withdrawal it is the digest of version 2, so an upgrade voids no blend.
        withdrawals = record.first_valid_round or []
    settings = record.strategy, parameters, withdrawals
    return hashlib.sha256(msgspec.msgpack.encode(settings)).hexdigest()[:8]


def _find_default_dimensions(references: Iterable[Upload]) -> dict[str, int]:
    """Return the dimension that tags-only uploads join: the most common, the smallest on a tie."""
    counts = Counter((upload.space, upload.dimension) for upload in references if upload.dimension)
    return dict(sorted(counts, key=lambda key: (counts[key], -key[1])))
