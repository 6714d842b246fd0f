"""Vector operations that Numba's auto-vectorizer does not produce.

Each is exact integer arithmetic or one IEEE operation per lane, so the instruction set changes
the speed and never the result. Arrays must be C-contiguous; indices are flat and unchecked.
"""

import ctypes
import math
import operator
from collections.abc import Callable
from typing import Any

import numpy as np
from llvmlite import ir
from numba import extending, types
from numba.core import cgutils
from numba.np.arrayobj import populate_array
from numpy.typing import DTypeLike, NDArray

from protoblend.aggregation.native.jit import compile_inline, compile_subroutine, define_intrinsic

LANE_COUNT = 16
RANK_STEP = 2 * LANE_COUNT
_CACHE_LINE_SIZE_BYTES = 64

INT8, INT16, INT32, INT64 = map(ir.IntType, (8, 16, 32, 64))
FLOAT32 = ir.FloatType()
_LANES_IR = ir.VectorType(ir.DoubleType(), LANE_COUNT)


class _LanesType(types.Type):  # type: ignore[misc]
    """LANE_COUNT float64 values. `+`, `-`, `*` and `/` work lane by lane, also with a scalar."""


_LANES = _LanesType("Lanes")
extending.register_model(_LanesType)(
    lambda manager, lanes: extending.models.PrimitiveModel(manager, lanes, _LANES_IR)
)


def allocate_aligned(shape: tuple[int, ...], dtype: DTypeLike) -> NDArray[Any]:
    """Return an uninitialized array that starts on a cache line, so vector loads do not split.

    A kernel may read one cache line past its end.
    """
    size_bytes = np.dtype(dtype).itemsize * math.prod(shape)
    buffer = np.empty(size_bytes + 2 * _CACHE_LINE_SIZE_BYTES, np.uint8)
    start = -ctypes.addressof(ctypes.c_char.from_buffer(buffer.data)) % _CACHE_LINE_SIZE_BYTES
    return np.ndarray(shape, dtype, buffer.data, start)


def get_target_features(context: Any) -> set[str]:
    return set(context.codegen().magic_tuple()[2].split(","))


def emit_data_pointer(context: Any, builder: Any, array_type: Any, array: Any) -> Any:
    return context.make_array(array_type)(context, builder, array).data


def emit_element_pointer(builder: Any, data: Any, index: Any, value_type: Any) -> Any:
    return builder.bitcast(builder.gep(data, [index]), value_type.as_pointer())


def emit_call(builder: Any, name: str, result_type: Any, operands: list[Any]) -> Any:
    function_type = ir.FunctionType(result_type, [value.type for value in operands])
    function = cgutils.get_or_insert_function(builder.module, function_type, name)
    return builder.call(function, operands)


def emit_shuffle(builder: Any, vector: Any, indices: list[int]) -> Any:
    return builder.shuffle_vector(vector, vector, ir.VectorType(INT32, len(indices))(indices))


def emit_broadcast(builder: Any, scalar: Any, width: int) -> Any:
    vector = ir.VectorType(scalar.type, width)(ir.Undefined)
    return emit_shuffle(builder, builder.insert_element(vector, scalar, INT32(0)), [0] * width)


def emit_sum(builder: Any, vector: Any) -> Any:
    """Add the upper half of `vector` to the lower half until one element is left."""
    while (half := vector.type.count // 2) > 0:
        parts = [list(range(start, start + half)) for start in (0, half)]
        vector = builder.fadd(*(emit_shuffle(builder, vector, part) for part in parts))
    return builder.extract_element(vector, INT32(0))


@define_intrinsic
def view_row(typing_context: Any, address: Any, length: Any) -> Any:
    """Return the `length` float32 values at `address` as an array."""
    row_type = types.Array(types.float32, 1, "C", readonly=True)

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        row = context.make_array(row_type)(context, builder)
        data = builder.inttoptr(arguments[0], FLOAT32.as_pointer())
        populate_array(row, data, [arguments[1]], [INT64(4)], INT64(4), meminfo=None)
        return row._getvalue()

    return row_type(types.int64, types.int64), generate


@compile_inline
def get_address(array: NDArray[Any]) -> int:
    return int(np.int64(array.ctypes.data))


@define_intrinsic
def copy_bytes(typing_context: Any, target: Any, source: Any, size_bytes: Any) -> Any:
    """Copy `size_bytes` between the addresses `source` and `target`, which must not overlap."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pointers = [builder.inttoptr(address, INT8.as_pointer()) for address in arguments[:2]]
        cgutils.raw_memcpy(builder, *pointers, arguments[2], 1)

    return types.void(types.int64, types.int64, types.int64), generate


@define_intrinsic
def prefetch_line(typing_context: Any, address: Any) -> Any:
    """Start loading the cache line at `address` into the L2 cache. Any address is allowed."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        pointer = builder.inttoptr(arguments[0], ir.IntType(8).as_pointer())
        # The operands mean: for reading, L2 locality, data cache.
        operands = [pointer, INT32(0), INT32(2), INT32(1)]
        emit_call(builder, "llvm.prefetch.p0", ir.VoidType(), operands)

    return types.void(types.int64), generate


@compile_subroutine
def prefetch_row(address: int, dimension: int) -> None:
    """Start loading the `dimension` float32 values at `address`, unless it is 0."""
    if address != 0:
        for offset in range(0, 4 * dimension, _CACHE_LINE_SIZE_BYTES):
            prefetch_line(address + offset)


@define_intrinsic
def fill_lanes(typing_context: Any, value: Any) -> Any:
    """Return LANE_COUNT copies of the float64 `value`."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return emit_broadcast(builder, arguments[0], LANE_COUNT)

    return _LANES(types.float64), generate


@define_intrinsic
def load_lanes(typing_context: Any, array: Any, index: Any) -> Any:
    """Return LANE_COUNT elements of a float or int32 `array`, starting at `index`."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        vector = _load_vector(context, builder, array, arguments[0], arguments[1])
        convert = builder.sitofp if array.dtype == types.int32 else builder.fpext
        return convert(vector, _LANES_IR)

    return _LANES(array, types.int64), generate


@define_intrinsic
def store_lanes(typing_context: Any, array: Any, index: Any, lanes: Any) -> Any:
    """Write `lanes` to a float64 or float32 `array`, starting at `index`."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        data = emit_data_pointer(context, builder, array, arguments[0])
        vector_type = ir.VectorType(context.get_value_type(array.dtype), LANE_COUNT)
        pointer = emit_element_pointer(builder, data, arguments[1], vector_type)
        builder.store(builder.fptrunc(arguments[2], vector_type), pointer, align=4)

    return types.void(array, types.int64, _LANES), generate


@define_intrinsic
def store_keys(
    typing_context: Any, keys: Any, index: Any, values: Any, weights: Any, labels: Any, rule: Any
) -> Any:
    """Write LANE_COUNT int64 `keys` from `index`: each of `values`, with a label in its low bits.

    `rule` has the mask of those bits, a label to omit, the key for that label or a weight of 0, and
    a bound. A negative value counts as 0. Returns a bit for each key below the bound.
    """

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        mask, omitted_label, default, bound = (
            emit_broadcast(builder, value, LANE_COUNT)
            for value in cgutils.unpack_tuple(builder, arguments[5])
        )
        is_positive, has_weight = (
            builder.fcmp_ordered(">", v, _LANES_IR(None)) for v in arguments[2:4]
        )
        bits = builder.select(
            is_positive, builder.bitcast(arguments[2], mask.type), mask.type(None)
        )
        low_bits = _load_vector(context, builder, labels, arguments[4], arguments[1])
        is_kept = builder.and_(has_weight, builder.icmp_signed("!=", low_bits, omitted_label))
        vector = builder.select(
            is_kept, builder.or_(builder.and_(bits, builder.not_(mask)), low_bits), default
        )
        data = emit_data_pointer(context, builder, keys, arguments[0])
        builder.store(vector, emit_element_pointer(builder, data, arguments[1], mask.type), align=4)
        return builder.zext(builder.bitcast(builder.icmp_signed("<", vector, bound), INT16), INT64)

    return types.int64(
        keys, types.int64, _LANES, _LANES, labels, types.UniTuple(types.int64, 4)
    ), generate


@define_intrinsic
def sum_lanes(typing_context: Any, lanes: Any) -> Any:
    """Return the sum of `lanes`."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return emit_sum(builder, arguments[0])

    return types.float64(_LANES), generate


@define_intrinsic
def are_lanes_equal(typing_context: Any, lanes: Any, value: Any) -> Any:
    """Return whether each of `lanes` equals the float64 `value`."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        values = emit_broadcast(builder, arguments[1], LANE_COUNT)
        flags = builder.bitcast(builder.fcmp_ordered("==", arguments[0], values), INT16)
        return builder.icmp_signed("==", flags, INT16(-1))

    return types.boolean(_LANES, types.float64), generate


def _load_vector(context: Any, builder: Any, array_type: Any, array: Any, index: Any) -> Any:
    data = emit_data_pointer(context, builder, array_type, array)
    vector_type = ir.VectorType(context.get_value_type(array_type.dtype), LANE_COUNT)
    return builder.load(emit_element_pointer(builder, data, index, vector_type), align=4)


@define_intrinsic
def match_range(typing_context: Any, array: Any, index: Any, lower: Any, upper: Any) -> Any:
    """Return a bit for each of LANE_COUNT int64 elements: `lower < element <= upper`."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        vector = _load_vector(context, builder, array, arguments[0], arguments[1])
        flags = [
            builder.icmp_signed(comparison, vector, emit_broadcast(builder, bound, LANE_COUNT))
            for comparison, bound in zip((">", "<="), arguments[2:], strict=True)
        ]
        return builder.zext(builder.bitcast(builder.and_(*flags), INT16), INT64)

    return types.int64(array, types.int64, types.int64, types.int64), generate


@define_intrinsic
def match_bits(typing_context: Any, array: Any, index: Any, bits: Any) -> Any:
    """Return a bit for each of LANE_COUNT int32 elements: `element & bits != 0`."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        vector = _load_vector(context, builder, array, arguments[0], arguments[1])
        common_bits = builder.and_(vector, emit_broadcast(builder, arguments[2], LANE_COUNT))
        flags = builder.icmp_signed("!=", common_bits, vector.type(None))
        return builder.zext(builder.bitcast(flags, INT16), INT64)

    return types.int64(array, types.int64, types.int32), generate


@define_intrinsic
def rank_lanes(typing_context: Any, array: Any, index: Any, ranks: Any) -> Any:
    """Set RANK_STEP `ranks` from `index` to the count of smaller elements of the int32 `array`."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        values, output = (context.make_array(array)(context, builder, arguments[i]) for i in (0, 2))
        vector_type = ir.VectorType(INT32, RANK_STEP)
        pointer = emit_element_pointer(builder, values.data, arguments[1], vector_type)
        vector = builder.load(pointer, align=4)
        counts = cgutils.alloca_once_value(builder, vector_type(None))
        with cgutils.for_range(builder, values.nitems) as loop:
            other = builder.load(builder.gep(values.data, [loop.index]))
            flags = builder.icmp_signed("<", emit_broadcast(builder, other, RANK_STEP), vector)
            builder.store(
                builder.sub(builder.load(counts), builder.sext(flags, vector_type)), counts
            )
        pointer = emit_element_pointer(builder, output.data, arguments[1], vector_type)
        builder.store(builder.load(counts), pointer, align=4)

    return types.void(array, types.int64, ranks), generate


@define_intrinsic
def find_lane_minimums(
    typing_context: Any, keys: Any, masks: Any, bits: Any, lower: Any, minimums: Any
) -> Any:
    """Lower LANE_COUNT int64 `minimums` to the `keys` of their lanes that exceed `lower`.

    Only a key whose int32 element of `masks` has one of `bits` counts.
    """

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        count = context.make_array(keys)(context, builder, arguments[0]).nitems
        vector = _load_vector(context, builder, minimums, arguments[4], INT64(0))
        result = cgutils.alloca_once_value(builder, vector)
        bit_lanes, bounds = (emit_broadcast(builder, v, LANE_COUNT) for v in arguments[2:4])
        with cgutils.for_range_slice(builder, INT64(0), count, INT64(LANE_COUNT)) as (index, _):
            vector = _load_vector(context, builder, keys, arguments[0], index)
            mask = builder.and_(
                _load_vector(context, builder, masks, arguments[1], index), bit_lanes
            )
            flags = builder.icmp_signed("!=", mask, mask.type(None))
            flags = builder.and_(flags, builder.icmp_signed(">", vector, bounds))
            flags = builder.and_(flags, builder.icmp_signed("<", vector, builder.load(result)))
            builder.store(builder.select(flags, vector, builder.load(result)), result)
        data = emit_data_pointer(context, builder, minimums, arguments[4])
        builder.store(builder.load(result), builder.bitcast(data, result.type), align=4)

    return types.void(keys, masks, types.int32, types.int64, minimums), generate


@define_intrinsic
def multiply_rows(typing_context: Any, first: Any, second: Any) -> Any:
    """Return the dot product of two float32 rows, whose length is a multiple of LANE_COUNT."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        rows = [context.make_array(first)(context, builder, row) for row in arguments]
        vector_type = ir.VectorType(FLOAT32, LANE_COUNT)
        total = cgutils.alloca_once_value(builder, vector_type(None))
        bounds = INT64(0), rows[0].nitems, INT64(LANE_COUNT)
        with cgutils.for_range_slice(builder, *bounds) as (column, _):
            pointers = [
                emit_element_pointer(builder, row.data, column, vector_type) for row in rows
            ]
            terms = builder.fmul(*(builder.load(pointer, align=4) for pointer in pointers))
            builder.store(builder.fadd(builder.load(total), terms), total)
        return emit_sum(builder, builder.load(total))

    return types.float32(first, first), generate


@define_intrinsic
def transpose_words(typing_context: Any, addresses: Any, addend: Any, output: Any) -> Any:
    """Set `output[word, lane]` from the row at `addresses[lane]`, plus `addend` in each byte."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        address_data = emit_data_pointer(context, builder, addresses, arguments[0])
        rows = [
            builder.inttoptr(
                builder.load(builder.gep(address_data, [INT64(lane)])), INT32.as_pointer()
            )
            for lane in range(LANE_COUNT)
        ]
        target = context.make_array(output)(context, builder, arguments[2])
        word_count, start = cgutils.unpack_tuple(builder, target.shape)[0], INT64(0)
        addends = emit_broadcast(builder, builder.trunc(arguments[1], INT8), 4 * LANE_COUNT)
        for width in 4, 1:
            stop, vector_type = builder.and_(word_count, INT64(-width)), ir.VectorType(INT32, width)
            with cgutils.for_range_slice(builder, start, stop, INT64(width)) as (word, _):
                pointers = [emit_element_pointer(builder, row, word, vector_type) for row in rows]
                block = _emit_concatenation(builder, [builder.load(p, align=4) for p in pointers])
                for offset in range(width):
                    lanes = emit_shuffle(builder, block, [*range(offset, block.type.count, width)])
                    index = builder.mul(builder.add(word, INT64(offset)), INT64(LANE_COUNT))
                    pointer = emit_element_pointer(builder, target.data, index, addends.type)
                    lanes = builder.add(builder.bitcast(lanes, addends.type), addends)
                    builder.store(lanes, pointer, align=4)
            start = stop

    return types.void(addresses, types.int64, output), generate


def _emit_concatenation(builder: Any, vectors: list[Any]) -> Any:
    while len(vectors) > 1:
        size = 2 * vectors[0].type.count
        indices = ir.VectorType(INT32, size)(list(range(size)))
        pairs = zip(vectors[::2], vectors[1::2], strict=True)
        vectors = [builder.shuffle_vector(first, second, indices) for first, second in pairs]
    return vectors[0]


@define_intrinsic
def count_trailing_zeros(typing_context: Any, value: Any) -> Any:
    """Return the index of the lowest set bit of the int64 `value`."""

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return builder.cttz(arguments[0], ir.IntType(1)(0))

    return types.int64(types.int64), generate


def _register_operator(function: Callable[[Any, Any], Any], instruction: str) -> None:
    @define_intrinsic
    def apply_instruction(typing_context: Any, left: Any, right: Any) -> Any:
        def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
            operands = [
                value if value.type == _LANES_IR else emit_broadcast(builder, value, LANE_COUNT)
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
_register_operator(operator.truediv, "fdiv")
