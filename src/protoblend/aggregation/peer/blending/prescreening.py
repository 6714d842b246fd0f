"""Proves from the quantized rows that the screening of a class would change nothing.

The levels are a quarter of the bytes of a row, and their rounding error has a bound. So they bound
each holder's distance from a *pivot*, which is the median of an earlier site's nearest three
holders. If that proves nothing, the site's own median becomes the pivot. Only a class without a
proof is screened exactly, so the blend is the same either way. See journal/kernel-speed.md.
"""

import math
from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation.arithmetic import Integers
from protoblend.aggregation.native.jit import compile_inline, compile_subroutine
from protoblend.aggregation.native.products import INT16_LAYOUT, LEVEL_STEP, multiply_levels
from protoblend.aggregation.native.simd import get_address, prefetch_row
from protoblend.aggregation.peer.blending.curves import TypicalCurve, compute_safe_curve
from protoblend.aggregation.peer.search.distances import SITE_MASK
from protoblend.aggregation.quantization import PeerRows

Real = TypeVar("Real", float, np.float32)

# The limit of a row's squared deviation from the median, over the typical one plus the distance
# between near sites.
MAX_DEVIATION_RATIO = 16.0
# Covers the rounding of floating-point operations.
_ERROR_MARGIN = 1.05
_MIN_SCALE = 1e-150
# `distance` is an upper bound of the distance from the pivot of `version`, and is not squared.
_BOUND_DTYPE = np.dtype([("version", "i8"), ("distance", "f8"), ("slope", "f8"), ("step", "f8")])
_PIVOT_DTYPE = np.dtype(
    [("version", "i8"), ("label", "i8"), ("scale", "f8"), ("squared_norm", "f8")]
)


class Pivot(NamedTuple):
    # One record of _PIVOT_DTYPE.
    state: NDArray[np.void]
    levels: NDArray[np.int16]
    # `[site]` of _BOUND_DTYPE.
    bounds: NDArray[np.void]
    missing_sites: Integers


def allocate_pivot(site_count: int, dimension: int, list_size: int) -> Pivot:
    return Pivot(
        np.array([(0, -1, 0.0, 0.0)], _PIVOT_DTYPE),
        np.zeros(-(-dimension // LEVEL_STEP) * LEVEL_STEP, np.int16),
        np.zeros(site_count, _BOUND_DTYPE),
        np.empty(list_size, np.int64),
    )


@compile_inline
def is_class_clean(
    holders: NDArray[np.void],
    peers: PeerRows,
    label: int,
    keys: Integers,
    typical: TypicalCurve,
    pivot: Pivot,
) -> bool:
    """Return True only if no holder of `keys` is steep or far from the first three's median."""
    safe_slope, safe_step = compute_safe_curve(typical)
    state, bounds = pivot.state[0], pivot.bounds
    for is_own_pivot in range(0 if state["label"] == label else 1, 2):
        if is_own_pivot:
            _set_pivot(holders[label], peers, keys, pivot)
            state["label"] = label
        missing_count = 0
        for key in keys:
            pivot.missing_sites[np.uint64(missing_count)] = site = key & SITE_MASK
            missing_count += bounds[np.uint64(site)]["version"] != state["version"]
        if missing_count:
            _bound_distances(holders[label], peers, pivot.missing_sites[:missing_count], pivot)
        max_distance = max_slope = max_step = offset = 0.0
        for key in keys:
            bound = bounds[np.uint64(key & SITE_MASK)]
            max_distance = max(max_distance, bound["distance"])
            max_slope, max_step = max(max_slope, bound["slope"]), max(max_step, bound["step"])
        if max_slope > safe_slope or max_step > safe_step:
            return False
        # In each coordinate, two of three rows are at least as far from the pivot as their median.
        for key in keys[: 0 if is_own_pivot else 3]:
            offset += 0.5 * bounds[key & SITE_MASK]["distance"] ** 2
        max_deviation = (max_distance + math.sqrt(offset)) ** 2
        # The class is clean if the lower median of the deviations is at least this large.
        min_median = max_deviation / MAX_DEVIATION_RATIO - typical.spacing
        if min_median <= 0:
            return True
    smaller_count, dimension = 0, len(peers.quantizer.feature_weights)
    for key in keys:
        error = _bound_error(holders[label, key & SITE_MASK]["scale"], state["scale"], dimension)
        smaller_count += bounds[key & SITE_MASK]["distance"] - 2 * error < math.sqrt(min_median)
    return 2 * smaller_count < len(keys)


@compile_inline
def select_median(first: Real, second: Real, third: Real) -> Real:
    lower, upper = (first, second) if first < second else (second, first)
    upper = third if third < upper else upper
    return lower if lower > upper else upper


@compile_subroutine
def _bound_error(scale: float, pivot_scale: float, dimension: int) -> float:
    """Each coordinate of a row is within half a step, and of a median within two halves."""
    return _ERROR_MARGIN * math.sqrt(dimension) * (0.5 * scale + pivot_scale)


@compile_subroutine
def _bound_distances(
    records: NDArray[np.void], peers: PeerRows, sites: Integers, pivot: Pivot
) -> None:
    state, dimension = pivot.state[0], len(peers.quantizer.feature_weights)
    is_wide = peers.quantizer.layout == INT16_LAYOUT
    for site in sites:
        prefetch_row(get_address(peers.values[records[site]["index"]]), peers.values.shape[1])
    for site in sites:
        record, bound = records[site], pivot.bounds[site]
        product = multiply_levels(pivot.levels, get_address(peers.values[record["index"]]), is_wide)
        square = record["squared_norm"] + state["squared_norm"]
        square -= 2 * record["scale"] * state["scale"] * product
        error = _bound_error(record["scale"], state["scale"], dimension)
        bound["version"], bound["distance"] = state["version"], math.sqrt(max(square, 0.0)) + error
        bound["slope"], bound["step"] = record["slope"], record["step"]


@compile_subroutine
def _set_pivot(records: NDArray[np.void], peers: PeerRows, keys: Integers, pivot: Pivot) -> None:
    """Round the median of the holders of the first three `keys` to the largest of their scales."""
    first, second, third = (
        records[keys[0] & SITE_MASK],
        records[keys[1] & SITE_MASK],
        records[keys[2] & SITE_MASK],
    )
    scale = max(first["scale"], second["scale"], third["scale"], _MIN_SCALE)
    factors = first["scale"] / scale, second["scale"] / scale, third["scale"] / scale
    rows = peers.values[first["index"]], peers.values[second["index"]], peers.values[third["index"]]
    state, levels = pivot.state[0], pivot.levels[: len(peers.quantizer.feature_weights)]
    if peers.quantizer.layout == INT16_LAYOUT:
        _round_median(
            (rows[0].view(np.int16), rows[1].view(np.int16), rows[2].view(np.int16)),
            factors,
            levels,
        )
    else:
        _round_median(
            (rows[0].view(np.int8), rows[1].view(np.int8), rows[2].view(np.int8)), factors, levels
        )
    state["version"], state["scale"] = state["version"] + 1, scale
    state["squared_norm"] = scale * scale * multiply_levels(pivot.levels, get_address(levels), True)


@compile_inline
def _round_median(
    rows: tuple[NDArray[np.integer], ...], factors: tuple[float, ...], levels: NDArray[np.int16]
) -> None:
    first, second, third = np.float32(factors[0]), np.float32(factors[1]), np.float32(factors[2])
    for index in range(len(levels)):
        value = select_median(
            np.float32(rows[0][index]) * first,
            np.float32(rows[1][index]) * second,
            np.float32(rows[2][index]) * third,
        )
        levels[index] = np.int32(np.rint(value))
