"""Small dense linear algebra in a fixed order of operations, since LAPACK's depends on the CPU.

Every matrix of a subroutine is C-contiguous, with a column count that is a multiple of LANE_COUNT.
"""

import math

import numpy as np

from protoblend.aggregation.arithmetic import Floats, Rows
from protoblend.aggregation.native.jit import compile_kernel, compile_subroutine
from protoblend.aggregation.native.simd import (
    LANE_COUNT,
    allocate_aligned,
    fill_lanes,
    load_lanes,
    store_lanes,
)
from protoblend.protocol.limits import CLASS_COUNT


def pad_to_lanes(size: int) -> int:
    return -(-size // LANE_COUNT) * LANE_COUNT


def allocate_class_rows(dimension: int, extra_count: int = 0) -> Rows:
    """Return zeros with a row for each class, `extra_count` more, and padded columns."""
    rows = allocate_aligned((CLASS_COUNT + extra_count, pad_to_lanes(dimension)), np.float32)
    rows.fill(0.0)
    return rows


# The column count of a matrix with a column for each class, and at least one to spare.
CLASS_COLUMN_COUNT = pad_to_lanes(CLASS_COUNT + 1)
# A product with a row for each class computes this many rows at once. It divides CLASS_COUNT.
CLASS_STEP = 3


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
def multiply_matrices(left: Floats, right: Floats, size: int, output: Rows) -> None:
    """Write `left[:CLASS_COUNT, :size] @ right[:size, :size]` to `output`."""
    for row in range(CLASS_COUNT):
        for column in range(0, size, LANE_COUNT):
            total = fill_lanes(0.0)
            for k in range(size):
                total = total + load_lanes(right, k * CLASS_COLUMN_COUNT + column) * left[row, k]
            store_lanes(output, row * CLASS_COLUMN_COUNT + column, total)


def multiply_exactly(left: Floats, right: Floats) -> Floats:
    """Return `left @ right`, with each matrix rounded to about 6 digits of its largest magnitude.

    The factors are then integers whose sums are exact in any order, so BLAS can compute them.
    """
    bit_count = (53 - left.shape[1].bit_length()) // 2
    steps = [
        math.ldexp(
            1.0, math.frexp(max(matrix.max(initial=0.0), -matrix.min(initial=0.0)))[1] - bit_count
        )
        for matrix in (left, right)
    ]
    # Adding zero removes the sign of a zero, which depends on the order.
    product: Floats = _round_quotient(left, steps[0]) @ _round_quotient(right, steps[1]) + 0.0
    return product * (steps[0] * steps[1])


def _round_quotient(matrix: Floats, step: float) -> Floats:
    quotient = matrix / step
    return np.rint(quotient, out=quotient)


def invert_positive_definite(matrix: Floats) -> Floats:
    """Return the inverse of `matrix`, which may have any size."""
    padded = np.zeros((len(matrix), pad_to_lanes(len(matrix))))
    padded[:, : len(matrix)] = matrix
    _invert_rows(padded)
    return padded[:, : len(matrix)]


@compile_kernel
def _invert_rows(matrix: Floats) -> None:
    invert_matrix(matrix, len(matrix))
