"""Small dense linear algebra in a fixed order of operations, since LAPACK's depends on the CPU.

Every matrix is C-contiguous float64, with a column count that is a multiple of LANE_COUNT.
"""

import numpy as np

from protoblend.aggregation.arithmetic import Floats
from protoblend.aggregation.jit import compile_subroutine
from protoblend.aggregation.simd import (
    LANE_COUNT,
    allocate_aligned,
    fill_lanes,
    load_lanes,
    store_lanes,
    sum_lanes,
)
from protoblend.protocol.limits import CLASS_COUNT


def pad_to_lanes(size: int) -> int:
    return -(-size // LANE_COUNT) * LANE_COUNT


def allocate_class_rows(dimension: int) -> Floats:
    """Return zeros with a row for each class and at least `dimension` columns.

    The stride is an odd multiple of LANE_COUNT. With a power of two, all rows of a column would
    compete for one cache set.
    """
    matrix = allocate_aligned((CLASS_COUNT, pad_to_lanes(dimension) | LANE_COUNT), np.float64)
    matrix.fill(0.0)
    return matrix


# The column count of a matrix with a column for each class, and at least one to spare.
CLASS_COLUMN_COUNT = pad_to_lanes(CLASS_COUNT + 1)
# `multiply_matrices` computes this many rows at once. It divides CLASS_COUNT.
_ROW_STEP = 3


@compile_subroutine
def invert_matrix(matrix: Floats, size: int) -> float:
    """Invert `matrix[:size, :size]` in place and return its determinant.

    There is no pivoting, so the matrix must be diagonally dominant or positive definite.
    """
    determinant = 1.0
    stride = matrix.shape[1]
    for pivot_row in range(size):
        pivot = matrix[pivot_row, pivot_row]
        determinant *= pivot
        for column in range(0, size, LANE_COUNT):
            index = pivot_row * stride + column
            store_lanes(matrix, index, load_lanes(matrix, index) * (1.0 / pivot))
        for row in range(size):
            if row != pivot_row:
                factor = matrix[row, pivot_row]
                for column in range(0, size, LANE_COUNT):
                    term = load_lanes(matrix, pivot_row * stride + column) * factor
                    index = row * stride + column
                    store_lanes(matrix, index, load_lanes(matrix, index) - term)
                matrix[row, pivot_row] = -factor * (1.0 / pivot)
        matrix[pivot_row, pivot_row] = 1.0 / pivot
    return determinant


@compile_subroutine
def multiply_matrices(
    left: Floats, right: Floats, size: int, output: Floats, accumulates: bool
) -> None:
    """Write `left[:CLASS_COUNT, :size] @ right[:size]` to `output`, or add it if `accumulates`.

    `output` is as wide as `right`.
    """
    stride = right.shape[1]
    for column in range(0, stride, LANE_COUNT):
        for row in range(0, CLASS_COUNT, _ROW_STEP):
            index = row * stride + column
            first = second = third = fill_lanes(0.0)
            if accumulates:
                first = load_lanes(output, index)
                second = load_lanes(output, index + stride)
                third = load_lanes(output, index + 2 * stride)
            for k in range(size):
                lanes = load_lanes(right, k * stride + column)
                first = first + lanes * left[row, k]
                second = second + lanes * left[row + 1, k]
                third = third + lanes * left[row + 2, k]
            store_lanes(output, index, first)
            store_lanes(output, index + stride, second)
            store_lanes(output, index + 2 * stride, third)


@compile_subroutine
def multiply_rows(matrix: Floats, first_row: int, second_row: int) -> float:
    """Return the dot product of two rows of `matrix`."""
    stride = matrix.shape[1]
    first, second = first_row * stride, second_row * stride
    total = load_lanes(matrix, first) * load_lanes(matrix, second)
    for column in range(LANE_COUNT, stride, LANE_COUNT):
        total = total + load_lanes(matrix, first + column) * load_lanes(matrix, second + column)
    return float(sum_lanes(total))
