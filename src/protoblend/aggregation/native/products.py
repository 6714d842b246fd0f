"""The matrix product of quantized rows: exact integer sums, held in vector registers.

The layout of the levels depends on the CPU, and never changes a product:

| Layout | Levels in an int32 word | Needs |
|---|---|---|
| INT16_LAYOUT | Two | |
| BYTE_LAYOUT | Four | Levels that fit in int8, and AVX-512 VNNI |
| NARROW_LAYOUT | Four | Narrow levels, and AVX2 |
| AMX_LAYOUT | Four | Levels that fit in int8, and AMX: see `amx` |

Narrow levels are summed in the two int16 halves of a word. They are at most MAX_NARROW_LEVEL, and
those of each half of a row have a norm of at most MAX_HALF_NORM. So a half's sum fits in int16 by
the Cauchy-Schwarz inequality, and overflow of its partial sums does not matter.
"""

from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from protoblend.aggregation.native.jit import compile_kernel, define_intrinsic
from protoblend.aggregation.native.simd import (
    INT8,
    INT16,
    INT32,
    INT64,
    LANE_COUNT,
    emit_broadcast,
    emit_call,
    emit_data_pointer,
    emit_element_pointer,
    emit_shuffle,
    get_target_features,
)

# A block of 6 rows by 4 panels fills 24 of the 32 AVX-512 registers; 6 by 1 fills 12 of AVX2's 16.
BLOCK_ROW_COUNT = 6
BLOCK_PANEL_COUNT = 4
LEVEL_STEP = 2 * LANE_COUNT
INT16_LAYOUT, BYTE_LAYOUT, NARROW_LAYOUT, AMX_LAYOUT = range(4)
# `vpmaddubsw` saturates unless twice the product of an offset level and a level fits in int16.
MAX_NARROW_LEVEL = 90
MAX_HALF_NORM = 181
# By layout. The CPU multiplies unsigned by signed bytes, so a panel stores each level plus this.
LEVEL_OFFSETS = (0, 128, MAX_NARROW_LEVEL, 0)
_BYTE_FEATURES = {"+avx512bw", "+avx512vnni"}


def _emit_multiply_add(builder: Any, total: Any, panel: Any, row: Any, layout: int) -> Any:
    """Add to each lane of `total` the dot product of the levels in `panel`'s and `row`'s words."""
    if layout == BYTE_LAYOUT:
        return emit_call(builder, "llvm.x86.avx512.vpdpbusd.512", total.type, [total, panel, row])
    width = panel.type.count
    if layout == NARROW_LAYOUT:
        name = {16: "llvm.x86.avx512.pmaddubs.w.512", 8: "llvm.x86.avx2.pmadd.ub.sw"}[width]
        operands = [builder.bitcast(v, ir.VectorType(INT8, 4 * width)) for v in (panel, row)]
        return builder.add(total, emit_call(builder, name, total.type, operands))
    return builder.add(total, _emit_pair_products(builder, panel, row, panel.type))


def _emit_pair_products(builder: Any, first: Any, second: Any, vector_type: Any) -> Any:
    """Multiply two vectors as int16, and add the two products of each int32 lane."""
    width = vector_type.count
    operands = [
        builder.bitcast(value, ir.VectorType(INT16, 2 * width)) for value in (first, second)
    ]
    name = {16: "llvm.x86.avx512.pmaddw.d.512", 8: "llvm.x86.avx2.pmadd.wd"}.get(width)
    if name is not None:
        return emit_call(builder, name, vector_type, operands)
    products = builder.mul(*(builder.sext(v, ir.VectorType(INT32, 2 * width)) for v in operands))
    halves = [emit_shuffle(builder, products, list(range(start, 2 * width, 2))) for start in (0, 1)]
    return builder.add(*halves)


def _emit_product(
    builder: Any, data: list[Any], word_count: Any, width: int, panel_count: int, layout: int
) -> None:
    """Emit the product of BLOCK_ROW_COUNT rows and `panel_count` panels."""
    rows, biases, panels, output = data
    vector_type = ir.VectorType(INT32, width)
    columns = range(0, panel_count * LANE_COUNT, width)
    sums: dict[tuple[int, int], Any] = {}
    for row in range(BLOCK_ROW_COUNT):
        bias = emit_broadcast(builder, builder.load(builder.gep(biases, [INT64(row)])), width)
        if layout == NARROW_LAYOUT:
            bias = builder.bitcast(bias, ir.VectorType(INT16, 2 * width))
        sums |= {(row, column): cgutils.alloca_once_value(builder, bias) for column in columns}
    with cgutils.for_range(builder, word_count) as loop:

        def emit_word_index(row: int) -> Any:
            return builder.add(builder.mul(word_count, INT64(row)), loop.index)

        vectors = {}
        for column in columns:
            index = builder.mul(emit_word_index(column // LANE_COUNT), INT64(LANE_COUNT))
            index = builder.add(index, INT64(column % LANE_COUNT))
            pointer = emit_element_pointer(builder, panels, index, vector_type)
            vectors[column] = builder.load(pointer, align=4)
        for row in range(BLOCK_ROW_COUNT):
            word = builder.load(builder.gep(rows, [emit_word_index(row)]))
            words = emit_broadcast(builder, word, width)
            for column in columns:
                total = builder.load(sums[row, column])
                total = _emit_multiply_add(builder, total, vectors[column], words, layout)
                builder.store(total, sums[row, column])
    for (row, column), total in sums.items():
        index = INT64(row * BLOCK_PANEL_COUNT * LANE_COUNT + column)
        pointer = emit_element_pointer(builder, output, index, vector_type)
        value = builder.load(total)
        if layout == NARROW_LAYOUT:
            value = _emit_pair_products(builder, value, value.type([1] * 2 * width), vector_type)
        builder.store(value, pointer, align=4)


def _emit_block(builder: Any, data: list[Any], shape: Any, width: int, layout: int) -> None:
    """Emit one product for the whole block on AVX-512, and otherwise one for each panel."""
    rows, biases, panels, output = data
    panel_count, word_count, _ = cgutils.unpack_tuple(builder, shape)
    if width == LANE_COUNT:
        for count in range(1, BLOCK_PANEL_COUNT + 1):
            with builder.if_then(builder.icmp_signed("==", panel_count, INT64(count))):
                _emit_product(builder, data, word_count, width, count, layout)
        return
    with cgutils.for_range(builder, panel_count) as loop:
        column = builder.mul(loop.index, INT64(LANE_COUNT))
        panel = builder.gep(panels, [builder.mul(column, word_count)])
        panel_data = [rows, biases, panel, builder.gep(output, [column])]
        _emit_product(builder, panel_data, word_count, width, 1, layout)


@define_intrinsic
def multiply_block(
    typing_context: Any, rows: Any, biases: Any, panels: Any, output: Any, layout: Any
) -> Any:
    """Write `biases` plus the dot products of BLOCK_ROW_COUNT `rows` with each lane of `panels`.

    The int32 arrays are `rows[>= BLOCK_ROW_COUNT, words]`, `biases[>= BLOCK_ROW_COUNT]`,
    `panels[<= BLOCK_PANEL_COUNT, words, LANE_COUNT]` and
    `output[BLOCK_ROW_COUNT, BLOCK_PANEL_COUNT * LANE_COUNT]`.
    """

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        features, width = get_target_features(context), _get_vector_width(context)
        data = [
            emit_data_pointer(context, builder, array_type, array)
            for array_type, array in zip(signature.args[:4], arguments[:4], strict=True)
        ]
        shape = context.make_array(panels)(context, builder, arguments[2]).shape
        for layout in _choose_layouts(features):
            with builder.if_then(builder.icmp_signed("==", arguments[4], INT64(layout))):
                _emit_block(builder, data, shape, width, layout)

    return types.void(rows, biases, panels, output, types.int64), generate


@define_intrinsic
def multiply_levels(typing_context: Any, levels: Any, address: Any, is_wide: Any) -> Any:
    """Return the dot product of the int16 `levels` and the int8, or if `is_wide` int16, `address`.

    The length of `levels` is a multiple of LEVEL_STEP, and the product must fit in int32.
    """

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        row = context.make_array(levels)(context, builder, arguments[0])
        width = _get_vector_width(context)
        sum_type, level_type = ir.VectorType(INT32, width), ir.VectorType(INT16, 2 * width)
        total = cgutils.alloca_once_value(builder, sum_type(None))
        bounds = INT64(0), row.nitems, INT64(2 * width)
        with builder.if_else(arguments[2]) as branches:
            for branch, element in zip(branches, (INT16, INT8), strict=True):
                with branch, cgutils.for_range_slice(builder, *bounds) as (index, _):
                    other = builder.inttoptr(arguments[1], element.as_pointer())
                    other_type = ir.VectorType(element, 2 * width)
                    pointers = (
                        emit_element_pointer(builder, row.data, index, level_type),
                        emit_element_pointer(builder, other, index, other_type),
                    )
                    factors = [builder.sext(builder.load(p, align=1), level_type) for p in pointers]
                    products = _emit_pair_products(builder, factors[0], factors[1], sum_type)
                    builder.store(builder.add(builder.load(total), products), total)
        return emit_call(
            builder, f"llvm.vector.reduce.add.v{width}i32", INT32, [builder.load(total)]
        )

    return types.int32(levels, types.int64, types.boolean), generate


def _get_vector_width(context: Any) -> int:
    """Return the number of int32 lanes in the CPU's vectors."""
    features = get_target_features(context)
    return 16 if "+avx512bw" in features else 8 if "+avx2" in features else 4


def _choose_layouts(features: set[str]) -> list[int]:
    """Return the layouts that a CPU uses, ending with the fastest."""
    if features >= _BYTE_FEATURES:
        return [INT16_LAYOUT, BYTE_LAYOUT]
    return [INT16_LAYOUT, NARROW_LAYOUT] if "+avx2" in features else [INT16_LAYOUT]


@define_intrinsic
def _get_target_layout(typing_context: Any) -> Any:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return INT64(_choose_layouts(get_target_features(context))[-1])

    return types.int64(), generate


@compile_kernel
def get_fastest_layout() -> int:
    """Return the only layout besides INT16_LAYOUT with which `multiply_block` may be called."""
    return int(_get_target_layout())
