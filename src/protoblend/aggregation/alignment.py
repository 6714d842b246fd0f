"""Removes the peers' own offsets from a blend.

Each class has other holders, so their offsets would leak into the differences between classes.
With weights W, peer j's offset is o_j = sum_c s_jc (p_jc - b_c), for class shares s_j that sum to
1, and the blend is b_c = sum_j W_jc (p_jc - alignment * o_j). That is a linear system in b, which
needs only each peer's summary: its mean row sum_c s_jc p_jc and its shares.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation.arithmetic import (
    Floats,
    Integers,
    compute_lower_median,
    get_magnitude_bits,
)
from protoblend.aggregation.averaging import average_rows
from protoblend.aggregation.jit import compile_kernel, compile_subroutine, map_ranges
from protoblend.aggregation.matrices import (
    CLASS_COLUMN_COUNT,
    allocate_class_rows,
    invert_matrix,
    multiply_matrices,
    pad_to_lanes,
)
from protoblend.aggregation.quantization import Quantizer
from protoblend.aggregation.simd import allocate_aligned, view_row
from protoblend.aggregation.sites import SiteTable
from protoblend.protocol.limits import CLASS_COUNT

# An offset reaches every class, so it leaves out a row whose magnitude exceeds this multiple of
# both the site's smallest and the fleet's typical one.
_MAX_MAGNITUDE_RATIO = 4.0
_MIN_SITES_PER_THREAD = 256
# A site's classes share most peers, and this many columns of their summaries stay in the L1 cache.
_BLOCK_COLUMN_COUNT = 64


class Alignment(NamedTuple):
    """The linear system `matrix @ blend = targets` for one site, and its scratch space."""

    matrix: Floats
    targets: Floats
    # `[class]` and `[class, rank]`: the holders' count, their summaries' addresses and weights.
    counts: Integers
    addresses: Integers
    weights: Floats
    mean_summaries: NDArray[np.float32]


def allocate_alignment(dimension: int, peer_count: int) -> Alignment:
    width = pad_to_lanes(dimension)
    return Alignment(
        allocate_aligned((CLASS_COUNT, CLASS_COLUMN_COUNT), np.float64),
        allocate_class_rows(dimension),
        np.empty(CLASS_COUNT, np.int64),
        np.empty((CLASS_COUNT, peer_count), np.int64),
        np.empty((CLASS_COUNT, peer_count)),
        allocate_aligned((CLASS_COUNT, width + CLASS_COLUMN_COUNT), np.float32),
    )


def summarize_sites(
    table: SiteTable, reliabilities: Floats, quantizer: Quantizer, thread_count: int
) -> NDArray[np.float32]:
    """Return each site's mean row and then its class shares, each padded with zeros."""
    centers = quantizer.centers[table.is_shared.any(axis=0)]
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
            np.empty((2, CLASS_COUNT)),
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
    class_scratch: Floats,
    row_addresses: Integers,
    summaries: NDArray[np.float32],
) -> None:
    magnitudes, shares = class_scratch[0], class_scratch[1]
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
                shares[count] = reliabilities[site, label] / reliability_sum
                summary[len(summary) - CLASS_COLUMN_COUNT + label] = shares[count]
                row_addresses[count] = addresses[site, label]
                count += 1
        average_rows(row_addresses, shares, count, 0, summary[: len(center)])


@compile_subroutine
def align_blend(
    system: Alignment, mean_rows: NDArray[np.float32], alignment: float, blend: Floats
) -> None:
    """Write `blend`, given each class's weighted mean and its holders in `system`."""
    for column in range(0, system.mean_summaries.shape[1], _BLOCK_COLUMN_COUNT):
        for label in range(CLASS_COUNT):
            block = system.mean_summaries[label, column : column + _BLOCK_COLUMN_COUNT]
            count = system.counts[label]
            average_rows(system.addresses[label], system.weights[label], count, column, block)
    for label in range(CLASS_COUNT):
        mean_row, mean_summary = mean_rows[label], system.mean_summaries[label]
        coefficients, target = system.matrix[label], system.targets[label]
        if system.counts[label] == 0:
            target[:] = 0.0
        else:
            for index in range(len(mean_row)):
                target[index] = mean_row[index] - alignment * mean_summary[index]
        shares = mean_summary[-CLASS_COLUMN_COUNT:]
        for index in range(CLASS_COLUMN_COUNT):
            coefficients[index] = 0.0 - alignment * shares[index]
        coefficients[label] += 1.0
    invert_matrix(system.matrix, CLASS_COUNT)
    multiply_matrices(system.matrix, system.targets, CLASS_COUNT, blend, False)
