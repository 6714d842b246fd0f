"""The right-hand side of each site's linear system in `alignment`, one class at a time.

Consecutive sites have most holders in common. So each holder's row is added to its summary once,
in a small cache-aligned buffer, and every site sums the rows of that buffer.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation.arithmetic import Floats, Integers, Rows
from protoblend.aggregation.averaging import sum_rows
from protoblend.aggregation.distances import SITE_MASK
from protoblend.aggregation.jit import compile_subroutine
from protoblend.aggregation.matrices import CLASS_COLUMN_COUNT, pad_to_lanes
from protoblend.aggregation.simd import LANE_COUNT, allocate_aligned, view_row

# At least the largest `peer_count`. At dimension 256 the buffer fits in the L2 cache.
_CAPACITY = 512


class RowCache(NamedTuple):
    """The aligned rows of one class's recent holders, and the terms of one sum."""

    rows: Rows
    # `[site]`: the count of rows that were added before the site's latest one.
    sequences: Integers
    # The sequences of `rows[0]` and of the next row.
    bounds: Integers
    # `[rank]`
    row_addresses: Integers
    share_addresses: Integers
    weights: Rows


def allocate_row_cache(site_count: int, dimension: int, peer_count: int) -> RowCache:
    return RowCache(
        allocate_aligned((_CAPACITY, pad_to_lanes(dimension) | LANE_COUNT), np.float32),
        np.full(site_count, -1),
        np.zeros(2, np.int64),
        np.empty(peer_count, np.int64),
        np.empty(peer_count, np.int64),
        np.empty(peer_count, np.float32),
    )


@compile_subroutine
def clear_row_cache(cache: RowCache) -> None:
    cache.bounds[0] = cache.bounds[1]


@compile_subroutine
def sum_holders(
    cache: RowCache,
    holders: NDArray[np.void],
    summaries: Rows,
    keys: Integers,
    weights: Floats,
    target: Rows,
    coupling: Rows,
) -> None:
    """Write the weighted sums over the holders in `keys`: `target` and `coupling` of one class."""
    if cache.bounds[1] - cache.bounds[0] + len(keys) > _CAPACITY:
        clear_row_cache(cache)
    first_sequence, next_sequence = cache.bounds[0], cache.bounds[1]
    rows_address = np.int64(cache.rows.ctypes.data)
    shares_address = np.int64(summaries[0, -CLASS_COLUMN_COUNT:].ctypes.data)
    for rank in range(len(keys)):
        site = keys[rank] & SITE_MASK
        if cache.sequences[site] < first_sequence:
            prototype, summary = view_row(holders[site]["address"], len(target)), summaries[site]
            row = cache.rows[next_sequence - first_sequence]
            for index in range(len(target)):
                row[index] = prototype[index] + summary[index]
            cache.sequences[site] = next_sequence
            next_sequence += 1
        offset = (cache.sequences[site] - first_sequence) * cache.rows.strides[0]
        cache.row_addresses[rank] = rows_address + offset
        cache.share_addresses[rank] = shares_address + site * summaries.strides[0]
        cache.weights[rank] = weights[rank]
    cache.bounds[1] = next_sequence
    sum_rows(cache.row_addresses[: len(keys)], cache.weights, target)
    sum_rows(cache.share_addresses[: len(keys)], cache.weights, coupling)
