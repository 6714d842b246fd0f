"""Prototypes as integer levels.

Each row is centred and scaled by itself, so a huge row costs no other row precision. The scale
keeps every dot product below 2^31, so it is exact in any order of summation.
"""

import math
from typing import Literal, NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation.arithmetic import Floats, Integers, get_magnitude_bits
from protoblend.aggregation.native.amx import AMX_BLOCK_SIZE, enable_amx
from protoblend.aggregation.native.jit import (
    compile_inline,
    compile_kernel,
    compile_subroutine,
    map_ranges,
)
from protoblend.aggregation.native.products import (
    AMX_LAYOUT,
    BLOCK_PANEL_COUNT,
    BLOCK_ROW_COUNT,
    BYTE_LAYOUT,
    INT16_LAYOUT,
    LEVEL_OFFSETS,
    MAX_HALF_NORM,
    MAX_NARROW_LEVEL,
    NARROW_LAYOUT,
    get_fastest_layout,
)
from protoblend.aggregation.native.simd import (
    LANE_COUNT,
    allocate_aligned,
    fill_lanes,
    load_lanes,
    prefetch_row,
    sum_lanes,
    view_row,
)
from protoblend.aggregation.sites import ROW_BITS, ROW_COUNT

Words = NDArray[np.int32]
# About 7 bits (see `products`), 8 bits, or all that fit: 12 to 16.
Precision = Literal["narrow", "coarse", "fine"]

_MIN_SITES_PER_THREAD = 256
# `[half, lane]`: 1 if the lane's level is in that half of its word.
_HALF_LANES = (np.arange(LANE_COUNT) >> 1 & 1 == np.arange(2)[:, None]).astype(np.float64)


class SiteRows(NamedTuple):
    """Rows to compare. A site has one for each class, and may have one more at MEAN_ROW."""

    # `[site, row]`: both are 0 for an absent row.
    addresses: Integers
    weights: Floats
    # `[site]`: bit r is set if other sites may use the site's row r.
    masks: Integers

    def select_sites(self, sites: Integers) -> "SiteRows":
        """Return a copy of the rows of `sites`."""
        return SiteRows(self.addresses[sites], self.weights[sites], self.masks[sites])


class Quantizer(NamedTuple):
    """How the rows of one space become levels."""

    # `[class, dimension]`: subtracted from each row first.
    centers: Floats
    # `[dimension]`: multiplies each centred row.
    feature_weights: Floats
    # The level of a row's largest magnitude, unless its norm is the limit.
    max_level: int
    # For narrow levels, the largest norm of each half before rounding. Otherwise it is 0.
    max_half_norm: float
    layout: int
    word_count: int


class PeerRows(NamedTuple):
    """The rows that other sites may use, quantized once for all the panels that hold them."""

    quantizer: Quantizer
    # As in SiteRows.
    weights: Floats
    masks: Integers
    # `[site + 1]`: a site's rows are consecutive in `values`, from this index on.
    starts: Integers
    # `[index, word]`
    values: Words
    # `[site, row]`: 0 for a row that is not in `masks`.
    scales: Floats
    squared_norms: Floats


class Queries(NamedTuple):
    """The rows of one tile's sites, packed class by class, and the scratch space for products."""

    # `[class]`
    row_counts: Integers
    # `[class, row, word]`
    values: Words
    # `[class, row]`: the query that the row belongs to, and what cancels the level offset.
    members: Integers
    biases: Words
    # `[class, row]`
    scales: Floats
    squared_norms: Floats
    centered_row: Floats
    products: Words


def create_quantizer(centers: Floats, feature_weights: Floats, precision: Precision) -> Quantizer:
    dimension, layout = centers.shape[1], get_fastest_layout()
    max_level = {"narrow": MAX_NARROW_LEVEL, "coarse": 127, "fine": 32767}[precision]
    max_level = min(max_level, math.isqrt((2**31 - 1) // dimension))
    if precision == "fine" or (precision == "coarse" and layout != BYTE_LAYOUT):
        layout = INT16_LAYOUT
    # Rounding moves each level by at most 1/2.
    max_half_norm = (
        MAX_HALF_NORM - math.sqrt(dimension // 2 + 1) / 2 if precision == "narrow" else 0.0
    )
    word_count = -(-dimension // (2 if layout == INT16_LAYOUT else 4))
    # Padding a shorter row would multiply the memory of its levels.
    if layout == BYTE_LAYOUT and 2 * word_count > AMX_BLOCK_SIZE and enable_amx():
        layout, word_count = AMX_LAYOUT, -(-word_count // AMX_BLOCK_SIZE) * AMX_BLOCK_SIZE
    return Quantizer(centers, feature_weights, max_level, max_half_norm, layout, word_count)


def _allocate_centered_row(quantizer: Quantizer) -> Floats:
    """Return scratch space for one row, padded with zeros to whole vectors."""
    size = -(-len(quantizer.feature_weights) // LANE_COUNT) * LANE_COUNT
    row = allocate_aligned((size,), np.float64)
    row.fill(0.0)
    return row


def allocate_queries(query_count: int, quantizer: Quantizer) -> Queries:
    """Return the buffers that `quantize_queries` fills."""
    # A product reads a whole block of rows, and the extra products are ignored.
    shape = (ROW_COUNT, query_count + max(BLOCK_ROW_COUNT, AMX_BLOCK_SIZE))
    return Queries(
        row_counts=np.empty(ROW_COUNT, np.int64),
        values=allocate_aligned((*shape, quantizer.word_count), np.int32),
        members=np.empty(shape, np.int64),
        biases=np.empty(shape, np.int32),
        scales=np.empty(shape),
        squared_norms=np.empty(shape),
        centered_row=_allocate_centered_row(quantizer),
        products=allocate_aligned((BLOCK_ROW_COUNT, BLOCK_PANEL_COUNT * LANE_COUNT), np.int32),
    )


@compile_subroutine
def quantize_queries(
    queries: Queries, addresses: Integers, own_sites: Integers, peers: PeerRows
) -> None:
    """Fill `queries` with the rows at `addresses`.

    `own_sites` has each query's index in `peers`, whose levels it then copies, or -1.
    """
    quantizer, centered = peers.quantizer, queries.centered_row
    queries.row_counts[:] = 0
    for query, site in enumerate(own_sites):
        mask, index = (peers.masks[site], peers.starts[site]) if site >= 0 else (0, 0)
        for label in range(addresses.shape[1]):
            if query + 1 < len(own_sites) and own_sites[query + 1] < 0:
                prefetch_row(addresses[query + 1, label], len(centered))
            address, row = addresses[query, label], queries.row_counts[label]
            if address != 0:
                words = queries.values[label, row]
                if mask >> label & 1:
                    scale, squared_norm = (
                        peers.scales[site, label],
                        peers.squared_norms[site, label],
                    )
                    source = peers.values[index]
                    for word in range(len(words)):
                        words[word] = source[word]
                else:
                    scale, squared_norm = _quantize_row(quantizer, address, label, centered, words)
                queries.members[label, row] = query
                queries.biases[label, row] = _compute_bias(words, quantizer.layout)
                queries.scales[label, row] = scale
                queries.squared_norms[label, row] = squared_norm
                queries.row_counts[label] += 1
            index += mask >> label & 1


def quantize_peers(rows: SiteRows, quantizer: Quantizer, thread_count: int = 1) -> PeerRows:
    """Quantize the `rows` that are in their site's mask."""
    row_counts = np.count_nonzero(rows.masks[:, None] & ROW_BITS, axis=1)
    starts = np.concatenate([[0], row_counts.cumsum()])
    values = allocate_aligned((int(starts[-1]), quantizer.word_count), np.int32)
    scales, squared_norms = np.zeros((2, *rows.addresses.shape))
    peers = PeerRows(quantizer, rows.weights, rows.masks, starts, values, scales, squared_norms)

    def quantize_range(start: int, stop: int) -> None:
        centered = _allocate_centered_row(quantizer)
        _quantize_peers(rows.addresses, start, stop, centered, peers)

    range_size = max(-(-len(rows.masks) // thread_count), _MIN_SITES_PER_THREAD)
    map_ranges(quantize_range, len(rows.masks), range_size, thread_count)
    return peers


@compile_kernel
def _quantize_peers(
    addresses: Integers, start: int, stop: int, centered: Floats, peers: PeerRows
) -> None:
    for site in range(start, stop):
        index = peers.starts[site]
        for label in range(addresses.shape[1]):
            if site + 1 < stop:
                prefetch_row(addresses[site + 1, label], len(centered))
            if peers.masks[site] >> label & 1:
                peers.scales[site, label], peers.squared_norms[site, label] = _quantize_row(
                    peers.quantizer, addresses[site, label], label, centered, peers.values[index]
                )
                index += 1


@compile_inline
def _quantize_row(
    quantizer: Quantizer, address: int, label: int, centered: Floats, words: Words
) -> tuple[float, float]:
    """Write the levels of the row at `address` to `words`. Return its scale and squared norm."""
    center = quantizer.centers[label]
    prototype, max_bits = view_row(address, len(center)), 0
    for index in range(len(center)):
        centered[index] = (prototype[index] - center[index]) * quantizer.feature_weights[index]
        max_bits = max(max_bits, get_magnitude_bits(centered[index]))
    scale: float = np.int64(max_bits).view(np.float64) / quantizer.max_level
    if quantizer.max_half_norm > 0:
        scale = max(scale, _measure_larger_half(centered) / quantizer.max_half_norm)
    factor, values = 1.0 / scale if scale > 0 else 0.0, centered[: len(center)]
    words[-AMX_BLOCK_SIZE:] = 0
    if quantizer.layout == INT16_LAYOUT:
        return scale, scale * scale * _round_levels(values, factor, words.view(np.int16))
    return scale, scale * scale * _round_levels(values, factor, words.view(np.int8))


@compile_inline
def _measure_larger_half(centered: Floats) -> float:
    squares = fill_lanes(0.0)
    for index in range(0, len(centered), LANE_COUNT):
        values = load_lanes(centered, index)
        squares = squares + values * values
    lower = sum_lanes(squares * load_lanes(_HALF_LANES, 0))
    return math.sqrt(max(lower, sum_lanes(squares * load_lanes(_HALF_LANES, LANE_COUNT))))


@compile_inline
def _round_levels(values: Floats, factor: float, levels: NDArray[np.integer]) -> int:
    """Write the rounded multiples of `values` to `levels`. Return their squared norm."""
    # The sum fits in 32 bits, which doubles the lanes of a vector.
    squared_norm = np.int32(0)
    for index in range(len(values)):
        levels[index] = level = np.int32(np.rint(values[index] * factor))
        squared_norm = np.int32(squared_norm + level * level)
    return int(squared_norm)


@compile_inline
def _compute_bias(words: Words, layout: int) -> int:
    """Return the initial sum that cancels a panel's offset in its product with `words`."""
    lower = upper = np.int32(0)
    for index in range(len(words) if LEVEL_OFFSETS[layout] else 0):
        word = words[index]
        lower = np.int32(lower + np.int8(word) + np.int8(word >> 8))
        upper = np.int32(upper + np.int8(word >> 16) + np.int8(word >> 24))
    offset = -LEVEL_OFFSETS[layout]
    if layout == NARROW_LAYOUT:
        return offset * int(lower) & 0xFFFF | offset * int(upper) << 16
    return offset * int(lower + upper)
