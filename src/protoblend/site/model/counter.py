"""The counter: from a row to the count with the least expected absolute error."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.model.calibration import CLASS_POSITIONS, ClassMeans
from protoblend.site.model.noise import Floats, Integers, NoiseModel, SampleRows

# With fewer contrasts than this, the samples do not tell the size of the noise.
MIN_CONTRAST_COUNT = 4
_CLASSES = np.arange(CLASS_COUNT)
_SHARPNESS_GRID = np.geomspace(0.05, 2.0, 12)
# The median and the standard deviation of the logarithm.
_SHARPNESS_PRIOR = (0.6, 0.35)
# A wrong label costs a candidate no more than the logarithm of this probability.
_WRONG_LABEL_PROBABILITY = 0.002
_PRIOR_ITERATION_COUNT = 10
# Occupancy changes, so no count is ruled out however many samples lack it.
_UNIFORM_PRIOR_SHARE = 0.1
_MIN_PROBABILITY = 1e-12


def _build_smoothers() -> Floats:
    """Return `[bandwidth, class, class]` kernels. The empty room is no neighbour of any count."""
    bandwidths = np.array([0.01, 1.5, 4.0])[:, None, None]
    kernels = np.exp(-np.square((_CLASSES[:, None] - _CLASSES) / bandwidths) / 2)
    kernels[:, 0, 1:] = kernels[:, 1:, 0] = 0
    return np.asarray(kernels / kernels.sum(axis=1, keepdims=True))


_SMOOTHERS = _build_smoothers()


class Scores(NamedTuple):
    """What rows say about their class."""

    # `[row, class]`: 0 for the nearest class mean.
    log_likelihoods: Floats
    # `[row]`: the logarithm of the squared distance to that mean, for each dimension.
    log_spreads: Floats


class DecisionRule(NamedTuple):
    """Turns scores into class probabilities."""

    log_prior: Floats
    # The inverse temperature of the likelihood. Estimated means make it overconfident.
    sharpness: float = _SHARPNESS_PRIOR[0]
    # `[class]`: the expected `log_spreads`. More people often make the signal noisier.
    spread_means: Floats = np.zeros(CLASS_COUNT)
    spread_variance: float = 1.0

    def compute_probabilities(self, scores: Scores) -> Floats:
        return compute_softmax(
            self.sharpness * scores.log_likelihoods + self.compute_offsets(scores)
        )

    def compute_offsets(self, scores: Scores) -> Floats:
        """Return the log prior plus the log density of the spread (Student's t, 4 degrees)."""
        squares = np.square(scores.log_spreads[:, None] - self.spread_means) / self.spread_variance
        return np.asarray(self.log_prior - 2.5 * np.log1p(squares / 4))

    def fit_spreads(self, scores: Scores, labels: Integers) -> "DecisionRule":
        """Return the rule with the spread of each class fitted to held-out `scores`."""
        positions = CLASS_POSITIONS - CLASS_POSITIONS[labels].mean()
        ranked, tail_count = np.sort(scores.log_spreads), len(labels) // 20
        spreads = np.clip(scores.log_spreads, ranked[tail_count], ranked[-1 - tail_count])
        information = positions[labels] @ positions[labels] + 1e-9
        slope = positions[labels] @ spreads / information
        variance = np.var(spreads - slope * positions[labels]) + 1e-6
        slope *= max(0.0, 1 - 2 * variance / (information * slope**2 + 1e-30))
        return self._replace(
            spread_means=spreads.mean() + slope * positions, spread_variance=float(variance)
        )


@dataclass(frozen=True, eq=False)
class Counter:
    """Linear discriminant analysis with a class prior and a calibrated posterior."""

    means: Floats
    noise: NoiseModel
    rule: DecisionRule

    def compute_probabilities(self, rows: Floats) -> Floats:
        """Return `[row, class]` probabilities."""
        return self.rule.compute_probabilities(compute_scores(rows, self.means, self.noise))


@dataclass(frozen=True, eq=False)
class FittedCounter(Counter):
    """A counter with the evidence behind it, against which unlabelled rows are weighed."""

    # `[class, class]`: the uncertainty of `means`, and that of one sample, in whitened units.
    mean_covariance: Floats
    sample_variance: float
    # The rows from which `noise` was estimated.
    contrasts: Floats
    # The correlation of the noise between consecutive samples.
    autocorrelation: float = 0.0
    # Whether the counter comes from a blend alone.
    is_cold_start: bool = False

    @property
    def has_measured_noise(self) -> bool:
        return len(self.contrasts) >= MIN_CONTRAST_COUNT


class BlendFit(NamedTuple):
    """The counter that a site uses with a blend, and what its samples say about the blend."""

    counter: FittedCounter
    blend: ClassMeans
    # Held-out MAE without the blend minus with it; None if there are too few samples.
    gain: float | None = None
    is_fallback: bool = False
    # `[class]`: the weight of the counter without the blend in the pooled posterior, if it has any.
    local_weights: Floats | None = None


def compute_scores(rows: SampleRows, means: Floats, noise: NoiseModel) -> Scores:
    return convert_distances(compute_distances(rows, means, noise), rows.shape[1])


def compute_distances(rows: SampleRows, means: Floats, noise: NoiseModel) -> Floats:
    """Return the `[row, mean]` squared distances in whitened units."""
    origin = means.mean(axis=0)
    points, centers = noise.whiten(rows - origin), noise.whiten(means - origin)
    distances = np.square(centers).sum(axis=1, keepdims=True) - 2 * centers @ points.T
    return np.asarray(distances + np.square(points).sum(axis=1)).T


def convert_distances(distances: Floats, dimension: int) -> Scores:
    """Score `[row, class]` squared distances. A row that is far from every mean says less."""
    nearest = distances.min(axis=1)
    spreads = np.maximum(nearest / dimension, 1e-6)
    return Scores((nearest[:, None] - distances) / (1 + spreads[:, None]), np.log(spreads))


def pool_probabilities(shared: Floats, local: Floats, local_weights: Floats) -> Floats:
    """Return the weighted geometric mean of two `[row, class]` posteriors."""
    weights = (shared @ local_weights)[:, None]
    log_shared, log_local = np.log(shared + _MIN_PROBABILITY), np.log(local + _MIN_PROBABILITY)
    return compute_softmax((1 - weights) * log_shared + weights * log_local)


def select_counts(probabilities: Floats) -> Integers:
    """Return each row's posterior median, which minimizes the expected absolute error."""
    return np.asarray((probabilities.cumsum(axis=1) < 0.5).sum(axis=1))


def estimate_log_prior(own: ClassMeans, blend: ClassMeans | None) -> Floats:
    """Mix smoothed histograms and the peers' frequencies by leave-one-out likelihood."""
    counts = np.bincount(own.labels, own.counts, CLASS_COUNT)
    total = counts.sum()
    fixed = [np.full(CLASS_COUNT, 1 / CLASS_COUNT)]
    if blend is not None:
        fixed.append(np.bincount(blend.labels, blend.counts, CLASS_COUNT) / blend.counts.sum())
    candidates = held_out = np.array(fixed)
    if total > 1:
        sums = _SMOOTHERS @ counts
        own_shares = np.diagonal(_SMOOTHERS, axis1=1, axis2=2)
        candidates = np.concatenate([fixed, sums / total])
        held_out = np.concatenate([fixed, np.maximum(sums - own_shares, 0) / (total - 1)])
    weights = np.full(len(candidates), 1 / len(candidates))
    for _ in range(_PRIOR_ITERATION_COUNT):
        weights = weights * (held_out @ (counts / (weights @ held_out))) + 0.5
        weights /= weights.sum()
    prior = (1 - _UNIFORM_PRIOR_SHARE) * (weights @ candidates) + _UNIFORM_PRIOR_SHARE / CLASS_COUNT
    return np.asarray(np.log(prior))


def fit_decision_rule(log_prior: Floats, scores: Scores, labels: Integers) -> DecisionRule:
    """Fit the sharpness and the spread of each class to held-out `scores` and their `labels`."""
    rule = DecisionRule(log_prior).fit_spreads(scores, labels)
    logits = _SHARPNESS_GRID[:, None, None] * scores.log_likelihoods + rule.compute_offsets(scores)
    probabilities = compute_softmax(logits)[:, np.arange(len(labels)), labels]
    median, deviation = _SHARPNESS_PRIOR
    log_posterior = np.log(probabilities + _WRONG_LABEL_PROBABILITY).sum(axis=1)
    log_posterior -= np.square(np.log(_SHARPNESS_GRID / median) / deviation) / 2
    log_sharpness = compute_softmax(log_posterior) @ np.log(_SHARPNESS_GRID)
    return rule._replace(sharpness=float(np.exp(log_sharpness)))


def compute_softmax(logits: Floats) -> Floats:
    weights = np.exp(logits - logits.max(axis=-1, keepdims=True))
    return np.asarray(weights / weights.sum(axis=-1, keepdims=True))
