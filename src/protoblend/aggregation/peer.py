"""The `peer` strategy: distances, then each class's nearest holders, then their weighted mean."""

import functools
from typing import NamedTuple

import numpy as np

from protoblend.aggregation import rule
from protoblend.aggregation.arithmetic import Floats, Integers, accumulate_rows
from protoblend.aggregation.cold_start import Tag, TagIndex, select_required_tags
from protoblend.aggregation.distances import (
    NO_PEER_KEY,
    SITE_MASK,
    compute_keys,
    decode_distance,
    decode_distances,
    encode_key,
)
from protoblend.aggregation.jit import compile_kernel, map_ranges
from protoblend.aggregation.panels import build_panels
from protoblend.aggregation.rule import BANDWIDTH_RANK, Holders, PeerParameters, weigh_holders
from protoblend.aggregation.selection import (
    ANY_CLASS,
    Selection,
    allocate_selection,
    select_holders,
)
from protoblend.aggregation.sites import (
    NO_HOLDER_REASON,
    ClassPeers,
    SiteTable,
    TileBlends,
    allocate_tile,
    compute_class_medians,
    sample_evenly,
)
from protoblend.protocol.limits import CLASS_COUNT


class _Fleet(NamedTuple):
    """What the kernel reads about each site: `[site]`, then `[site, class]`."""

    class_masks: Integers
    addresses: Integers
    sample_counts: Floats
    reliabilities: Floats
    squared_norms: Floats


class _Result(NamedTuple):
    blends: TileBlends
    selection: Selection
    # `[query, class, rank]`, for the holders in `selection`.
    weights: Floats


class PeerBlender:
    """Blends each site's nearest holders of each class. See `rule` for the weights."""

    def __init__(self, table: SiteTable, parameters: PeerParameters, thread_count: int) -> None:
        self._table = table
        self._parameters = parameters
        class_masks = table.is_shared @ (1 << np.arange(CLASS_COUNT))
        peers = np.flatnonzero(class_masks)
        reliabilities = rule.compute_reliabilities(table.sample_counts, parameters)
        centers = compute_class_medians(table, peers).astype(np.float64)
        self._panels = build_panels(table, centers, reliabilities, thread_count)
        self._fleet = _Fleet(
            class_masks | 1 << ANY_CLASS,
            table.addresses,
            table.sample_counts,
            reliabilities,
            self._panels.site_squared_norms,
        )
        self._is_tags_only: list[bool] = (~table.addresses.any(axis=1)).tolist()
        self._cold_starts: dict[tuple[Tag, ...], _Result] = {}
        self._distance_limit, self.sort_keys = self._survey_fleet(peers, thread_count)

    def compute_tile(self, sites: Integers) -> TileBlends:
        is_tags_only = [self._is_tags_only[site] for site in sites.tolist()]
        if not any(is_tags_only):
            return self._blend_sites(sites).blends
        blends = allocate_tile(len(sites), self._table.dimension)
        has_classes = ~np.array(is_tags_only)
        if has_classes.any():
            blends.rows[has_classes], blends.support[has_classes] = self._blend_sites(
                sites[has_classes]
            ).blends
        queries_by_tags: dict[tuple[Tag, ...], list[int]] = {}
        for query in np.flatnonzero(is_tags_only).tolist():
            tags = select_required_tags(self._table.tags[sites[query]])
            queries_by_tags.setdefault(tags, []).append(query)
        for tags, queries in queries_by_tags.items():
            blends.rows[queries], blends.support[queries] = self._blend_tags(tags).blends
        return blends

    def explain_site(self, site: int) -> list[ClassPeers]:
        if self._is_tags_only[site]:
            result = self._blend_tags(select_required_tags(self._table.tags[site]))
            reason = "the site uploaded only tags, and no typical peer with those tags holds it"
        else:
            result = self._blend_sites(np.array([site]))
            reason = (
                "no holder is similar enough: none shares a class with the site within the "
                f"distance limit of {self._distance_limit:.4g}"
            )
        holder_counts = self._table.is_shared.sum(axis=0) - self._table.is_shared[site]
        explanations = []
        for label in range(CLASS_COUNT):
            is_filled = result.blends.support[0, label] > 0
            count = result.selection.counts[0, label] if is_filled else 0
            keys = result.selection.keys[0, label, :count]
            weights = result.weights[0, label, :count]
            cause = None if is_filled else reason if holder_counts[label] else NO_HOLDER_REASON
            explanations.append(
                ClassPeers(keys & SITE_MASK, weights, decode_distances(keys), cause)
            )
        return explanations

    @functools.cached_property
    def _tag_index(self) -> TagIndex:
        return TagIndex(self._table)

    def _compute_keys(self, sites: Integers) -> Integers:
        addresses, reliabilities = self._fleet.addresses[sites], self._fleet.reliabilities[sites]
        return compute_keys(self._panels, sites, addresses, reliabilities, self._parameters)

    def _survey_fleet(self, peers: Integers, thread_count: int) -> tuple[float, Integers]:
        """Return the distance limit, and sort keys that group sites by their nearest sample."""
        sort_keys = np.zeros(len(self._table.addresses), np.int64)
        sample = sample_evenly(peers, rule.SCALE_SAMPLE_SIZE)
        if len(sample) == 0:
            return 0.0, sort_keys

        def survey_range(start: int, stop: int) -> tuple[Floats, Integers]:
            keys = self._compute_keys(sample[start:stop])
            labelled_keys = keys & ~SITE_MASK | np.arange(start, stop)[:, None]
            return _compute_bandwidths(keys), labelled_keys.min(axis=0)

        range_size = -(-len(sample) // thread_count)
        bandwidths, nearest = zip(
            *map_ranges(survey_range, len(sample), range_size, thread_count), strict=True
        )
        columns = self._panels.group_sites.ravel()[: len(peers)]
        sort_keys[columns] = np.min(nearest, axis=0)[: len(peers)] & SITE_MASK
        return rule.compute_distance_limit(np.concatenate(bandwidths), self._parameters), sort_keys

    def _blend_sites(self, sites: Integers) -> _Result:
        return self._blend_keys(self._compute_keys(sites), self._distance_limit)

    def _blend_tags(self, tags: tuple[Tag, ...]) -> _Result:
        """Blend for the median of the peers with `tags`, which a minority of wrong tags spares."""
        peers = self._tag_index.find_peers(tags) if tags not in self._cold_starts else None
        if peers is not None and len(peers) == 0:
            return self._blend_keys(np.empty((1, 0), np.int64), 0.0)
        if peers is not None:
            medians = compute_class_medians(self._table, peers)
            shares = self._table.is_shared[peers].sum(axis=0, keepdims=True) / len(peers)
            addresses = medians.ctypes.data + np.arange(CLASS_COUNT) * medians.strides[0]
            keys = compute_keys(
                self._panels, np.array([-1]), addresses * (shares > 0), shares, self._parameters
            )
            keys[0, ~np.isin(self._panels.group_sites.ravel(), peers)] = NO_PEER_KEY
            own_limit = rule.compute_distance_limit(_compute_bandwidths(keys), self._parameters)
            self._cold_starts[tags] = self._blend_keys(keys, max(self._distance_limit, own_limit))
        return self._cold_starts[tags]

    def _blend_keys(self, keys: Integers, distance_limit: float) -> _Result:
        query_count, peer_count = keys.shape
        list_size = max(int(self._parameters.peer_count), BANDWIDTH_RANK)
        result = _Result(
            allocate_tile(query_count, self._table.dimension),
            allocate_selection(query_count, peer_count, list_size),
            np.empty((query_count, CLASS_COUNT, list_size)),
        )
        _blend_nearest(
            self._fleet,
            keys,
            distance_limit,
            self._parameters,
            result,
            Holders(*np.empty((len(Holders._fields), list_size))),
            np.empty(list_size, np.int64),
            np.empty(self._table.dimension),
        )
        return result


def _compute_bandwidths(keys: Integers) -> Floats:
    """Return each row's distance of rank BANDWIDTH_RANK, its largest of fewer, or infinity."""
    nearest = np.partition(keys, BANDWIDTH_RANK - 1)[:, :BANDWIDTH_RANK]
    bandwidth_keys = np.where(nearest < NO_PEER_KEY, nearest, -1).max(axis=1)
    return decode_distances(np.where(bandwidth_keys < 0, NO_PEER_KEY, bandwidth_keys))


@compile_kernel
def _blend_nearest(
    fleet: _Fleet,
    keys: Integers,
    distance_limit: float,
    parameters: PeerParameters,
    result: _Result,
    holders: Holders,
    addresses: Integers,
    total: Floats,
) -> None:
    blends, selection = result.blends, result.selection
    max_key = encode_key(distance_limit, SITE_MASK)
    for query in range(len(keys)):
        select_holders(keys[query], max_key, fleet.class_masks, selection, query)
    # Class by class, so that consecutive sites find their common peers' rows in the cache.
    for label in range(CLASS_COUNT):
        for query in range(len(keys)):
            blends.support[query, label] = 0.0
            count = min(selection.counts[query, label], int(parameters.peer_count))
            selection.counts[query, label] = count
            if count == 0:
                continue
            for rank in range(count):
                key = selection.keys[query, label, rank]
                site = key & SITE_MASK
                holders.distances[rank] = decode_distance(key)
                holders.sample_counts[rank] = fleet.sample_counts[site, label]
                holders.reliabilities[rank] = fleet.reliabilities[site, label]
                holders.squared_norms[rank] = fleet.squared_norms[site, label]
                addresses[rank] = fleet.addresses[site, label]
            bandwidth_rank = min(selection.counts[query, ANY_CLASS], BANDWIDTH_RANK)
            bandwidth = decode_distance(selection.keys[query, ANY_CLASS, bandwidth_rank - 1])
            weights = result.weights[query, label]
            support = weigh_holders(holders, count, bandwidth, parameters, weights)
            if support == 0:
                continue
            while weights[count - 1] == 0:
                count -= 1
            total[:] = 0.0
            accumulate_rows(addresses, weights, count, total)
            row_index = 0
            for earlier_label in range(label):
                row_index += blends.support[query, earlier_label] > 0
            row = blends.rows[query, row_index]
            for index in range(len(total)):
                row[index] = total[index]
            blends.support[query, label] = support
