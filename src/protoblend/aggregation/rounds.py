"""Computes the blends of one closed round from its uploads."""

import hashlib
import itertools
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

import msgspec
import numpy as np

from protoblend.aggregation.arithmetic import Integers
from protoblend.aggregation.peer.deviations import compute_fleet_deviations, sample_sites
from protoblend.aggregation.sites import (
    BATCH_SIZE,
    TILE_SIZE,
    Blender,
    TileBlends,
    build_site_table,
    split_tiles,
)
from protoblend.aggregation.strategies import create_blender, validate_parameters
from protoblend.protocol.blends import PEERS_ONLY_TAG, Blend, FleetDeviations
from protoblend.protocol.explanations import ClassExplanation, PeerWeight
from protoblend.protocol.limits import CLASS_COUNT
from protoblend.protocol.rounds import RoundRecord
from protoblend.protocol.uploads import Upload

# `fedapa` and `fedproto` blend every holder; an explanation lists this many of the heaviest.
MAX_EXPLAINED_PEER_COUNT = 256
_SITE_BIT_COUNT = 32


class _Space(NamedTuple):
    name: str
    site_ids: list[str]
    blender: Blender
    fleet_deviations: FleetDeviations | None


class PreparedRound:
    """Computes any site's blend of one closed round. All methods are thread-safe.

    A blend's bytes depend only on `record`, `uploads` and `input_digest`. A site id that is not
    in `uploads` raises `KeyError`.
    """

    tile_size: int = TILE_SIZE

    def __init__(
        self,
        record: RoundRecord,
        uploads: Mapping[str, Upload],
        input_digest: str,
        thread_count: int = 1,
    ) -> None:
        validate_parameters(record.strategy, record.parameters, record.algorithm_version)
        self._round = record.round
        self._input_digest = input_digest
        self._uploads = uploads
        self._settings_digest = _compute_settings_digest(record)
        self._spaces: list[_Space] = []
        # Each site's space index, shifted above its index in that space.
        self._locations: dict[str, int] = {}
        excluded_sites = set(record.excluded_sites)
        for (name, dimension), site_ids in _group_by_space(uploads).items():
            table = build_site_table(
                [uploads[site_id] for site_id in site_ids],
                dimension,
                [site for site, site_id in enumerate(site_ids) if site_id in excluded_sites],
                record.algorithm_version,
            )
            blender = create_blender(record.strategy, record.parameters, table, thread_count)
            for start in range(0, len(site_ids), BATCH_SIZE):
                locations = itertools.count(len(self._spaces) << _SITE_BIT_COUNT | start)
                batch = site_ids[start : start + BATCH_SIZE]
                self._locations.update(zip(batch, locations, strict=False))
            deviations = None
            if record.algorithm_version >= 2 and record.strategy == "peer":
                deviations = compute_fleet_deviations(
                    [uploads[site_ids[site]] for site in sample_sites(table)]
                )
            self._spaces.append(_Space(name, site_ids, blender, deviations))

    def split_tiles(self, site_ids: Iterable[str]) -> list[list[str]]:
        """Return `site_ids` in the groups that are cheapest to pass to `compute_blends`."""
        return [
            [space.site_ids[site] for site in sites.tolist()]
            for space, sites in self._list_tiles(site_ids)
        ]

    def sort_sites(self, site_ids: Iterable[str]) -> list[str]:
        """Return `site_ids` in the order of `split_tiles`."""
        return [site_id for tile in self.split_tiles(site_ids) for site_id in tile]

    def compute_blends(self, site_ids: Sequence[str]) -> list[Blend]:
        """Return the blends of `site_ids` in their order, computed on the calling thread."""
        blends: dict[str, Blend] = {}
        for space, sites in self._list_tiles(site_ids):
            tile = space.blender.compute_tile(sites)
            blends.update(self._build_blends(space, sites.tolist(), tile))
        return [blends[site_id] for site_id in site_ids]

    def explain_blend(self, site_id: str, peer_offset: int = 0) -> list[ClassExplanation]:
        """Return, for every class, the peers behind it or the reason why it is left out.

        Each class lists up to `MAX_EXPLAINED_PEER_COUNT` peers, after the `peer_offset` heaviest.
        """
        space_index, site = divmod(self._locations[site_id], 1 << _SITE_BIT_COUNT)
        space = self._spaces[space_index]
        support = space.blender.compute_tile(np.array([site])).support[0].tolist()
        explanations = []
        for label, peers in enumerate(space.blender.explain_site(site)):
            peer_count = int(np.count_nonzero(peers.weights > 0))
            heaviest = np.argsort(-peers.weights, kind="stable")[peer_offset:peer_count]
            weights = [
                PeerWeight(
                    space.site_ids[peers.sites[index]],
                    float(peers.weights[index]),
                    float(peers.distances[index]),
                )
                for index in heaviest[:MAX_EXPLAINED_PEER_COUNT]
            ]
            explanations.append(
                ClassExplanation(label, support[label], weights, peers.unfilled_reason, peer_count)
            )
        return explanations

    def _list_tiles(self, site_ids: Iterable[str]) -> list[tuple[_Space, Integers]]:
        # Unlike `map`, a generator lets other threads take the GIL.
        locations = np.fromiter((self._locations[site_id] for site_id in site_ids), np.int64)
        space_indices, sites = np.divmod(np.sort(locations), 1 << _SITE_BIT_COUNT)
        return [
            (space, tile)
            for index, space in enumerate(self._spaces)
            for tile in split_tiles(space.blender, sites[space_indices == index], self.tile_size)
        ]

    def _build_blends(self, space: _Space, sites: list[int], tile: TileBlends) -> dict[str, Blend]:
        # A memoryview copies without releasing the GIL, which is slow to get back on a busy node.
        values, dimension = tile.rows.ravel().data, tile.rows.shape[2]
        blends = {}
        for query, (site, support) in enumerate(zip(sites, tile.support.tolist(), strict=True)):
            site_id = space.site_ids[site]
            classes = tuple(itertools.compress(range(CLASS_COUNT), support))
            start = query * CLASS_COUNT * dimension
            has_model = PEERS_ONLY_TAG in self._uploads[site_id].tags
            blends[site_id] = Blend(
                site_id=site_id,
                round=self._round,
                space=space.name,
                input_digest=self._input_digest,
                classes=classes,
                prototypes=values[start : start + len(classes) * dimension].tobytes(),
                support=tuple(filter(None, support)),
                settings_digest=self._settings_digest if has_model else "",
                fleet_deviations=space.fleet_deviations if has_model and classes else None,
            )
        return blends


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


def _group_by_space(uploads: Mapping[str, Upload]) -> dict[tuple[str, int], list[str]]:
    """Return the sorted site ids of each (space name, dimension).

    Tags-only uploads join the most populated dimension of their space name, the smallest on a tie.
    """
    groups: dict[tuple[str, int], list[str]] = defaultdict(list)
    for site_id, upload in uploads.items():
        groups[upload.space, upload.dimension].append(site_id)
    for name in [name for name, dimension in groups if dimension == 0]:
        site_ids = groups.pop((name, 0))
        candidates = sorted(key for key in groups if key[0] == name)
        groups[max(candidates, key=lambda key: len(groups[key]), default=(name, 1))] += site_ids
    return {key: sorted(groups[key]) for key in sorted(groups)}
