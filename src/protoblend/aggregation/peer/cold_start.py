"""Blends for sites that upload no class, and the least number of peers that such a blend needs."""

import functools
from collections import defaultdict
from typing import NamedTuple

import numpy as np

from protoblend.aggregation.arithmetic import Floats, Integers
from protoblend.aggregation.native.jit import compile_kernel
from protoblend.aggregation.panels import build_panels
from protoblend.aggregation.peer import rule
from protoblend.aggregation.peer.blending.calibration import OwnRows
from protoblend.aggregation.peer.blending.curves import is_distant_pair, is_faulty_pair
from protoblend.aggregation.peer.blending.fleet import Fleet
from protoblend.aggregation.peer.blending.tiles import Reach, Tile, blend_tile
from protoblend.aggregation.peer.search.distances import NO_PEER_KEY, SITE_MASK, decode_distances
from protoblend.aggregation.peer.search.refinement import compute_refined_keys
from protoblend.aggregation.peer.search.room_types import RoomTypes
from protoblend.aggregation.peer.search.selection import (
    MIN_MEDIAN_COUNT,
    Selection,
    list_smallest_keys,
)
from protoblend.aggregation.peer.search.signatures import Centroids, Signatures
from protoblend.aggregation.peer.search.small_cohorts import NO_COHORT
from protoblend.aggregation.peer.search.space_statistics import compute_bandwidths
from protoblend.aggregation.peer.search.unlike_curves import remove_unlike_curves
from protoblend.aggregation.quantization import PeerRows, SiteRows
from protoblend.aggregation.sites import SiteTable, allocate_tile, sample_evenly
from protoblend.protocol.blends import PEERS_ONLY_TAG
from protoblend.protocol.limits import CLASS_COUNT
from protoblend.protocol.uploads import HARDWARE_TAG, ROOM_TYPE_TAG, STATUS_TAG_PREFIX

Tag = tuple[str, str]

# A site contributes to a cold start if it has this share of the largest weight in some class.
_MIN_CONTRIBUTION = 0.1
# Without a room type, occupied classes come only from a set of peers of which this share holds one.
_MIN_OCCUPIED_SHARE = 0.5


def count_contributors(tile: Tile, queries: Integers, max_count: int) -> Integers:
    """Return how many sites contribute to the blend of each of `queries`, up to `max_count`."""
    sites, counts = np.empty(max_count, np.int64), np.empty(len(queries), np.int64)
    _count_contributors(tile.selection, tile.weights, queries, sites, counts)
    return counts


@compile_kernel
def _count_contributors(
    selection: Selection, weights: Floats, queries: Integers, sites: Integers, counts: Integers
) -> None:
    for position, query in enumerate(queries):
        count = 0
        for label in range(CLASS_COUNT):
            holder_count = selection.counts[label, query] if count < len(sites) else 0
            max_weight = 0.0
            for rank in range(holder_count):
                max_weight = max(max_weight, weights[label, query, rank])
            for rank in range(holder_count):
                site = selection.keys[label, query, rank] & SITE_MASK
                is_new = weights[label, query, rank] > _MIN_CONTRIBUTION * max_weight
                for known_site in sites[:count]:
                    is_new &= known_site != site
                if is_new and count < len(sites):
                    sites[count] = site
                    count += 1
        counts[position] = count


def list_required_tags(tags: dict[str, str]) -> list[tuple[Tag, ...]]:
    """Return the sets of tags that a peer must match, in order of preference.

    They are room type and hardware, then room type alone. If both are absent, all tags must match.
    """
    keys = [key for key in (ROOM_TYPE_TAG, HARDWARE_TAG) if key in tags]
    required = tuple(
        (key, tags[key])
        for key in keys or sorted(tags)
        if key != PEERS_ONLY_TAG and not key.startswith(STATUS_TAG_PREFIX)
    )
    return [required, required[:1]] if len(keys) == 2 else [required]


class _Search(NamedTuple):
    """Peers, their keys from their median, and the scales of their limit and of their weights."""

    peers: Integers
    keys: Integers
    limit_scale: float
    fleet_scale: float


class _Match(NamedTuple):
    """The peers that match some tags, and their blend for an unlabelled site."""

    search: _Search
    tile: Tile

    @property
    def has_occupied_class(self) -> bool:
        return bool(self.tile.blends.support[0, 1:].any())


class TagBlender:
    """Gives a site the blend of the median peer that has its tags. Thread-safe.

    With `room_types`, a peer matches its inferred room type instead of the one in its tag.
    """

    def __init__(
        self,
        table: SiteTable,
        signatures: Signatures,
        peer_rows: PeerRows,
        fleet: Fleet,
        room_types: RoomTypes | None,
    ) -> None:
        self._table, self._stages = table, table.stages
        self._signatures = signatures
        self._peer_rows = peer_rows
        self._fleet = fleet
        self._room_types = room_types
        # By required tags. None if too few peers match them.
        self._matches: dict[tuple[Tag, ...], _Match | None] = {}

    @functools.cached_property
    def empty_tile(self) -> Tile:
        """A blend with no class."""
        peers, keys = np.empty(0, np.int64), np.empty((1, 0), np.int64)
        return self._blend_keys(_Search(peers, keys, 0.0, self._fleet.scale))

    def get_tile(self, site_tags: dict[str, str]) -> Tile:
        """Return the blend of a site that holds no class. Sites with equal tags share it.

        It is the first match, or with `searches_occupied` the first that has an occupied class.
        """
        fallback = None
        for tags in list_required_tags(site_tags):
            match = self._get_match(tags)
            if match and (match.has_occupied_class or not self._stages.searches_occupied):
                return match.tile
            fallback = fallback or match
        return fallback.tile if fallback else self.empty_tile

    def compute_fitted_tile(
        self,
        site_tags: dict[str, str],
        reference_index: int,
        query: SiteRows,
        own: OwnRows,
        is_offset_only: bool,
    ) -> Tile:
        """Return the blend of the strictest match of `site_tags`, fitted to `own`.

        It omits the site `reference_index`, and unlike curves if `query` has an occupied class.
        """
        if (match := self._get_match(list_required_tags(site_tags)[0])) is None:
            return self.empty_tile
        keys, weights = match.search.keys.copy(), self._fleet.curves.feature_weights
        keys[keys & SITE_MASK == reference_index] = NO_PEER_KEY
        is_checked = np.ones(keys.shape, np.bool_)
        remove_unlike_curves(keys, is_checked, query, self._signatures.rows, weights)
        return self._blend_keys(match.search._replace(keys=keys), own, is_offset_only)

    def _get_match(self, tags: tuple[Tag, ...]) -> _Match | None:
        if tags not in self._matches:
            self._matches[tags] = self._match_tags(tags)
        return self._matches[tags]

    def _match_tags(self, tags: tuple[Tag, ...]) -> _Match | None:
        peers = self._find_peers(tags)
        is_occupied = self._table.class_masks[peers] & rule.OCCUPIED_MASK != 0
        if ROOM_TYPE_TAG not in dict(tags):
            # A minority with occupied classes may be rooms of another type.
            is_minority = is_occupied.sum() < _MIN_OCCUPIED_SHARE * len(peers)
            is_minority &= self._stages.checks_cold_start_peers
            return self._blend_median(peers[~is_occupied] if is_minority else peers)
        match = self._blend_median(peers)
        if not self._stages.searches_occupied or (match and match.has_occupied_class):
            return match
        return self._blend_median(peers[is_occupied], uses_own_scale=True) or match

    @functools.cached_property
    def _peers_by_tag(self) -> dict[Tag, Integers]:
        peers_by_tag = defaultdict(list)
        for site in self._signatures.peers.tolist():
            tags = self._table.get_tags(site)
            if types := self._room_types:
                tags = tags | types.correct_tags(int(types.indices[site]), tags)
            for tag in tags.items():
                if not tag[0].startswith(STATUS_TAG_PREFIX):
                    peers_by_tag[tag].append(site)
        return {tag: np.array(sites) for tag, sites in peers_by_tag.items()}

    def _find_peers(self, tags: tuple[Tag, ...]) -> Integers:
        """Return the peers that have all `tags`, ascending. No tags match no peer."""
        if not tags or not all(tag in self._peers_by_tag for tag in tags):
            return np.empty(0, np.int64)
        peers, *other_lists = sorted((self._peers_by_tag[tag] for tag in tags), key=len)
        for others in other_lists:
            peers = peers[others.take(others.searchsorted(peers), mode="clip") == peers]
        return peers

    def _blend_median(self, peers: Integers, uses_own_scale: bool = False) -> _Match | None:
        """Blend the `peers` nearest to their median, which a minority of wrong tags cannot move.

        Returns None if fewer than `min_cold_start_peers` sites would be behind the blend.
        With `uses_own_scale`, a small fleet scale does not give the nearest peer all the weight.
        """
        parameters = self._fleet.parameters
        if len(peers) < parameters.min_cold_start_peers:
            return None
        if self._stages.screens_holders and is_faulty_pair(self._fleet.curves, peers):
            return None
        if self._stages.checks_cold_start_peers and is_distant_pair(self._fleet.curves, peers):
            return None
        if self._stages.searches_cells:
            max_count = max(parameters.all_pairs_limit, parameters.candidate_count)
            peers = sample_evenly(peers, int(max_count))
        centroid = Centroids(self._signatures, [peers])
        panels = build_panels(self._peer_rows, peers)
        if self._stages.screens_holders:
            # The median of fewer rows can be a faulty one, from which correct holders are far.
            is_robust = np.rint(centroid.rows.weights * len(peers)) >= MIN_MEDIAN_COUNT
            if is_robust.any():
                centroid.rows.weights[~is_robust] = centroid.rows.addresses[~is_robust] = 0
        keys, nearest_keys = compute_refined_keys(
            self._signatures, panels, centroid.rows, np.array([-1]), parameters
        )
        scale = max(self._fleet.scale, rule.compute_finite_median(compute_bandwidths(nearest_keys)))
        min_count, fleet_scale = int(parameters.min_cold_start_peers), self._fleet.scale
        if uses_own_scale:
            distance = float(decode_distances(list_smallest_keys(keys, min_count))[0, -1])
            fleet_scale = min(max(fleet_scale, 2 * distance), scale)
        search = _Search(panels.group_sites.ravel(), keys, scale, fleet_scale)
        tile = self._blend_keys(search)
        if count_contributors(tile, np.array([0]), min_count)[0] < min_count:
            return None
        return _Match(search, tile)

    def _blend_keys(
        self, search: _Search, own: OwnRows | None = None, is_offset_only: bool = True
    ) -> Tile:
        peers, keys, limit_scale, fleet_scale = search
        fleet = self._fleet._replace(scale=fleet_scale)
        limits = rule.compute_distance_limits(limit_scale, np.zeros(1), fleet.parameters)
        output = allocate_tile(1, self._table.dimension)
        own = own or OwnRows(np.zeros((1, CLASS_COUNT), np.int64), *np.zeros((2, 1, CLASS_COUNT)))
        reach = Reach(np.ones(1), np.ones(1), np.ones(1, np.bool_), np.full(1, NO_COHORT))
        return blend_tile(
            fleet, own, peers, [(keys.copy(), limits)], reach, np.array([is_offset_only]), output
        )
