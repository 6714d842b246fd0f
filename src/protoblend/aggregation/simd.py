"""Vector operations that Numba's auto-vectorizer does not produce.

Each is exact integer arithmetic or one IEEE operation per lane, so the instruction set changes
the speed and never the result. Arrays must be C-contiguous; indices are flat and unchecked.
"""

import operator
from collections.abc import Callable
from typing import Any

from llvmlite import ir
from numba import extending, types
from numba.core import cgutils
from numba.np.arrayobj import populate_array

from protoblend.aggregation.jit import define_intrinsic

# A panel holds one class of LANE_COUNT sites as int16 `[dimension / 2, LANE_COUNT, 2]`.
LANE_COUNT = 16
# A block of 6 rows by 4 panels fills 24 of the 32 AVX-512 registers; 6 by 1 fills 12 of AVX2's 16.
BLOCK_ROW_COUNT = 6
BLOCK_PANEL_COUNT = 4

_INT16, _INT32, _INT64 = ir.IntType(16), ir.IntType(32), ir.IntType(64)
_LANES_IR = ir.VectorType(ir.DoubleType(), LANE_COUNT)


class _LanesType(types.Type):  # type: ignore[misc]
    """LANE_COUNT float64 values. `+`, `-` and `*` work lane by lane, also with a scalar."""


_LANES = _LanesType("Lanes")
extending.register_model(_LanesType)(
    lambda manager, lanes: extending.models.PrimitiveModel(manager, lanes, _LANES_IR)
)


def _get_data(context: Any, builder: Any, array_type: Any, array: Any) -> Any:
    return context.make_array(array_type)(context, builder, array).data


def _get_pointer(builder: Any, data: Any, index: Any, value_type: Any) -> Any:
    return builder.bitcast(builder.gep(data, [index]), value_type.as_pointer())


def _shuffle(builder: Any, vector: Any, indices: list[int]) -> Any:
    return builder.shuffle_vector(vector, vector, ir.VectorType(_INT32, len(indices))(indices))


def _broadcast(builder: Any, scalar: Any, width: int) -> Any:
    vector = ir.VectorType(scalar.type, width)(ir.Undefined)
    return _shuffle(builder, builder.insert_element(vector, scalar, _INT32(0)), [0] * width)


@define_intrinsic
def view_row(typing_context: Any, address: Any, length: Any) -> Any:
    """Return the `length` float32 values at `address` as an array."""
    row_type = types.Array(types.float32, 1, "C", readonly=True)

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        row = context.make_array(row_type)(context, builder)
        data = builder.inttoptr(arguments[0], ir.FloatType().as_pointer())
        populate_array(row, data, [arguments[1]], [_INT64(4)], _INT64(4), meminfo=None)
        return row._getvalue()

    return row_type(types.int64, types.int64), generate


@define_intrinsic
def load_lanes(typing_context: Any, array: Any, index: Any) -> Any:
    """Return LANE_COUNT elements of a float64 or int32 `array`, starting at `index`."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        data = _get_data(context, builder, array, arguments[0])
        vector_type = ir.VectorType(context.get_value_type(array.dtype), LANE_COUNT)
        vector = builder.load(_get_pointer(builder, data, arguments[1], vector_type), align=4)
        return vector if array.dtype == types.float64 else builder.sitofp(vector, _LANES_IR)

    return _LANES(array, types.int64), generate


@define_intrinsic
def store_lanes(typing_context: Any, array: Any, index: Any, lanes: Any) -> Any:
    """Write `lanes` to a float64 `array`, starting at `index`."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        data = _get_data(context, builder, array, arguments[0])
        builder.store(arguments[2], _get_pointer(builder, data, arguments[1], _LANES_IR), align=8)

    return types.void(array, types.int64, _LANES), generate


def _register_operator(function: Callable[[Any, Any], Any], instruction: str) -> None:
    @define_intrinsic
    def apply_instruction(typing_context: Any, left: Any, right: Any) -> Any:
        def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            operands = [
                value if value.type == _LANES_IR else _broadcast(builder, value, LANE_COUNT)
                for value in arguments
            ]
            return getattr(builder, instruction)(*operands)

        return _LANES(left, right), generate

    def select_implementation(left, right):  # type: ignore[no-untyped-def]
        if _LANES in (left, right) and {left, right} <= {_LANES, types.float64}:
            return lambda left, right: apply_instruction(left, right)
        return None

    extending.overload(function)(select_implementation)


_register_operator(operator.add, "fadd")
_register_operator(operator.sub, "fsub")
_register_operator(operator.mul, "fmul")


def _multiply_pairs(builder: Any, left: Any, right: Any) -> Any:
    """Treat each int32 lane as two int16 values and return their dot product (x86 `pmaddwd`)."""
    width = left.type.count
    operands = [builder.bitcast(value, ir.VectorType(_INT16, 2 * width)) for value in (left, right)]
    name = {16: "llvm.x86.avx512.pmaddw.d.512", 8: "llvm.x86.avx2.pmadd.wd"}.get(width)
    if name is not None:
        function_type = ir.FunctionType(left.type, [value.type for value in operands])
        function = cgutils.get_or_insert_function(builder.module, function_type, name)
        return builder.call(function, operands)
    products = builder.mul(*(builder.sext(v, ir.VectorType(_INT32, 2 * width)) for v in operands))
    halves = [_shuffle(builder, products, list(range(start, 2 * width, 2))) for start in (0, 1)]
    return builder.add(*halves)


def _emit_product(
    builder: Any, rows: Any, panels: Any, output: Any, pair_count: Any, width: int, panel_count: int
) -> None:
    """Emit the product of BLOCK_ROW_COUNT rows and `panel_count` panels, summed in registers."""
    vector_type = ir.VectorType(_INT32, width)
    columns = range(0, panel_count * LANE_COUNT, width)
    sums = {
        (row, column): cgutils.alloca_once_value(builder, vector_type(None))
        for row in range(BLOCK_ROW_COUNT)
        for column in columns
    }
    with cgutils.for_range(builder, pair_count) as loop:

        def get_pair_index(row: int) -> Any:
            return builder.add(builder.mul(pair_count, _INT64(row)), loop.index)

        vectors = {}
        for column in columns:
            index = builder.mul(get_pair_index(column // LANE_COUNT), _INT64(LANE_COUNT))
            index = builder.add(index, _INT64(column % LANE_COUNT))
            vectors[column] = builder.load(
                _get_pointer(builder, panels, index, vector_type), align=4
            )
        for row in range(BLOCK_ROW_COUNT):
            pair = builder.load(builder.gep(rows, [get_pair_index(row)]))
            pairs = _broadcast(builder, pair, width)
            for column in columns:
                product = _multiply_pairs(builder, pairs, vectors[column])
                total = sums[row, column]
                builder.store(builder.add(builder.load(total), product), total)
    for (row, column), total in sums.items():
        index = _INT64(row * BLOCK_PANEL_COUNT * LANE_COUNT + column)
        builder.store(
            builder.load(total), _get_pointer(builder, output, index, vector_type), align=4
        )


@define_intrinsic
def multiply_block(typing_context: Any, rows: Any, panels: Any, output: Any) -> Any:
    """Write the dot products of the first BLOCK_ROW_COUNT `rows` with every site of `panels`.

    All are int32 arrays, and `rows` and `panels` hold two int16 values in each element:
    `rows[>= BLOCK_ROW_COUNT, pairs]`, `panels[<= BLOCK_PANEL_COUNT, pairs, LANE_COUNT]` and
    `output[BLOCK_ROW_COUNT, BLOCK_PANEL_COUNT * LANE_COUNT]`.
    """

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        features = context.codegen().magic_tuple()[2].split(",")
        width = 16 if "+avx512bw" in features else 8 if "+avx2" in features else 4
        row_data, panel_data, output_data = (
            _get_data(context, builder, array_type, array)
            for array_type, array in zip(signature.args, arguments, strict=True)
        )
        shape = context.make_array(panels)(context, builder, arguments[1]).shape
        panel_count, pair_count, _ = cgutils.unpack_tuple(builder, shape)
        start = _INT64(0)
        if width == LANE_COUNT:
            is_full = builder.icmp_signed("==", panel_count, _INT64(BLOCK_PANEL_COUNT))
            with builder.if_then(is_full):
                _emit_product(
                    builder, row_data, panel_data, output_data, pair_count, width, BLOCK_PANEL_COUNT
                )
            start = builder.select(is_full, panel_count, start)
        with cgutils.for_range(builder, panel_count, start=start) as loop:
            column = builder.mul(loop.index, _INT64(LANE_COUNT))
            panel = builder.gep(panel_data, [builder.mul(column, pair_count)])
            target = builder.gep(output_data, [column])
            _emit_product(builder, row_data, panel, target, pair_count, width, 1)

    return types.void(rows, panels, output), generate
