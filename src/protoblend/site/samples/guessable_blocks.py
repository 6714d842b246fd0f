"""Replaces a block of few possible values by rows that follow from its sum and rough spread.

Noise that survives a deleted state is a known function of the rows, so an observer can compare it
with that of every possible block. The noise of the replacement is the same for many blocks.
"""

import numpy as np

from protoblend.site.arrays import Floats, Integers
from protoblend.site.samples.block_log import BLOCK_SIZE
from protoblend.site.samples.keys import compute_digests
from protoblend.site.samples.masking import round_sum

# A block's step is the largest of these fractions of which all its values are multiples.
_DENOMINATORS = (1, 2, 4, 10, 100, 255)
# Of one row within the block's ranges. Above it, over 2**48 blocks have the same sum.
_MAX_BIT_COUNT = 32
# In steps. The noise does not show a smaller range, and shows a larger one as a power of two.
_MIN_SHOWN_RANGE = 4
# Of the standard deviation to that power of two. The noise is then about that of other blocks.
_SPREAD_RATIO = 0.6
# Keeps a sum of float32 values within float32.
_SEED_DIVISOR = 2**16


def replace_guessable_blocks(
    rows: Floats, digests: Integers, sample_counts: Integers
) -> tuple[Floats, Integers]:
    """Return `rows` and `digests`, with the shapes of `Blocks`. They serve only for the noise."""
    indices = np.flatnonzero((np.ptp(rows, axis=1) > 0).sum(axis=1) <= _MAX_BIT_COUNT)
    if not len(indices):
        return rows, digests
    values = np.sort(rows[indices], axis=1)
    steps = _find_steps(values)
    offsets = np.rint((values - values[:, :1]) / steps)
    ranges, gap_counts = offsets[:, -1:], (np.diff(values, axis=1) > 0).sum(axis=1, keepdims=True)
    # Without a step, `ranges` is NaN, and only features of one or two values are guessable.
    bit_counts = np.where(gap_counts < 2, gap_counts, np.log2(ranges + 1))
    is_guessable = bit_counts.sum(axis=(1, 2)) <= _MAX_BIT_COUNT

    # Of all values with the same sum, these have the least spread.
    positions = np.arange(BLOCK_SIZE)[:, None]
    even = values[:, :1] + steps * ((offsets.sum(axis=1, keepdims=True) + positions) // BLOCK_SIZE)
    spreads = _SPREAD_RATIO * steps * np.ldexp(0.5, np.frexp(ranges)[1])
    spreads = np.where(ranges >= _MIN_SHOWN_RANGE, spreads, 0)
    # The upload has the same rounding, which makes up for what the spread shows.
    sums = np.einsum("br,brf->bf", sample_counts[indices], rows[indices])[:, None]
    sums = round_sum(np.where(np.isnan(steps), sums, steps * np.rint(sums / steps)), spreads)
    spaced = sums / sample_counts[indices].sum(axis=1)[:, None, None] + spreads * (positions - 1)
    replacements = np.where(np.isnan(steps), values, np.where(spreads, spaced, even))[is_guessable]
    seeds = np.broadcast_to(sums[is_guessable] / _SEED_DIVISOR, replacements.shape)
    seeds = np.dstack([seeds, np.broadcast_to(positions, (*seeds.shape[:2], 1))])

    rows, digests, indices = rows.copy(), digests.copy(), indices[is_guessable]
    rows[indices] = replacements
    seeds = seeds.reshape(-1, seeds.shape[2]).astype(np.float32)
    digests[indices] = compute_digests(seeds).reshape(-1, BLOCK_SIZE)
    return rows, digests


def _find_steps(values: Floats) -> Floats:
    """Return the step of each block, or NaN, with the shape `[block, 1, 1]`."""
    steps = np.full((len(values), 1, 1), np.nan)
    for denominator in reversed(_DENOMINATORS):
        nearest = (np.rint(values * denominator) / denominator).astype(np.float32)
        steps[(nearest == values).all(axis=(1, 2))] = 1 / denominator
    return steps
