"""Floating-point building blocks that give the same bits on every CPU."""

from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation.native.jit import compile_inline, compile_kernel, compile_subroutine
from protoblend.aggregation.native.simd import (
    LANE_COUNT,
    fill_lanes,
    load_lanes,
    prefetch_row,
    sum_lanes,
    view_row,
)

Floats = NDArray[np.float64]
Rows = NDArray[np.float32]
Integers = NDArray[np.int64]
Real = TypeVar("Real", float, Floats)
Bits = TypeVar("Bits", np.uint64, NDArray[np.uint64])

MAX_DECAY_EXPONENT = 400.0


def compute_lower_median(values: Floats, default: float) -> Floats:
    """Return the lower median along the first axis, or `default` if there are no values."""
    if len(values) == 0:
        return np.array(default)
    # Adding zero gives the same sign whichever of 0.0 and -0.0 the sort put in the middle.
    return np.asarray(np.sort(values, axis=0)[(len(values) - 1) // 2] + 0.0)


def sum_columns(values: Floats) -> Floats:
    """Return the sum of each row. Unlike `sum`, this fixes the order of the additions."""
    sums = values[:, 0].copy()
    _add_columns(np.ascontiguousarray(values), sums)
    return sums


@compile_kernel
def _add_columns(values: Floats, sums: Floats) -> None:
    for row in range(len(values)):
        total = sums[row]
        for column in range(1, values.shape[1]):
            total += values[row, column]
        sums[row] = total


def read_rows(addresses: Integers, dimension: int) -> Floats:
    """Return a copy of the float32 rows at `addresses`."""
    rows = np.empty((len(addresses), dimension))
    _copy_rows(addresses, rows)
    return rows


@compile_kernel
def _copy_rows(addresses: Integers, rows: Floats) -> None:
    for position in range(len(addresses)):
        prefetch_row(addresses[min(position + 2, len(addresses) - 1)], rows.shape[1])
        source, target = view_row(addresses[position], rows.shape[1]), rows[position]
        for index in range(len(source)):
            target[index] = source[index]


@compile_subroutine
def get_magnitude_bits(value: float) -> int:
    """Return an integer that orders like `abs(value)`. An integer maximum vectorizes."""
    return int(np.float64(abs(value)).view(np.int64))


@compile_inline
def compute_row_distance(address: int, other_address: int, feature_weights: Floats) -> float:
    """Return the squared distance of two float32 rows, each multiplied by `feature_weights`."""
    dimension, squares = len(feature_weights), fill_lanes(0.0)
    row, other_row = view_row(address, dimension), view_row(other_address, dimension)
    vector_stop = dimension - dimension % LANE_COUNT
    for index in range(0, vector_stop, LANE_COUNT):
        lanes = load_lanes(row, index) - load_lanes(other_row, index)
        lanes = lanes * load_lanes(feature_weights, index)
        squares = squares + lanes * lanes
    total: float = sum_lanes(squares)
    for index in range(vector_stop, dimension):
        difference = (np.float64(row[index]) - other_row[index]) * feature_weights[index]
        total += difference * difference
    return total


@compile_subroutine
def compute_decay(exponent: Real) -> Real:
    """Return exp(-exponent) for 0 <= exponent <= MAX_DECAY_EXPONENT, without libm.

    It is a Taylor polynomial of exponent / 1024, squared ten times. The relative error is below
    1e-12 up to an exponent of 16, and below 1e-3 at the maximum.
    """
    x = exponent * (-1.0 / 1024.0)
    value = 1 + x * (1 + x * (1 / 2 + x * (1 / 6 + x * (1 / 24 + x * (1 / 120 + x * (1 / 720))))))
    for _ in range(10):
        value *= value
    return value


@compile_subroutine
def mix_bits(bits: Bits) -> Bits:
    """Return the output function of the SplitMix64 generator."""
    bits = (bits ^ bits >> np.uint64(30)) * np.uint64(0xBF58476D1CE4E5B9)
    bits = (bits ^ bits >> np.uint64(27)) * np.uint64(0x94D049BB133111EB)
    return bits ^ bits >> np.uint64(31)
