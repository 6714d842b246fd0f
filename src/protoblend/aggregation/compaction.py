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
    bounds = np.empty((site_count, 2, dimension), np.float32)
    levels, row_counts = np.empty(tile.rows.shape, np.uint8), np.array(is_requested, np.int64)
    _compact_tile(tile, np.empty(dimension), bounds, levels, row_counts)
    # A memoryview copies without releasing the GIL, which is slow to get back on a busy node.
    bound_bytes, level_bytes = bounds.data.cast("B"), levels.data.cast("B")
    header_size, stride = COMPACT_HEADER_ROW_COUNT * dimension, CLASS_COUNT * dimension

    def join_parts(site: int, row_count: int) -> bytes:
        header = bound_bytes[site * header_size : (site + 1) * header_size]
        return b"".join(
            [header, level_bytes[site * stride : site * stride + row_count * dimension]]
        )

    return [join_parts(*item) if item[1] else b"" for item in enumerate(row_counts.tolist())]


@compile_kernel
def _compact_tile(
    tile: TileBlends, factors: Floats, bounds: Rows, levels: Levels, row_counts: Integers
) -> None:
    """Encode the sites whose `row_counts` is 1, and set it to the number of encoded rows."""
    for site in range(len(row_counts)):
        count = 0
        for support in tile.support[site]:
            count += row_counts[site] * (support > 0)
        is_compact = count >= _MIN_ROW_COUNT and _compact_rows(
            tile.rows[site, :count], factors, bounds[site], levels[site]
        )
        row_counts[site] = count if is_compact else 0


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
