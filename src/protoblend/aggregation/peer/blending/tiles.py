"""From a tile's distance keys to its blends: select, screen, weigh, sum, align, mask, calibrate."""

from collections.abc import Iterable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation.arithmetic import Floats, Integers, Rows
from protoblend.aggregation.matrices import CLASS_COLUMN_COUNT, allocate_class_rows
from protoblend.aggregation.native.jit import compile_kernel, compile_subroutine
from protoblend.aggregation.native.simd import allocate_aligned, get_address, prefetch_row
from protoblend.aggregation.peer.blending.alignment import (
    Alignment,
    align_blend,
    allocate_alignment,
)
from protoblend.aggregation.peer.blending.calibration import (
    Calibration,
    OwnRows,
    allocate_calibration,
    calibrate_blend,
)
from protoblend.aggregation.peer.blending.fleet import Fleet
from protoblend.aggregation.peer.blending.masking import (
    MAX_UNMASKED_WEIGHT,
    find_dominant_holder,
    mask_class,
    round_support,
)
from protoblend.aggregation.peer.blending.screening import screen_holders
from protoblend.aggregation.peer.blending.targets import (
    HolderBuffer,
    allocate_holder_buffer,
    fill_buffer,
    load_holders,
    sum_holders,
)
from protoblend.aggregation.peer.rule import (
    BANDWIDTH_RANK,
    Holders,
    Neighborhood,
    define_neighborhood,
    weigh_holders,
)
from protoblend.aggregation.peer.search.distances import SITE_MASK, decode_distance, encode_key
from protoblend.aggregation.peer.search.selection import (
    ClassMasks,
    Selection,
    allocate_selection,
    drop_far_keys,
    find_median_holders,
    find_smallest_keys,
    list_class_masks,
    select_holders,
)
from protoblend.aggregation.peer.search.small_cohorts import count_bandwidth_peers
from protoblend.aggregation.peer.search.type_limits import (
    NO_TYPE_RULES,
    TypeRules,
    apply_type_rules,
)
from protoblend.aggregation.sites import TileBlends
from protoblend.protocol.limits import CLASS_COUNT
from protoblend.protocol.room_types import ALL_ROOM_TYPES


class Reach(NamedTuple):
    """`[query]`: the limits of each site's search for peers."""

    # Multiply the site's distance limit, past which it has no peer, and its bandwidth.
    limit_factors: Floats
    bandwidth_factors: Floats
    # Whether the site takes no row that is outside the range of its holder's cohort.
    is_inside: NDArray[np.bool_]
    # The value of `Fleet.small_cohorts` whose sites set the bandwidth, or NO_COHORT.
    small_cohorts: Integers


class Tile(NamedTuple):
    """A tile's blends, and the holders and weights behind them."""

    blends: TileBlends
    selection: Selection
    # `[class, query, rank]`
    weights: Floats
    # `[query]`: the fields of each Neighborhood.
    neighborhoods: Floats
    # `[class, query]`: whether the screening removed every holder.
    is_rejected: NDArray[np.bool_]


class _Workspace(NamedTuple):
    # `[query]`
    is_offset_only: NDArray[np.bool_]
    # `[class, query, rank]`: see `screening`.
    is_suspect: NDArray[np.bool_]
    holders: Holders
    buffer: HolderBuffer
    # `[query, class]`: the results of `find_dominant_holder`.
    dominant_ranks: Integers
    dominant_weights: Floats
    # `[query, class, class]`
    couplings: Rows
    alignment: Alignment
    blend: Rows
    calibration: Calibration


def blend_tile(
    fleet: Fleet,
    own: OwnRows,
    peers: Integers,
    searches: Iterable[tuple[Integers, Floats]],
    reach: Reach,
    is_offset_only: NDArray[np.bool_],
    blends: TileBlends,
    rules: TypeRules = NO_TYPE_RULES,
) -> Tile:
    """Write the `blends` of the sites that have the `own` rows.

    `searches` has the keys to `peers` and the distance limits of consecutive parts of the sites.
    The keys are overwritten.
    """
    dimension, list_size = len(fleet.feature_weights), int(fleet.parameters.peer_count)
    site_count = len(own.addresses)
    tile = Tile(
        blends,
        allocate_selection(site_count, len(peers), list_size),
        np.empty((CLASS_COUNT, site_count, list_size)),
        np.empty((site_count, len(Neighborhood._fields))),
        np.zeros((CLASS_COUNT, site_count), np.bool_),
    )
    workspace = _Workspace(
        is_offset_only,
        np.zeros(tile.weights.shape, np.bool_),
        Holders(*np.empty((len(Holders._fields), list_size))),
        allocate_holder_buffer(len(fleet.summaries), site_count, dimension, list_size),
        np.empty((site_count, CLASS_COUNT), np.int64),
        np.empty((site_count, CLASS_COUNT)),
        allocate_aligned((site_count, CLASS_COUNT, CLASS_COLUMN_COUNT), np.float32),
        allocate_alignment(),
        allocate_class_rows(dimension),
        allocate_calibration(dimension),
    )
    masks, start = list_class_masks(fleet.class_masks, peers), 0
    for keys, limits in searches:
        _select_peers(fleet, keys, limits, start, reach, rules, masks, tile)
        start += len(keys)
        # Lets the next search reuse this memory.
        del keys
    if fleet.stages.screens_holders:
        had_holders = tile.selection.counts > 0
        screen_holders(fleet, own.addresses, reach.is_inside, tile.selection, workspace.is_suspect)
        tile.is_rejected[:] = had_holders & (tile.selection.counts == 0)
    _blend_tile(fleet, own, tile, workspace)
    buckets = fleet.room_type_buckets
    is_uniform = len(np.unique(buckets[peers[peers >= 0]])) == 1
    _find_holder_buckets(buckets, is_uniform, tile.selection, blends.holder_buckets)
    return tile


@compile_kernel
def _find_holder_buckets(
    site_buckets: Integers, is_uniform: bool, selection: Selection, buckets: Integers
) -> None:
    """If `is_uniform`, all candidates have one bucket, so any holder decides."""
    for query in range(len(buckets)):
        lowest, highest = ALL_ROOM_TYPES, 0
        for label in range(CLASS_COUNT):
            if lowest < highest or (is_uniform and lowest == highest):
                break
            for rank in range(selection.counts[label, query]):
                bucket = site_buckets[selection.keys[label, query, rank] & SITE_MASK]
                lowest, highest = min(lowest, bucket), max(highest, bucket)
        buckets[query] = lowest if lowest == highest else ALL_ROOM_TYPES


@compile_kernel
def _select_peers(
    fleet: Fleet,
    part_keys: Integers,
    limits: Floats,
    start: int,
    reach: Reach,
    rules: TypeRules,
    all_masks: ClassMasks,
    tile: Tile,
) -> None:
    """Select the holders of the queries from `start` on, which have `part_keys` and `limits`."""
    selection = tile.selection
    nearest_keys = selection.sorted_batch[:BANDWIDTH_RANK]
    for query in range(start, start + len(part_keys)):
        keys, limit = part_keys[query - start], limits[query - start] * reach.limit_factors[query]
        if len(rules.needs_own_type):
            apply_type_rules(keys, query, limit, rules)
        limit_key = encode_key(limit, SITE_MASK)
        keys, masks = drop_far_keys(keys, limit_key, all_masks, selection)
        count = find_smallest_keys(keys, limit_key, nearest_keys)
        cohort = reach.small_cohorts[query]
        count = count_bandwidth_peers(nearest_keys[:count], cohort, fleet.small_cohorts)
        nearest = decode_distance(nearest_keys[0]) if count else 0.0
        bandwidth = decode_distance(nearest_keys[count - 1]) if count else 0.0
        neighborhood = define_neighborhood(
            nearest, bandwidth, reach.bandwidth_factors[query], limit, fleet.scale, fleet.parameters
        )
        for field in range(len(neighborhood)):
            tile.neighborhoods[query, field] = neighborhood[field]
        max_key = encode_key(neighborhood.cutoff, SITE_MASK)
        select_holders(keys, max_key, masks, selection, query)
        find_median_holders(keys, limit_key, masks, selection, query)


@compile_kernel
def _blend_tile(fleet: Fleet, own: OwnRows, tile: Tile, work: _Workspace) -> None:
    query_count = len(own.addresses)
    # Class by class, so that consecutive sites find their common peers' rows in the cache.
    for label in range(CLASS_COUNT):
        start = 0
        while start < query_count:
            start = _sum_class(fleet, own, label, start, tile, work)

    for query in range(query_count):
        _finish_blend(fleet, own, query, tile, work)


@compile_subroutine
def _sum_class(
    fleet: Fleet, own: OwnRows, label: int, start: int, tile: Tile, work: _Workspace
) -> int:
    """Weigh and sum one class's holders for some queries from `start` on. Return the next query."""
    keys, counts = tile.selection.keys[label], tile.selection.counts[label]
    rows, support = tile.blends.rows, tile.blends.support
    stop = start + fill_buffer(
        work.buffer,
        fleet.holders[label],
        fleet.summaries,
        rows.shape[2],
        keys[start:],
        counts[start:],
    )
    for query in range(start, stop):
        count = counts[query]
        # The next query's outputs are a whole blend away, which the CPU does not predict.
        if query + 1 < stop and counts[query + 1] > 0:
            prefetch_row(get_address(rows[query + 1, label]), rows.shape[2])
            prefetch_row(get_address(work.couplings[query + 1, label]), CLASS_COLUMN_COUNT)
        support[query, label] = work.dominant_weights[query, label] = 0.0
        if count > 0:
            weights, fields = tile.weights[label, query, :count], tile.neighborhoods[query]
            neighborhood = Neighborhood(fields[0], fields[1], fields[2])
            is_suspect = work.is_suspect[label, query]
            load_holders(work.buffer, query - start, keys[query, :count], is_suspect, work.holders)
            support[query, label] = weigh_holders(
                work.holders, count, neighborhood, fleet.parameters, weights
            )
            sum_holders(
                work.buffer, weights, is_suspect, rows[query, label], work.couplings[query, label]
            )
            # A site that holds the class may be one of the copies, and must get it back unchanged.
            merges_copies = fleet.stages.bounds_masking and own.addresses[query, label] == 0
            work.dominant_ranks[query, label], work.dominant_weights[query, label] = (
                find_dominant_holder(weights, work.holders.squared_norms, merges_copies)
            )
    return stop


@compile_subroutine
def _finish_blend(fleet: Fleet, own: OwnRows, query: int, tile: Tile, work: _Workspace) -> None:
    """Align, mask and calibrate one site's blend, and move its filled classes to the front."""
    rows, support = tile.blends.rows[query], tile.blends.support[query]
    for address in own.addresses[query, :CLASS_COUNT]:
        prefetch_row(address, rows.shape[1])
    align_blend(rows, work.couplings[query], support, work.alignment, work.blend)
    for label in range(CLASS_COUNT):
        excess_weight = work.dominant_weights[query, label] - MAX_UNMASKED_WEIGHT
        if excess_weight > 0:
            rank = work.dominant_ranks[query, label]
            key, count = (
                tile.selection.keys[label, query, rank],
                tile.selection.counts[label, query],
            )
            is_checked = count > 1 or own.addresses[query, label] != 0
            # The cohort's range has checked this row, and the holder's next class may be wrong.
            is_checked |= fleet.outside_masks[key & SITE_MASK] != 0
            mask_class(
                work.blend[label],
                fleet.holders[:, key & SITE_MASK],
                label,
                fleet.parameters.masking * excess_weight,
                min(fleet.scale, fleet.max_scales[key & SITE_MASK]),
                work.is_suspect[label, query, rank],
                is_checked,
                fleet.feature_weights,
                fleet.noise_weights,
                fleet.stages.bounds_masking,
            )
    own_rows = OwnRows(own.addresses[query], own.reliabilities[query], own.inverse_counts[query])
    is_offset_only = work.is_offset_only[query]
    calibrate_blend(
        work.blend, support, own_rows, fleet.feature_weights, is_offset_only, work.calibration
    )
    row_count = 0
    for label in range(CLASS_COUNT):
        if support[label] > 0:
            if fleet.stages.hides_counts:
                support[label] = round_support(support[label])
            source, target = work.blend[label], rows[row_count]
            for index in range(len(target)):
                target[index] = source[index]
            row_count += 1
