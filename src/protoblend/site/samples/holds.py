"""Finds held measurements: those that a sensor repeats in several rows, beside a few new values.

Such rows are distinct, but the mask follows their spread, and so would not hide them. `rows` is
always `[block, row, feature]`. See journal/held-measurements.md.
"""

from collections.abc import Callable
from functools import cached_property
from typing import TypeVar, cast

import numpy as np

from protoblend.site.arrays import Booleans, Floats, Integers, Rows
from protoblend.site.samples.block_log import BLOCK_SIZE

# Two rows have one measurement if they share this many times as many values as differ. Zeros do
# not count, because sparse rows share them.
_MIN_SHARED_RATIO = 4
# Fewer shared values may be chance, or settings such as a channel. A fraction counts as two.
_MIN_SHARED_COUNT = 8
# Saturated or padded features share one value.
_MIN_DISTINCT_COUNT = 4
# Values are equal within this share of both their size and their feature's spread.
_TOLERANCE_RATIO = 0.01
# A gain or an offset between two rows is the median over at most this many features.
_ALIGNMENT_FEATURE_COUNT = 15
# If it explains this share of the site's blocks, the sensor measures only one common factor.
_MAX_ALIGNED_SHARE = 0.9
# A feature is continuous if it has three values in this share of the blocks in which it varies.
_MIN_CONTINUOUS_SHARE = 2 / 3
# A class is quiet if this share of its nonzero features leave their usual value and return to it.
_MIN_QUIET_SHARE = 1 / 3
# A change of up to this many tolerances may be noise in the last digits of a hold.
_MIN_STEP_RATIO = 10
# The mean range of three normal values, in standard deviations.
_RANGE_RATIO = 1.7
# A column separates classes if its likelihood-ratio statistic exceeds this, plus 2 for each class.
_MIN_SEPARATION_STATISTIC = 14
# It does not if the same statistic favours a smooth drift over the classes by more than this.
_MAX_DRIFT_STATISTIC = 8
# A setting has its value in this share of the unlabelled rows. The others may be glitches.
_MIN_SETTING_SHARE = 0.9
# A measurement in more of a site's unlabelled rows than this is a stall.
_MAX_HOLD_ROW_COUNT = 32
# People change a column if its runs' means vary this many times as much as noise explains.
_MIN_RUN_VARIANCE_RATIO = 5
# A drift's squared steps between runs are under this share of that variance. Noise gives 2.
_MIN_RUN_STEP_SHARE = 0.5

_Rows = TypeVar("_Rows", Floats, Rows)


class HoldDetector:
    """Judges the blocks of one class by those of all classes."""

    def __init__(self, site_rows: Rows) -> None:
        self._site_rows = site_rows
        spreads = _compute_spreads(site_rows)
        self._tolerances = _TOLERANCE_RATIO * np.sort(spreads, axis=0)[len(spreads) * 3 // 4]
        indices = np.flatnonzero(self._tolerances)
        self._alignment_indices = indices[:: len(indices) // _ALIGNMENT_FEATURE_COUNT + 1]

    def find_held_blocks(self, rows: Floats) -> Booleans:
        """Mark the blocks whose rows have one measurement."""
        if (is_held := self._match_rows(rows[:, 0], rows[:, 1])).any():
            is_held[is_held] = self._match_rows(rows[is_held, 0], rows[is_held, 2])
        return is_held

    def find_quiet_blocks(self, rows: Floats, is_held: Booleans) -> Booleans:
        """Mark the blocks of `is_held` that are separate measurements near the class's median.

        Coarse values of a quiet room seldom change, but in time most features do. The new values
        of a hold are always those of the same few features.
        """
        is_quiet = is_held.copy()
        if is_held.any():
            median = np.sort(rows[:, 0], axis=0)[[len(rows) // 2]]
            is_quiet[is_held] = self._compare_values(rows[is_held, 0], median)
            values = rows[is_quiet].reshape(-1, rows.shape[2])
            is_usual = np.abs(values - median) <= _MIN_STEP_RATIO * self._tolerances
            is_enclosed = np.logical_or.accumulate(is_usual)
            is_enclosed &= np.logical_or.accumulate(is_usual[::-1])[::-1]
            # A zero may stand for a missing value.
            has_returned = (is_enclosed & ~is_usual & (values != 0)).any(axis=0)
            is_quiet &= has_returned[median[0] != 0].sum() > _MIN_QUIET_SHARE * (median != 0).sum()
        return is_quiet

    def select_blocks(self, rows: Floats, is_held: Booleans, is_quiet: Booleans) -> Booleans:
        """Mark the blocks to publish: none with too few measurements, and one of each hold."""
        is_diverse = is_quiet.any() or self._is_diverse(rows[:1]) or self._is_diverse(rows)
        is_selected = np.full(len(rows), is_diverse)
        previous = None
        for index in np.flatnonzero(is_held):
            if previous is not None and self._match_rows(rows[index, :1], previous)[0]:
                is_selected[index] = False
            else:
                previous = rows[index, :1]
        return is_selected

    def find_stalled_rows(self, runs: Floats) -> Booleans:
        """Mark the rows of `[run, row, feature]` that belong to a long hold, in one flat array."""
        rows, blocks = np.concatenate(runs), runs[:, [0, runs.shape[1] // 2, -1]]
        is_checked, is_stalled = np.zeros((2, len(rows)), bool)
        is_held = self.find_held_blocks(blocks)
        for index in runs.shape[1] * np.flatnonzero(is_held):
            if is_checked[index]:
                continue
            is_checked |= (is_match := self._match_rows(rows, rows[[index]]))
            # A quiet room returns to its values after a visit. A stall ends with new ones.
            first, last = np.flatnonzero(is_match)[[0, -1]] // runs.shape[1]
            is_live = ~(is_held | is_match.reshape(len(runs), -1).any(axis=1))
            if is_match.sum() > _MAX_HOLD_ROW_COUNT and not is_live[first:last].any():
                held = split_blocks(rows[is_match])
                if self.find_quiet_blocks(held, np.ones(len(held), bool)).mean() < 1 / 2:
                    is_stalled |= is_match
        return np.asarray(is_stalled)

    def estimate_held_spreads(self, rows: Floats, is_held: Booleans) -> Floats:
        """Return `[block, feature]`: a held value's standard deviation, and 0 for any other."""
        spreads = np.zeros(rows[:, 0].shape)
        is_constant = (rows == rows[:, :1]).all(axis=1) & (rows[:, 0] != 0)
        if len(indices := np.flatnonzero(is_constant.any(axis=0))):
            # A quiet class may have few values where the others have many.
            varying_counts = np.count_nonzero(_compute_spreads(rows[..., indices]), axis=0)
            usual_spreads = _estimate_continuous_spreads(rows[..., indices])
            if (is_unknown := varying_counts < BLOCK_SIZE).any():
                usual_spreads[is_unknown] = self._continuous_spreads[indices[is_unknown]]
            spreads[:, indices] = is_constant[:, indices] * usual_spreads
        if is_held.any():
            spreads[is_held] = np.maximum(spreads[is_held], rows.std(axis=(0, 1)))
        return spreads

    @cached_property
    def _continuous_spreads(self) -> Floats:
        return _estimate_continuous_spreads(self._site_rows)

    @cached_property
    def _alignments(self) -> list[Callable[[Floats, Floats], Floats]]:
        """The changes that a held measurement may have, judged by up to 64 blocks."""
        if len(self._alignment_indices) < _MIN_DISTINCT_COUNT or len(self._site_rows) < BLOCK_SIZE:
            return []
        rows = self._site_rows[:: len(self._site_rows) // 64 + 1].astype(np.float64)
        first, second = rows[:, 0], rows[:, 1]
        return [
            align
            for align in (self._align_offset, self._align_gain)
            if self._compare_values(first, align(first, second)).mean() < _MAX_ALIGNED_SHARE
        ]

    def _is_diverse(self, rows: Floats) -> bool:
        remaining = np.concatenate(rows)
        for _ in range(BLOCK_SIZE - 1):
            remaining = remaining[1:][~self._match_rows(remaining[1:], remaining[:1])]
        return len(remaining) > 0

    def _match_rows(self, first: Floats, second: Floats) -> Booleans:
        """Mark the pairs of `[row, feature]` that have one measurement."""
        is_match = self._compare_values(first, second)
        for align in self._alignments:
            is_match |= self._compare_values(first, align(first, second))
        return is_match

    def _compare_values(self, first: Floats, second: Floats) -> Booleans:
        tolerances = np.minimum(self._tolerances, _TOLERANCE_RATIO * np.abs(first))
        is_equal = np.abs(first - second) <= tolerances
        is_shared = is_equal & (first != 0)
        counts = is_shared.sum(axis=1)
        is_match = counts >= _MIN_SHARED_RATIO * (~is_equal).sum(axis=1)
        if is_match.any():
            values = np.sort(np.where(is_shared, first, np.nan)[is_match])
            is_match[is_match] = (
                counts[is_match] + (values % 1 > 0).sum(axis=1) >= _MIN_SHARED_COUNT
            ) & (1 + (np.diff(values) > 0).sum(axis=1) >= _MIN_DISTINCT_COUNT)
        return np.asarray(is_match)

    def _align_offset(self, first: Floats, second: Floats) -> Floats:
        offsets = first[:, self._alignment_indices] - second[:, self._alignment_indices]
        return np.asarray(second + np.sort(offsets)[:, [offsets.shape[1] // 2]] * (second != 0))

    def _align_gain(self, first: Floats, second: Floats) -> Floats:
        divisors = second[:, self._alignment_indices]
        gains = first[:, self._alignment_indices] / np.where(divisors, divisors, np.inf)
        return np.asarray(second * np.sort(gains)[:, [gains.shape[1] // 2]])


def split_blocks(rows: _Rows) -> _Rows:
    """Return the whole blocks of `[row, feature]`."""
    count = len(rows) // BLOCK_SIZE
    return cast(_Rows, rows[: count * BLOCK_SIZE].reshape(count, BLOCK_SIZE, rows.shape[1]))


def find_setting_columns(features: Rows, labels: Integers, unlabelled_features: Rows) -> Booleans:
    """Mark the columns of `[row, feature]` that are settings, and so no part of a measurement.

    They have one value at the whole site, while another column separates the classes of `labels`.
    The rows are in order of time.
    """
    is_setting = np.asarray((features == features[0]).all(axis=0) & (features[0] != 0))
    match_counts = (unlabelled_features == features[0]).sum(axis=0)
    is_setting &= match_counts >= _MIN_SETTING_SHARE * len(unlabelled_features)
    if is_setting.any():
        is_setting &= _has_separating_column(features, labels)
    return is_setting


def find_unlabelled_setting_columns(runs: Rows, sample_features: Rows) -> Booleans:
    """Mark the settings of `[run, row, feature]`, in order of time, without using labels.

    They have one value in every run and sample, while another column rises and falls between runs.
    """
    values = np.sort(runs[0], axis=0)[runs.shape[1] // 2]
    is_setting = ((runs == values).mean(axis=1) > 1 / 2).all(axis=0) & (values != 0)
    is_setting &= (sample_features == values).all(axis=0)
    live_runs = runs[..., ~is_setting].astype(np.float64)
    means, noise_variances = live_runs.mean(axis=1), live_runs.var(axis=1).mean(axis=0)
    variances, squared_steps = means.var(axis=0), np.square(np.diff(means, axis=0)).mean(axis=0)
    is_changing = variances > _MIN_RUN_VARIANCE_RATIO * noise_variances / runs.shape[1]
    is_changing &= squared_steps > _MIN_RUN_STEP_SHARE * variances
    return np.asarray(is_setting & is_changing.any())


def _has_separating_column(features: Rows, labels: Integers) -> bool:
    """Test each column of `features` for class means that differ by more than chance or drift."""
    classes = np.unique(labels)
    residual_squares = sum(
        features[labels == label].var(axis=0, dtype=np.float64) * (labels == label).sum()
        for label in classes
    )
    total_squares = features.var(axis=0, dtype=np.float64) * len(labels)
    min_ratio = np.exp((_MIN_SEPARATION_STATISTIC + 2 * len(classes)) / len(labels))
    # Labels come in runs, so a drifting column also differs between the classes. A smooth curve
    # with as many parameters then fits it better. These cosines are orthonormal.
    phases = np.pi * (np.arange(len(labels)) + 0.5) / len(labels)
    cosines = np.sqrt(2 / len(labels)) * np.cos(np.outer(np.arange(1, len(classes)), phases))
    drift_residual_squares = total_squares - np.square(cosines @ features).sum(axis=0)
    max_ratio = np.exp(_MAX_DRIFT_STATISTIC / len(labels))
    is_separating = total_squares > min_ratio * residual_squares
    return bool((is_separating & (residual_squares <= max_ratio * drift_residual_squares)).any())


def _compute_spreads(rows: Floats | Rows) -> Floats:
    """Estimate the standard deviation of each `[block, feature]`."""
    return np.asarray(np.subtract(rows.max(1), rows.min(1), dtype=np.float64) / _RANGE_RATIO)


def _estimate_continuous_spreads(rows: Floats | Rows) -> Floats:
    """Return each continuous feature's median spread in the blocks in which it varies, or 0."""
    spreads = np.sort(_compute_spreads(rows), axis=0)
    varying_counts = np.count_nonzero(spreads, axis=0)
    distinct_counts = (rows != np.roll(rows, 1, axis=1)).all(axis=1).sum(axis=0)
    medians = spreads[-(varying_counts // 2 + 1), np.arange(spreads.shape[1])]
    return np.asarray(medians * (distinct_counts > _MIN_CONTINUOUS_SHARE * varying_counts))
