"""The noise of a prototype, which hides a sample that is published in more than one block.

A site cannot recognize every sample that returns, so no term relies on a sample's key or time:

    term        seed                         an observer cannot remove it by
    row         the row's values             deletions, replays or other blocks
    weights     the noise of a block's rows  averaging over correlated features
    rounding    none                         averaging over other roundings of the rows
    prototype   the secret and all samples   guessing the rows, or subtracting uploads

Variances are relative to that of the rows of a block. See journal/upload-masking.md.
"""

import hashlib
from collections.abc import Callable, Iterable
from typing import NamedTuple

import numpy as np

from protoblend.site.arrays import Booleans, Floats, Integers, Rows
from protoblend.site.samples.block_log import BLOCK_SIZE, NO_NOISE, NORMAL_NOISE

# By noise level.
_ROW_VARIANCES = (0.0, 1 / 4, 2.0)
# One row of a block gives up this weight, and all three share it.
_MOVED_WEIGHT = 0.75
# For each ordered pair of equal samples in a block, whose mean would otherwise show their row.
_REPEAT_VARIANCE = 1.5
# For each sample. It grows with each reset after `_FREE_RESET_COUNT`.
_PROTOTYPE_VARIANCE, _FREE_RESET_COUNT = 1 / 8, 3
# The sum is rounded to a step of 1 to 2 times this many standard deviations of the rows.
_GRID_SCALE = 0.9
# In steps. Jitter would move a sum of integers on a boundary to both sides, and so show it.
_GRID_OFFSET = 1 / 7
# The share of a row's noise with which a custom encoder's response is measured.
_PROBE_SCALE = 1 / 16
# The sum of this many uniform values is nearly normal, and so has no edge that excludes a guess.
_UNIFORM_TERM_COUNT = 12
# Multiplied by this, a uniform int16 has a variance of 1.
_UNIT_SCALE = 3**0.5 / 2**15


class Blocks(NamedTuple):
    """The whole blocks of one class. Each has `BLOCK_SIZE` rows, in an order that is stable."""

    # [block, row, feature]
    rows: Floats
    # [block, row]
    digests: Integers
    sample_counts: Integers
    # [block]
    noise_levels: Integers


def mask_sum(
    exact_sum: Floats,
    blocks: Blocks,
    encode: Callable[[Floats], Floats] | None,
    site_rows: Rows,
    secret: bytes,
    reset_count: int,
) -> Floats:
    """Return `exact_sum` of the samples with noise. `site_rows` has those of all classes.

    With `encode`, `exact_sum` and `site_rows` are embeddings. `blocks` always has features.
    """
    rows, digests, sample_counts, levels = blocks
    # A repeated row counts once, so that a frequent row's noise cannot dominate the prototype.
    noise = _draw_row_noise(b"row", digests, rows.shape[2])
    # A row of zeros is often in most blocks, and would move all of them to the same side.
    directions = noise.sum(axis=1, where=rows.any(axis=2, keepdims=True))
    # Other weights for a block that an earlier version published would split it, and so would
    # weights that depend on the encoder.
    variances = rows.var(axis=1, ddof=1)
    weights = _choose_weights(rows, variances, directions) * (levels == NORMAL_NOISE)[:, None]
    noise *= np.sqrt(variances)[:, None]
    if encode:
        rows, noise = _encode_noise(rows, noise, digests, encode)
        variances = rows.var(axis=1, ddof=1)
    feature_count = rows.shape[2]
    noise *= np.sqrt(np.take(_ROW_VARIANCES, levels))[:, None, None]
    # The weights apply to the noisy rows, so that several cannot separate a row from its noise.
    total = noise.sum(axis=(0, 1)) + np.einsum("br,brf->f", weights, rows + noise)

    pair_counts = (sample_counts * (sample_counts - 1)).sum(axis=1)
    contents, has_pair = np.hstack([digests, sample_counts]), pair_counts > 0
    seeds = (b"repeats" + secret + content.tobytes() for content in contents[has_pair])
    scales = np.sqrt(_REPEAT_VARIANCE * pair_counts[has_pair, None] * variances[has_pair])
    total += (scales * _draw_noise(seeds, feature_count)).sum(axis=0)

    sizes = sample_counts.sum(axis=1) * (levels != NO_NOISE)
    if not sizes.any():
        return np.asarray(exact_sum + total)
    sum_variances = (sizes[:, None] * variances).sum(axis=0)
    is_constant = (rows == rows[:, :1]).all(axis=(0, 1))
    steps = _estimate_steps(rows[0, 0], is_constant, variances.mean(axis=0), site_rows)
    # As if one row of one block differed by a step.
    sum_variances[is_constant] = np.square(steps)
    factor = _PROTOTYPE_VARIANCE * max(1, 1 + reset_count - _FREE_RESET_COUNT)
    scales = np.sqrt(factor * sum_variances)
    # The seed has the scales, because one noise at two scales could be solved for.
    seed = hashlib.sha256(secret + contents.tobytes() + scales.astype("<f4").tobytes()).digest()
    total += scales * _draw_normal_noise(seed, feature_count)
    total += round_sum(exact_sum, np.sqrt(variances[sizes > 0].mean(axis=0)))
    # Peers recognize magnitudes by their sign, also if many subcarriers are always 0.
    return np.asarray(np.where(is_constant & (exact_sum == 0), np.abs(total), total))


def _choose_weights(rows: Floats, variances: Floats, directions: Floats) -> Floats:
    """Return the change of each row's weight, which moves a block's mean toward its direction.

    That is the sum of its rows' noise, so a row shifts a common factor of the features to the
    same side in most of its blocks.
    """
    points = (rows - rows[:, :1]) / np.sqrt(np.where(variances, variances, np.inf))[:, None]
    choices = np.einsum("brf,bf->br", points, directions).argmin(axis=1)
    # A corner of the triangle is chosen in proportion to its exterior angle. Without subtracting
    # that probability, outlying rows would lose weight on average.
    edges = points[:, [2, 0, 1]] - points
    products = np.einsum("brf,bsf->brs", edges, edges)
    lengths, following = np.sqrt(products.diagonal(axis1=1, axis2=2)), [1, 2, 0]
    norms = lengths * lengths[:, following]
    cosines = (products[:, [0, 1, 2], following] / np.where(norms, norms, np.inf)).clip(-1, 1)
    changes = _MOVED_WEIGHT * (np.arccos(cosines) / (2 * np.pi) - np.eye(BLOCK_SIZE)[choices])
    return np.asarray(changes - changes.mean(axis=1, keepdims=True))


def _encode_noise(
    rows: Floats, noise: Floats, digests: Integers, encode: Callable[[Floats], Floats]
) -> tuple[Floats, Floats]:
    """Return the embeddings of `rows`, and noise with their variance.

    Half of that variance follows the encoder's response to `noise`, and so cannot be projected
    away. A row without a finite response has independent noise instead.
    """
    embeddings = encode(rows)
    variances = embeddings.var(axis=1, ddof=1, keepdims=True)
    independent = np.sqrt(variances) * _draw_row_noise(b"embedding", digests, variances.shape[2])
    # No feature changes its sign or leaves 0, as a logarithm or square root may require.
    limits = np.abs(rows) / 2
    responses = encode(rows + np.clip(_PROBE_SCALE * noise, -limits, limits)) - embeddings
    responses[~np.isfinite(responses).all(axis=2)] = 0
    squares = np.square(responses).sum(axis=2, keepdims=True)
    responses *= np.sqrt(variances.sum(axis=2, keepdims=True) / np.where(squares, squares, np.inf))
    return embeddings, np.where(squares, (independent + responses) / np.sqrt(2), independent)


def round_sum(exact_sum: Floats, spreads: Floats) -> Floats:
    """Round to a power of two near `spreads`, which another rounding of the rows seldom changes."""
    steps = np.ldexp(1.0, np.frexp(_GRID_SCALE * spreads)[1])
    rounded = steps * (np.rint(exact_sum / steps - _GRID_OFFSET) + _GRID_OFFSET)
    return np.asarray(np.where(spreads > 0, rounded, exact_sum))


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
    if is_constant.all():
        # The replacement of a guessable block may have three equal rows.
        spread = steps.max(where=np.isfinite(steps), initial=0)
    else:
        spread = 2 * np.sqrt(np.median(variances[~is_constant]))
    guesses = np.where(values == 0, spread, np.minimum(np.abs(values), spread))
    steps = np.where(np.isfinite(steps), steps, guesses)
    return np.asarray(np.ldexp(0.5, np.frexp(steps)[1]) * (steps > 0))


def _draw_row_noise(domain: bytes, digests: Integers, count: int) -> Floats:
    seeds = (b"%s %d" % (domain, digest) for digest in digests.flat)
    return _draw_noise(seeds, count).reshape(*digests.shape, count)


def _draw_normal_noise(seed: bytes, count: int) -> Floats:
    terms = _draw_noise([seed], _UNIFORM_TERM_COUNT * count).reshape(-1, count)
    return np.asarray(terms.sum(axis=0) / np.sqrt(_UNIFORM_TERM_COUNT))


def _draw_noise(seeds: Iterable[bytes], count: int) -> Floats:
    """Return `count` uniform values with a variance of 1 for each seed."""
    random_bytes = b"".join(hashlib.shake_128(seed).digest(2 * count) for seed in seeds)
    return np.asarray(_UNIT_SCALE * np.frombuffer(random_bytes, "<i2").reshape(-1, count))
