"""The matrix product of AMX_LAYOUT, on the matrix unit of Intel CPUs. See `products`.

A register holds AMX_BLOCK_SIZE rows of as many words, which is also a part of one panel.
"""

import ctypes
import functools
import sys
from typing import Any

from llvmlite import ir
from numba import types
from numba.core import cgutils

from protoblend.aggregation.native.jit import compile_kernel, define_intrinsic
from protoblend.aggregation.native.products import BLOCK_PANEL_COUNT
from protoblend.aggregation.native.simd import (
    INT8,
    INT64,
    LANE_COUNT,
    emit_call,
    get_target_features,
)

AMX_BLOCK_SIZE = 16
_FEATURES = {"+amx-tile", "+amx-int8"}
_WORD_SIZE_BYTES = 4
_REGISTER_ROW_SIZE_BYTES = AMX_BLOCK_SIZE * _WORD_SIZE_BYTES
# Registers 0 to 3 hold the sums.
_ROWS_REGISTER, _PANEL_REGISTERS = 4, (5, 6, 7, 5)
# Palette 1, and the row size and row count of each of the 8 registers.
_CONFIGURATION = (
    b"\x01".ljust(16, b"\0")
    + (_REGISTER_ROW_SIZE_BYTES.to_bytes(2, "little") * 8).ljust(32, b"\0")
    + bytes([AMX_BLOCK_SIZE] * 8).ljust(16, b"\0")
)
# Linux: arch_prctl(ARCH_REQ_XCOMP_PERM, XFEATURE_XTILEDATA).
_ENABLE_SYSCALL = 158, 0x1023, 18


@functools.cache
def enable_amx() -> bool:
    """Return whether this process may call `multiply_amx`. Linux enables the unit on request."""
    if sys.platform != "linux" or not _is_amx_compiled():
        return False
    return bool(ctypes.CDLL(None).syscall(*map(ctypes.c_long, _ENABLE_SYSCALL)) == 0)


@define_intrinsic
def _has_amx_features(typing_context: Any) -> Any:
    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> Any:
        return ir.IntType(1)(get_target_features(context) >= _FEATURES)

    return types.boolean(), generate


@compile_kernel
def _is_amx_compiled() -> bool:
    return bool(_has_amx_features())


@define_intrinsic
def multiply_amx(typing_context: Any, rows: Any, panels: Any, output: Any) -> Any:
    """Like `multiply_block` without biases, for any number of `rows`.

    The word count is a multiple of AMX_BLOCK_SIZE. The row count is rounded up to one, so `rows`
    and `output` must be followed by that many more.
    """

    def generate(context: Any, builder: Any, signature: Any, arguments: Any) -> None:
        if not get_target_features(context) >= _FEATURES:
            return
        arrays = [
            context.make_array(array_type)(context, builder, array)
            for array_type, array in zip(signature.args, arguments, strict=True)
        ]
        configuration = context.insert_const_bytes(builder.module, _CONFIGURATION)
        _emit_instruction(builder, "ldtilecfg", configuration)
        panel_count = builder.extract_value(arrays[1].shape, 0)
        for count in range(1, BLOCK_PANEL_COUNT + 1):
            with builder.if_then(builder.icmp_signed("==", panel_count, INT64(count))):
                _emit_product(builder, arrays, count)
        # A context switch then need not save the registers.
        _emit_instruction(builder, "tilerelease")

    return types.void(rows, panels, output), generate


def _emit_product(builder: Any, arrays: list[Any], panel_count: int) -> None:
    rows, panels, output = arrays
    row_count, word_count = cgutils.unpack_tuple(builder, rows.shape)
    row_stride, output_stride = (builder.extract_value(a.strides, 0) for a in (rows, output))
    step, panel_stride = INT64(AMX_BLOCK_SIZE), INT64(LANE_COUNT * _WORD_SIZE_BYTES)
    with cgutils.for_range_slice(builder, INT64(0), row_count, step) as (row, _):
        for panel in range(panel_count):
            _emit_instruction(builder, "tilezero", panel)
        with cgutils.for_range_slice(builder, INT64(0), word_count, step) as (word, _):
            pointer = _emit_pointer(builder, rows, row, word)
            _emit_instruction(builder, "tileloadd64", _ROWS_REGISTER, pointer, row_stride)
            for panel, register in enumerate(_PANEL_REGISTERS[:panel_count]):
                pointer = _emit_pointer(builder, panels, INT64(panel), word)
                _emit_instruction(builder, "tileloadd64", register, pointer, panel_stride)
                _emit_instruction(builder, "tdpbssd", panel, _ROWS_REGISTER, register)
        for panel in range(panel_count):
            pointer = _emit_pointer(builder, output, row, INT64(panel * LANE_COUNT))
            _emit_instruction(builder, "tilestored64", panel, pointer, output_stride)


def _emit_pointer(builder: Any, array: Any, *indices: Any) -> Any:
    pointer = builder.bitcast(array.data, INT8.as_pointer())
    for index, stride in zip(indices, cgutils.unpack_tuple(builder, array.strides), strict=False):
        pointer = builder.gep(pointer, [builder.mul(index, stride)])
    return pointer


def _emit_instruction(builder: Any, name: str, *operands: Any) -> None:
    """An `int` among the `operands` is the number of a register."""
    values = [INT8(value) if isinstance(value, int) else value for value in operands]
    emit_call(builder, f"llvm.x86.{name}", ir.VoidType(), values)
