"""The `peer` strategy: each site gets a blend of its nearest holders of each class."""

import functools

import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation.arithmetic import MAX_FLOAT32, Floats, Integers, compute_lower_median
from protoblend.aggregation.native.jit import compile_kernel, map_ranges
from protoblend.aggregation.peer import rule
from protoblend.aggregation.peer.blending.alignment import summarize_sites
from protoblend.aggregation.peer.blending.targets import HOLDER_DTYPE
from protoblend.aggregation.peer.blending.tiles import Fleet, Tile, blend_tile
from protoblend.aggregation.peer.cold_start import Tag, TagIndex, list_required_tags
from protoblend.aggregation.peer.search.distances import (
    NO_PEER_KEY,
    SITE_MASK,
    compute_keys,
    decode_distances,
)
from protoblend.aggregation.peer.search.selection import ClassMasks
from protoblend.aggregation.peer.search.survey import compute_bandwidths, estimate_space_statistics
from protoblend.aggregation.sites import (
    NO_HOLDER_REASON,
    ClassPeers,
    SiteTable,
    TileBlends,
    allocate_tile,
    compute_class_medians,
    invert_counts,
)
from protoblend.protocol.blends import PEERS_ONLY_TAG
from protoblend.protocol.limits import CLASS_COUNT

# A site is behind a cold start if it has this share of the largest weight in some class.
_MIN_CONTRIBUTION = 0.1
_SITES_PER_RANGE = 8192


class PeerBlender:
    """One space, prepared for `peer`. See `rule` for the weights and `blending` for the steps."""

    def __init__(
        self, table: SiteTable, parameters: rule.PeerParameters, thread_count: int
    ) -> None:
        self._table = table
        self._reliabilities = rule.compute_reliabilities(table.sample_counts, parameters)
        survey = estimate_space_statistics(table, self._reliabilities, parameters, thread_count)
        self._panels, self.sort_keys = survey.panels, survey.sort_keys
        site_count = len(table.addresses)
        holders, noise = np.empty((CLASS_COUNT, site_count), HOLDER_DTYPE), np.empty(site_count)
        arrays = table.addresses, self._reliabilities, invert_counts(table.sample_counts)

        def describe_range(start: int, stop: int) -> None:
            _describe_sites(*arrays, self._panels.site_squared_norms, start, stop, holders, noise)

        map_ranges(describe_range, site_count, _SITES_PER_RANGE, thread_count)
        masks = table.class_masks.astype(np.int32)
        quantizer = survey.panels.quantizer
        self._fleet = Fleet(
            table.algorithm_version,
            rule.widen_cutoff(parameters, survey.fleet_scale, survey.typical_distance),
            survey.fleet_scale,
            np.minimum(quantizer.feature_weights, MAX_FLOAT32).astype(np.float32),
            ClassMasks(masks, masks[survey.panels.group_sites.ravel()]),
            holders,
            summarize_sites(
                table, self._reliabilities, quantizer, parameters.alignment, thread_count
            ),
            np.array([PEERS_ONLY_TAG in tags for tags in table.tags], np.bool_),
        )
        self._is_tags_only: list[bool] = np.equal(noise, 0).tolist()
        noise /= compute_lower_median(noise[survey.sample], default=1.0)
        self._distance_limits = rule.compute_distance_limits(survey.fleet_scale, noise, parameters)
        self._cold_starts: dict[tuple[Tag, ...], Tile | None] = {}

    def compute_tile(self, sites: Integers) -> TileBlends:
        site_list = sites.tolist()
        labelled_sites = [site for site in site_list if not self._is_tags_only[site]]
        labelled = self._blend_sites(np.array(labelled_sites, np.int64)).blends
        if len(labelled_sites) == len(sites):
            return labelled
        blends = allocate_tile(len(sites), self._table.dimension)
        labelled_indices = iter(range(len(labelled_sites)))
        for query, site in enumerate(site_list):
            if self._is_tags_only[site]:
                _copy_blend(self._blend_tags(site).blends, 0, blends, query)
            else:
                _copy_blend(labelled, next(labelled_indices), blends, query)
        return blends

    def explain_site(self, site: int) -> list[ClassPeers]:
        is_tags_only = self._is_tags_only[site]
        tile = self._blend_tags(site) if is_tags_only else self._blend_sites(np.array([site]))
        if tile.selection.counts.any():
            cutoff = rule.Neighborhood(*tile.neighborhoods[0]).cutoff
            reason = f"no holder is similar enough: none is within distance {cutoff:.4g}"
        elif is_tags_only:
            reason = (
                "the site uploaded only tags, and fewer than "
                f"{self._fleet.parameters.min_cold_start_peers:.0f} similar peers match them"
            )
        else:
            limit = self._distance_limits[site]
            reason = f"no site is similar enough: none is within distance {limit:.4g}"
        holder_counts = self._table.is_shared.sum(axis=0) - self._table.is_shared[site]
        explanations = []
        for label, count in enumerate(tile.selection.counts[:, 0]):
            keys, weights = tile.selection.keys[label, 0, :count], tile.weights[label, 0, :count]
            cause = None if count else reason if holder_counts[label] else NO_HOLDER_REASON
            explanations.append(
                ClassPeers(keys & SITE_MASK, weights, decode_distances(keys), cause)
            )
        return explanations

    @functools.cached_property
    def _tag_index(self) -> TagIndex:
        return TagIndex(self._table)

    @functools.cached_property
    def _empty_tile(self) -> Tile:
        return blend_tile(self._fleet, np.array([0]), np.empty((1, 0), np.int64), np.zeros(1))

    def _blend_sites(self, sites: Integers) -> Tile:
        addresses, parameters = self._table.addresses, self._fleet.parameters
        keys = compute_keys(self._panels, addresses, self._reliabilities, sites, sites, parameters)
        return blend_tile(self._fleet, sites, keys, self._distance_limits[sites])

    def _blend_tags(self, site: int) -> Tile:
        """Return the blend of a tags-only `site`, which all sites with the same tags share."""
        for tags in list_required_tags(self._table.tags[site]):
            if tags not in self._cold_starts:
                self._cold_starts[tags] = self._blend_median(site, self._tag_index.find_peers(tags))
            if (tile := self._cold_starts[tags]) is not None:
                return tile
        return self._empty_tile

    def _blend_median(self, site: int, peers: Integers) -> Tile | None:
        """Blend the `peers` nearest to their median, which a minority of wrong tags cannot move.

        Returns None if fewer than `min_cold_start_peers` sites would be behind the blend.
        """
        parameters = self._fleet.parameters
        if len(peers) < parameters.min_cold_start_peers:
            return None
        medians = compute_class_medians(self._table, peers)
        shares = self._table.is_shared[peers].sum(axis=0, keepdims=True) / len(peers)
        addresses = (medians.ctypes.data + np.arange(CLASS_COUNT) * medians.strides[0]) * (
            shares > 0
        )
        own_sites = np.array([site])
        keys = compute_keys(self._panels, addresses, shares, np.array([0]), own_sites, parameters)
        keys[0, ~np.isin(self._panels.group_sites.ravel(), peers)] = NO_PEER_KEY
        scale = max(self._fleet.scale, rule.compute_finite_median(compute_bandwidths(keys)))
        limits = rule.compute_distance_limits(scale, np.zeros(1), parameters)
        tile = blend_tile(self._fleet, own_sites, keys, limits)
        is_selected = np.arange(tile.weights.shape[2]) < tile.selection.counts[:, :, None]
        weights = np.where(is_selected, tile.weights, 0.0)
        contributes = weights > _MIN_CONTRIBUTION * weights.max(axis=2, keepdims=True)
        contributor_count = len(np.unique(tile.selection.keys[contributes]))
        return tile if contributor_count >= parameters.min_cold_start_peers else None


@compile_kernel
def _describe_sites(
    addresses: Integers,
    reliabilities: Floats,
    inverse_counts: Floats,
    squared_norms: Floats,
    start: int,
    stop: int,
    holders: NDArray[np.void],
    noise: Floats,
) -> None:
    """Fill `holders`, and `noise` with each site's mean inverse count, or 0 if it has no class."""
    for site in range(start, stop):
        evidence = total = 0.0
        for label in range(CLASS_COUNT):
            record = holders[label, site]
            record["address"] = addresses[site, label]
            record["reliability"] = reliabilities[site, label]
            record["inverse_count"] = inverse_counts[site, label]
            record["squared_norm"] = squared_norms[site, label]
            evidence += reliabilities[site, label]
            total += reliabilities[site, label] * inverse_counts[site, label]
        noise[site] = total / evidence if evidence > 0 else 0.0


def _copy_blend(source: TileBlends, source_index: int, target: TileBlends, index: int) -> None:
    # A memoryview copies without releasing the GIL, which is slow to get back on a busy node.
    target.rows[index].ravel().data[:] = source.rows[source_index].ravel().data
    target.support[index] = source.support[source_index]
