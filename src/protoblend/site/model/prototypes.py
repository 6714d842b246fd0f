"""The prototypes that a site publishes: each class's mean over its complete blocks, with noise.

No combination of uploads separates a sample from its block. After a deleted state directory it can
be in another block, so each sample has secret noise too, which follows from the sample.
See journal/sample-noise.md.
"""

import hashlib

import numpy as np
from numpy.typing import NDArray

from protoblend.site.encoder import Encoder, FeatureEncoder
from protoblend.site.model.arrays import Booleans, ClassMeans, Floats, find_finite_rows
from protoblend.site.model.block_log import BLOCK_SIZE, HIGH_NOISE, Memberships
from protoblend.site.model.sample_keys import (
    MAX_COARSE_DECIMAL_COUNT,
    MIN_WIDE_FEATURE_COUNT,
    find_guessable_rows,
)
from protoblend.site.model.samples import SampleStore

# By noise level: the variance of a sample's noise, relative to that of the rows of its block.
# With 2, a sample with noise reveals as much as the mean of its block.
NOISE_VARIANCES = (0.0, 1 / 3, 2.0)
# The variance of further noise at the high level, with the correlations of the block's rows. An
# observer can average the other noise over correlated features. This one weighs a block's rows
# unequally, so the normal level has none.
_CORRELATED_VARIANCE = 1 / 3
# In quantization steps: the standard deviation of 0, 0 and 1, which is the smallest one above 0.
_MIN_SCALE = 3**-0.5
# Multiplied by this, a uniform int16 has a variance of 1.
_UNIT_SCALE = 3**0.5 / 2**15


def compute_prototypes(store: SampleStore, encoder: FeatureEncoder) -> ClassMeans:
    """One class at a time, so that a prototype's bytes depend on no other class."""
    samples, is_published = store.samples, store.find_published_samples()
    labels, counts, means = [], [], []
    for label in np.unique(samples["label"][is_published]):
        is_member = is_published & (samples["label"] == label)
        members, memberships = samples[is_member], store.memberships.select(is_member)
        # An affine map commutes with the mean. Noise in its output could be projected away.
        rows = members["features"].astype(np.float64)
        if not isinstance(encoder, Encoder):
            rows = encoder.encode(members["features"])
            # A sample may be older than the encoder.
            is_encoded = ~np.isin(memberships.blocks, memberships.blocks[~find_finite_rows(rows)])
            members, rows = members[is_encoded], rows[is_encoded]
            memberships = memberships.select(is_encoded)
        if len(members):
            noise = _sum_noise(members, memberships, rows, store.secret)
            mean = rows.mean(axis=0) + noise / len(members)
            labels.append(label)
            counts.append(len(members))
            means.append(
                mean @ encoder.weights + encoder.bias if isinstance(encoder, Encoder) else mean
            )
    return ClassMeans(
        np.array(labels, np.int64),
        np.array(counts, np.float64),
        np.reshape(means, (len(labels), encoder.dimension)),
    )


def _sum_noise(
    samples: NDArray[np.void], memberships: Memberships, rows: Floats, secret: bytes
) -> Floats:
    """Return the noise of whole blocks of `samples`. Equal rows of a block share theirs."""
    row_ids = memberships.blocks * BLOCK_SIZE + memberships.row_numbers
    order = np.lexsort((samples["key"], row_ids))
    starts = np.flatnonzero(np.diff(row_ids[order], prepend=-1))
    # A block has exactly `BLOCK_SIZE` distinct rows, and one sample stands for each.
    indices = order[starts].reshape(-1, BLOCK_SIZE)
    weights = np.diff(starts, append=len(order)).reshape(-1, BLOCK_SIZE)
    levels = memberships.noise_levels[indices]
    # The mean of a block would show a row that is most of it.
    levels[2 * weights > weights.sum(axis=1, keepdims=True)] = HIGH_NOISE
    distinct = samples[indices.ravel()]
    is_guessable = find_guessable_rows(distinct["features"])
    # A replay with other keys must repeat its noise. A frequent row must not, because that would
    # bias the prototype. It is narrow, or usually repeats in its block.
    is_frequent = (weights.ravel() > 1) | (samples["features"].shape[1] < MIN_WIDE_FEATURE_COUNT)
    keys = distinct["key"] * (is_guessable & is_frequent)
    seeds = zip(levels.flat, keys, distinct["features"], is_guessable, strict=True)
    random_bytes = b"".join(
        hashlib.shake_128(
            b"%d %d " % (level, key) + features.tobytes() + secret * bool(needs_secret)
        ).digest(2 * rows.shape[1])
        for level, key, features, needs_secret in seeds
    )
    noise = np.frombuffer(random_bytes, "<i2").reshape(*indices.shape, -1)
    factors = _UNIT_SCALE * weights * np.sqrt(np.take(NOISE_VARIANCES, levels))
    is_quantized = np.asarray(is_guessable.reshape(indices.shape).all(axis=1))
    scales = _compute_scales(rows[indices], is_quantized)
    total = ((factors[..., None] * noise).sum(axis=1) * scales).sum(axis=0)
    if (is_high := (levels == HIGH_NOISE).any(axis=1)).any():
        # The low byte of a value is independent of its size.
        white = (noise[is_high] << 8) * (weights * (levels == HIGH_NOISE))[is_high, :, None]
        white = _UNIT_SCALE * np.sqrt(_CORRELATED_VARIANCE) * white.sum(axis=1)
        total += _correlate_noise(white, rows[indices[is_high]]).sum(axis=0)
    return np.asarray(total)


def _compute_scales(blocks: Floats, is_quantized: Booleans) -> Floats:
    """Return the standard deviations of `[block, row, feature]`, with a floor if `is_quantized`.

    Without the floor, only a feature that is equal in all rows would have an exact mean.
    """
    deviations, values = blocks.std(axis=1, ddof=1), blocks[is_quantized]
    steps = np.zeros(len(values))
    for decimal_count in range(MAX_COARSE_DECIMAL_COUNT, -1, -1):
        is_rounded = values.round(decimal_count).astype(np.float32) == values
        steps[is_rounded.all(axis=(1, 2))] = 10.0**-decimal_count
    deviations[is_quantized] = np.maximum(deviations[is_quantized], _MIN_SCALE * steps[:, None])
    return np.asarray(deviations)


def _correlate_noise(noise: Floats, blocks: Floats) -> Floats:
    """Give each row of the white `noise` the covariance of its one of `[block, row, feature]`."""
    deviations = (blocks - blocks.mean(axis=1, keepdims=True)) / np.sqrt(BLOCK_SIZE - 1)
    scales = np.linalg.norm(deviations, axis=1)
    deviations /= np.where(scales > 0, scales, 1)[:, None]
    # The symmetric square root of the correlation matrix keeps the sign of a sample's noise from
    # block to block. The deviations sum to 0, so the first variance is 0.
    variances, weights = np.linalg.eigh(deviations @ deviations.transpose(0, 2, 1))
    axes = weights.transpose(0, 2, 1)[:, 1:] @ deviations
    lengths = np.einsum("baf,bf->ba", axes, noise) / np.sqrt(np.maximum(variances[:, 1:], 1e-12))
    return np.asarray(np.einsum("ba,baf->bf", lengths, axes) * scales)
