"""Encodes the rows of a blend in one byte for each value. See `Blend.compact_prototypes`."""

import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation.arithmetic import Floats, Integers, Rows
from protoblend.aggregation.native.jit import compile_kernel, compile_subroutine
from protoblend.aggregation.sites import TileBlends
from protoblend.protocol.blends import COMPACT_HEADER_ROW_COUNT
from protoblend.protocol.limits import CLASS_COUNT

Levels = NDArray[np.uint8]

_MAX_LEVEL = 255
# Fewer rows are smaller as float32.
_MIN_ROW_COUNT = 3
# One huge class would leave the others indistinguishable. So a blend stays float32 unless at least
# half of its adjacent classes differ by this many levels on average.
_MIN_LEVEL_DIFFERENCE = 2


def compact_blends(tile: TileBlends, is_requested: list[bool]) -> list[bytes]:
    """Return the compact rows of each site of `tile`, or no bytes if it keeps float32."""
    if not any(is_requested):
        return [b""] * len(is_requested)
    site_count, _, dimension = tile.rows.shape
    stride = (COMPACT_HEADER_ROW_COUNT + CLASS_COUNT) * dimension
    output = np.empty((site_count, COMPACT_HEADER_ROW_COUNT + CLASS_COUNT, dimension), np.uint8)
    bounds, row_counts = np.empty((2, dimension), np.float32), np.array(is_requested, np.int64)
    header = bounds.view(np.uint8).reshape(COMPACT_HEADER_ROW_COUNT, dimension)
    _compact_tile(tile, np.empty(dimension), bounds, header, output, row_counts)
    # A memoryview copies without releasing the GIL, which is slow to get back on a busy node.
    data = output.data.cast("B")
    return [
        data[start : start + row_count * dimension].tobytes()
        for start, row_count in zip(range(0, len(data), stride), row_counts.tolist(), strict=True)
    ]


@compile_kernel
def _compact_tile(
    tile: TileBlends,
    factors: Floats,
    bounds: Rows,
    header: Levels,
    output: Levels,
    row_counts: Integers,
) -> None:
    """Encode the sites whose `row_counts` is 1, and set it to the number of `output` rows.

    `header` is a view of the bytes of `bounds`.
    """
    for site in range(len(row_counts)):
        count = 0
        for support in tile.support[site]:
            count += row_counts[site] * (support > 0)
        is_compact = count >= _MIN_ROW_COUNT and _compact_rows(
            tile.rows[site, :count], factors, bounds, output[site, COMPACT_HEADER_ROW_COUNT:]
        )
        row_counts[site] = COMPACT_HEADER_ROW_COUNT + count if is_compact else 0
        for row in range(COMPACT_HEADER_ROW_COUNT * is_compact):
            source, target = header[row], output[site, row]
            for index in range(len(target)):
                target[index] = source[index]


@compile_subroutine
def _compact_rows(rows: Rows, factors: Floats, bounds: Rows, levels: Levels) -> bool:
    """Write `bounds` and `levels`. Return whether the levels resolve the classes."""
    minimums, maximums = bounds[0], bounds[1]
    minimums[:], maximums[:] = np.inf, -np.inf
    for row in range(len(rows)):
        values = rows[row]
        for index in range(len(values)):
            value = values[index]
            minimums[index] = value if value < minimums[index] else minimums[index]
            maximums[index] = value if value > maximums[index] else maximums[index]
    varying_count = 0
    for index in range(len(factors)):
        step = np.float32((np.float64(maximums[index]) - minimums[index]) / _MAX_LEVEL)
        varying_count += maximums[index] > minimums[index]
        bounds[1, index], factors[index] = step, 1.0 / step if step > 0 else 0.0
    resolved_count = 0
    for row in range(len(rows)):
        values, row_levels, previous_levels = rows[row], levels[row], levels[max(row - 1, 0)]
        for index in range(len(values)):
            level = np.int32((np.float64(values[index]) - minimums[index]) * factors[index] + 0.5)
            row_levels[index] = min(level, np.int32(_MAX_LEVEL))
        difference = np.int32(0)
        for index in range(len(values)):
            pair = row_levels[index], previous_levels[index]
            difference = np.int32(difference + np.uint8(max(pair) - min(pair)))
        resolved_count += row > 0 and int(difference) >= _MIN_LEVEL_DIFFERENCE * varying_count
    return 2 * resolved_count >= len(rows) - 1
