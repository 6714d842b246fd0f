"""Fits a site's classifier to its samples, its blends and its unlabelled rows."""

import hashlib
from typing import NamedTuple

import numpy as np

from protoblend.site.model.adaptation import (
    Adaptation,
    LabelledModel,
    adapt_discriminant,
    fit_discriminant,
)
from protoblend.site.model.arrays import (
    Booleans,
    ClassMeans,
    Floats,
    Integers,
    Rows,
    compute_quantiles,
    compute_squared_distances,
)
from protoblend.site.model.calibration import (
    CLASS_POSITIONS,
    Calibration,
    Whitener,
    fit_calibration,
)
from protoblend.site.model.changes import MOVE_ROW_COUNT, find_last_change, is_other_room
from protoblend.site.model.classifier import CountClassifier, Discriminant
from protoblend.site.model.features import (
    FeatureScaler,
    find_sparse_columns,
    fit_scaler,
    remove_glitches,
)
from protoblend.site.model.history import BlendHistory
from protoblend.site.model.noise import Metric
from protoblend.site.model.prior import estimate_class_prior
from protoblend.site.model.sample_statistics import SampleSet
from protoblend.site.model.screening import is_copy, screen_blend

_MIN_UNLABELLED_ROW_COUNT = 32
# The weight of the fleet's deviations in the metric. It halves with this many samples above 0.
_FLEET_WEIGHT = 3.0
_FLEET_HALF_WEIGHT_SAMPLE_COUNT = 2.0
# In standard deviations of the site's rows.
_MAX_DEVIATION = 10.0
# The weight of session effects in the metric. It halves at this multiple of the noise's
# variance: classes that are much farther from a smooth curve really differ that way.
_SESSION_WEIGHT, _MAX_SESSION_VARIANCE = 1.3, 2.0
# The smooth curve is a parabola from this many groups, and else a line.
_MIN_PARABOLA_GROUP_COUNT = 8
# A blend is ignored if its classes are this many standard deviations of the site's rows apart.
_MAX_BLEND_SPREAD = 1e3
# The latest blend wins a near tie: in nats for each dimension, or without samples, in support.
_LATEST_EVIDENCE_ADVANTAGE = 0.2
_LATEST_SUPPORT_ADVANTAGE = 2.0
# The gain is measured on this share of the samples, the latest, if they are at least this many.
_HELD_OUT_SHARE = 0.3
_MIN_HELD_OUT_COUNT = 8
_MAX_VALIDATION_ROW_COUNT = 512
# The site counts without its blend if that costs more than this many standard errors.
_FALLBACK_Z_SCORE = 3.0
_MIN_MOVE_SAMPLE_COUNT = 8
# The weight of the classifier without blends, for rows of a labelled class. It has half of that
# with this many samples above 0.
_LOCAL_WEIGHT, _LOCAL_HALF_WEIGHT_SAMPLE_COUNT = 0.6, 15.0
_MIN_POOLED_CLASS_COUNT = 3


class SiteData(NamedTuple):
    """The input of a fit. Samples and unlabelled rows are in time order."""

    samples: SampleSet
    unlabelled: Rows
    history: BlendHistory | None
    max_count: int

    @property
    def labels(self) -> Integers:
        return self.samples.labels


class Validation(NamedTuple):
    """The effect of a site's blends on its held-out samples."""

    # MAE without the blends minus MAE with them; None if there are too few samples.
    gain: float | None = None
    is_harmful: bool = False


def fit_classifier(data: SiteData, unadapted: CountClassifier | None = None) -> CountClassifier:
    """Return the classifier of a site that has a sample or a blend.

    `unadapted` is the result for the same `data` without unlabelled rows.
    """
    unlabelled = remove_glitches(data.unlabelled)
    if len(unlabelled) < _MIN_UNLABELLED_ROW_COUNT:
        if unadapted is not None:
            return unadapted
        unlabelled = unlabelled[:0]
    site = _ScaledSite(data._replace(unlabelled=unlabelled))
    if site.class_count == 1 or not site.scaler.is_used.any():
        count = int(np.median(data.labels)) if len(data.labels) else 0
        return _create_constant_classifier(site.scaler, min(count, data.max_count))
    if not len(unlabelled):
        return CountClassifier(site.scaler, fit_discriminant(site.build_model()))
    rows = site.scaler.scale_rows(unlabelled)
    if start := find_last_change(rows, site.compute_curve(), site.noise_scales):
        del site, rows
        return fit_classifier(data._replace(unlabelled=unlabelled[start:]), unadapted)

    def adapt() -> Adaptation:
        return adapt_discriminant(site.build_model(), rows)

    if data.history is not None:
        return CountClassifier(site.scaler, *adapt(), unadapted)
    # A new blend does not change the classifier without blends.
    key = hashlib.sha256(np.ascontiguousarray(unlabelled).data).digest(), data.max_count
    return CountClassifier(site.scaler, *data.samples.adapt_once(key, adapt), unadapted)


def pool_classifier(
    data: SiteData, shared: CountClassifier, local: CountClassifier | None = None
) -> CountClassifier:
    """Give `shared` a part of the logits of `local`, the classifier of `data` without blends."""
    if data.history is None or len(np.unique(data.labels)) < _MIN_POOLED_CLASS_COUNT:
        return shared
    local = local or fit_classifier(data._replace(history=None))
    if not (local.discriminant.weights.any() and shared.discriminant.weights.any()):
        return shared
    sample_count = (data.labels > 0).sum()
    weight = _LOCAL_WEIGHT * sample_count / (sample_count + _LOCAL_HALF_WEIGHT_SAMPLE_COUNT)
    is_labelled = np.isin(np.arange(len(shared.discriminant.means)), data.labels)
    return shared._replace(local=(local, weight * is_labelled))


def detect_move(data: SiteData) -> bool:
    """Return whether the latest unlabelled rows are not from the room of the samples."""
    if (data.labels > 0).sum() < _MIN_MOVE_SAMPLE_COUNT or len(data.unlabelled) < MOVE_ROW_COUNT:
        return False
    return _ScaledSite(data._replace(unlabelled=data.unlabelled[-MOVE_ROW_COUNT:])).detect_move()


def find_class_mean_rows(data: SiteData, rows: Rows) -> Booleans:
    """Mark the `rows` that are less than half a step from a mean of the samples or the blend."""
    is_near = np.zeros(len(rows), bool)
    for means in (data.samples.class_means, *([data.history.latest.means] if data.history else [])):
        if len(means) > 1:
            squared_step = np.median(np.square(np.diff(means, axis=0)).sum(axis=1))
            distances = compute_squared_distances(rows - means[0], means - means[0])
            is_near |= distances.min(axis=1) < squared_step / 4
    return is_near


def choose_blend(data: SiteData) -> ClassMeans | None:
    """Return the candidate of `data.history` that `fit_classifier` uses."""
    return _ScaledSite(data).chosen_blend


def validate_blends(data: SiteData) -> Validation:
    """Fit to the earlier samples with and without the blends, and count the latest ones."""
    held_out_count = min(int(_HELD_OUT_SHARE * len(data.labels)), _MAX_VALIDATION_ROW_COUNT)
    if held_out_count < _MIN_HELD_OUT_COUNT:
        return Validation()
    # As in service, the classifier adapts to the rows that it counts and to those before them.
    training = data._replace(
        samples=data.samples.select(slice(-held_out_count)),
        unlabelled=data.samples.get_rows(slice(-_MAX_VALIDATION_ROW_COUNT, None)),
    )
    rows, labels = training.unlabelled[-held_out_count:], data.labels[-held_out_count:]
    local = fit_classifier(training._replace(history=None))
    local_errors, shared_errors = (
        np.abs(classifier.estimate_counts(rows)[0] - labels)
        for classifier in (local, pool_classifier(training, fit_classifier(training), local))
    )
    gains = local_errors - shared_errors
    # The errors within a run of one count are not independent.
    run_gains = np.bincount(np.cumsum(np.diff(labels, prepend=-1) != 0), gains)
    is_harmful = run_gains.sum() < -_FALLBACK_Z_SCORE * np.linalg.norm(run_gains)
    return Validation(float(gains.mean()), bool(is_harmful))


class _ScaledSite:
    """A site's samples and blends in the classifier's coordinates."""

    def __init__(self, data: SiteData) -> None:
        latest = data.history.latest.means if data.history else np.empty(data.unlabelled[:0].shape)
        scaler = fit_scaler(data.samples.get_rows(), data.unlabelled, latest)
        self._data, self.scaler = data, scaler
        self._own, self._ages, self._scatter, self._occupied_scatter = data.samples.summarize(
            scaler
        )
        occupied = self._occupied_scatter
        self.noise_scales = np.sqrt(
            (np.diag(occupied.matrix).astype(np.float64) + 0.1) / (occupied.row_count + 1)
        )
        self._candidates: list[tuple[ClassMeans, ClassMeans]] = []
        for blend in data.history.list_candidates() if data.history else []:
            scaled = blend._replace(means=scaler.scale_means(blend.means))
            spreads = np.abs(scaled.means - np.median(scaled.means, axis=0))
            if (is_usable := spreads.max(axis=1, initial=0) < _MAX_BLEND_SPREAD).mean() > 0.5:
                self._candidates.append((blend, scaled.select(is_usable)))
        self._choose_blend()
        labels = np.append(data.labels, self._blend.labels if self._blend else [])
        self.class_count = min(int(labels.max(initial=0)), data.max_count) + 1

    def build_model(self) -> LabelledModel:
        labels, history = self._data.labels, self._data.history
        mean_errors = self._estimate_session_effects()
        if history and self._blend:
            weight = _FLEET_WEIGHT / (1 + (labels > 0).sum() / _FLEET_HALF_WEIGHT_SAMPLE_COUNT)
            origin = history.latest.means.mean(axis=0)
            deviations = self.scaler.scale_differences(history.fleet_deviations, origin)
            deviations = np.sqrt(weight) * np.clip(deviations, -_MAX_DEVIATION, _MAX_DEVIATION)
            mean_errors = np.concatenate([mean_errors, deviations])
        return LabelledModel(
            self._estimate_means,
            estimate_class_prior(labels, self._blend, self.class_count),
            self._scatter,
            self._occupied_scatter,
            mean_errors,
            self._compute_min_variances(),
        )

    def compute_curve(self) -> Floats:
        """Return rows whose differences span the directions in which counts move a row."""
        parts = [part.means for part in (self._own, self._blend) if part and len(part.labels)]
        return np.concatenate([means - means.mean(axis=0) for means in parts])

    def detect_move(self) -> bool:
        unlabelled = self._data.unlabelled
        # A gain multiplies magnitudes, and adds to decibels.
        level = compute_quantiles(self._data.samples.get_rows(slice(-MOVE_ROW_COUNT, None)), 0.5)
        gains = self.scaler.scale_differences(np.array([level, np.ones_like(level)]), level)
        rows, origin = self.scaler.scale_rows(unlabelled), self._own.means.mean(axis=0)
        return is_other_room(rows, origin, self.compute_curve(), self.noise_scales, gains)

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
        weight = _SESSION_WEIGHT / (1 + (variance / _MAX_SESSION_VARIANCE) ** 2)
        persistence = np.mean(np.diff(self._data.labels) == 0)
        return np.asarray(np.sqrt(weight) * persistence**2 * residuals)

    def _choose_blend(self) -> None:
        """Choose the candidate that explains the samples best, or else has the most support."""
        self.chosen_blend: ClassMeans | None = None
        self._blend: ClassMeans | None = None
        if not self._candidates or not self.scaler.is_used.any():
            return
        if len(self._candidates) > 1 and len(np.unique(self._own.labels)) > 1:
            scores = [
                self._calibrate_blend(scaled, self._scale_noise).compute_log_evidence(
                    self._own, self._scale_noise
                )
                for _, scaled in self._candidates
            ]
            scores[0] += _LATEST_EVIDENCE_ADVANTAGE
        else:
            scores = [scaled.counts.sum() for _, scaled in self._candidates]
            # The first candidate may be completed from the retained one, which is the last.
            is_outdated = scores[-1] < _LATEST_SUPPORT_ADVANTAGE * scores[max(len(scores) - 2, 0)]
            scores[0] += np.inf if is_outdated else 0
        self.chosen_blend, self._blend = self._candidates[int(np.argmax(scores))]

    def _scale_noise(self, rows: Floats) -> Floats:
        return np.asarray(rows / self.noise_scales)

    def _calibrate_blend(self, blend: ClassMeans | None, whiten: Whitener) -> Calibration:
        if blend is None or is_copy(blend, self._own, whiten):
            return fit_calibration(self._own, self._ages, None, whiten)
        blend = screen_blend(blend, self._data.labels, whiten)
        calibration = fit_calibration(self._own, self._ages, blend, whiten)
        if (is_outlier := calibration.find_blend_outliers(self._own, whiten)).any():
            return fit_calibration(self._own, self._ages, blend.select(~is_outlier), whiten)
        return calibration

    def _estimate_means(self, metric: Metric) -> tuple[Floats, Floats]:
        classes, whiten = slice(self.class_count), metric.whiten_noise
        if self._blend and not len(self._own.labels):
            blend = self._blend
            calibration = fit_calibration(blend, np.zeros(len(blend.labels)), None, whiten)
            means = calibration.estimate_means(blend, whiten)[classes]
            return means, np.zeros((self.class_count, self.class_count))
        calibration = self._calibrate_blend(self._blend, whiten)
        covariance = calibration.compute_mean_covariance(self._own)[classes, classes]
        return calibration.estimate_means(self._own, whiten)[classes], covariance

    def _compute_min_variances(self) -> Floats:
        """A sparse feature, as after a ReLU, can be 0 in all samples and non-zero later."""
        if not self._scatter.row_count:
            return np.full(len(self.scaler.scales), 1e-6)
        samples, unlabelled = self._data.samples, self._data.unlabelled
        has_more_samples = len(samples.labels) >= len(unlabelled)
        is_sparse = samples.is_sparse if has_more_samples else find_sparse_columns(unlabelled)
        is_sparse = is_sparse[self.scaler.is_used]
        variances = np.square(self.noise_scales * self.scaler.scales)
        return np.where(is_sparse, np.median(variances) / np.square(self.scaler.scales), 1e-6)


def _create_constant_classifier(scaler: FeatureScaler, count: int) -> CountClassifier:
    zeros = np.zeros((count + 1, scaler.is_used.sum()))
    discriminant = Discriminant(zeros, zeros, np.append(np.full(count, -np.inf), 0.0))
    return CountClassifier(scaler, discriminant)
