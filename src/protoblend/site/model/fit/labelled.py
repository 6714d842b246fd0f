"""What a site's samples and blends say before any adaptation: curve, noise and prior."""

import copy
from functools import cached_property
from typing import NamedTuple

import numpy as np

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.arrays import ClassMeans, Floats, Integers, Rows, compute_quantiles
from protoblend.site.model.fit.calibration import (
    CLASS_POSITIONS,
    Calibration,
    Whitener,
    fit_calibration,
)
from protoblend.site.model.fit.curve import (
    LabelledCurve,
    build_extrapolation,
    compute_axes,
    estimate_class_prior,
    remove_directions,
)
from protoblend.site.model.fit.features import find_sparse_columns, fit_scaler
from protoblend.site.model.fit.metric import Metric, Scatter, estimate_metric
from protoblend.site.model.fit.moves import MOVE_ROW_COUNT, is_other_room
from protoblend.site.model.fit.sample_statistics import SampleSet
from protoblend.site.model.fit.screening import screen_blend
from protoblend.site.model.history import BlendHistory
from protoblend.site.model.parameters import Parameters
from protoblend.site.model.unlabelled import RUN_LENGTH, split_runs

# In standard deviations of the site's rows.
_MAX_DEVIATION = 10.0
# In standard deviations of the noise. Two normal classes that are nearer have a single mode.
_MIN_CLASS_DISTANCE = 2.0
# The weight of session effects in the metric halves at this multiple of the noise's
# variance: classes that are much farther from a smooth curve really differ that way.
_MAX_SESSION_VARIANCE = 2.5
# The smooth curve is a parabola from this many groups, and else a line.
_MIN_PARABOLA_GROUP_COUNT = 8
# In counts. The slope of labels that span less is mostly noise, and must not override a blend's.
_MIN_SLOPE_SPAN = 4
# A blend is ignored if its classes are this many standard deviations of the site's rows apart.
_MAX_BLEND_SPREAD = 1e3
# The latest blend wins a near tie: in nats for each dimension, or without samples, in support.
_LATEST_EVIDENCE_ADVANTAGE = 0.2
_LATEST_SUPPORT_ADVANTAGE = 2.0


class SiteData(NamedTuple):
    """The input of a fit. Samples and unlabelled rows are in time order."""

    samples: SampleSet
    unlabelled: Rows
    # One for each run of `unlabelled`, or none.
    block_means: Rows
    history: BlendHistory | None
    # See `ModelState.max_occupancy`.
    max_occupancy: int
    parameters: Parameters

    @property
    def max_count(self) -> int:
        return min(self.max_occupancy, CLASS_COUNT - 1)

    @property
    def labels(self) -> Integers:
        return self.samples.labels

    @property
    def max_label(self) -> int:
        return min(int(self.labels.max(initial=0)), self.max_count)

    @property
    def label_deficit(self) -> float:
        """See `Parameters.half_deficit_sample_count`."""
        return 1 / (1 + int((self.labels > 0).sum()) / self.parameters.half_deficit_sample_count)

    def select_last_runs(self, run_count: int) -> "SiteData":
        start = max(len(self.unlabelled) // RUN_LENGTH - run_count, 0)
        rows = self.unlabelled[start * RUN_LENGTH :]
        return self._replace(unlabelled=rows, block_means=self.block_means[start:])


class BlendFit(NamedTuple):
    """How well a blend predicts the means of the site's own samples, in one dimension."""

    # Of the calibration with the blend, against that without it.
    log_bayes_factor: float
    # The squared difference, apart from an offset. Sampling noise alone gives 1.
    misfit: float
    # From 0 to 1: an upper bound of the share of the means' noise that the blend does not repeat.
    independence: float


class ScaledSite:
    """A site's samples and blends in the classifier's coordinates."""

    def __init__(self, data: SiteData) -> None:
        latest = data.history.latest.means if data.history else np.empty(data.unlabelled[:0].shape)
        scaler = fit_scaler(data.samples.get_rows(), data.labels, data.unlabelled, latest)
        self._data, self.scaler = data, scaler
        summary = data.samples.summarize(scaler)
        self._own, self._ages, self.scatter, self.occupied_scatter, self.autocorrelation = summary
        self.own_labels, occupied = self._own.labels, self.occupied_scatter
        self.noise_scales = np.sqrt(
            (np.diag(occupied.matrix).astype(np.float64) + 0.1) / (occupied.row_count + 1)
        )
        self._candidates: list[tuple[ClassMeans, ClassMeans]] = []
        for blend in data.history.list_candidates() if data.history else []:
            scaled = blend._replace(means=scaler.scale_means(blend.means))
            spreads = np.abs(scaled.means - np.median(scaled.means, axis=0))
            if (is_usable := spreads.max(axis=1, initial=0) < _MAX_BLEND_SPREAD).mean() > 0.5:
                self._candidates.append((blend, scaled.select(is_usable)))
        self._label_deficit = data.label_deficit
        repeat_count = np.count_nonzero(np.diff(data.labels) == 0)
        # The share of the samples that have the label of the one before them.
        self._label_persistence = repeat_count / max(len(data.labels) - 1, 1)

    @cached_property
    def class_count(self) -> int:
        labels = np.append(self._data.labels, self.blend.labels if self.blend else [])
        return min(int(labels.max(initial=0)), self._data.max_count) + 1

    def estimate_metric(self, scatter: Scatter) -> Metric:
        """Return the metric of the noise in `scatter`, and of the known errors of the means."""
        history, parameters = self._data.history, self._data.parameters
        errors = [self._estimate_session_effects(), self._gain_errors]
        if history and self.blend:
            origin = history.latest.means.mean(axis=0)
            deviations = self.scaler.scale_differences(history.fleet_deviations, origin)
            # Labels from many separate runs show the site's own curve, unlike a few recordings.
            share = np.clip(2 * self._label_persistence**2, self._label_deficit, 1)
            weight = np.sqrt(parameters.fleet_weight * self._label_deficit * share)
            errors.append(weight * np.clip(deviations, -_MAX_DEVIATION, _MAX_DEVIATION))
        return estimate_metric(scatter, np.vstack(errors), self._min_variances, parameters)

    @cached_property
    def _gain_errors(self) -> Floats:
        gains = self.scaler.compute_gain_directions()
        return self._estimate_gain_errors(is_limited=not self._can_separate_counts(gains))

    def _estimate_gain_errors(self, *, is_limited: bool) -> Floats:
        """The effects of the usual change of gain, and of the largest that a run shows."""
        gains, scales = self.scaler.compute_gain_directions(), self.noise_scales
        origin = (self._own if len(self._own.labels) else self.blend or self._own).means.mean(0)
        gain, axes = gains[0] / scales, compute_axes(self._stack_means(self.blend) / scales)
        across = remove_directions(gain, axes)
        # The second term shrinks a gain that looks like a change of the count.
        across /= across @ across + gain @ gain / 10 + 1e-30
        offsets = (self._run_means - origin) / scales
        # A gain moves all features, so neither sparse ones nor a few faulty ones may show one.
        if len(samples := self._data.samples.subsample().get_rows()) >= RUN_LENGTH:
            offsets *= ~find_sparse_columns(samples)[self.scaler.is_used]
        limits = 3 * np.median(np.abs(offsets), axis=1, keepdims=True)
        changes = np.abs(np.clip(offsets, -limits, limits) @ across)
        # Any offset has a part in the direction of a gain, so each is weighted by its cosine.
        norms = np.linalg.norm(remove_directions(offsets, axes), axis=1) * np.linalg.norm(across)
        changes *= np.abs(offsets @ across) / np.maximum(norms, np.abs(offsets @ across) + 1e-30)
        usual = self._data.parameters.gain_deviation * gains
        if is_limited:
            usual = scales * _limit_errors(usual / scales, axes[-1])
        errors: Floats = np.vstack([usual, changes.max(initial=0) * gains[0]])
        errors /= np.maximum(np.abs(errors).max(axis=1, keepdims=True) / _MAX_DEVIATION, 1)
        return errors

    def remove_gain_limit(self) -> "ScaledSite | None":
        """Return the site whose metric has the whole usual gain error; None if this one has it."""
        site = copy.copy(self)
        site._gain_errors = self._estimate_gain_errors(is_limited=False)
        return None if np.allclose(site._gain_errors, self._gain_errors) else site

    def _can_separate_counts(self, gains: Floats) -> bool:
        """Return whether the samples separate adjacent counts without the directions `gains`."""
        row_count = self.occupied_scatter.row_count
        if len(np.unique(self._own.labels)) < 2 or row_count <= 2:
            return False
        labels, counts, means = self._own
        positions = labels - np.average(labels, weights=counts)
        # Of each feature of the fitted step, in units of the noise.
        variance = 1 / (counts @ positions**2)
        step = variance * (counts * positions) @ (means / self.noise_scales)
        step = remove_directions(step, gains / self.noise_scales)
        # The expected ratio of the true variance to `noise_scales` squared.
        variance *= (row_count + 1) / (row_count - 2)
        # Sampling noise adds a chi-square to the squared norm: here its mean and three deviations.
        noise = variance * (len(step) + 3 * np.sqrt(2 * len(step)))
        return bool(step @ step - noise > _MIN_CLASS_DISTANCE * np.linalg.norm(step))

    @cached_property
    def _run_means(self) -> Floats:
        return self.scaler.scale_rows(split_runs(self._data.unlabelled).mean(1, np.float64))

    def scale_block_means(self, rows: Floats) -> Floats:
        """The scaler is not linear, so each mean is scaled relative to its run in `rows`."""
        runs = slice(len(self._data.block_means))
        shifts = self.scaler.scale_rows(self._data.block_means) - self._run_means[runs]
        return np.asarray(split_runs(rows)[runs].mean(axis=1) + shifts)

    def estimate_curve(self, metric: Metric) -> LabelledCurve:
        classes, whiten, blend = slice(self.class_count), metric.whiten_noise, self.blend
        if blend and len(labels := np.unique(self._own.labels)) < min(len(blend.labels), 2):
            # Samples of one count show an offset, but nothing about the blend's shape.
            calibration = fit_calibration(blend, np.zeros(len(blend.labels)), None, whiten)
            means = calibration.estimate_means(whiten)
            means = (means + (self._own.means[-1:] - means[labels]).sum(axis=0))[classes]
            covariance = np.zeros((self.class_count, self.class_count))
        else:
            calibration = self._calibrate_blend(blend, whiten)
            means = calibration.estimate_means(whiten)[classes]
            covariance = calibration.compute_mean_covariance()[classes, classes]
            means = self._limit_shrinkage(means, whiten)
        known_labels = np.union1d(self._own.labels, blend.labels if blend else [])
        means = _extend_lower_classes(means, known_labels, whiten)
        if 0 not in known_labels:
            # The first person changes the signal far more than an extrapolation suggests.
            covariance[0, 0] += 10 * np.square(whiten(means[-1] - means[0])).mean()
        extension, rest = build_extrapolation(len(means)), self._data.parameters.out_of_range_prior
        # Without labels, rows beyond the curve are more likely a stronger signal.
        rest *= max(1 - self._label_deficit, 0.01) ** 2
        prior = (1 - rest) * estimate_class_prior(self._data.labels, len(means))
        return LabelledCurve(
            extension @ means,
            extension @ covariance @ extension.T,
            np.append(prior, rest),
            self._label_deficit,
            len(known_labels) > 1 and 0 not in known_labels,
            int(known_labels.min(initial=len(means) - 1)),
        )

    def _limit_shrinkage(self, means: Floats, whiten: Whitener) -> Floats:
        """Return `means` with at least `min_slope_share` of the slope of the site's own groups.

        The calibration averages over all dimensions, so it can take a signal in a few for noise.
        """
        own = self._own.select(self._own.labels < len(means))
        if not len(own.labels) or np.ptp(own.labels) < (_MIN_SLOPE_SPAN if self.blend else 1):
            return means
        positions = CLASS_POSITIONS[: len(means)] - CLASS_POSITIONS[own.labels].mean()
        weights = positions[own.labels] / np.square(positions[own.labels]).sum()
        slopes = weights @ np.array([own.means, means[own.labels]])
        own_slope, slope = whiten(slopes)
        share = own_slope @ slope / (own_slope @ own_slope + 1e-30)
        deficit = max(self._data.parameters.min_slope_share - share, 0)
        return np.asarray(means + deficit * np.outer(positions, slopes[0]))

    def detect_move(self) -> bool:
        unlabelled = self._data.unlabelled
        # A gain multiplies magnitudes, and adds to decibels.
        level = compute_quantiles(self._data.samples.get_rows(slice(-MOVE_ROW_COUNT, None)), 0.5)
        gains = self.scaler.scale_differences(np.array([level, np.ones_like(level)]), level)
        rows, origin = self.scaler.scale_rows(unlabelled), self._own.means.mean(axis=0)

        def is_moved(blend: ClassMeans | None) -> bool:
            curve, has_empty_label = self._stack_means(blend), 0 in self.own_labels
            return is_other_room(rows, origin, curve, self.noise_scales, gains, has_empty_label)

        # Choosing a blend costs far more than this check, and rarely changes its result.
        results = {is_moved(scaled) for _, scaled in self._candidates}
        return results.pop() if len(results) == 1 else is_moved(self.blend)

    def _stack_means(self, blend: ClassMeans | None) -> Floats:
        """Return rows whose differences span the directions in which counts move a row."""
        parts = [part.means for part in (self._own, blend) if part and len(part.labels)]
        return np.concatenate([means - means.mean(axis=0) for means in parts])

    def _estimate_session_effects(self) -> Floats:
        """Return the groups' residuals from a smooth curve, as far as each is one recording.

        They tell the recordings apart, but will not recur on another day.
        """
        own = self._own
        term_count = 3 if len(own.labels) >= _MIN_PARABOLA_GROUP_COUNT else 2
        positions, weights = CLASS_POSITIONS[own.labels], np.sqrt(own.counts)[:, None]
        basis = weights * np.column_stack([np.vander(positions, term_count), positions == 0])
        if len(own.labels) <= term_count:
            return own.means[:0]
        values = weights * own.means
        residuals = (
            values - basis @ np.linalg.lstsq(basis, values, rcond=None)[0]
        ) / np.linalg.norm(weights)
        variance = np.square(residuals / self.noise_scales).sum(axis=0).mean()
        weight = self._data.parameters.session_weight / (
            1 + (variance / _MAX_SESSION_VARIANCE) ** 3
        )
        return np.asarray(np.sqrt(weight) * self._label_persistence**2 * residuals)

    @cached_property
    def blend(self) -> ClassMeans | None:
        return self.choose_blend()[1]

    def choose_blend(self) -> tuple[ClassMeans, ClassMeans] | tuple[None, None]:
        """Return the best candidate, raw and scaled: by the samples, or else by its support."""
        if not self._candidates or not self.scaler.is_used.any():
            return None, None
        if len(self._candidates) > 1 and len(np.unique(self._own.labels)) > 1:
            scores = [
                self._calibrate_blend(scaled, self._scale_noise).compute_log_evidence()
                for _, scaled in self._candidates
            ]
            scores[0] += _LATEST_EVIDENCE_ADVANTAGE
        else:
            scores = [scaled.counts.sum() for _, scaled in self._candidates]
            # The first candidate may be completed from the retained one, which is the last.
            is_outdated = scores[-1] < _LATEST_SUPPORT_ADVANTAGE * scores[max(len(scores) - 2, 0)]
            scores[0] += np.inf if is_outdated else 0
        return self._candidates[int(np.argmax(scores))]

    def measure_blend_fit(self, blend: ClassMeans) -> BlendFit:
        """The site needs samples of two counts. `blend` is in the classifier's coordinates."""
        shared, local = (self._calibrate_blend(item, self._scale_noise) for item in (blend, None))
        labels, counts, means = self._own
        weights = [np.interp(labels, blend.labels, row) for row in np.eye(len(blend.labels))]
        errors = self._scale_noise(means - np.transpose(weights) @ blend.means)
        errors -= counts @ errors / counts.sum()
        misfit = float(counts @ np.square(errors).mean(axis=1) / (len(labels) - 1))
        slope = _regress_errors(self._own, errors, local.estimate_noise(self._scale_noise))
        # A copy differs only by its mask, so a blend with a large `misfit` is none.
        independence = float(np.clip(max(slope, misfit - 1), 0, 1))
        log_bayes_factor = shared.compute_log_evidence() - local.compute_log_evidence()
        return BlendFit(log_bayes_factor, misfit, independence)

    def _scale_noise(self, rows: Floats) -> Floats:
        return np.asarray(rows / self.noise_scales)

    def _calibrate_blend(self, blend: ClassMeans | None, whiten: Whitener) -> Calibration:
        # The samples of one recording share an error, which more of them do not reduce.
        variance = self._data.parameters.session_variance * self.autocorrelation
        own = self._own._replace(
            counts=1 / (1 / self._own.counts + variance * (self._own.labels > 0))
        )
        if blend is None:
            return fit_calibration(own, self._ages, None, whiten)
        blend = screen_blend(blend, self._data.labels, whiten)
        calibration = fit_calibration(own, self._ages, blend, whiten)
        if (is_outlier := calibration.find_blend_outliers()).any():
            return fit_calibration(own, self._ages, blend.select(~is_outlier), whiten)
        return calibration

    @cached_property
    def _min_variances(self) -> Floats:
        """A sparse feature, as after a ReLU, can be 0 in all samples and non-zero later."""
        if not self.scatter.row_count:
            return np.full(len(self.scaler.scales), 1e-6)
        samples, unlabelled = self._data.samples, self._data.unlabelled
        has_more_samples = len(samples.labels) >= len(unlabelled)
        is_sparse = find_sparse_columns(samples.get_rows() if has_more_samples else unlabelled)
        is_sparse = is_sparse[self.scaler.is_used]
        variances = np.square(self.noise_scales * self.scaler.scales)
        return np.where(is_sparse, np.median(variances) / np.square(self.scaler.scales), 1e-6)


def _regress_errors(own: ClassMeans, errors: Floats, noise: Floats) -> float:
    """Return the slope of the classes' `errors` against their `noise`, plus two standard errors.

    It is 1 for a blend of peers, and 0 for a copy of `own`. Both arrays have a row for each group.
    """
    weights = own.counts * (np.unique(own.labels)[:, None] == own.labels)
    weights /= np.sqrt(weights.sum(axis=1, keepdims=True))
    errors, noise = weights @ errors, weights @ noise
    margin = 2 * np.linalg.norm(errors) * np.linalg.norm(noise) / np.sqrt(errors[1:].size)
    return float((np.vdot(errors, noise) + margin + 1e-30) / (np.vdot(noise, noise) + 1e-30))


def _extend_lower_classes(means: Floats, known_labels: Integers, whiten: Whitener) -> Floats:
    """Move the classes below `known_labels` out to at least where a linear signal puts them.

    A calibrated curve turns back toward the labels' mean, but a signal only saturates upward. A
    single class below the labels is left to the adaptation.
    """
    labels = known_labels[known_labels < len(means)].astype(np.int64)
    if len(labels) < 2 or (lowest := labels[0]) < 2:
        return means
    positions = labels - labels.mean()
    slope = positions @ means[labels] / (positions @ positions)
    axis = whiten(slope)
    offsets = whiten(means[:lowest] - means[lowest]) @ axis / (axis @ axis + 1e-30)
    shifts = np.minimum(np.arange(-lowest, 0) - offsets, 0)
    return np.vstack([means[:lowest] + np.outer(shifts, slope), means[lowest:]])


def _limit_errors(errors: Floats, axis: Floats) -> Floats:
    """Shrink each row of `errors` until it hides at most half of a squared distance along `axis`.

    Both are in units of the noise. The hidden share is `(error @ unit axis)^2 / (1 + |error|^2)`.
    """
    along = np.square(errors @ axis) / (axis @ axis + 1e-30)
    excess = np.maximum(2 * along - np.square(errors).sum(axis=1), 1)
    return np.asarray(errors / np.sqrt(excess)[:, None])
