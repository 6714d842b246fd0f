"""Proves from the quantized rows that the screening of a class would change nothing.

The levels are a quarter of the bytes of a row, and their rounding error has a bound. So they bound
each holder's deviation from the median. Only a class without such a proof is screened exactly.
"""

from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation.arithmetic import Floats, Integers
from protoblend.aggregation.native.jit import compile_inline, compile_subroutine
from protoblend.aggregation.native.products import INT16_LAYOUT, multiply_levels
from protoblend.aggregation.native.simd import prefetch_row
from protoblend.aggregation.peer.blending.curves import TypicalCurve, compute_safe_curve
from protoblend.aggregation.peer.search.distances import SITE_MASK
from protoblend.aggregation.quantization import PeerRows

Levels = NDArray[np.int16]
Real = TypeVar("Real", float, np.float32)

# The limit of a row's squared deviation from the median, over the typical one plus the distance
# between near sites.
MAX_DEVIATION_RATIO = 16.0
# For any a and b, (a + b)^2 <= (1 + s) a^2 + (1 + 1 / s) b^2, and likewise below with -s.
_SLACK = 0.25
# Covers the rounding of floating-point operations.
_ERROR_MARGIN = 1.1


@compile_subroutine
def is_class_clean(
    records: NDArray[np.void],
    peers: PeerRows,
    keys: Integers,
    typical: TypicalCurve,
    median: Levels,
    deviations: Floats,
) -> bool:
    """Return True only if no holder of `keys` is steep or far from the median of the first three.

    `records` are those of the class. `median` and `deviations` are scratch space.
    """
    values, is_wide = peers.values, peers.quantizer.layout == INT16_LAYOUT
    dimension = len(peers.quantizer.feature_weights)
    first, second, third = (
        records[keys[0] & SITE_MASK],
        records[keys[1] & SITE_MASK],
        records[keys[2] & SITE_MASK],
    )
    median_scale = max(first["scale"], second["scale"], third["scale"], 1e-150)
    rows = values[first["index"]], values[second["index"]], values[third["index"]]
    factors = (
        first["scale"] / median_scale,
        second["scale"] / median_scale,
        third["scale"] / median_scale,
    )
    base_address, stride = np.int64(values.ctypes.data), values.strides[0]
    for key in keys:
        prefetch_row(base_address + records[key & SITE_MASK]["index"] * stride, values.shape[1])
    if is_wide:
        wide_rows = rows[0].view(np.int16), rows[1].view(np.int16), rows[2].view(np.int16)
        _round_median(wide_rows, factors, median[:dimension])
    else:
        byte_rows = rows[0].view(np.int8), rows[1].view(np.int8), rows[2].view(np.int8)
        _round_median(byte_rows, factors, median[:dimension])
    median_norm = multiply_levels(median, np.int64(median.ctypes.data), True) * median_scale**2
    max_deviation = max_scale = max_slope = max_step = 0.0
    for rank in range(len(keys)):
        record = records[np.uint64(keys[rank] & SITE_MASK)]
        product = multiply_levels(median, base_address + record["index"] * stride, is_wide)
        deviation = record["squared_norm"] - 2 * median_scale * record["scale"] * product
        deviations[rank] = deviation = deviation + median_norm
        max_deviation, max_scale = max(max_deviation, deviation), max(max_scale, record["scale"])
        max_slope, max_step = max(max_slope, record["slope"]), max(max_step, record["step"])
    safe_slope, safe_step = compute_safe_curve(typical)
    if max_slope > safe_slope or max_step > safe_step:
        return False
    # Each coordinate of a row is within half a step, and of the median within two halves.
    error = _ERROR_MARGIN * dimension * (0.5 * max_scale + median_scale) ** 2
    upper_bound = (1 + _SLACK) * max_deviation + (1 + 1 / _SLACK) * error
    # The lower median of the deviations must be at least this large.
    required = upper_bound / MAX_DEVIATION_RATIO - typical.spacing
    smaller_count = 0
    for deviation in deviations[: len(keys) if required > 0 else 0]:
        smaller_count += (1 - _SLACK) * deviation + (1 - 1 / _SLACK) * error < required
    return 2 * smaller_count < len(keys)


@compile_inline
def select_median(first: Real, second: Real, third: Real) -> Real:
    lower, upper = (first, second) if first < second else (second, first)
    upper = third if third < upper else upper
    return lower if lower > upper else upper


@compile_inline
def _round_median(
    rows: tuple[NDArray[np.integer], ...], factors: tuple[float, ...], median: Levels
) -> None:
    first, second, third = np.float32(factors[0]), np.float32(factors[1]), np.float32(factors[2])
    for index in range(len(median)):
        value = select_median(
            np.float32(rows[0][index]) * first,
            np.float32(rows[1][index]) * second,
            np.float32(rows[2][index]) * third,
        )
        median[index] = np.int32(np.rint(value))
