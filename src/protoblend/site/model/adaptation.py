"""Adapts class means, metric and class prior to unlabelled rows, by expectation-maximization.

    present mean(c) = labelled mean(c) + offset + gain * labelled mean(c) + smooth drift(c)

The mean row is the offset plus the class means weighted by their frequencies. Across the count
curve that gives the offset. Along it, an offset looks like other frequencies, so both have a
prior, and the rows count by their number of runs. Every adaptation starts again from the labelled
means, so errors do not accumulate. Nothing here reaches a prototype.
"""

import functools
import weakref
from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.site.model.arrays import Floats, Rows, compute_quantiles, compute_softmax
from protoblend.site.model.calibration import CLASS_KERNELS, CLASS_POSITIONS
from protoblend.site.model.classifier import Discriminant
from protoblend.site.model.empty_room import EmptyRoom, compute_empty_evidence, find_empty_room
from protoblend.site.model.noise import Metric, Scatter, estimate_metric
from protoblend.site.model.unlabelled import RUN_LENGTH

# journal/recorded-csi.md has the effect of each constant.
_ITERATION_COUNT = 3
_OFFSET_STEP_COUNT = 5
# A residual holds the signal of every wrong assignment, so it counts as this part of a sample.
_RESIDUAL_WEIGHT = 0.4
# Before any assignment, this share of the differences of consecutive rows stands in for noise.
# Their weight is this multiple of the rows' autocorrelation: shuffled rows differ by their signal.
_DIFFERENCE_SHARE, _DIFFERENCE_WEIGHT = 0.8, 0.07
# Relative to the noise, the offset's variance along the curve is this multiple of the square of
# its variance across the curve: a small drift is nearly ignored, and a large one fully removed.
_OFFSET_VARIANCE = 200.0
# The class frequencies vary like those of this many draws before any assignment. Later, like those
# of the independent rows plus this many.
_INITIAL_CONCENTRATION, _MIN_CONCENTRATION = 5.0, 25.0
# Before any assignment, the share of the empty room also has this variance.
_EMPTY_SHARE_VARIANCE = 0.03
# The class prior counts as this many independent rows: for the offset, and for the decision.
_OFFSET_PRIOR_WEIGHT, _DECISION_PRIOR_WEIGHT = 2.5, 600.0
# The offset along the curve is fully estimated from this many runs of a count, and if the rows
# have this share of the variance that the class prior implies.
_FULL_RUN_COUNT, _FULL_VARIANCE_SHARE = 16.0, 0.3
# The prior covariance of the drift between classes, in units of the noise variance. This share of
# the labelled means' uncertainty is added to it.
_DRIFT_KERNEL = 0.005 * (CLASS_KERNELS[1] + CLASS_KERNELS[2] + 0.1 * CLASS_KERNELS[5])
_UNCERTAINTY_SHARE = 0.1
_GAIN_SHRINKAGE = 0.5
# Inverse temperatures, at a noise level of 1. Errors of the means make likelihoods overconfident.
_SHARPNESS, _UNADAPTED_SHARPNESS, _ASSIGNMENT_SHARPNESS = 0.29, 0.45, 0.55
# Without any measured noise, a row gets about the count of the nearest mean.
_NOISELESS_SHARPNESS = 20.0
_LEVEL_EXPONENT = 0.4
# Quiet rows are empty only if the others are this part of the way to the occupied classes.
_MIN_EMPTY_SEPARATION = 0.03
# If the rows reach this much farther above their median than below it, they may be mostly empty.
_MIN_SKEW_RATIO, _MOSTLY_EMPTY_SHARE = 1.8, 0.85
_PERSISTENCE_GRID = np.array([0, 0.2, 0.4, 0.5, 0.6, 0.7, 0.8, 0.85, 0.9, 0.95, 0.99])
_PERSISTENCE_EXPONENT = 1.35
_MIN_LIKELIHOOD = 1e-4

Adaptation = tuple[Discriminant, EmptyRoom | None]


class LabelledModel(NamedTuple):
    """Estimates from a site's labels and blend, in the classifier's coordinates."""

    # Given a metric: the class means, and their `[class, class]` covariance in units of the noise.
    estimate_means: Callable[[Metric], tuple[Floats, Floats]]
    prior: Floats
    # The noise of the labelled samples, and of those with a count above 0.
    scatter: Scatter
    occupied_scatter: Scatter
    # See `estimate_metric`.
    mean_errors: Floats
    min_variances: Floats

    def estimate_metric(self, scatter: Scatter) -> Metric:
        return estimate_metric(scatter, self.mean_errors, self.min_variances)


def fit_discriminant(model: LabelledModel) -> Discriminant:
    """Return the discriminant of a site that has no unlabelled rows."""
    metric = model.estimate_metric(model.scatter)
    labelled = _Geometry(model.estimate_means(metric)[0], metric, model.prior)
    has_noise = model.scatter.row_count > 0
    return labelled.build_discriminant(_UNADAPTED_SHARPNESS if has_noise else _NOISELESS_SHARPNESS)


def adapt_discriminant(model: LabelledModel, rows: Floats) -> Adaptation:
    """Return the discriminant after adaptation to `rows`, which are in time order."""
    mixture, current, empty_room = _start_mixture(model, rows)
    scatter = model.occupied_scatter if empty_room else model.scatter
    for iteration in range(_ITERATION_COUNT):
        mixture.assign_runs(current)
        present_means = current.means
        # A metric is the largest array of a fit, so only one exists at a time.
        del current
        metric = model.estimate_metric(
            scatter.add_rows(mixture.compute_residuals(present_means), _RESIDUAL_WEIGHT)
        )
        if iteration == 0:
            means, uncertainty = model.estimate_means(metric)
        labelled = _Geometry(means, metric, model.prior)
        current = mixture.update_means(labelled, uncertainty)
        if iteration < _ITERATION_COUNT - 1:
            current = mixture.fit_offset(current, labelled)
        del metric, labelled
    return current.build_discriminant(_SHARPNESS), empty_room


def _start_mixture(
    model: LabelledModel, rows: Floats
) -> tuple["_Mixture", "_Geometry", EmptyRoom | None]:
    """Find the empty room and a first offset, in a metric that needs no assignments."""
    metric = model.estimate_metric(_add_differences(model.scatter, rows))
    labelled = _Geometry(model.estimate_means(metric)[0], metric, model.prior)
    empty_room = find_empty_room(rows, *labelled.compute_occupancy_axis())
    priors = [model.prior]
    if empty_room is None and _is_skewed(rows @ labelled.compute_count_axis()[0]):
        # A second start, for an empty room that is frequent but not quieter than other counts.
        priors.append(_replace_empty_share(model.prior, _MOSTLY_EMPTY_SHARE))
    mixtures = [_Mixture(rows, prior, empty_room) for prior in priors]
    starts = [(item, item.fit_offset(item.start(labelled), labelled)) for item in mixtures]
    if len(starts) == 1:
        return *starts[0], empty_room
    return *max(starts, key=lambda start: start[1].compute_log_likelihood(rows)), empty_room


class _Geometry:
    """Class means in a metric, with their prior."""

    def __init__(
        self, means: Floats, metric: Metric, prior: Floats, discriminants: Floats | None = None
    ) -> None:
        """`discriminants` are those of `means` plus any offset, if they are known."""
        self.means, self.metric, self.prior = means, metric, prior
        self.center = prior @ means
        self._centered = means - self.center
        if discriminants is None:
            discriminants = metric.compute_discriminants(self._centered)
        self.discriminants: Floats = discriminants - prior @ discriminants
        # `[class, class]`: the inner products of the centered means.
        self.products = self.discriminants @ self._centered.T

    @functools.cached_property
    def noise_level(self) -> float:
        """The variance of the noise along the curve, in whitened units."""
        squares = self.products.diagonal()
        noise = self.metric.compute_noise_variances(self.discriminants, squares)
        return float((self.prior @ noise + 1e-12) / (self.prior @ squares + 1e-12))

    def build_discriminant(self, sharpness: float) -> Discriminant:
        factor = sharpness / self.noise_level**_LEVEL_EXPONENT
        biases = -factor * (self.discriminants @ self.center + self.products.diagonal() / 2)
        return Discriminant(self.means, factor * self.discriminants, biases + np.log(self.prior))

    def compute_log_likelihood(self, rows: Floats) -> float:
        """Return the mean log density of `rows`, up to a constant of the metric."""
        biases = self.discriminants @ self.center + np.diag(self.products) / 2
        logits = rows @ self.discriminants.T - biases
        offset = (rows.mean(axis=0) - self.center) @ self.metric.whitening
        densities = np.logaddexp.reduce(logits + np.log(self.prior), axis=1)
        return float(densities.mean() - offset @ offset / 2)

    def compute_count_axis(self) -> tuple[Floats, float]:
        """Return the discriminant that rises with the count, and the means' variance along it."""
        weights = _compute_covariance(self.prior) @ CLASS_POSITIONS[: len(self.prior)]
        return weights @ self.discriminants, float(self.prior @ np.square(self.products @ weights))

    def compute_occupancy_axis(self) -> tuple[Floats, float]:
        """Return the discriminant of occupied against empty, and a least distance along it."""
        contrast = _compute_occupancy_contrast(self.prior)
        distance = _MIN_EMPTY_SEPARATION * contrast @ self.products @ contrast
        return contrast @ self.discriminants, float(distance)

    def estimate_offset_variance(self, mean_row: Floats) -> float:
        """Infer the offset's variance along the curve from its size across the curve."""
        residual = mean_row - self.center
        explained = self.shrink_offset(residual, 100 * _compute_covariance(self.prior), 1.0)
        across = np.square(self.metric.whiten_noise(explained)).mean()
        return float(_OFFSET_VARIANCE * across**2 * self.noise_level)

    def shrink_offset(self, residual: Floats, covariance: Floats, variance: float) -> Floats:
        """Return the posterior offset, given the mean row's `residual` from the expected one.

        The class frequencies have the `covariance`, and the offset the `variance`.
        """
        system = covariance @ self.products + (variance + 1e-3) * np.eye(len(covariance))
        frequency_errors = np.linalg.solve(system, covariance @ (self.discriminants @ residual))
        return np.asarray(residual - frequency_errors @ self._centered)


class _Mixture:
    """The rows, and their current assignment to classes."""

    def __init__(self, rows: Floats, prior: Floats, empty_room: EmptyRoom | None) -> None:
        self._rows, self._mean_row = rows, rows.mean(axis=0)
        self._evidence = compute_empty_evidence(empty_room, rows)
        self._is_quiet = self._evidence > 0
        self._covariance = _compute_covariance(prior)
        if empty_room:
            # The share of the empty room is then known.
            share = np.clip(self._is_quiet.mean(), 0.01, 0.99)
            prior = _replace_empty_share(prior, share)
            self._covariance = (1 - share) ** 2 * _compute_covariance(
                _replace_empty_share(prior, 0)
            )
        self._prior = prior
        self._set_assignments(np.tile(prior, (len(rows), 1)))
        self._offset_variances: weakref.WeakKeyDictionary[_Geometry, float] = (
            weakref.WeakKeyDictionary()
        )
        # The probability that a row keeps the count of the row before it, beyond chance.
        self._persistence = 0.0
        # From 0 to 1: how far the rows show a variety of counts.
        self._variety = 1.0

    def start(self, labelled: _Geometry) -> _Geometry:
        """Return the means with the offset that the class prior alone implies."""
        covariance = self._covariance / _INITIAL_CONCENTRATION
        if not self._is_quiet.any():
            contrast = _compute_occupancy_contrast(self._prior)
            covariance = covariance + _EMPTY_SHARE_VARIANCE * np.outer(contrast, contrast)
        axis, variance = labelled.compute_count_axis()
        share = np.var(self._rows @ axis) / (variance + 1e-30)
        self._variety = min(share / _FULL_VARIANCE_SHARE, 1.0) ** 2
        self.assign_runs(self._shift_geometry(labelled, covariance))
        run_count = len(self._rows) * (1 - self._persistence)
        self._variety *= min(run_count / _FULL_RUN_COUNT, 1.0) ** 2
        return self._shift_geometry(labelled, covariance)

    def assign_runs(self, current: _Geometry) -> None:
        """Assign the rows with a hidden Markov model of each run (Rabiner, 1989)."""
        posteriors = compute_softmax(self._compute_logits(current))
        agreements = (posteriors[1:] * posteriors[:-1]) @ (1 / (posteriors.mean(axis=0) + 1e-9))
        evidence = np.log1p(np.outer(_PERSISTENCE_GRID, agreements - 1)).sum(axis=1)
        self._persistence = float(_PERSISTENCE_GRID[evidence.argmax()])
        likelihoods = posteriors / current.prior
        likelihoods = likelihoods / likelihoods.max(axis=1, keepdims=True) + _MIN_LIKELIHOOD
        self._set_assignments(_smooth_runs(likelihoods, current.prior, min(self._persistence, 0.9)))

    def fit_offset(self, current: _Geometry, labelled: _Geometry) -> _Geometry:
        """Alternate between assignments and the offset, with the shape of the curve fixed."""
        for _ in range(_OFFSET_STEP_COUNT):
            self._set_assignments(compute_softmax(self._compute_logits(current)))
            means = current.means + self._shares @ (self._align_means(labelled) - current.means)
            frequencies = self._estimate_frequencies(_DECISION_PRIOR_WEIGHT)
            current = _Geometry(means, current.metric, frequencies, current.discriminants)
        return current

    def update_means(self, labelled: _Geometry, uncertainty: Floats) -> _Geometry:
        """Return the posterior means. Gain and drift leave the rows' overall mean unchanged."""
        means = self._align_means(labelled)
        counts, sums = self._shares * len(self._rows), self._assignments.T @ self._rows
        centering = np.eye(len(counts)) - counts / counts.sum()
        shape, weights = centering @ means, centering @ labelled.discriminants
        gain = np.vdot(weights, sums - counts[:, None] * means) / (
            np.vdot(weights, counts[:, None] * shape) + 1.0
        )
        means = means + _GAIN_SHRINKAGE * self._variety * gain * shape
        kernel = _DRIFT_KERNEL[: len(counts), : len(counts)] + _UNCERTAINTY_SHARE * uncertainty
        kernel = self._variety * centering @ kernel @ centering.T
        posterior = np.linalg.solve(kernel * counts + np.eye(len(counts)), kernel)
        means += posterior @ (sums - counts[:, None] * means)
        return _Geometry(means, labelled.metric, self._estimate_frequencies(_DECISION_PRIOR_WEIGHT))

    def compute_residuals(self, means: Floats) -> Rows:
        """Return the noise of the rows that are not quiet."""
        residuals: NDArray[np.float32] = self._rows.astype(np.float32)
        residuals -= self._assignments.astype(np.float32) @ means.astype(np.float32)
        residuals = residuals[~self._is_quiet]
        residuals -= residuals.sum(axis=0) / max(len(residuals), 1)
        return residuals

    def _set_assignments(self, assignments: Floats) -> None:
        self._assignments = assignments
        self._shares: Floats = assignments.sum(axis=0) / len(assignments)

    def _compute_logits(self, current: _Geometry) -> Floats:
        return current.build_discriminant(_ASSIGNMENT_SHARPNESS).compute_logits(
            self._rows, self._evidence
        )

    def _count_independent_rows(self) -> float:
        # The exponent would be 1 if only the count persisted, but the noise does too.
        share = (1 - self._persistence) / (1 + self._persistence)
        return float(len(self._rows) * share**_PERSISTENCE_EXPONENT)

    def _estimate_frequencies(self, prior_weight: float) -> Floats:
        counts = self._count_independent_rows() * self._shares
        counts += prior_weight * self._prior
        return np.asarray(counts / counts.sum())

    def _align_means(self, labelled: _Geometry) -> Floats:
        frequencies = self._estimate_frequencies(_OFFSET_PRIOR_WEIGHT)
        concentration = _MIN_CONCENTRATION + self._count_independent_rows()
        return self._shift_means(labelled, frequencies, self._covariance / concentration)

    def _shift_geometry(self, labelled: _Geometry, spread: Floats) -> _Geometry:
        means = self._shift_means(labelled, self._prior, spread)
        return _Geometry(means, labelled.metric, self._prior, labelled.discriminants)

    def _shift_means(self, labelled: _Geometry, frequencies: Floats, spread: Floats) -> Floats:
        if labelled not in self._offset_variances:
            self._offset_variances[labelled] = labelled.estimate_offset_variance(self._mean_row)
        variance = self._variety * self._offset_variances[labelled]
        residual = self._mean_row - frequencies @ labelled.means
        return labelled.means + labelled.shrink_offset(residual, spread, variance)


def _compute_covariance(probabilities: Floats) -> Floats:
    """Return the covariance of one draw's class indicators."""
    return np.diag(probabilities) - np.outer(probabilities, probabilities)


def _replace_empty_share(prior: Floats, share: float) -> Floats:
    return np.append(share, (1 - share) * prior[1:] / prior[1:].sum())


def _compute_occupancy_contrast(prior: Floats) -> Floats:
    return np.append(-1.0, prior[1:] / prior[1:].sum())


def _is_skewed(positions: Floats) -> bool:
    low, median, high = compute_quantiles(positions[:, None], [0.03, 0.5, 0.97])[:, 0]
    return bool(high - median > _MIN_SKEW_RATIO * (median - low))


def _add_differences(scatter: Scatter, rows: Floats) -> Scatter:
    """Return `scatter` with the smaller differences of consecutive `rows`."""
    row_variances = rows.var(axis=0) + 1e-12
    differences = np.subtract(rows[1:], rows[:-1], out=np.empty(rows[1:].shape, np.float32))
    differences *= 0.5**0.5
    variances = np.square(differences).mean(axis=0) + 1e-12
    autocorrelation = max(1 - np.mean(variances / row_variances), 0.0)
    sizes = np.square(differences) @ (1 / variances)
    small = differences[sizes <= np.quantile(sizes, _DIFFERENCE_SHARE)]
    del differences
    return scatter.add_rows(small, float(_DIFFERENCE_WEIGHT * autocorrelation))


def _smooth_runs(likelihoods: Floats, prior: Floats, persistence: float) -> Floats:
    """Return `[row, class]` posteriors by the forward-backward algorithm, for all runs at once."""
    row_count, class_count = likelihoods.shape
    padding = np.ones((-row_count % RUN_LENGTH, class_count))
    steps = np.concatenate([likelihoods, padding]).reshape(-1, RUN_LENGTH, class_count)
    transitions = persistence * np.eye(class_count) + (1 - persistence) * prior
    # With `_MIN_LIKELIHOOD`, the products of one run cannot underflow.
    forward, backward = np.empty_like(steps), np.ones_like(steps)
    forward[:, 0] = prior * steps[:, 0]
    for index in range(1, RUN_LENGTH):
        forward[:, index] = forward[:, index - 1] @ transitions * steps[:, index]
        backward[:, -1 - index] = (backward[:, -index] * steps[:, -index]) @ transitions.T
    posteriors = (forward * backward).reshape(-1, class_count)[:row_count]
    return np.asarray(posteriors / posteriors.sum(axis=1, keepdims=True))
