"""The `peer` strategy: each site gets a blend of its nearest holders of each class."""

from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation.arithmetic import Floats, Integers
from protoblend.aggregation.peer import rule
from protoblend.aggregation.peer.blending.calibration import OwnRows
from protoblend.aggregation.peer.blending.curves import bound_limits
from protoblend.aggregation.peer.blending.fleet import Fleet
from protoblend.aggregation.peer.blending.tiles import Reach, Tile, blend_tile
from protoblend.aggregation.peer.cold_start import count_contributors
from protoblend.aggregation.peer.planning import TAGS_ONLY_CELL
from protoblend.aggregation.peer.search.distances import (
    NO_PEER_KEY,
    SITE_MASK,
    decode_distances,
    split_queries,
)
from protoblend.aggregation.peer.search.local_scales import Candidates, LocalScales, ScaleQueries
from protoblend.aggregation.peer.search.room_types import MIN_PEER_COUNT, SiteTypes
from protoblend.aggregation.peer.search.selection import list_smallest_keys
from protoblend.aggregation.peer.search.signatures import list_uploaded_rows
from protoblend.aggregation.peer.search.small_cohorts import NO_COHORT
from protoblend.aggregation.peer.search.type_classifier import NO_TYPE
from protoblend.aggregation.peer.search.type_limits import (
    TypeRules,
    limit_classes,
    mark_other_types,
)
from protoblend.aggregation.peer.search.unlike_curves import (
    TYPE_SAMPLE_SIZE,
    mark_comparable,
    remove_unlike_curves,
)
from protoblend.aggregation.peer.space import PeerSpace, compute_noise
from protoblend.aggregation.sites import (
    CLASS_BITS,
    NO_HOLDER_REASON,
    TILE_SIZE,
    ClassPeers,
    Recipients,
    TileBlends,
    allocate_tile,
    invert_counts,
    split_evenly,
)
from protoblend.protocol.limits import CLASS_COUNT
from protoblend.protocol.uploads import HARDWARE_TAG, ROOM_TYPE_TAG

_OTHER_TYPE_REASON = "the similar holders have other room types than the site"
_REJECTED_REASON = "the similar holders look faulty: their classes are much too far apart"

# An index into some sites, a tile with a better blend for that site, and the blend's index in it.
_Replacement = tuple[int, Tile, int]


class PeerBlender:
    """Blends recipients of one `cell`. See `rule` for the weights, `blending` for the steps."""

    def __init__(self, space: PeerSpace, recipients: Recipients, cell: int) -> None:
        self._space, self._cell = space, cell
        self._table, self._reference_indices = table, _ = recipients
        self._parameters = parameters = space.fleet.parameters
        self._rows = list_uploaded_rows(table, parameters)
        self._inverse_counts = invert_counts(table.sample_counts)
        self._noise = noise = compute_noise(self._rows.weights, self._inverse_counts)
        self._has_classes, self._has_mean = noise > 0, table.mean_addresses != 0
        self._relative_noise = noise / space.typical_noise
        self._limit_factors = np.ones(len(noise))
        if types := space.room_types:
            self._room_types = types.infer_types(recipients)
            self._preferences = rule.compute_preferences(
                self._rows.weights[:, :CLASS_COUNT],
                self._has_mean,
                space.peer_penalties,
                types.is_verified,
                parameters,
            )
            self._limit_factors = self._preferences.limit_factors

    def compute_tile(self) -> TileBlends:
        sites = np.arange(len(self._noise))
        blends = allocate_tile(len(sites), self._table.dimension)
        candidates, tile = self._search_peers(sites, blends)
        for query, replacement, index in self._list_replacements(sites, candidates, tile, blends):
            _copy_blend(replacement.blends, index, blends, query)
        return blends

    def explain_site(self, site: int) -> list[ClassPeers]:
        sites, blends = np.array([site]), allocate_tile(1, self._table.dimension)
        candidates, first_tile = self._search_peers(sites, blends)
        # The classes that only sites of other room types hold within the stated distance.
        other_type_mask = 0
        if candidates and first_tile and self._has_classes[site]:
            other_type_mask = self._find_other_type_classes(site, candidates, first_tile)
        reason, tile = self._explain_refusal(site, candidates, first_tile), first_tile
        for _, tile, _ in self._list_replacements(sites, candidates, first_tile, blends):
            _copy_blend(tile.blends, 0, blends, 0)
        assert tile is not None
        if tile.selection.counts.any():
            cutoff = rule.Neighborhood(*tile.neighborhoods[0]).cutoff
            reason = f"no holder is similar enough: none is within distance {cutoff:.4g}"
            if self._has_mean[site]:
                reason += ", or only other room types reach this count"
        own_mask = self._table.class_masks[site] if self._reference_indices[site] >= 0 else 0
        explanations = []
        for label, count in enumerate(tile.selection.counts[:, 0]):
            keys, weights = tile.selection.keys[label, 0, :count], tile.weights[label, 0, :count]
            has_holder = self._space.holder_counts[label] > own_mask >> label & 1
            cause = None if count else reason if has_holder else NO_HOLDER_REASON
            if not count and other_type_mask >> label & 1:
                cause = _OTHER_TYPE_REASON
            elif tile.is_rejected[label, 0]:
                cause = _REJECTED_REASON
            explanations.append(
                ClassPeers(keys & SITE_MASK, weights, decode_distances(keys), cause)
            )
        return explanations

    def _search_peers(
        self, sites: Integers, output: TileBlends
    ) -> tuple[Candidates, Tile] | tuple[None, None]:
        """Write the blends of the first search to `output`, unless `sites` have only tags."""
        if self._cell == TAGS_ONLY_CELL:
            return None, None
        candidates = self._space.pack_candidates(self._cell)
        return candidates, self._blend_sites(sites, candidates, output)

    def _list_replacements(
        self, sites: Integers, candidates: Candidates | None, tile: Tile | None, blends: TileBlends
    ) -> Iterator[_Replacement]:
        """Yield better blends than the first search gave. The caller copies each to `blends`."""
        is_refused = self._find_refused(sites, tile) if tile else np.ones(len(sites), np.bool_)
        if candidates and tile:
            yield from self._blend_wider(sites, candidates, tile, is_refused)
        tag_blender = self._space.tag_blender
        for query in np.flatnonzero(is_refused).tolist():
            has_classes = self._has_classes[site := int(sites[query])]
            yield (
                query,
                tag_blender.empty_tile
                if has_classes
                else tag_blender.get_tile(self._get_tags(site)),
                0,
            )
        if candidates and tile:
            yield from self._blend_occupied(sites, candidates, blends.support)

    def _get_tags(self, site: int) -> dict[str, str]:
        tags, types = self._table.get_tags(site), self._space.room_types
        return types.correct_tags(self._room_types.indices[site], tags) if types else tags

    def _get_types(self, sites: Integers) -> Integers:
        has_types = self._space.room_types and self._parameters.room_type_penalty > 0
        return self._room_types.indices[sites] if has_types else np.full(len(sites), NO_TYPE)

    def _find_cohorts(self, sites: Integers, scales: LocalScales) -> Integers:
        return scales.cohorts.find_indices(self._table, sites, self._get_types(sites))

    def _compute_limits(self, sites: Integers, fleet: Fleet) -> Floats:
        noise = self._relative_noise[sites]
        return rule.compute_distance_limits(fleet.scale, noise, self._parameters)

    def _select_own_rows(self, sites: Integers) -> OwnRows:
        queries = self._rows.select_sites(sites)
        return OwnRows(queries.addresses, queries.weights, self._inverse_counts[sites])

    def _blend_occupied(
        self, sites: Integers, candidates: Candidates, support: Floats
    ) -> Iterator[_Replacement]:
        """Search again for the `sites` whose `support` has no occupied class.

        Peers that hold only class 0 can push all others past the cutoff, so this search omits them.
        Only equal tags justify a peer past the cutoff, so it needs the site's type and hardware.
        """
        if (scales := self._space.occupied_scales) is None:
            return
        for queries in split_evenly(np.flatnonzero(~support[:, 1:].any(axis=1)), TILE_SIZE):
            output = allocate_tile(len(queries), self._table.dimension)
            tile = self._blend_sites(sites[queries], candidates, output, scales)
            # The screening compares two curves, so a site without one cannot check a sole peer.
            is_refused = self._find_refused(sites[queries], tile, min_class_count=2)
            for index, query in enumerate(queries.tolist()):
                mask, has_peers = int(self._table.class_masks[sites[query]]), support[query, 0] > 0
                # A labelled site without class 0 keeps its only source of that class.
                loses_class = mask and not mask & 1 and has_peers and not output.support[index, 0]
                if output.support[index, 1:].any() and not (is_refused[index] or loses_class):
                    yield query, tile, index
                elif has_peers and (tag_tile := self._blend_cohort(int(sites[query]))):
                    yield query, tag_tile, 0

    def _blend_wider(
        self, sites: Integers, candidates: Candidates, tile: Tile, is_refused: NDArray[np.bool_]
    ) -> Iterator[_Replacement]:
        """Like `_blend_occupied`, for `sites` whose blends in `tile` have some occupied classes.

        It applies if most of the peers that set a site's bandwidth hold only class 0 and its cohort
        has more classes. The fleet scale omits such peers too.
        """
        fleet, scales = self._space.fleet, self._space.occupied_scales
        if scales is None or not fleet.stages.searches_wider:
            return
        filled = (tile.blends.support > 0) @ CLASS_BITS
        nearest = tile.selection.keys[0, :, : rule.BANDWIDTH_RANK] & SITE_MASK
        is_selected = np.arange(nearest.shape[1]) < tile.selection.counts[0, :, None]
        is_empty = is_selected & (fleet.class_masks[nearest * is_selected] == 1)
        is_narrowed = (np.count_nonzero(self._table.addresses[sites], axis=1) >= 2) & (filled > 1)
        is_narrowed &= 2 * is_empty.sum(axis=1) > rule.BANDWIDTH_RANK
        queries = np.flatnonzero(is_narrowed & ~is_refused)
        cohorts = self._find_cohorts(sites[queries], scales)
        if not len(queries := queries[scales.cohort_class_masks[cohorts] & ~filled[queries] != 0]):
            return
        output = allocate_tile(len(queries), self._table.dimension)
        fleet = fleet._replace(scale=max(fleet.scale, scales.measure_scale(candidates)))
        wider_tile = self._blend_sites(sites[queries], candidates, output, scales, fleet)
        masks = (output.support > 0) @ CLASS_BITS
        is_wider = (masks != filled[queries]) & (filled[queries] & ~masks == 0)
        for index in np.flatnonzero(is_wider).tolist():
            yield int(queries[index]), wider_tile, index

    def _blend_cohort(self, site: int) -> Tile | None:
        """Return the blend of the peers with the room type and hardware of `site`, at any distance.

        Returns None if it has no occupied class.
        """
        sites, tags = np.array([site]), self._get_tags(site)
        if ROOM_TYPE_TAG not in tags:
            return None
        if (hardware := self._table.get_tags(site).get(HARDWARE_TAG)) is not None:
            tags = tags | {HARDWARE_TAG: hardware}
        tile = self._space.tag_blender.compute_fitted_tile(
            tags,
            int(self._reference_indices[site]),
            self._rows.select_sites(sites),
            self._select_own_rows(sites),
            bool(self._table.find_offset_only(sites)[0]),
        )
        has_occupied_class = tile.blends.support[0, 1:].any()
        return tile if has_occupied_class and not self._find_refused(sites, tile)[0] else None

    def _compare_sites(
        self,
        sites: Integers,
        candidates: Candidates,
        scales: LocalScales | None = None,
        fleet: Fleet | None = None,
    ) -> tuple[Integers, Floats]:
        """Return the keys and the distance limits of `sites`, before any preference."""
        space = self._space
        limits = self._compute_limits(sites, fleet or space.fleet)
        queries, indices = self._rows.select_sites(sites), self._reference_indices[sites]
        scales = scales or space.local_scales
        keys, nearest_keys = scales.compute_keys(candidates.panels, queries, indices)
        if space.fleet.stages.raises_limits:
            types, masks = self._get_types(sites), self._table.class_masks[sites]
            if scales is space.occupied_scales:
                keys[~scales.mark_cohorts(self._find_cohorts(sites, scales), candidates.panels)] = (
                    NO_PEER_KEY
                )
                nearest_keys = list_smallest_keys(keys, rule.BANDWIDTH_RANK)
            scale_queries = ScaleQueries(
                queries, masks, types, self._noise[sites], limits, self._limit_factors[sites]
            )
            limits = scales.raise_limits(scale_queries, keys, nearest_keys, candidates)
        if space.fleet.stages.bounds_pair_scales:
            limits = bound_limits(space.fleet.curves, indices, limits)
        return keys, limits

    def _blend_sites(
        self,
        sites: Integers,
        candidates: Candidates,
        output: TileBlends,
        scales: LocalScales | None = None,
        fleet: Fleet | None = None,
    ) -> Tile:
        queries, peers = self._rows.select_sites(sites), candidates.panels.group_sites.ravel()
        fleet, types, parameters = (
            fleet or self._space.fleet,
            self._space.room_types,
            self._parameters,
        )
        compares_curves = self._space.compares_curves and parameters.room_type_penalty > 0
        small_cohorts = self._space.small_cohorts
        peer_masks = fleet.class_masks[peers].astype(np.int64)

        def compare_part(part: Integers) -> tuple[Integers, Floats]:
            keys, limits = self._compare_sites(part, candidates, scales, fleet)
            if types and compares_curves:
                is_other = mark_other_types(self._room_types.indices[part], types.indices[peers])
                rows = self._rows.select_sites(part)
                remove_unlike_curves(keys, is_other, rows, peer_rows, weights)
            if small_cohorts and small_cohorts.are_singletons:
                part_types = self._get_types(part)
                is_other = small_cohorts.mark_other_cohorts(self._table, part, part_types, peers)
                is_other &= mark_comparable(self._table.class_masks[part], peer_masks)
                # A peer that holds a class that the site lacks can still fill that class.
                is_other &= peer_masks & ~self._table.class_masks[part, None] == 0
                rows = self._rows.select_sites(part)
                remove_unlike_curves(keys, is_other, rows, peer_rows, weights)
            return keys, limits

        peer_rows, weights = self._space.signatures.rows, fleet.curves.feature_weights
        searches = map(compare_part, split_queries(sites, candidates.panels))
        own = self._select_own_rows(sites)
        is_offset_only = self._table.find_offset_only(sites)
        is_inside = np.zeros(len(sites), np.bool_)
        if ranges := self._space.cohort_ranges:
            is_inside = ranges.mark_inside(
                self._table, sites, queries.addresses, self._get_types(sites)
            )
        cohorts = np.full(len(sites), NO_COHORT)
        if small_cohorts:
            cohorts = small_cohorts.find_indices(
                self._table, sites, self._get_types(sites), self._reference_indices[sites]
            )
        if types is None:
            reach = Reach(np.ones(len(sites)), np.ones(len(sites)), is_inside, cohorts)
            return blend_tile(fleet, own, peers, searches, reach, is_offset_only, output)
        preferences = self._preferences.select_sites(sites, peers)
        reach = Reach(preferences.limit_factors, preferences.bandwidth_factors, is_inside, cohorts)
        own_types = SiteTypes._make(values[sites] for values in self._room_types)
        if fleet.stages.checks_other_types:
            # Empty rooms of all types can look alike, so only a mean can refute a site's tag.
            own_types.has_cohort[~self._has_mean[sites]] = False
        has_limits = parameters.room_type_penalty > 0
        is_strict = has_limits and fleet.stages.presumes_tags
        highest_labels = ((self._table.addresses[sites] != 0) * np.arange(CLASS_COUNT)).max(axis=1)
        # Without an occupied class, a site cannot check a blend against its own labels.
        needs_own_type = (highest_labels == 0) & is_strict
        needs_own_type &= types.is_trusted | ~own_types.has_cohort
        limits_others = is_strict and fleet.stages.checks_other_types
        excludes_others = is_strict and fleet.stages.excludes_other_types
        # A local scale applies only within the site's type.
        other_limits = self._compute_limits(sites, fleet) * preferences.limit_factors
        rules = TypeRules(
            own_types,
            needs_own_type,
            highest_labels * (excludes_others and types.is_trusted),
            other_limits if limits_others else np.full(len(sites), np.inf),
            preferences,
            types.indices[peers],
            peer_masks,
            limits_others and types.is_trusted,
            fleet.stages.checks_other_types,
            peer_rows,
            weights,
            np.empty(TYPE_SAMPLE_SIZE, np.int64),
        )
        tile = blend_tile(fleet, own, peers, searches, reach, is_offset_only, output, rules)
        is_limited = (self._has_mean[sites] & has_limits) | (is_offset_only & is_strict)
        limited_types = np.where(is_limited, own_types.indices, NO_TYPE)
        limit_classes(
            limited_types, types.indices, own.addresses, is_strict, tile.selection, output.support
        )
        return tile

    def _find_refused(
        self, sites: Integers, tile: Tile, min_class_count: int = 1
    ) -> NDArray[np.bool_]:
        """Mark the cold starts that have fewer than `min_cold_start_peers` sites behind them.

        A blend with none of the site's own classes is a cold start: nothing shifts it away from
        the peers' prototypes. So is that of a site with fewer than `min_class_count` classes.
        """
        is_own = self._table.addresses[sites] != 0
        is_refused: NDArray[np.bool_] = ~np.any(is_own & (tile.blends.support > 0), axis=1)
        is_refused |= is_own.sum(axis=1) < min_class_count
        if len(queries := np.flatnonzero(is_refused)):
            min_count = int(self._parameters.min_cold_start_peers)
            is_refused[queries] = count_contributors(tile, queries, min_count) < min_count
        return is_refused

    def _explain_refusal(self, site: int, candidates: Candidates | None, tile: Tile | None) -> str:
        too_few = f"fewer than {self._parameters.min_cold_start_peers:.0f} similar peers"
        hint, name = "", self._table.get_tags(site).get(ROOM_TYPE_TAG)
        if name is not None and self._space.room_types and not self._room_types.has_peers[site]:
            hint = f": room type {name!r} has fewer than {MIN_PEER_COUNT} labelled sites"
        if not (candidates and tile):
            return f"the site uploaded only tags, and {too_few} match them{hint}"
        if not self._has_classes[site]:
            return f"the site has no labels, and {too_few} match its room type and its signal{hint}"
        if tile.selection.counts.any():
            return f"no similar site holds the site's classes, and {too_few} match its mean"
        (limit,) = self._compare_sites(np.array([site]), candidates)[1]
        return f"no site is similar enough: none is within distance {limit:.4g}"

    def _find_other_type_classes(self, site: int, candidates: Candidates, tile: Tile) -> int:
        """Return the mask of the classes that only other room types hold near `site`."""
        if (types := self._space.room_types) is None:
            return 0
        keys, (limit,) = self._compare_sites(np.array([site]), candidates)
        if tile.selection.counts.any():
            limit = rule.Neighborhood(*tile.neighborhoods[0]).cutoff
        peers = keys[decode_distances(keys) <= limit] & SITE_MASK
        is_match = ~mark_other_types(self._room_types.indices[[site]], types.indices[peers])[0]
        masks = self._space.fleet.class_masks[peers]
        return int(np.bitwise_or.reduce(masks[~is_match]) & ~np.bitwise_or.reduce(masks[is_match]))


def _copy_blend(source: TileBlends, source_index: int, target: TileBlends, index: int) -> None:
    # A memoryview copies without releasing the GIL, which is slow to get back on a busy node.
    target.rows[index].ravel().data[:] = source.rows[source_index].ravel().data
    target.support[index] = source.support[source_index]
    target.holder_buckets[index] = source.holder_buckets[source_index]
