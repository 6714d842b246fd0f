"""Fit counters to a site's samples, with and without a blend, and compare them on held-out ones."""

import dataclasses
import functools
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.model.calibration import Calibration, ClassMeans, fit_calibration
from protoblend.site.model.cold_start import fit_few_samples
from protoblend.site.model.counter import (
    MIN_CONTRAST_COUNT,
    BlendFit,
    DecisionRule,
    FittedCounter,
    Scores,
    compute_scores,
    estimate_log_prior,
    fit_decision_rule,
    select_counts,
)
from protoblend.site.model.noise import (
    Floats,
    Integers,
    NoiseModel,
    SampleRows,
    compute_contrasts,
    compute_fallback_scale,
    estimate_autocorrelation,
    estimate_noise,
)
from protoblend.site.model.screening import screen_blend

_FOLD_COUNT = 4
# Further folds are skipped once this many samples have been held out.
_HELD_OUT_SAMPLE_TARGET = 256
_MIN_VALIDATION_SAMPLE_COUNT = 8
# Only the final noise model decomposes a matrix of a higher order. The others then take a subset.
_MAX_AUXILIARY_ORDER = 384
# The samples are split into periods at these quantiles of their times.
_PERIOD_QUANTILES = (0.5, 0.8)
_OUTLIER_RATIO = 6.0
_AUTOCORRELATION_SAMPLE_COUNT = 256
# In nats for each dimension. The samples say nothing about unseen classes, so a near tie goes to
# the first candidate, which is the newest and the most complete.
_FIRST_BLEND_ADVANTAGE = 0.2
# The counter without the blend gets a weight of up to 1.2 - 0.3 z, where z is the blend's held-out
# gain in standard errors. Below _FALLBACK_Z_SCORE the site counts without the blend.
_NEUTRAL_LOCAL_WEIGHT = 1.2
_LOCAL_WEIGHT_PER_Z_SCORE = 0.3
_MAX_LOCAL_WEIGHT = 0.9
_FALLBACK_Z_SCORE = -2.0


class _ValidatedCounter(NamedTuple):
    counter: FittedCounter
    # `[held-out sample]`: the absolute error, and its expectation under the posterior, which is
    # less noisy.
    errors: Integers
    risks: Floats


class _Fold(NamedTuple):
    is_held_out: NDArray[np.bool_]
    own: ClassMeans
    noise: NoiseModel


class SampleStatistics:
    """What one or more samples give without any blend. Every fit of the site shares it."""

    def __init__(self, rows: SampleRows, labels: Integers, times: Floats) -> None:
        is_inlier = _find_inliers(rows, labels)
        if not is_inlier.all():
            rows, labels, times = rows[is_inlier], labels[is_inlier], times[is_inlier]
        self._rows, self._labels = rows, labels
        edges = np.quantile(times, _PERIOD_QUANTILES, method="lower")
        periods = np.searchsorted(edges, times)
        keys, self._groups = np.unique(periods * CLASS_COUNT + self._labels, return_inverse=True)
        self._group_labels = keys % CLASS_COUNT
        ages = (times.max() - times) / (np.ptp(times) or 1.0)
        period_ages = np.bincount(periods, ages) / np.maximum(np.bincount(periods), 1)
        self._ages = period_ages[keys // CLASS_COUNT]
        self._fallback_scale = compute_fallback_scale(self._rows)

        is_used = np.ones(len(self._labels), bool)
        self._own = self._average_groups(is_used)
        self._class_contrasts = _limit_order(compute_contrasts(self._rows, self._labels))
        # These contrasts are independent of the class means, so this metric is unbiased for them.
        metric = estimate_noise(self._class_contrasts, self._fallback_scale)
        self._calibration = fit_calibration(self._own, self._ages, None, metric)
        self._contrasts = self._collect_contrasts(slice(None), self._own)
        self._noise = estimate_noise(self._contrasts, self._fallback_scale)

    @property
    def local_counter(self) -> FittedCounter:
        """The counter without sharing."""
        return self._local.counter

    def fit_blends(self, blends: list[ClassMeans]) -> BlendFit:
        """Calibrate the likeliest of `blends`, and use it as far as held-out samples support it."""
        if len(self._class_contrasts) < MIN_CONTRAST_COUNT:
            return fit_few_samples(self._own, self._ages, self._class_contrasts, blends)
        calibrations = [self._calibrate_blend(blend) for blend in blends]
        calibration = calibrations[0] if len(blends) == 1 else self._choose_likeliest(calibrations)
        blend = calibration.blend
        shared, local = self._fit_counter(calibration, blend), self._local
        if not self._folds:
            return BlendFit(shared.counter, blend)
        gain = float(np.mean(local.errors - shared.errors))
        differences = local.risks - shared.risks
        z_score = differences.mean() * np.sqrt(len(differences)) / (differences.std() + 1e-9)
        if z_score < _FALLBACK_Z_SCORE:
            return BlendFit(local.counter, blend, gain, is_fallback=True)
        weight = min(_NEUTRAL_LOCAL_WEIGHT - _LOCAL_WEIGHT_PER_Z_SCORE * z_score, _MAX_LOCAL_WEIGHT)
        if weight <= 0:
            return BlendFit(shared.counter, blend, gain)
        # The more the blend reduces a class's uncertainty, the less the samples alone can add.
        ratios = np.diag(shared.counter.mean_covariance) / np.diag(local.counter.mean_covariance)
        return BlendFit(shared.counter, blend, gain, local_weights=weight * np.minimum(ratios, 1))

    def _choose_likeliest(self, calibrations: list[Calibration]) -> Calibration:
        evidence = [option.compute_log_evidence(self._own, self._noise) for option in calibrations]
        evidence[0] += _FIRST_BLEND_ADVANTAGE
        return calibrations[int(np.argmax(evidence))]

    def _calibrate_blend(self, blend: ClassMeans) -> Calibration:
        blend = screen_blend(blend, self._labels, self._noise)
        calibration = fit_calibration(self._own, self._ages, blend, self._noise)
        is_outlier = calibration.find_blend_outliers(self._own, self._noise)
        if not is_outlier.any():
            return calibration
        return fit_calibration(self._own, self._ages, blend.select(~is_outlier), self._noise)

    @functools.cached_property
    def _autocorrelation(self) -> float:
        if len(self._class_contrasts) < MIN_CONTRAST_COUNT:
            return 0.0
        means = self._calibration.estimate_means(self._own, self._noise)
        recent = slice(-_AUTOCORRELATION_SAMPLE_COUNT, None)
        residuals = self._rows[recent] - means[self._labels[recent]]
        return estimate_autocorrelation(residuals / self._noise.scales)

    @functools.cached_property
    def _local(self) -> _ValidatedCounter:
        return self._fit_counter(self._calibration, None)

    def _fit_counter(self, calibration: Calibration, blend: ClassMeans | None) -> _ValidatedCounter:
        log_prior = estimate_log_prior(self._own, blend)
        counter = FittedCounter(
            calibration.estimate_means(self._own, self._noise),
            self._noise,
            DecisionRule(log_prior),
            calibration.compute_mean_covariance(self._own),
            calibration.sample_variance,
            self._contrasts,
            self._autocorrelation,
        )
        if not self._folds:
            return _ValidatedCounter(counter, np.empty(0, np.int64), np.empty(0))
        fold_scores = [
            compute_scores(
                self._rows[fold.is_held_out],
                calibration.estimate_means(fold.own, fold.noise),
                fold.noise,
            )
            for fold in self._folds
        ]
        scores = Scores(*map(np.concatenate, zip(*fold_scores, strict=True)))
        labels = np.concatenate([self._labels[fold.is_held_out] for fold in self._folds])
        rule = fit_decision_rule(log_prior, scores, labels)
        errors = np.abs(np.arange(CLASS_COUNT) - labels[:, None])
        probabilities = rule.compute_probabilities(scores)
        return _ValidatedCounter(
            dataclasses.replace(counter, rule=rule),
            np.abs(select_counts(probabilities) - labels),
            (probabilities * errors).sum(axis=1),
        )

    @functools.cached_property
    def _folds(self) -> list[_Fold]:
        sample_count = len(self._labels)
        if (
            sample_count < _MIN_VALIDATION_SAMPLE_COUNT
            or len(self._class_contrasts) < MIN_CONTRAST_COUNT
        ):
            return []
        # A fold is a contiguous run of each class, so samples that are correlated stay together.
        members = self._labels[:, None] == np.arange(CLASS_COUNT)
        ranks = members.cumsum(axis=0)[members] - 1
        class_counts = members.sum(axis=0)
        fold_indices = ranks * _FOLD_COUNT // np.maximum(class_counts[self._labels], _FOLD_COUNT)
        rotations = (np.cumsum(class_counts) - class_counts) * (class_counts < _FOLD_COUNT)
        fold_indices = (fold_indices + rotations[self._labels]) % _FOLD_COUNT
        fold_count = -(-_HELD_OUT_SAMPLE_TARGET * _FOLD_COUNT // sample_count)
        folds = []
        for index in range(_FOLD_COUNT)[-fold_count:]:
            is_held_out = fold_indices == index
            own = self._average_groups(~is_held_out)
            contrasts = _limit_order(self._collect_contrasts(~is_held_out, own))
            folds.append(_Fold(is_held_out, own, estimate_noise(contrasts, self._fallback_scale)))
        return folds

    def _average_groups(self, is_used: NDArray[np.bool_]) -> ClassMeans:
        members = (self._groups == np.arange(len(self._group_labels))[:, None]) * is_used * 1.0
        counts = members.sum(axis=1)
        means = members @ self._rows / np.maximum(counts, 1)[:, None]
        return ClassMeans(self._group_labels, counts, means)

    def _collect_contrasts(self, is_used: NDArray[np.bool_] | slice, own: ClassMeans) -> Floats:
        within_groups = compute_contrasts(self._rows[is_used], self._groups[is_used])
        between_groups = self._calibration.compute_noise_contrasts(own)
        return np.concatenate([within_groups, between_groups])


def _limit_order(contrasts: Floats) -> Floats:
    """Return `contrasts`, or evenly spaced ones if their scatter matrix would be too large."""
    if min(contrasts.shape) <= _MAX_AUXILIARY_ORDER:
        return contrasts
    return contrasts[np.arange(_MAX_AUXILIARY_ORDER) * len(contrasts) // _MAX_AUXILIARY_ORDER]


def _find_inliers(rows: SampleRows, labels: Integers) -> NDArray[np.bool_]:
    """Mark all rows but glitches, which are far from their class's median by any measure."""
    distances, limits = np.empty(len(rows)), np.empty(len(rows))
    for label in np.unique(labels):
        indices = np.flatnonzero(labels == label)
        middle = len(indices) // 2
        members = rows[indices].astype(np.float64)
        class_distances = np.square(members - np.sort(members, axis=0)[middle]).sum(axis=1)
        distances[indices] = class_distances
        limits[indices] = np.sort(class_distances)[middle]
    limits = np.maximum(limits, np.quantile(distances, 0.9, method="lower"))
    return np.asarray((distances <= _OUTLIER_RATIO**2 * limits) | (limits == 0))
