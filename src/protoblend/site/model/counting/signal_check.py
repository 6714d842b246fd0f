"""Checks that rows come from a working sensor in the labelled room. Only such rows can be `ok`.

A posterior only ranks the classes, so it is narrow even for a row that fits none. This check
compares each row with the samples and the blend. It uses nothing that was adapted, because
adapting follows a faulty sensor. See journal/signal-check.md.
"""

from typing import NamedTuple

import numpy as np

from protoblend.protocol.blends import is_magnitude_data
from protoblend.site.arrays import Booleans, Floats, Integers, Rows, select_spaced_indices
from protoblend.site.model.fit.curve import compute_axes
from protoblend.site.model.fit.features import FeatureScaler, compute_resolutions
from protoblend.site.model.fit.sample_statistics import SampleSet

# A misfit is the mean absolute residual of the features, in deviations of the labelled noise.
# The limit for the moving average of the residuals, and the margin that a single row adds to it.
_MAX_MISFIT, _ROW_MISFIT_MARGIN = 0.85, 1.0
# Both grow by the first value over the root of the number of features. Few samples understate the
# noise, so they also grow by the second over its degrees of freedom.
_FEATURE_ALLOWANCE, _SAMPLE_ALLOWANCE = 2.0, 3.0
# A misfit below this share of the step between two counts is always accepted.
_STEP_SHARE = 0.5
# The limit grows by the first factor for the count 0 of a quiet row, which changes by less than
# this share of the change between occupied samples. If the empty room has no sample, it grows by
# the second factor for any row of count 0.
_QUIET_ALLOWANCE, _QUIET_CHANGE_SHARE, _UNLABELLED_EMPTY_ALLOWANCE = 2.0, 0.5, 3.3
# After this many consecutive misfits of an occupied room, those factors are void until a row fits.
_FOREIGN_RUN_LENGTH = 16
# A row with a larger misfit is invalid. No feature adds more than the second value.
_MAX_VALID_MISFIT, _MAX_FEATURE_RESIDUAL = 7.0, 10.0
# The weight of the earlier rows in the moving average.
_DECAY = 7 / 8
# These changes are no misfit: a gain, as a ratio and in decibels, and drift along the main axes of
# the curve and of the noise, in deviations of the noise.
_MAX_RELATIVE_GAIN, _MAX_GAIN_DB, _MAX_AXIS_DRIFT = 0.3, 3.0, 4.0
# With fewer features they could explain any row. Each axis of the noise needs this many more.
_MIN_PROJECTED_FEATURE_COUNT = 8
_RIDGE = 0.05

# A value repeats if it changes by at most this share of its noise. An empty room can be quieter
# than that, so the values of a row of count 0 repeat only if they are equal.
_REPEAT_TOLERANCE = 0.01
# A run of repeats is a fault from this length on, if the samples give it at most this probability.
_MIN_RUN_LENGTH, _MAX_RUN_PROBABILITY = 8, 1e-7
# A sensor is frozen with this share of the features whose runs can be faults by the second length.
_FROZEN_FEATURE_SHARE, _MAX_TESTED_RUN_LENGTH = 0.25, 64
# Those features must have this share of the curve's variance, which a temperature column lacks.
_MIN_FROZEN_VARIANCE_SHARE = 0.1
# A shorter run is no fault in up to half of the features, which may be refreshed less often than
# the others. Nor is it one in a coarse feature of an empty room, which rests at one level.
_MIN_SLOW_RUN_LENGTH = 60
# A feature is coarse if its resolution is at least this share of its noise.
_MIN_COARSE_RESOLUTION = 0.25
# Replaces `_FROZEN_FEATURE_SHARE` for the coarse features of an empty room.
_COARSE_FROZEN_FEATURE_SHARE = 0.75
# The longest loop that is detected, in rows.
_MAX_LOOP_LENGTH = 128
# A batch's arrays fit in the CPU's cache, and the inverses of `_DECAYS` are far from overflow.
_BATCH_VALUE_COUNT, _MAX_BATCH_SIZE = 1 << 15, 256
_DECAYS = _DECAY ** np.arange(1, _MAX_BATCH_SIZE + 1)[:, None]
_ROW_WEIGHTS = (1 - _DECAY) / _DECAYS
# `[row, distance]`: indexes the hashes before each row of a batch.
_LOOP_INDICES = np.arange(_MAX_BATCH_SIZE)[:, None] + np.arange(_MAX_LOOP_LENGTH)
_MAX_PAIR_COUNT = 256


class SignalHistory(NamedTuple):
    """What the check keeps of the earlier rows."""

    last_row: Rows
    mean_residual: Floats
    # Of the last `_MAX_LOOP_LENGTH` rows.
    row_hashes: Integers
    # The consecutive repeats of each feature, and of whole rows at each distance.
    feature_run_lengths: Integers
    loop_run_lengths: Integers
    # One value. See `_FOREIGN_RUN_LENGTH`, at which it stays until a row fits.
    misfit_run_lengths: Integers

    @classmethod
    def create_empty(cls, is_used: Booleans) -> "SignalHistory":
        hashes, loop_run_lengths = np.zeros((2, _MAX_LOOP_LENGTH), np.int64)
        last_row, mean_residual = np.zeros(len(is_used), np.float32), np.zeros(is_used.sum())
        run_lengths = np.zeros(len(mean_residual), np.int64)
        return cls(last_row, mean_residual, hashes, run_lengths, loop_run_lengths, hashes[:1])


class SignalFaults(NamedTuple):
    # The row, or the recent ones together, fail the check.
    is_suspect: Booleans
    # The row by itself fails it, so it says nothing about the count.
    is_invalid: Booleans


class SignalCheck(NamedTuple):
    # Scales the labelled noise to 1.
    scaler: FeatureScaler
    means: Floats
    # The largest accepted changes, and the `[feature, direction]` weights that estimate them.
    directions: Floats
    direction_weights: Floats
    # See `_MAX_MISFIT`.
    max_misfit: float
    row_margin: float
    max_empty_misfit: float
    max_quiet_change: float
    # `[2, feature]`: the lowest and the highest residual of count 0 that is no misfit at all.
    empty_residual_range: Floats
    # `[2, feature]`: the samples' lowest and highest value, at which a feature may saturate.
    value_range: Floats
    # Each feature's share of the variance of `means`.
    variance_shares: Floats
    # `[group, feature]` and `[group]`: the run lengths that are faults. Group 0 is the empty room.
    feature_run_limits: Floats
    loop_run_limits: Floats
    # `[group]`: see `_FROZEN_FEATURE_SHARE`.
    min_frozen_shares: Floats
    hash_weights: Integers

    def find_faults(
        self, rows: Rows, counts: Integers, history: SignalHistory | None
    ) -> tuple[SignalFaults, SignalHistory]:
        """Check consecutive `rows`, and return the `history` for the next call."""
        sizes = rows.shape[1], self.means.shape[1]
        if history is None or (len(history.last_row), len(history.mean_residual)) != sizes:
            history = SignalHistory.create_empty(self.scaler.is_used)
        faults = np.empty((2, len(rows)), bool)
        batch_size = min(1 + _BATCH_VALUE_COUNT // rows.shape[1], _MAX_BATCH_SIZE)
        for start in range(0, len(rows), batch_size):
            batch = slice(start, start + batch_size)
            faults[:, batch], history = self._check_batch(rows[batch], counts[batch], history)
        return SignalFaults(*faults), history

    def _check_batch(
        self, rows: Rows, counts: Integers, history: SignalHistory
    ) -> tuple[SignalFaults, SignalHistory]:
        values = self.scaler.scale_means(
            np.concatenate([history.last_row[None], rows], dtype=float)
        )
        changes, residuals = np.abs(values[1:] - values[:-1]), values[1:]
        is_repeat = changes <= _REPEAT_TOLERANCE * (counts > 0)[:, None]
        is_resting = np.zeros(len(rows), bool)
        if is_repeat.any():
            is_at_limit = (values[1:] == self.value_range[:, None]).any(axis=0)
            is_repeat &= ~is_at_limit
            # An empty room can hold every feature at its limit, such as a motion score of 0.
            is_resting = is_at_limit.all(axis=1) & (counts == 0) & ~changes.any(axis=1)
        is_repeating, repeat_state = self._find_repeats(rows, is_repeat, counts, history)
        is_repeating &= ~is_resting

        residuals -= self.means.take(counts, axis=0, mode="clip")
        if not counts.all():
            residuals[counts == 0] -= residuals[counts == 0].clip(*self.empty_residual_range)
        residuals -= _limit_values(residuals @ self.direction_weights, 1) @ self.directions
        _limit_values(residuals, _MAX_FEATURE_RESIDUAL)
        averages = (residuals * _ROW_WEIGHTS[: len(rows)]).cumsum(axis=0)
        averages += history.mean_residual
        averages *= _DECAYS[: len(rows)]

        feature_count = residuals.shape[1]
        row_misfits = np.abs(residuals, out=residuals).sum(axis=1) / feature_count
        misfits = np.abs(averages).sum(axis=1) / feature_count
        misfits = np.maximum(misfits, row_misfits - self.row_margin)
        is_fit, run_lengths = misfits <= self.max_misfit, np.zeros(1, np.int64)
        if not is_fit.all():
            is_foreign, run_lengths = _find_foreign_rows(is_fit, counts, history.misfit_run_lengths)
            is_empty = (counts == 0) & ~is_foreign & (misfits <= self.max_empty_misfit)
            is_fit |= is_empty & (changes.mean(axis=1) < self.max_quiet_change)
        is_invalid = is_repeating | ~is_fit & (row_misfits > _MAX_VALID_MISFIT)
        history = SignalHistory(rows[-1].copy(), averages[-1].copy(), *repeat_state, run_lengths)
        return SignalFaults(is_repeating | ~is_fit, is_invalid), history

    def _find_repeats(
        self, rows: Rows, is_repeat: Booleans, counts: Integers, history: SignalHistory
    ) -> tuple[Booleans, tuple[Integers, Integers, Integers]]:
        """Mark the rows of a frozen or looping sensor. Also return the next hashes and runs."""
        groups = np.minimum(counts, 1)
        bits = rows.compress(self.scaler.is_used, 1).astype(np.float32, copy=False).view(np.int32)
        hashes = np.concatenate([history.row_hashes, bits @ self.hash_weights])
        is_equal = hashes[_LOOP_INDICES[: len(rows)]] == hashes[_MAX_LOOP_LENGTH:, None]
        loop_runs = _count_runs(is_equal, history.loop_run_lengths)
        feature_runs = _count_runs(is_repeat, history.feature_run_lengths)
        is_repeating = loop_runs.max(axis=1) >= self.loop_run_limits[groups]
        if feature_runs.max() >= _MIN_RUN_LENGTH:
            is_repeating |= self._find_frozen_rows(feature_runs, groups)
        last_runs = feature_runs[-1].copy(), loop_runs[-1].copy()
        return is_repeating, (hashes[-_MAX_LOOP_LENGTH:], *last_runs)

    def _find_frozen_rows(self, run_lengths: Integers, groups: Integers) -> Booleans:
        limits = self.feature_run_limits[groups]
        is_tested = limits <= _MAX_TESTED_RUN_LENGTH
        is_frozen, tested_counts = is_tested & (run_lengths >= limits), is_tested.sum(axis=1)
        is_minority = 2 * is_frozen.sum(axis=1) <= tested_counts
        is_frozen[is_minority] &= run_lengths[is_minority] >= _MIN_SLOW_RUN_LENGTH
        return np.asarray(
            (is_frozen.sum(axis=1) >= self.min_frozen_shares[groups] * tested_counts)
            & (is_frozen @ self.variance_shares >= _MIN_FROZEN_VARIANCE_SHARE)
        )


def fit_signal_check(
    samples: SampleSet, scaler: FeatureScaler, noise_scales: Floats, means: Floats
) -> SignalCheck:
    """`noise_scales` and the labelled curve's `means` are in the coordinates of `scaler`."""
    scaler, means = scaler._replace(scales=scaler.scales * noise_scales), means / noise_scales
    directions = _list_accepted_changes(samples, scaler, means)
    ridge = _RIDGE * len(noise_scales) * np.eye(len(directions))
    weights = np.linalg.lstsq(directions @ directions.T + ridge, directions, rcond=None)[0].T

    empty = _compute_changes(samples.select(samples.labels == 0), scaler)
    occupied = _compute_changes(samples.select(samples.labels > 0), scaler)
    allowance = 1 + _FEATURE_ALLOWANCE / np.sqrt(len(noise_scales))
    allowance *= 1 + _SAMPLE_ALLOWANCE / max(len(occupied), _SAMPLE_ALLOWANCE)
    step_size = np.median(np.abs(np.diff(means, axis=0)).mean(axis=1))
    max_misfit = min(max(allowance * _MAX_MISFIT, _STEP_SHARE * step_size), _MAX_VALID_MISFIT)
    if not len(occupied):
        # Each count has one sample, so assume a change of one deviation.
        occupied = np.ones((1, len(noise_scales)))
    groups = empty if len(empty) else occupied, occupied
    values = scaler.scale_means(samples.subsample().get_rows())
    chances, variances = np.minimum(compute_resolutions(values), 1), means[:-1].var(axis=0)
    feature_limits = [_compute_run_limits(x <= _REPEAT_TOLERANCE, chances) for x in groups]
    loop_limits = [_compute_run_limits(x.max(axis=1) == 0, chances.prod()) for x in groups]
    is_coarse = chances >= _MIN_COARSE_RESOLUTION
    feature_limits[0] = np.maximum(feature_limits[0], _MIN_SLOW_RUN_LENGTH * is_coarse)
    loop_limits[0] = np.maximum(loop_limits[0], _MIN_SLOW_RUN_LENGTH * is_coarse.all())
    empty_share = np.where(is_coarse, _COARSE_FROZEN_FEATURE_SHARE, _FROZEN_FEATURE_SHARE).mean()
    max_empty_misfit = _QUIET_ALLOWANCE * max_misfit
    max_quiet_change = _QUIET_CHANGE_SHARE * np.median(occupied.mean(axis=1))
    if 0 not in samples.labels:
        # The first person can change the signal as much as all the others.
        extent = np.abs(means[-2] - means[0]).mean()
        max_empty_misfit = max(_UNLABELLED_EMPTY_ALLOWANCE * max_misfit, extent)
        max_quiet_change = np.inf
    return SignalCheck(
        scaler,
        means,
        directions,
        weights.astype(np.float64),
        max_misfit,
        allowance * _ROW_MISFIT_MARGIN,
        min(max_empty_misfit, _MAX_VALID_MISFIT),
        max_quiet_change,
        _compute_empty_residual_range(samples, scaler, means[0]),
        _compute_value_range(samples, scaler),
        variances / (variances.sum() + 1e-30),
        np.array(feature_limits),
        np.array(loop_limits),
        np.array([empty_share, _FROZEN_FEATURE_SHARE]),
        np.random.default_rng(0).integers(1 << 62, size=len(noise_scales)) | 1,
    )


def _compute_changes(samples: SampleSet, scaler: FeatureScaler) -> Floats:
    """Return the absolute differences between successive samples of one count."""
    samples = samples.select(np.argsort(samples.labels, kind="stable"))
    indices = np.flatnonzero(np.diff(samples.labels) == 0)
    indices = indices[select_spaced_indices(len(indices), _MAX_PAIR_COUNT)]
    first, second = (scaler.scale_means(samples.select(indices + i).get_rows()) for i in (0, 1))
    return np.abs(second - first)


def _compute_value_range(samples: SampleSet, scaler: FeatureScaler) -> Floats:
    """Use all samples, because equal rows without times are only one of them."""
    rows = samples.get_rows()
    return scaler.scale_means(np.array([rows.min(axis=0), rows.max(axis=0)]))


def _compute_empty_residual_range(
    samples: SampleSet, scaler: FeatureScaler, mean: Floats
) -> Floats:
    """Return the range from the empty room's `mean` to the quartiles of its samples.

    The first rows of an empty period can still show motion, which moves `mean` far from the others.
    """
    if 0 not in samples.labels:
        return np.zeros((2, len(mean)))
    values = scaler.scale_means(samples.select(samples.labels == 0).subsample().get_rows())
    low, high = np.quantile(values - mean, [0.25, 0.75], axis=0)
    return np.array([np.minimum(low, 0), np.maximum(high, 0)])


def _list_accepted_changes(samples: SampleSet, scaler: FeatureScaler, means: Floats) -> Floats:
    if (feature_count := means.shape[1]) < _MIN_PROJECTED_FEATURE_COUNT:
        return means[:0]
    samples = samples.select(samples.labels > 0)
    samples = samples.select(select_spaced_indices(len(samples.labels), _MAX_PAIR_COUNT // 2))
    noise = scaler.scale_means(samples.get_rows())
    for label in np.unique(samples.labels):
        noise[samples.labels == label] -= noise[samples.labels == label].mean(axis=0)
    noise_axes = compute_axes(noise)[::-1][: feature_count // _MIN_PROJECTED_FEATURE_COUNT - 1]
    axes = np.vstack([compute_axes(means[:-1])[-2:], noise_axes])
    sizes = np.linalg.norm(axes, axis=1, keepdims=True) / np.sqrt(feature_count)
    directions = [*(_MAX_AXIS_DRIFT * axes / (sizes + 1e-3))]
    # Negative features are decibels, and features of both signs may be.
    if (scaler.centers > 0).any():
        directions.append(_MAX_RELATIVE_GAIN * scaler.compute_gain_directions()[-1])
    if not is_magnitude_data(scaler.centers):
        directions.append(_MAX_GAIN_DB / scaler.scales)
    return np.array(directions)


def _compute_run_limits(is_repeat: Booleans, chances: Floats | float) -> Floats:
    """Return the improbable run length for each column of the samples' `is_repeat`.

    Equal rows without times are one sample, so a column without a repeat gets its `chances` of one.
    """
    probabilities = np.where(is_repeat.any(axis=0), is_repeat.mean(axis=0), chances).clip(1e-30)
    lengths = -np.log(_MAX_RUN_PROBABILITY) / (1e-30 - np.log(probabilities))
    return np.asarray(np.maximum(lengths, _MIN_RUN_LENGTH))


def _find_foreign_rows(
    is_fit: Booleans, counts: Integers, initial_lengths: Integers
) -> tuple[Booleans, Integers]:
    """Mark the rows from a long run of occupied misfits until the next fit. Return the last run."""
    run_lengths = _count_runs((~is_fit & (counts > 0))[:, None], initial_lengths)[:, 0]
    events = np.append(initial_lengths, run_lengths) >= _FOREIGN_RUN_LENGTH
    positions = np.arange(len(events)) * (events | np.append(True, is_fit))
    is_foreign = events[np.maximum.accumulate(positions)][1:]
    return is_foreign, np.maximum(run_lengths[-1:], _FOREIGN_RUN_LENGTH * is_foreign[-1:])


def _count_runs(is_repeat: Booleans, initial_lengths: Integers) -> Integers:
    """Return the number of consecutive true values in each column, up to each row."""
    if len(is_repeat) == 1:
        return np.asarray(is_repeat * (initial_lengths + 1))
    if not is_repeat.any():
        return np.zeros(is_repeat.shape, np.int64)
    positions = np.arange(len(is_repeat))[:, None]
    starts = np.where(is_repeat, -1 - initial_lengths, positions)
    return np.asarray(positions - np.maximum.accumulate(starts))


def _limit_values(values: Floats, limit: float) -> Floats:
    """Clip `values` in place. `np.clip` has twice the overhead."""
    return np.minimum(np.maximum(values, -limit, out=values), limit, out=values)
