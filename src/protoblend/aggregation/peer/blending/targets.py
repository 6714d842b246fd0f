"""The coefficients and the right-hand side of each site's linear system in `alignment`.

Consecutive sites have most holders of a class in common. So each holder is read once, into a
small buffer, with its summary already added to its row. Every site then sums rows of that buffer.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation.arithmetic import Floats, Integers, Rows
from protoblend.aggregation.matrices import CLASS_COLUMN_COUNT, pad_to_lanes
from protoblend.aggregation.native.averaging import sum_rows
from protoblend.aggregation.native.jit import compile_inline, compile_subroutine
from protoblend.aggregation.native.simd import allocate_aligned, get_address, prefetch_row, view_row
from protoblend.aggregation.peer.rule import Holders
from protoblend.aggregation.peer.search.distances import SITE_MASK, decode_distance

# At least the largest `peer_count`. At dimension 256 the buffer fits in the L2 cache.
_CAPACITY = 1024
_PREFETCH_DISTANCE = 2


class HolderBuffer(NamedTuple):
    """The distinct holders of one class for some consecutive queries."""

    # `[site]`: the site's slot, if `sites` has the site there.
    slots: NDArray[np.uint16]
    # `[slot]`
    sites: Integers
    prototype_addresses: Integers
    reliabilities: Floats
    inverse_counts: Floats
    squared_norms: Floats
    rows: Rows
    # `[query, rank]`
    holder_slots: NDArray[np.uint16]
    # `[rank]`: the terms of one query's sums.
    addresses: Integers
    weights: Rows


def allocate_holder_buffer(
    site_count: int, query_count: int, dimension: int, peer_count: int
) -> HolderBuffer:
    return HolderBuffer(
        np.empty(site_count, np.uint16),
        np.empty(_CAPACITY, np.int64),
        np.empty(_CAPACITY, np.int64),
        np.empty(_CAPACITY),
        np.empty(_CAPACITY),
        np.empty(_CAPACITY),
        allocate_aligned((_CAPACITY, pad_to_lanes(dimension) + CLASS_COLUMN_COUNT), np.float32),
        np.empty((query_count, peer_count), np.uint16),
        np.empty(peer_count, np.int64),
        np.empty(peer_count, np.float32),
    )


@compile_subroutine
def fill_buffer(
    buffer: HolderBuffer,
    records: NDArray[np.void],
    summaries: Rows,
    dimension: int,
    keys: Integers,
    counts: Integers,
) -> int:
    """Load the holders of as many leading queries in `keys` as fit. Return how many that is."""
    slot_count = query_count = 0
    while query_count < len(counts) and slot_count + counts[query_count] <= _CAPACITY:
        query_keys, slots = keys[query_count], buffer.holder_slots[query_count]
        for rank in range(counts[query_count]):
            site = query_keys[rank] & SITE_MASK
            slot = buffer.slots[np.uint64(site)]
            if slot >= slot_count or buffer.sites[slot] != site:
                slot = buffer.slots[site] = np.uint16(slot_count)
                buffer.sites[slot_count] = site
                slot_count += 1
            slots[rank] = slot
        query_count += 1
    for slot in range(slot_count):
        record = records[buffer.sites[slot]]
        buffer.prototype_addresses[slot] = record["address"]
        buffer.reliabilities[slot] = record["reliability"]
        buffer.inverse_counts[slot] = record["inverse_count"]
        buffer.squared_norms[slot] = record["squared_norm"]
    for slot in range(slot_count):
        if slot + _PREFETCH_DISTANCE < slot_count:
            prefetch_row(buffer.prototype_addresses[slot + _PREFETCH_DISTANCE], dimension)
            later_summary = summaries[buffer.sites[slot + _PREFETCH_DISTANCE]]
            prefetch_row(get_address(later_summary), len(later_summary))
        prototype = view_row(buffer.prototype_addresses[slot], dimension)
        row, summary = buffer.rows[slot], summaries[buffer.sites[slot]]
        for index in range(dimension):
            row[index] = prototype[index] + summary[index]
        shares, summary_shares = row[-CLASS_COLUMN_COUNT:], summary[-CLASS_COLUMN_COUNT:]
        for index in range(CLASS_COLUMN_COUNT):
            shares[index] = summary_shares[index]
    return query_count


@compile_inline
def load_holders(
    buffer: HolderBuffer,
    position: int,
    keys: Integers,
    is_suspect: NDArray[np.bool_],
    holders: Holders,
) -> None:
    """Select the holders of the loaded query at `position`, and copy their records to `holders`.

    A holder that `is_suspect` contributes its prototype without its summary.
    """
    rows_address, stride = get_address(buffer.rows), buffer.rows.strides[0]
    slots = buffer.holder_slots[position]
    for rank in range(len(keys)):
        slot = slots[rank]
        holders.reliabilities[rank] = buffer.reliabilities[slot]
        holders.inverse_counts[rank] = buffer.inverse_counts[slot]
        holders.squared_norms[rank] = buffer.squared_norms[slot]
        buffer.addresses[rank] = rows_address + np.int64(slot) * stride
        if is_suspect[rank]:
            buffer.addresses[rank] = buffer.prototype_addresses[slot]
    for rank in range(len(keys)):
        holders.distances[rank] = decode_distance(keys[rank])


@compile_inline
def sum_holders(
    buffer: HolderBuffer,
    weights: Floats,
    is_suspect: NDArray[np.bool_],
    target: Rows,
    coupling: Rows,
) -> None:
    """Write the weighted sums of the loaded holders' rows and shares."""
    addresses = buffer.addresses[: len(weights)]
    for rank in range(len(weights)):
        buffer.weights[rank] = weights[rank]
    sum_rows(addresses, buffer.weights, target)
    shares_offset = buffer.rows.strides[0] - CLASS_COLUMN_COUNT * buffer.rows.itemsize
    for rank in range(len(weights)):
        addresses[rank] = 0 if is_suspect[rank] else addresses[rank] + shares_offset
    sum_rows(addresses, buffer.weights, coupling)
