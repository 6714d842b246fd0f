"""Masks the sum of a class's samples, which hides a sample that is published in several blocks.

The result is a function of the blocks' rows and a secret, so repeating an upload reveals nothing
new. That function is piecewise constant, so neither does repeating it with other last digits.
Without the secret, an observer cannot compute it for a guess.

    step      needs the secret  an observer cannot remove it by
    noise     yes               publishing a row in many different blocks
    common    in part           averaging over features that follow from each other
    weights   no                averaging over correlated features, or over deleted states
    rounding  yes               subtracting uploads

Variances are relative to that of the rows of a block. See journal/keyed-masking.md.
"""

import functools
import hashlib
from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from protoblend.site.arrays import Booleans, Floats, Integers, Rows
from protoblend.site.samples.block_log import BLOCK_SIZE, NO_NOISE, NORMAL_NOISE

# By noise level.
_ROW_VARIANCES = (0.0, 1 / 4, 2.0)
# One row of a block gives up this weight, and all three share it.
_MOVED_WEIGHT = 0.9
# The deviations of the secret and the public noise along a common factor, relative to a row's.
_COMMON_SECRET_SCALE, _COMMON_PUBLIC_SCALE = 0.6, 0.3
# Equal blocks have equal masks, which would bias a prototype. The square of the masks' sum is at
# most this many times that of independent masks.
_MAX_COHERENCE = 16
# The rounding error of a sum has these variances: for each sample, for each ordered pair of equal
# samples in a block, whose mean would otherwise show their row, and once.
_SAMPLE_VARIANCE, _REPEAT_VARIANCE, _BASE_VARIANCE = 1 / 16, 1.5, 3 / 4
# The rounding error of a held value has the variance of a sample about the mean of its block.
_HELD_VARIANCE = 2 / 3
# A row's noise is the cosine of a random combination of the sines of this many projections.
_PROJECTION_COUNT = 64
# In radians per standard deviation. A projection has 1 to `2**_OCTAVE_COUNT` times that frequency.
_MIN_FREQUENCY, _OCTAVE_COUNT = 8, 3
# The standard deviation of a combination, in radians. Its cosine then has a mean below 0.01.
_PHASE_DEVIATION = np.pi
# In standard deviations. A larger constant feature would leave a phase no digits for the others.
_MAX_VALUE = 1e6
# The share of a row's noise with which a custom encoder's response is measured.
_PROBE_SCALE = 1 / 16


class Blocks(NamedTuple):
    """The whole blocks of one class. Each has `BLOCK_SIZE` distinct rows."""

    # [block, row, feature]
    rows: Floats
    # [block, row]
    sample_counts: Integers
    # [block]
    noise_levels: Integers


def mask_sum(
    exact_sum: Floats,
    blocks: Blocks,
    encode: Callable[[Floats], Floats] | None,
    site_rows: Rows,
    secret: bytes,
) -> Floats:
    """Return the masked `exact_sum` of the samples. `site_rows` has those of all classes.

    With `encode`, `exact_sum` and `site_rows` are embeddings. `blocks` always has features.
    """
    rows, sample_counts, levels = blocks
    if not (is_masked := levels != NO_NOISE).any():
        return exact_sum
    feature_count, variances = rows.shape[2], rows.var(axis=1, ddof=1)
    # It survives a lost secret, and decides only what says little about a block: one of three
    # choices, and a part of one common factor.
    public_noise = _compute_row_noise(blocks, variances, 0, b"")
    weights = _choose_weights(rows, variances, public_noise)
    # Other weights for a block that an earlier version published would split it, and so would
    # weights that depend on the encoder.
    weights *= ((levels == NORMAL_NOISE) * np.sqrt(sample_counts.mean(axis=1)))[:, None]
    # A repeated row counts once, so that a frequent row's noise cannot dominate the prototype.
    noise = _compute_row_noise(blocks, variances, len(exact_sum) if encode else 0, secret)
    noise, embedding_noise = noise[..., :feature_count], noise[..., feature_count:]
    noise += _compute_common_noise(
        rows, variances, _COMMON_SECRET_SCALE * noise + _COMMON_PUBLIC_SCALE * public_noise
    )
    noise *= np.sqrt(variances)[:, None]
    if encode:
        rows, noise = _encode_noise(rows, noise, embedding_noise, encode)
        variances = rows.var(axis=1, ddof=1)
    noise *= np.sqrt(np.take(_ROW_VARIANCES, levels))[:, None, None]
    # The weights apply to the noisy rows, so that several cannot separate a row from its noise.
    masks = noise.sum(axis=1) + np.einsum("br,brf->bf", weights, rows + noise)
    total = exact_sum + _sum_masks(masks, variances)

    is_constant = (rows == rows[:, :1]).all(axis=(0, 1))
    steps = _estimate_steps(rows[0, 0], is_constant, variances.mean(axis=0), site_rows)
    # As if one row of one block differed by a step.
    variances[is_masked.argmax(), is_constant] = np.square(steps) / BLOCK_SIZE
    factors = sample_counts * (_SAMPLE_VARIANCE + _REPEAT_VARIANCE * (sample_counts - 1))
    factors = factors.sum(axis=1) + _BASE_VARIANCE / is_masked.sum()
    return _round_values(total, factors[is_masked] @ variances[is_masked], secret)


def mask_held_values(
    blocks: Blocks, spreads: Floats, encode: Callable[[Floats], Floats] | None, secret: bytes
) -> Floats | float:
    """Return the change of the sum from rounding each `[block, feature]` by about its `spreads`.

    A value has the same error in each sample, so a longer hold does not average it out.
    """
    if not (is_held := spreads.any(axis=1)).any():
        return 0.0
    rows, variances = blocks.rows[is_held], _HELD_VARIANCE * np.square(spreads[is_held, None])
    rounded = _round_values(rows, variances, b"held" + secret)
    changes = encode(rounded) - encode(rows) if encode else rounded - rows
    return np.asarray(np.einsum("br,brf->f", blocks.sample_counts[is_held], changes))


def _sum_masks(masks: Floats, variances: Floats) -> Floats:
    """Sum `[block, feature]`, and scale down a sum that far exceeds that of independent masks."""
    scales = np.sqrt(variances.sum(axis=0))
    standardized = masks / np.where(scales, scales, np.inf)
    norm = np.linalg.norm(standardized.sum(axis=0))
    max_norm = np.sqrt(_MAX_COHERENCE) * np.linalg.norm(standardized)
    return np.asarray(masks.sum(axis=0) * (max_norm / norm if norm > max_norm else 1))


def _round_values(values: Floats, error_variances: Floats, secret: bytes) -> Floats:
    """Round to a power of two times a secret unit, without which the step would show the spread."""
    units = np.exp2(_generate_values(b"grid" + secret, values.shape[-1]) / 2)
    # A step `s` gives errors of the variance `s**2 / 12`. This is the nearest one.
    steps = np.ldexp(units, np.frexp(np.sqrt(6 * error_variances) / units)[1])
    return np.asarray(np.where(error_variances > 0, steps * np.rint(values / steps), values))


def _compute_row_noise(
    blocks: Blocks, variances: Floats, extra_count: int, secret: bytes
) -> Floats:
    """Return values of variance 1 for each feature of each row, and `extra_count` more.

    They are a smooth function of the row that is uncorrelated between the rows of a block. It
    depends only on the block's repeats and rough spread, so a row has the same noise in most.
    """
    rows = blocks.rows
    # With a median, a large feature of few values cannot give many rows the same noise.
    counts = np.count_nonzero(variances, axis=1)
    medians = np.sort(variances)[np.arange(len(rows)), -(counts // 2 + 1)]
    exponents = np.frexp(np.sqrt(counts * medians))[1]
    scales = np.ldexp(1.0, (exponents - 1) // _OCTAVE_COUNT * _OCTAVE_COUNT)[:, None, None]
    points = (rows / scales).clip(-_MAX_VALUE, _MAX_VALUE)
    # The blocks of frequent rows vary in their repeats, so their noise leaves little bias.
    points += np.einsum("br,brf->bf", blocks.sample_counts - 1, points + 1)[:, None]
    projections, combinations, offsets = _create_basis(
        rows.shape[2], rows.shape[2] + extra_count, secret
    )
    # A single cosine would give all rows of integers the same noise if its period divided 1.
    phases = np.sin(_MIN_FREQUENCY * np.concatenate(points) @ projections) @ combinations
    return np.asarray(np.sqrt(2) * np.cos(phases + offsets).reshape(*rows.shape[:2], -1))


@functools.lru_cache(maxsize=2)
def _create_basis(
    feature_count: int, output_count: int, secret: bytes
) -> tuple[Floats, Floats, Floats]:
    """A feature's coefficients do not depend on the number of later features or outputs."""
    values = _generate_values(b"basis" + secret, output_count * (2 * _PROJECTION_COUNT + 1))
    # With a variance of 1.
    values = np.sqrt(3) * values.reshape(output_count, -1)
    projections = values[:feature_count, :_PROJECTION_COUNT]
    combinations = values[:, _PROJECTION_COUNT:-1].T * _PHASE_DEVIATION
    return (
        projections,
        combinations * np.sqrt(2 / _PROJECTION_COUNT),
        values[:, -1] * np.pi / np.sqrt(3),
    )


def _generate_values(seed: bytes, count: int) -> Floats:
    """Return `count` uniform values from -1 to 1."""
    # `numpy.random` may change its values between versions, and takes 3 MB to import.
    return np.asarray(np.frombuffer(hashlib.shake_128(seed).digest(2 * count), "<i2") / 2**15)


def _compute_common_noise(rows: Floats, variances: Floats, noise: Floats) -> Floats:
    """Give `noise` the correlations of its block, as far as the block's rows lie on one line."""
    points = rows - rows.mean(axis=1, keepdims=True)
    points /= np.sqrt((BLOCK_SIZE - 1) * np.where(variances, variances, np.inf))[:, None]
    transposed, counts = points.swapaxes(1, 2), np.count_nonzero(variances, axis=1).clip(min=1)
    # 1 for proportional features, and near 0 for many independent ones.
    collinearities = 2 * np.square(points @ transposed).sum(axis=(1, 2)) / np.square(counts) - 1
    scales = np.square(collinearities) * (1 - 1 / counts) / np.sqrt(counts)
    return np.asarray(scales[:, None, None] * (noise @ transposed @ points))


def _choose_weights(rows: Floats, variances: Floats, noise: Floats) -> Floats:
    """Return the change of each row's weight, which moves a block's mean toward its direction.

    That is the sum of its rows' noise, so a row shifts a common factor of the features to the
    same side in most of its blocks.
    """
    points = (rows - rows[:, :1]) / np.sqrt(np.where(variances, variances, np.inf))[:, None]
    choices = np.einsum("brf,bf->br", points, noise.sum(axis=1)).argmin(axis=1)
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
    rows: Floats, noise: Floats, independent: Floats, encode: Callable[[Floats], Floats]
) -> tuple[Floats, Floats]:
    """Return the embeddings of `rows`, and noise with their variance.

    Half of that variance follows the encoder's response to `noise`, and so cannot be projected
    away. A row without a finite response has independent noise instead.
    """
    embeddings = encode(rows)
    variances = embeddings.var(axis=1, ddof=1, keepdims=True)
    independent = np.sqrt(variances) * independent
    # No feature changes its sign or leaves 0, as a logarithm or square root may require.
    limits = np.abs(rows) / 2
    responses = encode(rows + np.clip(_PROBE_SCALE * noise, -limits, limits)) - embeddings
    responses[~np.isfinite(responses).all(axis=2)] = 0
    squares = np.square(responses).sum(axis=2, keepdims=True)
    responses *= np.sqrt(variances.sum(axis=2, keepdims=True) / np.where(squares, squares, np.inf))
    return embeddings, np.where(squares, (independent + responses) / np.sqrt(2), independent)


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
        # An encoder may give distinct rows the same embedding.
        spread = steps.max(where=np.isfinite(steps), initial=0)
    else:
        spread = 2 * np.sqrt(np.median(variances[~is_constant]))
    guesses = np.where(values == 0, spread, np.minimum(np.abs(values), spread))
    steps = np.where(np.isfinite(steps), steps, guesses)
    return np.asarray(np.ldexp(0.5, np.frexp(steps)[1]) * (steps > 0))
