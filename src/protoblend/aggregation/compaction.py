"""Encodes the rows of a blend in one byte for each value. See `Blend.compact_prototypes`."""

import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation.arithmetic import Floats, Rows
from protoblend.aggregation.native.jit import compile_inline, compile_subroutine
from protoblend.aggregation.native.simd import copy_bytes, get_address, prefetch_row
from protoblend.protocol.blends import COMPACT_HEADER_ROW_COUNT
from protoblend.protocol.limits import CLASS_COUNT

Levels = NDArray[np.uint8]

_MAX_LEVEL = 255
# Fewer rows are smaller as float32.
MIN_COMPACT_ROW_COUNT = 3
# One huge class would leave the others indistinguishable. So a blend stays float32 unless at least
# half of its adjacent classes differ by this many levels on average.
_MIN_LEVEL_DIFFERENCE = 2
# From algorithm version 4, the distance between any two classes is also at least the norm of the
# steps, and this multiple of the largest step.
_MIN_STEPS_BETWEEN_CLASSES = 8.0
# No step exceeds this multiple of a class's norm either, which protects a sole correct class.
_MAX_STEP_TO_NORM_RATIO = 16.0


@compile_subroutine
def write_compact_rows(
    rows: Rows, checks_steps: bool, factors: Floats, bounds: Rows, output: Levels
) -> bool:
    """Write the compact form of `rows` to the start of `output`, or return False if it is unsafe.

    `factors` and `bounds` are scratch space for one and two rows.
    """
    levels = output[COMPACT_HEADER_ROW_COUNT * rows.shape[1] :]
    is_compact = _compact_rows(rows, factors, bounds, levels)
    copy_bytes(get_address(output), get_address(bounds), bounds.nbytes)
    return is_compact and (not checks_steps or _are_steps_safe(rows, bounds[0], bounds[1]))


@compile_subroutine
def _compact_rows(rows: Rows, factors: Floats, bounds: Rows, levels: Levels) -> bool:
    """Write `bounds` and the flat `levels`. Return whether the levels resolve the classes."""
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
        values, row_levels = rows[row], levels[row * len(factors) :]
        previous_levels = levels[max(row - 1, 0) * len(factors) :]
        # The next site's rows follow these, and a tile's rows exceed the L2 cache.
        prefetch_row(get_address(values) + CLASS_COUNT * values.nbytes, len(values))
        for index in range(len(values)):
            level = np.int32((np.float64(values[index]) - minimums[index]) * factors[index] + 0.5)
            row_levels[index] = min(level, np.int32(_MAX_LEVEL))
        difference = np.int32(0)
        for index in range(len(values)):
            pair = row_levels[index], previous_levels[index]
            difference = np.int32(difference + np.uint8(max(pair) - min(pair)))
        resolved_count += row > 0 and int(difference) >= _MIN_LEVEL_DIFFERENCE * varying_count
    return 2 * resolved_count >= len(rows) - 1


@compile_subroutine
def _are_steps_safe(rows: Rows, minimums: Rows, steps: Rows) -> bool:
    """Return whether every level decodes in float32, and `steps` are small for all `rows`."""
    squared_norm = max_step = 0.0
    for index in range(len(steps)):
        if not np.isfinite(minimums[index] + np.float32(_MAX_LEVEL) * steps[index]):
            return False
        step = float(np.float64(steps[index]))
        squared_norm, max_step = squared_norm + step * step, max(max_step, step)
    min_distance = _MIN_STEPS_BETWEEN_CLASSES * max_step
    min_square, min_norm = (
        max(squared_norm, min_distance * min_distance),
        max_step / _MAX_STEP_TO_NORM_RATIO,
    )
    for row in range(len(rows)):
        if 0 < _sum_squares(rows[row], rows[row], 0.0, min_norm * min_norm) < min_norm * min_norm:
            return False
        for other in range(row):
            if _sum_squares(rows[row], rows[other], 1.0, min_square) < min_square:
                return False
    return True


@compile_inline
def _sum_squares(row: Rows, other_row: Rows, factor: float, limit: float) -> float:
    """Return the squared norm of `row - factor * other_row`, or a part that reaches `limit`."""
    total = 0.0
    for index in range(len(row)):
        difference = row[index] - factor * other_row[index]
        total += difference * difference
        if total >= limit:
            break
    return total
