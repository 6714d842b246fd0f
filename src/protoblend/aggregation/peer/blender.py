"""The `peer` strategy: each site gets a blend of its nearest holders of each class."""

import functools
import itertools

import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation.arithmetic import MAX_FLOAT32, Floats, Integers, compute_lower_median
from protoblend.aggregation.native.jit import compile_kernel, map_ranges
from protoblend.aggregation.panels import Panels, build_panels
from protoblend.aggregation.peer import rule
from protoblend.aggregation.peer.blending.alignment import summarize_sites
from protoblend.aggregation.peer.blending.targets import HOLDER_DTYPE
from protoblend.aggregation.peer.blending.tiles import Fleet, Reach, Tile, blend_tile
from protoblend.aggregation.peer.cold_start import TagBlender, count_contributors
from protoblend.aggregation.peer.search.cells import CentroidSearch, partition_space
from protoblend.aggregation.peer.search.distances import SITE_MASK, compute_keys, decode_distances
from protoblend.aggregation.peer.search.room_types import infer_room_types
from protoblend.aggregation.peer.search.signatures import Signatures
from protoblend.aggregation.peer.search.space_statistics import (
    SpaceStatistics,
    estimate_space_statistics,
)
from protoblend.aggregation.sites import (
    BATCH_SIZE,
    NO_HOLDER_REASON,
    TILE_SIZE,
    ClassPeers,
    SiteTable,
    TileBlends,
    allocate_tile,
    invert_counts,
)
from protoblend.protocol.limits import CLASS_COUNT

# The cell of a site that has no row to search with.
_TAGS_ONLY_CELL = -1


class PeerBlender:
    """One space, prepared for `peer`. See `rule` for the weights and `blending` for the steps."""

    def __init__(
        self, table: SiteTable, parameters: rule.PeerParameters, thread_count: int
    ) -> None:
        self._table = table
        self._signatures = signatures = Signatures(table, parameters, thread_count)
        self.uses_cells = (
            table.algorithm_version >= 2
            and len(table.addresses) > parameters.all_pairs_limit
            and len(signatures.peers) > parameters.candidate_count
        )
        statistics = estimate_space_statistics(
            signatures, parameters, not self.uses_cells, thread_count
        )
        self._quantizer, self._all_panels = statistics.quantizer, statistics.panels
        self._fleet, noise = _describe_fleet(
            table, signatures, statistics, parameters, thread_count
        )
        self._has_classes = noise > 0
        noise /= compute_lower_median(noise[statistics.sample], default=1.0)
        self._distance_limits = rule.compute_distance_limits(
            statistics.fleet_scale, noise, parameters
        )
        # Without a mean, a site has no signal against which its tags could be checked.
        self._has_mean = table.mean_addresses != 0
        self._room_types = infer_room_types(table, thread_count) if self._has_mean.any() else None
        if self.uses_cells:
            self._cells = partition_space(signatures, statistics, noise, parameters, thread_count)
            keys = self._cells.site_cells
        else:
            # Sites that are nearest to the same sampled site have peers in common.
            sample = signatures.select_rows(statistics.sample)
            search = CentroidSearch(signatures, sample, statistics, parameters, thread_count)
            keys = search.find_nearest(np.arange(len(noise))) & SITE_MASK
        has_rows = self._has_classes | self._has_mean
        self.sort_keys = np.where(has_rows, keys, _TAGS_ONLY_CELL)
        self._site_cells = self.sort_keys if self.uses_cells else np.minimum(self.sort_keys, 0)
        self._tag_blender = TagBlender(table, signatures, statistics.quantizer, self._fleet)

    def compute_tile(self, sites: Integers) -> TileBlends:
        blends = allocate_tile(len(sites), self._table.dimension)
        is_refused, stop = np.ones(len(sites), np.bool_), 0
        for cell, members in itertools.groupby(self._site_cells[sites].tolist()):
            start, stop = stop, stop + len(list(members))
            if cell == _TAGS_ONLY_CELL:
                continue
            panels = self._pack_candidates(cell)
            for first in range(start, stop, TILE_SIZE):
                part = slice(first, min(first + TILE_SIZE, stop))
                output = TileBlends(blends.rows[part], blends.support[part])
                tile = self._blend_sites(sites[part], panels, output)
                is_refused[part] = self._find_refused(sites[part], tile)
        for query in np.flatnonzero(is_refused).tolist():
            if self._has_classes[site := int(sites[query])]:
                blends.support[query] = 0.0
            else:
                blend = self._tag_blender.get_blend(site, self._get_tags(site))
                _copy_blend(blend, 0, blends, query)
        return blends

    def explain_site(self, site: int) -> list[ClassPeers]:
        sites, cell, tile = np.array([site]), int(self._site_cells[site]), None
        if cell != _TAGS_ONLY_CELL:
            output = allocate_tile(1, self._table.dimension)
            tile = self._blend_sites(sites, self._pack_candidates(cell), output)
        if tile is None or self._find_refused(sites, tile)[0]:
            reason = self._explain_refusal(site, tile)
            tile = self._tag_blender.empty_tile
            if not self._has_classes[site]:
                tile = self._tag_blender.compute_tile(site, self._get_tags(site))
        if tile.selection.counts.any():
            cutoff = rule.Neighborhood(*tile.neighborhoods[0]).cutoff
            reason = f"no holder is similar enough: none is within distance {cutoff:.4g}"
            if self._has_mean[site]:
                reason += ", or only other room types reach this count"
        explanations = []
        for label, count in enumerate(tile.selection.counts[:, 0]):
            keys, weights = tile.selection.keys[label, 0, :count], tile.weights[label, 0, :count]
            has_holder = self._holder_counts[label] > self._table.class_masks[site] >> label & 1
            cause = None if count else reason if has_holder else NO_HOLDER_REASON
            explanations.append(
                ClassPeers(keys & SITE_MASK, weights, decode_distances(keys), cause)
            )
        return explanations

    @functools.cached_property
    def _holder_counts(self) -> list[int]:
        return [len(self._table.list_holders(label)) for label in range(CLASS_COUNT)]

    def _get_tags(self, site: int) -> dict[str, str]:
        tags = self._table.tags[site]
        return self._room_types.correct_tags(site, tags) if self._room_types else tags

    def _pack_candidates(self, cell: int) -> Panels:
        if self._all_panels is not None:
            return self._all_panels
        candidates = self._cells.list_candidates(cell)
        return build_panels(self._signatures.rows, candidates, self._quantizer)

    def _blend_sites(self, sites: Integers, panels: Panels, output: TileBlends) -> Tile:
        queries, peers = self._signatures.select_queries(sites), panels.group_sites.ravel()
        parameters = self._fleet.parameters
        keys = compute_keys(panels, queries, sites, parameters)
        limits, types = self._distance_limits[sites], self._room_types
        is_offset_only = self._table.find_offset_only(sites)
        if types is None:
            reach = Reach(limits, np.ones(len(sites)))
            return blend_tile(self._fleet, sites, peers, keys, reach, is_offset_only, output)
        preferences = rule.compute_preferences(
            queries.weights[:, :CLASS_COUNT],
            self._has_mean[sites],
            self._signatures.rows.weights[peers, :CLASS_COUNT],
            types.is_verified,
            parameters,
        )
        reach = Reach(limits * preferences.limit_factors, preferences.bandwidth_factors)
        types.penalize_keys(keys, sites, peers, reach.limits, preferences)
        tile = blend_tile(self._fleet, sites, peers, keys, reach, is_offset_only, output)
        if parameters.room_type_penalty > 0:
            types.limit_classes(sites, queries.addresses, tile.selection, output.support)
        return tile

    def _find_refused(self, sites: Integers, tile: Tile) -> NDArray[np.bool_]:
        """Mark the cold starts that have fewer than `min_cold_start_peers` sites behind them.

        A blend with none of the site's own classes is a cold start: nothing shifts it away from
        the peers' prototypes.
        """
        is_own = self._table.addresses[sites] != 0
        is_refused: NDArray[np.bool_] = ~np.any(is_own & (tile.blends.support > 0), axis=1)
        if len(queries := np.flatnonzero(is_refused)):
            counts = count_contributors(tile, queries)
            is_refused[queries] = counts < self._fleet.parameters.min_cold_start_peers
        return is_refused

    def _explain_refusal(self, site: int, tile: Tile | None) -> str:
        too_few = f"fewer than {self._fleet.parameters.min_cold_start_peers:.0f} similar peers"
        if tile is None:
            return f"the site uploaded only tags, and {too_few} match them"
        if not self._has_classes[site]:
            return f"the site has no labels, and {too_few} match its unlabelled mean or its tags"
        if tile.selection.counts.any():
            return f"no similar site holds the site's classes, and {too_few} match its mean"
        limit = self._distance_limits[site]
        return f"no site is similar enough: none is within distance {limit:.4g}"


def _describe_fleet(
    table: SiteTable,
    signatures: Signatures,
    statistics: SpaceStatistics,
    parameters: rule.PeerParameters,
    thread_count: int,
) -> tuple[Fleet, Floats]:
    """Return the fleet, and each site's mean inverse sample count, which is 0 without classes."""
    site_count, reliabilities = len(table.addresses), signatures.rows.weights
    holders, noise = np.empty((CLASS_COUNT, site_count), HOLDER_DTYPE), np.empty(site_count)

    def describe_range(start: int, stop: int) -> None:
        inverse_counts = invert_counts(table.sample_counts[start:stop])
        arrays = table.addresses, reliabilities, statistics.squared_norms
        _describe_sites(*arrays, start, inverse_counts, holders, noise)

    map_ranges(describe_range, site_count, BATCH_SIZE, thread_count)
    fleet = Fleet(
        table.algorithm_version,
        rule.widen_cutoff(parameters, statistics.fleet_scale, statistics.typical_distance),
        statistics.fleet_scale,
        np.minimum(statistics.quantizer.feature_weights, MAX_FLOAT32).astype(np.float32),
        table.class_masks.astype(np.int32),
        holders,
        summarize_sites(
            table, reliabilities, statistics.quantizer, parameters.alignment, thread_count
        ),
    )
    return fleet, noise


@compile_kernel
def _describe_sites(
    addresses: Integers,
    reliabilities: Floats,
    squared_norms: Floats,
    start: int,
    inverse_counts: Floats,
    holders: NDArray[np.void],
    noise: Floats,
) -> None:
    """Fill `holders` and `noise` for the sites from `start` on, which have `inverse_counts`."""
    for site in range(start, start + len(inverse_counts)):
        evidence = total = 0.0
        for label in range(CLASS_COUNT):
            record = holders[label, site]
            record["address"] = addresses[site, label]
            record["reliability"] = reliabilities[site, label]
            record["inverse_count"] = inverse_count = inverse_counts[site - start, label]
            record["squared_norm"] = squared_norms[site, label]
            evidence += reliabilities[site, label]
            total += reliabilities[site, label] * inverse_count
        noise[site] = total / evidence if evidence > 0 else 0.0


def _copy_blend(source: TileBlends, source_index: int, target: TileBlends, index: int) -> None:
    # A memoryview copies without releasing the GIL, which is slow to get back on a busy node.
    target.rows[index].ravel().data[:] = source.rows[source_index].ravel().data
    target.support[index] = source.support[source_index]
