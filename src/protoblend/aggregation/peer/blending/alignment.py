"""Removes the peers' own offsets from a blend.

Each class has other holders, so their offsets would leak into the differences between classes.
With weights W, peer j's offset is o_j = sum_c s_jc (p_jc - b_c), for class shares s_j that sum to
1, and the blend is b_c = sum_j W_jc (p_jc - alignment * o_j). That is a linear system in b, which
needs only each peer's summary: its mean row sum_c s_jc p_jc and its shares.
"""

from typing import NamedTuple

import numpy as np

from protoblend.aggregation.arithmetic import (
    Floats,
    Integers,
    Rows,
    compute_lower_median,
    get_magnitude_bits,
)
from protoblend.aggregation.matrices import (
    CLASS_COLUMN_COUNT,
    CLASS_STEP,
    invert_matrix,
    pad_to_lanes,
)
from protoblend.aggregation.native.averaging import define_row_sums, sum_rows
from protoblend.aggregation.native.jit import compile_kernel, compile_subroutine, map_ranges
from protoblend.aggregation.native.simd import (
    LANE_COUNT,
    allocate_aligned,
    fill_lanes,
    get_address,
    load_lanes,
    prefetch_row,
    store_lanes,
    view_row,
)
from protoblend.aggregation.quantization import Quantizer
from protoblend.aggregation.sites import CLASS_BITS, SiteTable
from protoblend.protocol.limits import CLASS_COUNT

# An offset reaches every class, so it leaves out a row whose magnitude exceeds this multiple of
# both the site's smallest and the fleet's typical one.
_MAX_MAGNITUDE_RATIO = 4.0
_MIN_SITES_PER_THREAD = 256
_sum_class_rows = define_row_sums(CLASS_STEP)


class Alignment(NamedTuple):
    """The scratch space for one site's linear system `matrix @ blend = targets`."""

    matrix: Floats
    inverse: Rows
    target_addresses: Integers


def allocate_alignment() -> Alignment:
    shape = CLASS_COUNT, CLASS_COLUMN_COUNT
    matrix, inverse = allocate_aligned(shape, np.float64), allocate_aligned(shape, np.float32)
    return Alignment(matrix, inverse, np.empty(CLASS_COUNT, np.int64))


def summarize_sites(
    table: SiteTable,
    reliabilities: Floats,
    quantizer: Quantizer,
    alignment: float,
    thread_count: int,
) -> Rows:
    """Return `-alignment` times each site's mean row and class shares, each padded with zeros."""
    is_held = np.bitwise_or.reduce(table.class_masks) & CLASS_BITS != 0
    centers = quantizer.centers[:CLASS_COUNT][is_held]
    center = np.zeros(table.dimension) + compute_lower_median(centers, default=0.0)
    magnitudes = np.abs((centers - center) * quantizer.feature_weights).max(axis=1)
    typical_magnitude = float(compute_lower_median(magnitudes, default=0.0))
    shape = (len(reliabilities), pad_to_lanes(table.dimension) + CLASS_COLUMN_COUNT)
    summaries = allocate_aligned(shape, np.float32)

    def summarize_range(start: int, stop: int) -> None:
        _summarize_sites(
            table.addresses[start:stop],
            reliabilities[start:stop],
            center,
            quantizer.feature_weights,
            typical_magnitude,
            alignment,
            np.empty(CLASS_COUNT),
            np.empty(CLASS_COUNT, np.float32),
            np.empty(CLASS_COUNT, np.int64),
            summaries[start:stop],
        )

    range_size = max(-(-len(summaries) // thread_count), _MIN_SITES_PER_THREAD)
    map_ranges(summarize_range, len(summaries), range_size, thread_count)
    return summaries


@compile_kernel
def _summarize_sites(
    addresses: Integers,
    reliabilities: Floats,
    center: Floats,
    feature_weights: Floats,
    typical_magnitude: float,
    alignment: float,
    magnitudes: Floats,
    shares: Rows,
    row_addresses: Integers,
    summaries: Rows,
) -> None:
    for site in range(len(addresses)):
        smallest = np.inf
        for label in range(CLASS_COUNT):
            magnitudes[label] = np.inf
            if addresses[site, label] != 0:
                row, bits = view_row(addresses[site, label], len(center)), 0
                for index in range(len(center)):
                    value = (row[index] - center[index]) * feature_weights[index]
                    bits = max(bits, get_magnitude_bits(value))
                magnitudes[label] = np.int64(bits).view(np.float64)
                smallest = min(smallest, magnitudes[label])
        summary = summaries[site]
        summary[:] = 0.0
        if smallest == np.inf:
            continue
        limit = _MAX_MAGNITUDE_RATIO * max(smallest, typical_magnitude)
        reliability_sum, count = 0.0, 0
        for label in range(CLASS_COUNT):
            reliability_sum += reliabilities[site, label] if magnitudes[label] <= limit else 0.0
        for label in range(CLASS_COUNT):
            if magnitudes[label] <= limit:
                shares[count] = -alignment * reliabilities[site, label] / reliability_sum
                summary[len(summary) - CLASS_COLUMN_COUNT + label] = shares[count]
                row_addresses[count] = addresses[site, label]
                count += 1
        sum_rows(row_addresses[:count], shares, summary[: len(center)])


@compile_subroutine
def align_blend(
    targets: Rows, couplings: Rows, support: Floats, work: Alignment, blend: Rows
) -> None:
    """Solve `(I + couplings) @ blend = targets` for the classes that have `support`."""
    for label in range(CLASS_COUNT):
        is_filled = support[label] > 0
        work.target_addresses[label] = get_address(targets[label]) if is_filled else 0
        for index in range(
            label * CLASS_COLUMN_COUNT, (label + 1) * CLASS_COLUMN_COUNT, LANE_COUNT
        ):
            store_lanes(
                work.matrix, index, load_lanes(couplings, index) if is_filled else fill_lanes(0.0)
            )
        work.matrix[label, label] += 1.0
    invert_matrix(work.matrix, CLASS_COUNT)
    for index in range(0, work.matrix.size, LANE_COUNT):
        store_lanes(work.inverse, index, load_lanes(work.matrix, index))
    for label in range(0, CLASS_COUNT, CLASS_STEP):
        # The next site's targets follow these, and a tile's targets exceed the L2 cache.
        prefetch_row(get_address(targets[label]) + targets.nbytes, CLASS_STEP * targets.shape[1])
        _sum_class_rows(
            work.target_addresses, work.inverse[label:], blend[label:, : targets.shape[1]]
        )
