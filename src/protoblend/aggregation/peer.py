"""The `peer` strategy: each site gets a blend of its nearest holders of each class."""

import functools

import numpy as np

from protoblend.aggregation import rule
from protoblend.aggregation.alignment import summarize_sites
from protoblend.aggregation.arithmetic import MAX_FLOAT32, Integers, compute_lower_median
from protoblend.aggregation.blending import HOLDER_DTYPE, Fleet, Tile, blend_tile
from protoblend.aggregation.cold_start import Tag, TagIndex, list_required_tags
from protoblend.aggregation.distances import (
    NO_PEER_KEY,
    SITE_MASK,
    compute_keys,
    decode_distances,
)
from protoblend.aggregation.selection import ClassMasks
from protoblend.aggregation.sites import (
    NO_HOLDER_REASON,
    ClassPeers,
    SiteTable,
    TileBlends,
    allocate_tile,
    compute_class_masks,
    compute_class_medians,
    invert_counts,
)
from protoblend.aggregation.survey import compute_bandwidths, survey_space
from protoblend.protocol.blends import PEERS_ONLY_TAG
from protoblend.protocol.limits import CLASS_COUNT

# A site is behind a cold start if it has this share of the largest weight in some class.
_MIN_CONTRIBUTION = 0.1


class PeerBlender:
    """One space, prepared for `peer`. See `rule` for the weights and `blending` for the steps."""

    def __init__(
        self, table: SiteTable, parameters: rule.PeerParameters, thread_count: int
    ) -> None:
        self._table = table
        self._reliabilities = rule.compute_reliabilities(table.sample_counts, parameters)
        survey = survey_space(table, self._reliabilities, parameters, thread_count)
        self._panels, self.sort_keys = survey.panels, survey.sort_keys
        inverse_counts = invert_counts(table.sample_counts)
        holders = np.empty(table.addresses.T.shape, HOLDER_DTYPE)
        holders["address"] = table.addresses.T
        holders["reliability"] = self._reliabilities.T
        holders["inverse_count"] = inverse_counts.T
        holders["squared_norm"] = survey.panels.site_squared_norms.T
        masks = compute_class_masks(table).astype(np.int32)
        quantizer = survey.panels.quantizer
        self._fleet = Fleet(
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
        # Unlike `sum`, `cumsum` has a defined order of additions.
        evidence = self._reliabilities.cumsum(axis=1)[:, -1]
        noise = (self._reliabilities * inverse_counts).cumsum(axis=1)[:, -1]
        noise /= np.where(evidence > 0, evidence, 1)
        noise /= compute_lower_median(noise[survey.sample], default=1.0)
        self._distance_limits = rule.compute_distance_limits(survey.fleet_scale, noise, parameters)
        self._is_tags_only: list[bool] = np.equal(evidence, 0).tolist()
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


def _copy_blend(source: TileBlends, source_index: int, target: TileBlends, index: int) -> None:
    # A memoryview copies without releasing the GIL, which is slow to get back on a busy node.
    target.rows[index].ravel().data[:] = source.rows[source_index].ravel().data
    target.support[index] = source.support[source_index]
