"""The noise of a prototype, which hides a sample that is published in more than one block.

A site cannot recognize every sample that returns, so no term relies on a sample's key or time:

    term        seed                         an observer cannot remove it by
    row         the row's values             deletions, replays or other blocks
    block       the values of the block      averaging over correlated features
    prototype   the secret and all samples   guessing the rows, or subtracting uploads

Variances are relative to that of the rows of a block. See journal/upload-masking.md.
"""

import hashlib
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from protoblend.site.arrays import Booleans, Floats, Integers, Rows
from protoblend.site.samples.block_log import BLOCK_SIZE, NO_NOISE, NORMAL_NOISE

# By noise level.
_ROW_VARIANCES = (0.0, 1 / 4, 2.0)
# One row of a block gives up this weight, and the others share it.
_MOVED_WEIGHT = 0.5
# For each ordered pair of equal samples in a block, whose mean would otherwise show their row.
_REPEAT_VARIANCE = 1.5
# For each sample. It grows with each reset after `_FREE_RESET_COUNT`.
_PROTOTYPE_VARIANCE, _FREE_RESET_COUNT = 1 / 8, 3
# The sum of this many uniform values is nearly normal, and so has no edge that excludes a guess.
_UNIFORM_TERM_COUNT = 12
# Multiplied by this, a uniform int16 has a variance of 1.
_UNIT_SCALE = 3**0.5 / 2**15


class Blocks(NamedTuple):
    """The whole blocks of one class. Each has `BLOCK_SIZE` distinct rows, in order of digest."""

    # [block, row, feature]
    rows: Floats
    # [block, row]
    digests: Integers
    sample_counts: Integers
    # [block]
    noise_levels: Integers


def sum_noise(blocks: Blocks, site_rows: Rows, secret: bytes, reset_count: int) -> Floats:
    """Return the noise of the sum of the samples. `site_rows` has those of all classes."""
    rows, digests, sample_counts, levels = blocks
    feature_count, variances = rows.shape[2], rows.var(axis=1, ddof=1)

    # A repeated row counts once, so that a frequent row's noise cannot dominate the prototype.
    noise = _draw_noise((b"row %d" % digest for digest in digests.flat), feature_count)
    noise = noise.reshape(rows.shape)
    noise *= np.sqrt(np.take(_ROW_VARIANCES, levels)[:, None] * variances)[:, None]
    total = noise.sum(axis=(0, 1))

    # Other weights for a block that an earlier version published would split it. The weights
    # apply to the noisy rows, so that several weightings cannot separate a row from its noise.
    choices = _draw_noise((b"weights" + block.tobytes() for block in digests), BLOCK_SIZE)
    weights = (1 - BLOCK_SIZE * np.eye(BLOCK_SIZE)[choices.argmin(axis=1)]) / (BLOCK_SIZE - 1)
    weights *= _MOVED_WEIGHT * (levels == NORMAL_NOISE)[:, None]
    total += np.einsum("br,brf->f", weights, rows + noise)

    pair_counts = (sample_counts * (sample_counts - 1)).sum(axis=1)
    contents, has_pair = np.hstack([digests, sample_counts]), pair_counts > 0
    seeds = (b"repeats" + secret + content.tobytes() for content in contents[has_pair])
    scales = np.sqrt(_REPEAT_VARIANCE * pair_counts[has_pair, None] * variances[has_pair])
    total += (scales * _draw_noise(seeds, feature_count)).sum(axis=0)

    sizes = sample_counts.sum(axis=1) * (levels != NO_NOISE)
    if not sizes.any():
        return np.asarray(total)
    sum_variances = (sizes[:, None] * variances).sum(axis=0)
    is_constant = (rows == rows[:, :1]).all(axis=(0, 1))
    steps = _estimate_steps(rows[0, 0], is_constant, variances.mean(axis=0), site_rows)
    # As if one row of one block differed by a step.
    sum_variances[is_constant] = np.square(steps)
    factor = _PROTOTYPE_VARIANCE * max(1, 1 + reset_count - _FREE_RESET_COUNT)
    scales = np.sqrt(factor * sum_variances)
    # The seed has the scales, because one noise at two scales could be solved for.
    seed = hashlib.sha256(secret + contents.tobytes() + scales.astype("<f4").tobytes()).digest()
    terms = _draw_noise([seed], _UNIFORM_TERM_COUNT * feature_count).reshape(-1, feature_count)
    total += scales * terms.sum(axis=0) / np.sqrt(_UNIFORM_TERM_COUNT)
    # Peers recognize magnitudes by their sign, also if many subcarriers are always 0.
    return np.asarray(np.where(is_constant & (rows[0, 0] == 0), np.abs(total), total))


def _estimate_steps(
    row: Floats, is_constant: Booleans, variances: Floats, site_rows: Rows
) -> Floats:
    """Return the distance from each constant feature of `row` to its nearest other value.

    Without another value in `site_rows`, the other features' spread stands in, up to the size of
    the value. A power of two seldom changes with the samples of other classes.
    """
    values = row[is_constant]
    distances = np.abs(site_rows[:, is_constant] - values)
    steps = distances.min(axis=0, where=distances > 0, initial=np.inf)
    spread = 0.0 if is_constant.all() else 2 * np.sqrt(np.median(variances[~is_constant]))
    guesses = np.where(values == 0, spread, np.minimum(np.abs(values), spread))
    steps = np.where(np.isfinite(steps), steps, guesses)
    return np.asarray(np.ldexp(0.5, np.frexp(steps)[1]) * (steps > 0))


def _draw_noise(seeds: Iterable[bytes], count: int) -> Floats:
    """Return `count` uniform values with a variance of 1 for each seed."""
    random_bytes = b"".join(hashlib.shake_128(seed).digest(2 * count) for seed in seeds)
    return np.asarray(_UNIT_SCALE * np.frombuffer(random_bytes, "<i2").reshape(-1, count))
