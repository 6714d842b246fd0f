"""Adapts a counter to the site's unlabelled rows, by expectation-maximization.

Unlabelled rows show how far the signal has drifted since the labels, what the noise looks like and
which counts are frequent. The labelled fit stays the prior:

    present mean(c) = fitted mean(c) + estimation error(c) + offset + smooth drift(c)

Every adaptation starts again from that fit, so its errors do not accumulate. Nothing here reaches
an upload.
"""

from dataclasses import dataclass

import numpy as np

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.model.calibration import CLASS_KERNELS, update_kernel_weights
from protoblend.site.model.counter import (
    Counter,
    DecisionRule,
    FittedCounter,
    Scores,
    compute_distances,
    compute_softmax,
    convert_distances,
)
from protoblend.site.model.noise import Floats, NoiseModel, compute_fallback_scale, estimate_noise

MIN_ROW_COUNT = 32
# With fewer dimensions, drift cannot be told from a change in the class frequencies.
_MIN_DIMENSION = 8
_ITERATION_COUNT = 10
# A site without labels starts far from its means, so each iteration takes several steps.
_COLD_START_STEP_COUNT = 3
# The noise is estimated again before these iterations. Each estimate decomposes a matrix, and the
# sum of their orders stays within the limit, which bounds the CPU time.
_NOISE_ITERATIONS = (2, 6)
_MAX_TOTAL_ORDER = 720
# Below this contraction along every axis, the noise has no correlation to refine.
_MIN_CONTRACTION = 0.2
# An offset, three smooth terms and a term for each class, with their initial variances.
_DRIFT_KERNELS = np.array([np.ones((CLASS_COUNT, CLASS_COUNT)), *CLASS_KERNELS[[1, 2, 3, 6]]])
_INITIAL_DRIFT_VARIANCES = np.array([1.0, 1e-3, 1e-3, 3e-4, 1e-4])
# Wrong assignments look like drift, so its size is fitted as if rows were this much noisier.
_DRIFT_NOISE_FACTOR = 20.0
# Single means absorb a large offset and stall its estimate. In these iterations rows therefore
# count as noisier, by an excess variance that grows with the offset.
_OFFSET_ITERATIONS = range(2, 8)
_EXCESS_PER_OFFSET_VARIANCE = 4.0
_MAX_EXCESS = 6.0
# The fitted class prior counts as this many rows, or as one for each dimension if that is more:
# with many dimensions, the best known means attract rows of other classes.
_PRIOR_ROW_COUNT = 100
_UNIFORM_SHARES = np.linspace(0, 1, 11)[:, None]
# For a counter without measured noise, and for the assignments after a new noise estimate.
_INITIAL_SHARPNESS = 0.6
_ADAPTED_SHARPNESS = 0.85
_MAX_ROW_WEIGHT = 1.2
# A row is a glitch if its squared distance to every mean exceeds this multiple of the typical one.
# The typical one counts as 1 to this many times the noise variance.
_MAX_SPREAD_RATIO = 1e3


@dataclass(frozen=True)
class AdaptedCounter:
    """A counter, and its adaptation to unlabelled rows."""

    original: Counter
    adapted: Counter
    # The rows of the adaptation by their bytes, each with its index in `held_out`. A row pulls the
    # means toward itself, so it is scored with the means that the other rows give.
    row_indices: dict[bytes, int]
    held_out: Scores

    def compute_probabilities(self, rows: Floats) -> Floats:
        """Return `[row, class]` probabilities."""
        indices = np.array([self.row_indices.get(row.tobytes(), -1) for row in rows], np.int64)
        probabilities = self.adapted.rule.compute_probabilities(self.held_out)[indices]
        if (is_new := indices < 0).any():
            probabilities[is_new] = self._score_new_rows(rows[is_new])
        return np.asarray(probabilities)

    def _score_new_rows(self, rows: Floats) -> Floats:
        """Give each row to the counter under which it is likelier: the adaptation may be stale."""
        counters = self.original, self.adapted
        if self.original.noise is self.adapted.noise:
            # Whitening takes most of the time, so the rows are whitened only once.
            means = np.concatenate([counter.means for counter in counters])
            distances = np.hsplit(compute_distances(rows, means, self.original.noise), 2)
        else:
            distances = [compute_distances(rows, item.means, item.noise) for item in counters]
        probabilities, densities = [], []
        for counter, counter_distances in zip(counters, distances, strict=True):
            scores = convert_distances(counter_distances, rows.shape[1])
            probabilities.append(counter.rule.compute_probabilities(scores))
            densities.append(-scores.log_spreads / 2 - counter.noise.compute_log_scale())
        return np.where((densities[0] > densities[1])[:, None], *probabilities)


def adapt_counter(counter: FittedCounter, rows: Floats, span: int) -> Counter | AdaptedCounter:
    """Return `counter` adapted to `rows`, or `counter` itself if they say too little.

    `rows` are a sample, in any order, of `span` consecutive rows.
    """
    # Over a short time, correlated noise looks like drift.
    independent_row_count = span * (1 - counter.autocorrelation) / (1 + counter.autocorrelation)
    if independent_row_count < MIN_ROW_COUNT:
        return counter
    distinct = {row.tobytes(): row for row in rows}
    if len(distinct) < MIN_ROW_COUNT or rows.shape[1] < _MIN_DIMENSION:
        return counter
    keys = np.array(sorted(distinct), object)
    origin = counter.means.mean(axis=0)
    rows = np.array([distinct[key] for key in keys]) - origin
    noise, sharpness = counter.noise, counter.rule.sharpness
    if not counter.has_measured_noise:
        deviations = np.square(noise.whiten(rows - np.median(rows, axis=0))).mean(axis=1)
        noise, sharpness = noise.rescale(np.sqrt(np.median(deviations)) or 1.0), _INITIAL_SHARPNESS
    fit = _MixtureFit(counter, rows, counter.means - origin, noise, sharpness)
    spreads = np.exp(fit.scores.log_spreads)
    is_inlier = spreads < _MAX_SPREAD_RATIO * np.clip(np.median(spreads), 1, _MAX_SPREAD_RATIO)
    if not is_inlier.all():
        keys, rows = keys[is_inlier], rows[is_inlier]
        if len(rows) < MIN_ROW_COUNT:
            return counter
        fit = _MixtureFit(counter, rows, counter.means - origin, noise, sharpness)

    order = min(len(rows) + len(counter.contrasts), rows.shape[1])
    noise_iterations = _NOISE_ITERATIONS[: _MAX_TOTAL_ORDER // order]
    step_count = _COLD_START_STEP_COUNT if counter.is_cold_start else 1
    is_correlated = True
    for iteration in range(1, _ITERATION_COUNT):
        if iteration in noise_iterations and is_correlated:
            fit.update_noise()
            is_correlated = fit.noise.contractions.max(initial=0.0) >= _MIN_CONTRACTION
        for _ in range(step_count):
            fit.update_means(favors_offset=iteration in _OFFSET_ITERATIONS)
        # Only with the new noise model are the likelihoods good enough for this.
        if iteration in noise_iterations:
            fit.flatten_prior()
    # Noise that looks like another count shows only in labels, so their sharpness decides.
    adapted = Counter(fit.compute_means() + origin, fit.noise, fit.fit_rule(sharpness))
    return AdaptedCounter(counter, adapted, {key: i for i, key in enumerate(keys)}, fit.scores)


class _MixtureFit:
    """The state of the iteration. Rows and means are centred; `_points` and `_centers` whitened."""

    def __init__(
        self,
        counter: FittedCounter,
        rows: Floats,
        means: Floats,
        noise: NoiseModel,
        sharpness: float,
    ) -> None:
        self._counter, self._rows, self._fitted_means = counter, rows, means
        self._sharpness = sharpness
        self._prior = self._fitted_prior = np.exp(counter.rule.log_prior)
        self._drift_variances = _INITIAL_DRIFT_VARIANCES
        self._set_noise(noise)
        self._assign_rows(self._measure_distances(self._centers)[0])

    def update_means(self, *, favors_offset: bool) -> None:
        """Move the means to their posterior given the assignments, then assign the rows again."""
        assignments = self._assignments
        excess = min(_EXCESS_PER_OFFSET_VARIANCE * self._drift_variances[0], _MAX_EXCESS)
        variance = self._counter.sample_variance * (1 + excess * favors_offset)
        weights = assignments * (self._row_weights / variance)
        counts = weights.sum(axis=1) + 1e-9
        residual_sums = weights @ self._points - counts[:, None] * self._centers
        prior = self._fit_drift(counts, residual_sums)
        posterior = np.linalg.solve(np.eye(CLASS_COUNT) + prior * counts, prior)
        # `[class, row]`: how far each row moves each mean.
        self._influences = influences = posterior @ weights
        self._mean_weights = np.eye(CLASS_COUNT) - posterior * counts
        centers = self._centers + posterior @ residual_sums

        distances, products = self._measure_distances(centers)
        # Take each row's own influence out of its distances: it moved the means along its residual.
        along_centers = products - centers @ centers.T @ assignments
        along_point = self._squared_norms - (assignments * products).sum(axis=0)
        squared_residuals = along_point - (assignments * along_centers).sum(axis=0)
        shifts = influences / np.maximum(1 - (influences * assignments).sum(axis=0), 0.1)
        distances += shifts * (2 * (along_point - along_centers) + shifts * squared_residuals)
        self._assign_rows(distances)

    def update_noise(self) -> None:
        """Estimate the noise from the labelled contrasts and the rows' residuals."""
        residuals = self._rows - self._assignments.T @ self.compute_means()
        residuals *= np.sqrt(self._row_weights)[:, None]
        contrasts = np.concatenate([self._counter.contrasts, residuals])
        self._set_noise(estimate_noise(contrasts, compute_fallback_scale(self._rows)))
        self._sharpness = _ADAPTED_SHARPNESS

    def flatten_prior(self) -> None:
        """Mix in the likeliest uniform share: the site may see counts that it never labelled."""
        fitted = np.exp(self._counter.rule.log_prior)
        priors = (1 - _UNIFORM_SHARES) * fitted + _UNIFORM_SHARES / CLASS_COUNT
        evidence = np.log(np.exp(self._sharpness * self.scores.log_likelihoods) @ priors.T)
        self._fitted_prior = priors[evidence.sum(axis=0).argmax()]
        self._update_prior()

    def compute_means(self) -> Floats:
        return np.asarray(self._mean_weights @ self._fitted_means + self._influences @ self._rows)

    def fit_rule(self, sharpness: float) -> DecisionRule:
        rule = DecisionRule(np.log(self._prior), sharpness)
        return rule.fit_spreads(self.scores, self._assignments.argmax(axis=0))

    def _set_noise(self, noise: NoiseModel) -> None:
        self.noise = noise
        self._points, self._centers = noise.whiten(self._rows), noise.whiten(self._fitted_means)
        self._squared_norms = np.square(self._points).sum(axis=1)

    def _measure_distances(self, centers: Floats) -> tuple[Floats, Floats]:
        """Return `[class, row]` squared distances and inner products."""
        products = centers @ self._points.T
        squared_norms = np.square(centers).sum(axis=1, keepdims=True)
        return self._squared_norms + squared_norms - 2 * products, products

    def _assign_rows(self, distances: Floats) -> None:
        self.scores = convert_distances(distances.T, self._rows.shape[1])
        logits = self._sharpness * self.scores.log_likelihoods + np.log(self._prior)
        self._assignments = compute_softmax(logits).T
        # Student-t weights: an interference burst says little about the means or the noise.
        spreads = np.exp(self.scores.log_spreads)
        typical = np.sort(spreads)[len(spreads) // 2]
        self._row_weights = np.minimum(2 * typical / (typical + spreads), _MAX_ROW_WEIGHT)
        self._update_prior()

    def _update_prior(self) -> None:
        prior_row_count = max(_PRIOR_ROW_COUNT, self._rows.shape[1])
        counts = self._assignments.sum(axis=1) + prior_row_count * self._fitted_prior
        self._prior = counts / counts.sum()

    def _fit_drift(self, counts: Floats, residual_sums: Floats) -> Floats:
        """Update the drift variances. Returns the prior covariance of the present means."""
        scales = np.sqrt(np.outer(counts, counts))
        scatter = residual_sums @ residual_sums.T / (scales * residual_sums.shape[1])
        fixed = self._counter.mean_covariance * scales + _DRIFT_NOISE_FACTOR * np.eye(CLASS_COUNT)
        variances = update_kernel_weights(
            self._drift_variances, _DRIFT_KERNELS * scales, fixed, scatter
        )
        self._drift_variances = np.maximum(variances, 1e-6)
        return np.asarray(self._counter.mean_covariance + _DRIFT_KERNELS.T @ self._drift_variances)
