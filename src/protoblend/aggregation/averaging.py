"""The weighted mean of float32 rows, with the sums held in vector registers.

Each column is summed by itself in a fixed order, so the vector width does not change the result.
"""

from typing import Any

import numpy as np
from llvmlite import ir
from numba import types
from numba.core import cgutils
from numpy.typing import NDArray

from protoblend.aggregation.arithmetic import MAX_FLOAT32, Floats, Integers
from protoblend.aggregation.jit import compile_subroutine, define_intrinsic
from protoblend.aggregation.simd import (
    INT64,
    LANE_COUNT,
    emit_broadcast,
    emit_data_pointer,
    emit_element_pointer,
    get_target_features,
)

_FLOAT32, _FLOAT64 = ir.FloatType(), ir.DoubleType()
# Rows are summed pairwise in batches of these sizes and types. The batches add up in float64.
_BATCHES = ((8, _FLOAT32), (4, _FLOAT64), (1, _FLOAT64))


@compile_subroutine
def average_rows(
    addresses: Integers, weights: Floats, count: int, first_column: int, mean: NDArray[np.float32]
) -> None:
    """Fill `mean` with the mean of the `count` rows at `addresses`, from `first_column` on.

    `weights` sum to 1. The result is clamped to the finite float32 range.
    """
    _average_rows(addresses, weights, count, first_column, mean)


@define_intrinsic
def _average_rows(
    typing_context: Any, addresses: Any, weights: Any, count: Any, first_column: Any, mean: Any
) -> Any:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        data = [
            emit_data_pointer(context, builder, signature.args[k], arguments[k]) for k in (0, 1)
        ]
        output = context.make_array(mean)(context, builder, arguments[4])
        # 64 sums fill 8 of the 32 AVX-512 registers; 16 fill 4 of AVX2's 16.
        has_avx512 = "+avx512f" in get_target_features(context)
        widths = (4 * LANE_COUNT, LANE_COUNT, 1) if has_avx512 else (LANE_COUNT, 1)
        start = INT64(0)
        for width in widths:
            stop = builder.and_(output.nitems, INT64(-width))
            with cgutils.for_range_slice(builder, start, stop, INT64(width)) as (column, _):
                row_column = builder.add(arguments[3], column)
                total = _emit_total(builder, data, arguments[2], row_column, width)
                _emit_rounded_store(builder, total, output.data, column)
            start = stop

    return types.void(addresses, weights, types.int64, types.int64, mean), generate


def _emit_total(builder: Any, data: list[Any], count: Any, column: Any, width: int) -> Any:
    """Return the float64 weighted sums of `width` columns over `count` rows."""
    total_type = ir.VectorType(_FLOAT64, width)
    total = cgutils.alloca_once_value(builder, total_type(None))
    start = INT64(0)
    for batch_size, value_type in _BATCHES:
        stop = builder.and_(count, INT64(-batch_size))
        with cgutils.for_range_slice(builder, start, stop, INT64(batch_size)) as (first_row, _):
            rows = [builder.add(first_row, INT64(offset)) for offset in range(batch_size)]
            batch = _emit_batch(builder, data, rows, column, ir.VectorType(value_type, width))
            builder.store(
                builder.fadd(builder.load(total), builder.fpext(batch, total_type)), total
            )
        start = stop
    return builder.load(total)


def _emit_batch(builder: Any, data: list[Any], rows: list[Any], column: Any, sum_type: Any) -> Any:
    """Return the pairwise weighted sum of `rows`, computed in `sum_type`."""
    if half := len(rows) // 2:
        parts = rows[:half], rows[half:]
        return builder.fadd(*(_emit_batch(builder, data, part, column, sum_type) for part in parts))
    address, weight = (builder.load(builder.gep(array, rows)) for array in data)
    row = builder.inttoptr(address, _FLOAT32.as_pointer())
    pointer = emit_element_pointer(builder, row, column, ir.VectorType(_FLOAT32, sum_type.count))
    weights = emit_broadcast(builder, builder.fptrunc(weight, sum_type.element), sum_type.count)
    return builder.fmul(weights, builder.fpext(builder.load(pointer, align=4), sum_type))


def _emit_rounded_store(builder: Any, values: Any, row: Any, column: Any) -> None:
    for comparison, bound in (">", MAX_FLOAT32), ("<", -MAX_FLOAT32):
        bounds = emit_broadcast(builder, _FLOAT64(bound), values.type.count)
        values = builder.select(builder.fcmp_ordered(comparison, values, bounds), bounds, values)
    rounded = builder.fptrunc(values, ir.VectorType(_FLOAT32, values.type.count))
    builder.store(rounded, emit_element_pointer(builder, row, column, rounded.type), align=4)
