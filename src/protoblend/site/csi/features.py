"""The features of one window, which have the same meaning on all hardware.

They are semivariances of the streams' shapes: half the mean squared difference between two bins,
by their lag. Receiver noise adds the same amount at every lag, so that of lag 1 is subtracted.
Sites share by feature name. Any change of meaning therefore needs a new `FEATURE_VERSION`.
"""

import numpy as np
from numpy.typing import NDArray

from protoblend.site.csi.binning import BIN_SECONDS, STEP_SECONDS, Bins

FEATURE_VERSION = 1
WINDOW_STEP_COUNT = 4
WINDOW_SECONDS = WINDOW_STEP_COUNT * STEP_SECONDS
_LAGS = (1, 2, 4, 8, 16, 32)
FEATURE_NAMES = tuple(
    f"csi{FEATURE_VERSION}_{name}"
    for name in (
        *(f"motion_{round(lag * BIN_SECONDS * 1000)}ms" for lag in _LAGS[1:]),
        *("motion_p10", "motion_p50", "motion_p90", "motion_total", "motion_share"),
        *("decorrelation_80ms", "decorrelation_160ms", "fast_share", "steadiness", "active_share"),
        *(f"presence_{round(lag * BIN_SECONDS * 1000)}ms" for lag in _LAGS[2:]),
    )
)
# The variance of a shape below which nothing counts as motion.
_VARIANCE_FLOOR = 0.004**2
# The share of the noise that remains in an estimate of motion.
_NOISE_SHARE = 0.03
# The motion at which a presence feature is 0.5. These features saturate, so that the step from an
# empty room to one person is the same everywhere, and a site without labels finds it.
_PRESENCE_LEVEL = 0.16
# The bins of a block, for the features that describe how motion varies within the window.
_BLOCK_BIN_COUNT = 10
# A stream needs this many pairs of bins at each lag, and at most this mean time between those of
# lag 1. Otherwise its baseline holds motion too.
_MIN_PAIR_COUNT, _MAX_BASELINE_SECONDS = 24, 0.056

Doubles = NDArray[np.float64]


def compute_features(bins: Bins) -> Doubles:
    """Return `[stream, feature]` for the streams with enough packets, without `presence_*`."""
    shapes, offsets = bins.shapes, bins.offsets
    stream_count, bin_count = offsets.shape
    is_filled, subcarrier_counts = ~np.isnan(offsets), bins.is_used.sum(axis=1, keepdims=True)
    powers = np.vecdot(shapes, shapes) / subcarrier_counts
    # `[lag, stream, bin]`: each pair's semivariance, and whether both of its bins are filled.
    values, weights = np.zeros((2, len(_LAGS), stream_count, bin_count))
    for index, lag in enumerate(_LAGS):
        products = np.vecdot(shapes[:, lag:], shapes[:, :-lag]) / subcarrier_counts
        values[index, :, :-lag] = (powers[:, lag:] + powers[:, :-lag]) / 2 - products
        weights[index, :, :-lag] = is_filled[:, lag:] & is_filled[:, :-lag]
    values = np.maximum(values, 0) * weights
    pair_counts = weights.sum(axis=2)
    block_shape = (2, stream_count, -1, _BLOCK_BIN_COUNT)
    block_pair_counts = weights[[0, 2]].reshape(block_shape).sum(axis=3)
    has_block = (block_pair_counts > 1).all(axis=0)
    baseline_lags = 1 + np.nansum(np.diff(offsets), axis=1) / np.maximum(pair_counts[0], 1)
    is_dense = (pair_counts.min(axis=0) >= _MIN_PAIR_COUNT) & has_block.any(axis=1)
    is_dense &= baseline_lags * BIN_SECONDS <= _MAX_BASELINE_SECONDS

    means = values.sum(axis=2) / np.maximum(pair_counts, 1)
    noise = means[0]
    block_noise, block_energy = values[[0, 2]].reshape(block_shape).sum(axis=3) / np.maximum(
        block_pair_counts, 1
    )
    variance = powers.sum(axis=1) / np.maximum(is_filled.sum(axis=1), 1)
    total = np.maximum(variance - noise, 0)
    scale = total + noise / 4 + _VARIANCE_FLOOR
    share = total / scale
    levels = [
        *_subtract_noise(means[1:], noise),
        *_compute_percentiles(_subtract_noise(block_energy, block_noise), has_block),
        total + _VARIANCE_FLOOR,
    ]
    low, _, high = _compute_percentiles(block_energy, has_block) + _VARIANCE_FLOOR
    is_active = has_block & (block_energy > 1.4 * block_noise + _VARIANCE_FLOOR)
    features = [
        *np.power(levels, 0.25),
        share,
        *(share * means[1:3] / (variance + _VARIANCE_FLOOR)),
        np.maximum(means[1] - noise, 0) / scale,
        share * np.sqrt(low / high),
        is_active.sum(axis=1) / np.maximum(has_block.sum(axis=1), 1),
    ]
    return np.asarray(np.array(features).T[is_dense])


def combine_streams(streams: Doubles) -> Doubles:
    """Return the row of `FEATURE_NAMES` for the results of `compute_features`."""
    means = streams.mean(axis=0)
    # The share keeps the noise of a weak link from counting as presence.
    share = means[FEATURE_NAMES.index(f"csi{FEATURE_VERSION}_motion_share")]
    ratios = (means[1 : len(_LAGS) - 1] / _PRESENCE_LEVEL) ** 8 * share**2
    return np.concatenate([means, ratios / (1 + ratios)])


def _subtract_noise(energy: Doubles, noise: Doubles) -> Doubles:
    return np.asarray(np.maximum(energy - noise, 0) + _NOISE_SHARE * noise + _VARIANCE_FLOOR)


def _compute_percentiles(values: Doubles, is_valid: NDArray[np.bool_]) -> Doubles:
    """Return the 10th, 50th and 90th percentile of the valid values in each row."""
    ordered = np.sort(np.where(is_valid, values, values.max()))
    positions = np.multiply.outer((0.1, 0.5, 0.9), np.maximum(is_valid.sum(axis=1) - 1, 0))
    rows, indices = np.arange(len(values)), positions.astype(int)
    lower, upper = ordered[rows, indices], ordered[rows, np.ceil(positions).astype(int)]
    return np.asarray(lower + (upper - lower) * (positions - indices))
