"""Measure the peak rate of each way to multiply quantized rows, on one core and from the cache.

    env -u OPENBLAS_CORETYPE python benchmarks/alternatives/integer_products.py

The alternative to the kernel's integer products is BLAS on integer-valued float32, which is also
exact. These rates are the arithmetic roofline in journal/kernel-speed.md.
"""

import time

import numba
import numpy as np
from threadpoolctl import threadpool_limits

from protoblend.aggregation.native.products import (
    BLOCK_PANEL_COUNT,
    BLOCK_ROW_COUNT,
    INT16_LAYOUT,
    LEVEL_OFFSETS,
    get_fastest_layout,
    multiply_block,
)
from protoblend.aggregation.native.simd import LANE_COUNT, allocate_aligned

DIMENSION = 256
ROW_COUNT = 192
COLUMN_COUNT = 1024
REPEAT_COUNT = 500


@numba.njit
def multiply_all(rows, biases, panels, output, layout):
    for panel in range(0, len(panels), BLOCK_PANEL_COUNT):
        for row in range(0, len(rows), BLOCK_ROW_COUNT):
            block = panels[panel : panel + BLOCK_PANEL_COUNT]
            multiply_block(rows[row:], biases[row:], block, output, layout)


def prepare_integer_product(left, right, layout):
    """Return a function that multiplies `left` by `right.T`, after checking its last block."""
    offset, has_bytes = LEVEL_OFFSETS[layout], layout != INT16_LAYOUT
    rows = left.astype(np.int8 if has_bytes else np.int16).view(np.int32)
    words = (right + offset).astype(np.uint8 if has_bytes else np.int16).view(np.int32)
    panels = allocate_aligned((COLUMN_COUNT // LANE_COUNT, words.shape[1], LANE_COUNT), np.int32)
    panels[:] = words.reshape(len(panels), LANE_COUNT, -1).transpose(0, 2, 1)
    biases = (-offset * left.sum(axis=1)).astype(np.int32)
    output = allocate_aligned((BLOCK_ROW_COUNT, BLOCK_PANEL_COUNT * LANE_COUNT), np.int32)
    multiply_all(rows, biases, panels, output, layout)
    np.testing.assert_array_equal(output, left[-len(output) :] @ right[-output.shape[1] :].T)
    return lambda: multiply_all(rows, biases, panels, output, layout)


def main():
    rng = np.random.default_rng(0)
    # These levels are narrow, so every layout can multiply them.
    left, right = (rng.integers(-15, 16, (size, DIMENSION)) for size in (ROW_COUNT, COLUMN_COUNT))
    float_left, float_right = left.astype(np.float32), right.astype(np.float32)
    products = {
        "float32 BLAS": lambda: float_left @ float_right.T,
        "int16": prepare_integer_product(left, right, INT16_LAYOUT),
    }
    if (layout := get_fastest_layout()) != INT16_LAYOUT:
        products["int8"] = prepare_integer_product(left, right, layout)
    seconds = {name: [] for name in products}
    with threadpool_limits(1):
        for _ in range(REPEAT_COUNT):
            for name, multiply in products.items():
                start_time = time.perf_counter()
                multiply()
                seconds[name].append(time.perf_counter() - start_time)
    for name, values in seconds.items():
        rates = ROW_COUNT * COLUMN_COUNT * DIMENSION / np.array(values) / 1e9
        print(f"{name}: median {np.median(rates):.0f}, best {rates.max():.0f} G multiply-adds/s")


if __name__ == "__main__":
    main()
