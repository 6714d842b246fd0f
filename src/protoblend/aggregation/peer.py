"""The `peer` strategy: distances, then each class's nearest holders, then their weighted mean."""

import functools
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation import rule
from protoblend.aggregation.arithmetic import Floats, Integers, average_rows
from protoblend.aggregation.cold_start import Tag, TagIndex, select_required_tags
from protoblend.aggregation.distances import (
    NO_PEER_KEY,
    SITE_MASK,
    compute_keys,
    decode_distance,
    decode_distances,
    encode_key,
)
from protoblend.aggregation.jit import compile_kernel
from protoblend.aggregation.rule import BANDWIDTH_RANK, Holders, PeerParameters, weigh_holders
from protoblend.aggregation.selection import (
    ANY_CLASS,
    ClassMasks,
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
    invert_counts,
)
from protoblend.aggregation.survey import compute_bandwidths, survey_space
from protoblend.protocol.limits import CLASS_COUNT

# What the rule reads about one holder of one class, together so that it costs one cache miss.
_HOLDER_DTYPE = np.dtype(
    [("address", "i8"), ("reliability", "f8"), ("inverse_count", "f8"), ("squared_norm", "f8")]
)


class _Result(NamedTuple):
    blends: TileBlends
    selection: Selection
    # `[class, query, rank]`, for the holders in `selection`.
    weights: Floats


class PeerBlender:
    """Blends each site's nearest holders of each class. See `rule` for the weights."""

    def __init__(self, table: SiteTable, parameters: PeerParameters, thread_count: int) -> None:
        self._table = table
        self._parameters = parameters
        class_masks = table.is_shared @ (1 << np.arange(CLASS_COUNT))
        reliabilities = rule.compute_reliabilities(table.sample_counts, parameters)
        self._panels, self._distance_limit, self.sort_keys = survey_space(
            table, reliabilities, parameters, thread_count
        )
        site_masks = (class_masks | 1 << ANY_CLASS).astype(np.int32)
        self._masks = ClassMasks(site_masks, site_masks[self._panels.group_sites.ravel()])
        self._reliabilities = reliabilities
        self._records = np.empty(table.addresses.T.shape, _HOLDER_DTYPE)
        self._records["address"] = table.addresses.T
        self._records["reliability"] = reliabilities.T
        self._records["inverse_count"] = invert_counts(table.sample_counts).T
        self._records["squared_norm"] = self._panels.site_squared_norms.T
        self._is_tags_only: list[bool] = (~table.addresses.any(axis=1)).tolist()
        self._cold_starts: dict[tuple[Tag, ...], _Result] = {}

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
            count = result.selection.counts[label, 0] if is_filled else 0
            keys = result.selection.keys[label, 0, :count]
            weights = result.weights[label, 0, :count]
            cause = None if is_filled else reason if holder_counts[label] else NO_HOLDER_REASON
            explanations.append(
                ClassPeers(keys & SITE_MASK, weights, decode_distances(keys), cause)
            )
        return explanations

    @functools.cached_property
    def _tag_index(self) -> TagIndex:
        return TagIndex(self._table)

    def _blend_sites(self, sites: Integers) -> _Result:
        addresses, reliabilities = self._table.addresses[sites], self._reliabilities[sites]
        keys = compute_keys(self._panels, sites, addresses, reliabilities, self._parameters)
        return self._blend_keys(keys, self._distance_limit)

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
            own_limit = rule.compute_distance_limit(compute_bandwidths(keys), self._parameters)
            self._cold_starts[tags] = self._blend_keys(keys, max(self._distance_limit, own_limit))
        return self._cold_starts[tags]

    def _blend_keys(self, keys: Integers, distance_limit: float) -> _Result:
        query_count, peer_count = keys.shape
        list_size = max(int(self._parameters.peer_count), BANDWIDTH_RANK)
        result = _Result(
            allocate_tile(query_count, self._table.dimension),
            allocate_selection(query_count, peer_count, list_size),
            np.empty((CLASS_COUNT, query_count, list_size)),
        )
        _blend_nearest(
            self._records,
            self._masks,
            keys,
            distance_limit,
            self._parameters,
            result,
            Holders(*np.empty((len(Holders._fields), list_size))),
            np.empty(list_size, np.int64),
            np.empty(self._table.dimension),
        )
        return result


@compile_kernel
def _blend_nearest(
    records: NDArray[np.void],
    masks: ClassMasks,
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
        select_holders(keys[query], max_key, masks, selection, query)
    # Class by class, so that consecutive sites find their common peers' rows in the cache.
    for label in range(CLASS_COUNT):
        for query in range(len(keys)):
            blends.support[query, label] = 0.0
            count = min(selection.counts[label, query], int(parameters.peer_count))
            selection.counts[label, query] = count
            if count == 0:
                continue
            holder_keys, class_records = selection.keys[label, query], records[label]
            for rank in range(count):
                record = class_records[np.uint64(holder_keys[rank] & SITE_MASK)]
                holders.distances[rank] = decode_distance(holder_keys[rank])
                holders.reliabilities[rank] = record["reliability"]
                holders.inverse_counts[rank] = record["inverse_count"]
                holders.squared_norms[rank] = record["squared_norm"]
                addresses[rank] = record["address"]
            bandwidth_rank = min(selection.counts[ANY_CLASS, query], BANDWIDTH_RANK)
            bandwidth = decode_distance(selection.keys[ANY_CLASS, query, bandwidth_rank - 1])
            weights = result.weights[label, query]
            support = weigh_holders(holders, count, bandwidth, parameters, weights)
            if support == 0:
                continue
            while weights[count - 1] == 0:
                count -= 1
            row_index = 0
            for earlier_label in range(label):
                row_index += blends.support[query, earlier_label] > 0
            average_rows(addresses, weights, count, total, blends.rows[query, row_index])
            blends.support[query, label] = support
