"""Chooses the feature columns that may decide a count, and standardizes them."""

from typing import NamedTuple

import numpy as np

from protoblend.protocol.blends import is_magnitude_data
from protoblend.site.arrays import (
    Booleans,
    Floats,
    Integers,
    Rows,
    compute_quantiles,
    select_spaced_indices,
    sort_columns,
)

# A column is a counter, a clock or an identifier if, over at least this many consecutive rows,
# this share of its changes have one sign.
_MIN_SEQUENCE_LENGTH = 16
_MONOTONIC_SHARE = 0.95
# A value beyond this many standard deviations is treated as missing.
_MAX_DEVIATION = 30.0
# The scale of a feature ignores this share of the rows on either side.
_TRIMMED_SHARE = 0.01
_MAX_ROW_COUNT = 512
# The median of this many samples is not that of a single corrupt one.
_MIN_CLASS_SIZE = 3
_MIN_SCALE = 1e-150
# Magnitudes are compressed only if a fifth of them vary by this factor. Others are near normal.
_MIN_RANGE_RATIO = 1.5
# A row is a glitch if most of its values are this many times as far out as in the typical row.
_GLITCH_RATIO = 15.0
_MIN_RELATIVE_NOISE = 0.1


class FeatureScaler(NamedTuple):
    """Maps rows to the classifier's coordinates, in which each feature has a variance near 1."""

    is_used: Booleans
    # Whether to apply arcsinh, which turns a gain into an offset and shortens upper tails.
    is_logarithmic: bool
    centers: Floats
    scales: Floats

    def scale_means(self, means: Rows) -> Floats:
        used = means if len(self.scales) == len(self.is_used) else means.compress(self.is_used, 1)
        values = np.arcsinh(used, dtype=np.float64) if self.is_logarithmic else used.astype(float)
        values -= self.centers
        values /= self.scales
        return np.asarray(values)

    def scale_rows(self, rows: Rows) -> Floats:
        """Like `scale_means`, but a value far outside its feature's range becomes the center."""
        return replace_outliers(self.scale_means(rows))

    def compute_gain_directions(self) -> Floats:
        """Return how a row may move with the log of the gain, which multiplies or, in dB, adds."""
        levels = np.tanh(self.centers) if self.is_logarithmic else self.centers
        if is_magnitude_data(levels):
            return np.array([levels / self.scales])
        # Signed features are probably decibels, but need not be.
        return np.array([np.median(self.scales) / self.scales, levels / self.scales])

    def scale_differences(self, differences: Floats, origin: Floats) -> Floats:
        """Scale small `differences` from the row `origin`."""
        slopes = 1 / np.hypot(1, origin) if self.is_logarithmic else 1
        return np.asarray((differences * slopes)[:, self.is_used] / self.scales)

    def compute_units(self) -> Floats:
        """Return the change of each feature that scales to 1; infinite for an unused one."""
        units = np.full(len(self.is_used), np.inf)
        units[self.is_used] = self.scales * (np.cosh(self.centers) if self.is_logarithmic else 1)
        return units


def replace_outliers(values: Floats, extent: float = 0.0) -> Floats:
    """Return scaled `values`, with 0 for those far beyond their feature's range and `extent`."""
    limit = _MAX_DEVIATION + 2 * extent
    if max(values.max(initial=0), -values.min(initial=0)) <= limit:
        return values
    return np.where(np.abs(values) > limit, 0, values)


def find_sparse_columns(rows: Rows) -> Booleans:
    """Mark the columns that have their least value in most `rows`."""
    return np.asarray((rows == rows.min(axis=0)).sum(axis=0, dtype=np.int32) > len(rows) / 2)


def compute_resolutions(rows: Rows) -> Floats:
    """Return each column's least difference between two values; infinite for a constant one."""
    gaps = np.diff(sort_columns(rows), axis=0)
    return np.asarray(gaps.min(axis=0, where=gaps > 0, initial=np.inf), np.float64)


def fit_scaler(
    labelled: Rows, labels: Integers, unlabelled: Rows, blend_means: Floats
) -> FeatureScaler:
    """Fit to the site's rows, which are in time order. If they are few, fit to the blend too."""
    sequence = unlabelled if len(unlabelled) >= _MIN_SEQUENCE_LENGTH else labelled
    parts: list[Rows] = [labelled[select_spaced_indices(len(labelled), _MAX_ROW_COUNT)], unlabelled]
    if len(sequence) < _MIN_SEQUENCE_LENGTH:
        parts.insert(0, blend_means)
    parts = [part for part in parts if len(part)]
    # A column that is constant in each part can differ between them, and is still uninformative.
    is_used = np.any([part.min(axis=0) < part.max(axis=0) for part in parts], axis=0)
    is_used &= ~_find_monotonic_columns(sequence)
    is_logarithmic = all(map(is_magnitude_data, parts)) and any(map(_varies_widely, parts))
    scaler = FeatureScaler(is_used, is_logarithmic, np.zeros(1), np.ones(is_used.sum()))
    means, variances = [], []
    for part in parts:
        values = scaler.scale_means(part)
        low, high = scaler.scale_means(_compute_trimmed_range(part))
        # A sparse feature has no trimmed range.
        np.maximum(values, np.where(high > low, low, -np.inf), out=values)
        np.minimum(values, np.where(high > low, high, np.inf), out=values)
        means.append(values.mean(axis=0))
        values -= means[-1]
        variances.append(np.einsum("ij,ij->j", values, values) / len(values))
    # A shift between the samples and the later rows must stay within `_MAX_DEVIATION`.
    shifts = (
        (means[-1] - means[-2]) * (len(labelled) > 0) if len(unlabelled) and len(means) > 1 else 0
    )
    scales = np.maximum(np.sqrt(np.max(variances, axis=0)), 3 * np.abs(shifts) / _MAX_DEVIATION)
    # So must a rare class, which trimming or subsampling has removed.
    sizes = np.bincount(labels)
    is_rare = (sizes >= _MIN_CLASS_SIZE) & (sizes <= 2 * _TRIMMED_SHARE * len(labels))
    for label in np.flatnonzero(is_rare):
        shifts = compute_quantiles(scaler.scale_means(labelled[labels == label]), 0.5) - means[-1]
        scales = np.maximum(scales, 3 * np.abs(shifts) / _MAX_DEVIATION)
    return scaler._replace(centers=means[-1], scales=np.maximum(scales, _MIN_SCALE))


def find_glitches(rows: Rows) -> Booleans:
    """Mark the `rows` that are far from the others in most features."""
    medians = compute_quantiles(rows, 0.5)
    distances = rows - medians
    np.abs(distances, out=distances)
    # The lower bound keeps occupied rows when most rows show an empty room with little noise.
    typical = np.maximum(compute_quantiles(distances, 0.5), _MIN_RELATIVE_NOISE * np.abs(medians))
    is_far = (distances > _GLITCH_RATIO * typical) & (typical > 0)
    return np.asarray(np.count_nonzero(is_far, axis=1) > rows.shape[1] / 2)


def _varies_widely(rows: Rows) -> bool:
    low, high = compute_quantiles(rows[:: 1 + len(rows) // 128], [0.1, 0.9])
    return bool(np.mean(high > _MIN_RANGE_RATIO * low) > 0.2)


def _compute_trimmed_range(rows: Rows) -> Rows:
    count = int(np.ceil(_TRIMMED_SHARE * len(rows))) if len(rows) >= _MIN_SEQUENCE_LENGTH else 0
    return sort_columns(rows)[[count, -1 - count]]


def _find_monotonic_columns(rows: Rows) -> Booleans:
    """Mark the columns that rise or fall steadily, unless so many do that the signal does."""
    rise_counts = (rows[1:] > rows[:-1]).sum(axis=0)
    change_counts = rise_counts + (rows[1:] < rows[:-1]).sum(axis=0)
    is_monotonic = np.maximum(rise_counts, change_counts - rise_counts) >= np.maximum(
        _MONOTONIC_SHARE * change_counts, 1
    )
    is_decidable = len(rows) >= _MIN_SEQUENCE_LENGTH and is_monotonic.mean() <= 0.5
    return np.asarray(is_monotonic & is_decidable)
