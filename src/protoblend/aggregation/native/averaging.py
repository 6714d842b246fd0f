"""Weighted sums of float32 rows, held in vector registers.

Each column is summed by itself in row order, so the vector width does not change the result.
"""

from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from protoblend.aggregation.native.jit import define_intrinsic
from protoblend.aggregation.native.simd import (
    FLOAT32,
    INT64,
    LANE_COUNT,
    emit_broadcast,
    emit_element_pointer,
    get_target_features,
)

MAX_FLOAT32 = float.fromhex("0x1.fffffep127")


def define_row_sums(output_count: int, accumulates: bool = False) -> Callable[..., None]:
    """Return the intrinsic `sum_rows(addresses, weights, outputs)` for `output_count` outputs.

    It sets `outputs[i]` to the sum of `weights[i, k]` times the row at `addresses[k]`, clamped to
    the finite float32 range. It skips an address of 0. If `accumulates`, each sum starts from
    `outputs[i]`. `weights` and `outputs` are float32, and one-dimensional for a single output.
    """

    @define_intrinsic
    def sum_rows(typing_context: Any, addresses: Any, weights: Any, outputs: Any) -> Any:
        def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
            arrays = [
                context.make_array(array_type)(context, builder, array)
                for array_type, array in zip(signature.args, arguments, strict=True)
            ]
            # Two of the 32 AVX-512 registers, or of AVX2's 16, hold a weight and a product. The
            # others hold the sums and, if there are several, their common row.
            capacity = 30 * 16 if "+avx512f" in get_target_features(context) else 14 * 8
            max_width = 1 << (capacity // (output_count + (output_count > 1))).bit_length() - 1
            widths = {max_width, *(min(width, max_width) for width in (64, 32, LANE_COUNT, 1))}
            column_count = cgutils.unpack_tuple(builder, arrays[2].shape)[-1]
            start = INT64(0)
            for width in sorted(widths, reverse=True):
                stop = builder.and_(column_count, INT64(-width))
                with cgutils.for_range_slice(builder, start, stop, INT64(width)) as (column, _):
                    vector_type = ir.VectorType(FLOAT32, width)
                    _emit_columns(builder, arrays, output_count, accumulates, column, vector_type)
                start = stop

        return types.void(addresses, weights, outputs), generate

    return sum_rows


sum_rows = define_row_sums(1)


def _emit_columns(
    builder: Any,
    arrays: list[Any],
    output_count: int,
    accumulates: bool,
    column: Any,
    vector_type: Any,
) -> None:
    """Emit the sums of one `vector_type` of columns, for every output."""
    addresses, weights, outputs = arrays
    pointers = [
        emit_element_pointer(builder, row, column, vector_type)
        for row in _emit_row_pointers(builder, outputs, output_count)
    ]
    totals = [
        cgutils.alloca_once_value(
            builder, builder.load(pointer, align=4) if accumulates else vector_type(None)
        )
        for pointer in pointers
    ]
    weight_rows = _emit_row_pointers(builder, weights, output_count)
    with cgutils.for_range(builder, addresses.nitems) as loop:
        address = builder.load(builder.gep(addresses.data, [loop.index]))
        with builder.if_then(builder.icmp_signed("!=", address, INT64(0)), likely=True):
            row = builder.inttoptr(address, FLOAT32.as_pointer())
            values = builder.load(emit_element_pointer(builder, row, column, vector_type), align=4)
            for total, weight_row in zip(totals, weight_rows, strict=True):
                weight = builder.load(builder.gep(weight_row, [loop.index]))
                terms = builder.fmul(emit_broadcast(builder, weight, vector_type.count), values)
                builder.store(builder.fadd(builder.load(total), terms), total)
    for total, pointer in zip(totals, pointers, strict=True):
        builder.store(_emit_clamp(builder, builder.load(total)), pointer, align=4)


def _emit_row_pointers(builder: Any, array: Any, row_count: int) -> list[Any]:
    stride = cgutils.unpack_tuple(builder, array.strides)[0]
    return [
        cgutils.pointer_add(builder, array.data, builder.mul(stride, INT64(row)))
        for row in range(row_count)
    ]


def _emit_clamp(builder: Any, values: Any) -> Any:
    """Clamp to the finite range. A NaN, whose bits depend on the CPU, becomes MAX_FLOAT32."""
    for comparison, bound in ("<", MAX_FLOAT32), (">", -MAX_FLOAT32):
        bounds = emit_broadcast(builder, FLOAT32(bound), values.type.count)
        values = builder.select(builder.fcmp_ordered(comparison, values, bounds), values, bounds)
    return values
