"""From one tile's distance keys to its `peer` blends: select, weigh, average, align, calibrate."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation.alignment import (
    Alignment,
    align_blend,
    allocate_alignment,
)
from protoblend.aggregation.arithmetic import Floats, Integers, round_row
from protoblend.aggregation.averaging import average_rows
from protoblend.aggregation.calibration import (
    Calibration,
    OwnRows,
    allocate_calibration,
    calibrate_blend,
)
from protoblend.aggregation.distances import SITE_MASK, decode_distance, encode_key
from protoblend.aggregation.jit import compile_kernel, compile_subroutine
from protoblend.aggregation.matrices import allocate_class_rows
from protoblend.aggregation.rule import (
    BANDWIDTH_RANK,
    Holders,
    Neighborhood,
    PeerParameters,
    define_neighborhood,
    weigh_holders,
)
from protoblend.aggregation.selection import (
    ClassMasks,
    Selection,
    allocate_selection,
    find_smallest_keys,
    select_holders,
)
from protoblend.aggregation.sites import TileBlends, allocate_tile
from protoblend.protocol.limits import CLASS_COUNT

# What the rule reads about one holder of one class, together so that it costs one cache miss.
HOLDER_DTYPE = np.dtype(
    [("address", "i8"), ("reliability", "f8"), ("inverse_count", "f8"), ("squared_norm", "f8")]
)


class Fleet(NamedTuple):
    """What the kernel reads about the sites of a space."""

    parameters: PeerParameters
    scale: float
    feature_weights: Floats
    masks: ClassMasks
    # `[class, site]` of HOLDER_DTYPE.
    holders: NDArray[np.void]
    # `[site, ...]`
    summaries: NDArray[np.float32]
    is_offset_only: NDArray[np.bool_]


class Tile(NamedTuple):
    """A tile's blends, and the holders and weights behind them."""

    blends: TileBlends
    selection: Selection
    # `[class, query, rank]`
    weights: Floats
    # `[query]`: the fields of each Neighborhood.
    neighborhoods: Floats


class _Workspace(NamedTuple):
    holders: Holders
    addresses: Integers
    alignment: Alignment
    blend: Floats
    own: OwnRows
    calibration: Calibration


def blend_tile(fleet: Fleet, sites: Integers, keys: Integers, distance_limits: Floats) -> Tile:
    """Return the blends of `sites` from their `[query, peer]` keys and `[query]` limits."""
    dimension, list_size = len(fleet.feature_weights), int(fleet.parameters.peer_count)
    tile = Tile(
        allocate_tile(len(sites), dimension),
        allocate_selection(len(sites), keys.shape[1], list_size),
        np.empty((CLASS_COUNT, len(sites), list_size)),
        np.empty((len(sites), len(Neighborhood._fields))),
    )
    workspace = _Workspace(
        Holders(*np.empty((len(Holders._fields), list_size))),
        np.empty(list_size, np.int64),
        allocate_alignment(dimension, list_size),
        allocate_class_rows(dimension),
        OwnRows(np.empty(CLASS_COUNT, np.int64), np.empty(CLASS_COUNT), np.empty(CLASS_COUNT)),
        allocate_calibration(dimension),
    )
    _blend_tile(fleet, sites, keys, distance_limits, tile, workspace)
    return tile


@compile_kernel
def _blend_tile(
    fleet: Fleet, sites: Integers, keys: Integers, limits: Floats, tile: Tile, work: _Workspace
) -> None:
    blends, selection = tile.blends, tile.selection
    nearest_keys = selection.sorted_batch[:BANDWIDTH_RANK]
    for query in range(len(sites)):
        count = find_smallest_keys(keys[query], encode_key(limits[query], SITE_MASK), nearest_keys)
        nearest = decode_distance(nearest_keys[0]) if count else 0.0
        bandwidth = decode_distance(nearest_keys[count - 1]) if count else 0.0
        neighborhood = define_neighborhood(
            nearest, bandwidth, limits[query], fleet.scale, fleet.parameters
        )
        for field in range(len(neighborhood)):
            tile.neighborhoods[query, field] = neighborhood[field]
        max_key = encode_key(neighborhood.cutoff, SITE_MASK)
        select_holders(keys[query], max_key, fleet.masks, selection, query)

    # Class by class, so that consecutive sites find their common peers' rows in the cache.
    for label in range(CLASS_COUNT):
        for query in range(len(sites)):
            count = selection.counts[label, query]
            blends.support[query, label] = 0.0
            if count > 0:
                holder_keys, weights = selection.keys[label, query], tile.weights[label, query]
                _load_holders(
                    fleet.holders[label], holder_keys[:count], work.holders, work.addresses
                )
                fields = tile.neighborhoods[query]
                neighborhood = Neighborhood(fields[0], fields[1], fields[2])
                blends.support[query, label] = weigh_holders(
                    work.holders, count, neighborhood, fleet.parameters, weights
                )
                average_rows(work.addresses, weights, count, 0, blends.rows[query, label])

    for query in range(len(sites)):
        _finish_blend(fleet, sites[query], query, tile, work)


@compile_subroutine
def _load_holders(
    records: NDArray[np.void], keys: Integers, holders: Holders, addresses: Integers
) -> None:
    for rank in range(len(keys)):
        record = records[np.uint64(keys[rank] & SITE_MASK)]
        holders.distances[rank] = decode_distance(keys[rank])
        holders.reliabilities[rank] = record["reliability"]
        holders.inverse_counts[rank] = record["inverse_count"]
        holders.squared_norms[rank] = record["squared_norm"]
        addresses[rank] = record["address"]


@compile_subroutine
def _finish_blend(fleet: Fleet, site: int, query: int, tile: Tile, work: _Workspace) -> None:
    """Align and calibrate one site's weighted means, and move its filled classes to the front."""
    rows, support = tile.blends.rows[query], tile.blends.support[query]
    system = work.alignment
    first_address, stride = np.int64(fleet.summaries.ctypes.data), fleet.summaries.strides[0]
    for label in range(CLASS_COUNT):
        count, holder_keys = tile.selection.counts[label, query], tile.selection.keys[label, query]
        system.counts[label] = count
        for rank in range(count):
            system.addresses[label, rank] = first_address + (holder_keys[rank] & SITE_MASK) * stride
            system.weights[label, rank] = tile.weights[label, query, rank]
        record = fleet.holders[label, site]
        work.own.addresses[label] = record["address"]
        work.own.reliabilities[label] = record["reliability"]
        work.own.inverse_counts[label] = record["inverse_count"]
    align_blend(system, rows, fleet.parameters.alignment, work.blend)
    is_offset_only = fleet.is_offset_only[site]
    calibrate_blend(
        work.blend, support, work.own, fleet.feature_weights, is_offset_only, work.calibration
    )
    row_count = 0
    for label in range(CLASS_COUNT):
        if support[label] > 0:
            round_row(work.blend[label, : rows.shape[1]], rows[row_count])
            row_count += 1
