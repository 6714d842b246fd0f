"""A causal filter of successive counts: the forward algorithm of a hidden Markov model.

In that model the count rarely changes, and then often by one (Rabiner, 1989). Its prediction is
used only while it explains the rows better than the prior does, so shuffled rows are not smoothed.
"""

import numpy as np

from protoblend.site.arrays import Booleans, Floats, Integers, compute_softmax, normalize_rows
from protoblend.site.model.parameters import Parameters
from protoblend.site.model.unlabelled import split_runs

_CHANGE_RATES = np.geomspace(1, 1 / 256, 9)
# For each row. The change rate misses changes by one person, which noise hides.
_STEP_PROBABILITY = 0.04
# Relative to a row's best class. One glitch cannot rule out a count.
_MIN_LIKELIHOOD = 1e-5
# Bounds the evidence for and against the prediction, so that either can be overturned quickly.
_MAX_ODDS = 1000.0
# Tempered likelihoods hide small changes, so the prediction must win by this margin in each row.
_ODDS_DECAY = 0.85
INTERVAL_TAIL_SHARE = 0.1
# A median this far from its class still rounds to it.
MAX_MEDIAN_OFFSET = 0.499
_INTERVAL_QUANTILES = np.array([INTERVAL_TAIL_SHARE, 1 - INTERVAL_TAIL_SHARE])[:, None, None]


def estimate_change_rate(likelihoods: Floats, frequencies: Floats) -> float:
    """Return the probability that a row's count is drawn anew from `frequencies`."""
    steps = split_runs(likelihoods + _MIN_LIKELIHOOD).swapaxes(0, 1)
    beliefs = _predict_steps(steps, frequencies, _CHANGE_RATES[:, None, None])[-1] * steps[-1]
    # Rows of a single count fit every rate. The prior then prefers a low one.
    weights = compute_softmax(np.log(beliefs.sum(axis=2)).sum(axis=1) - np.log(_CHANGE_RATES) / 2)
    return float(np.exp(weights @ np.log(_CHANGE_RATES)))


def smooth_runs(likelihoods: Floats, frequencies: Floats, change_rate: float) -> Floats:
    """Return the `[row, class]` posteriors, given all rows of each row's run."""
    steps = split_runs(likelihoods + _MIN_LIKELIHOOD).swapaxes(0, 1)
    joint = _predict_steps(steps, frequencies, change_rate) * steps / frequencies
    joint *= _predict_steps(steps[::-1], frequencies, change_rate)[::-1]
    joint /= joint.sum(axis=2, keepdims=True)
    return np.asarray(joint.swapaxes(0, 1).reshape(likelihoods.shape))


def filter_likelihoods(
    likelihoods: Floats,
    belief: Floats,
    prior: Floats,
    transitions: Floats | None,
    parameters: Parameters,
) -> tuple[Floats, Floats]:
    """Return the `[row, class]` posteriors, and the `belief` with which the next call continues.

        prediction = belief @ transitions
        filtered ~ prediction * likelihood ** row_weight
        posterior ~ odds * (prediction @ likelihood) * filtered + prior * likelihood
        odds *= decay * (prediction @ likelihood) / (prior @ likelihood)
        belief ~ prediction * likelihood ** history_weight

    The odds are the last item of `belief`.
    """
    if transitions is None:
        return normalize_rows(likelihoods * prior), np.append(prior, 1)
    belief, odds = belief[:-1], float(belief[-1])
    ratios = np.ascontiguousarray(likelihoods / (likelihoods @ prior)[:, None])
    predictions, row_odds = np.empty_like(ratios), []
    for prediction, ratio, evidence in zip(
        predictions, ratios, ratios**parameters.history_weight, strict=True
    ):
        belief = belief.dot(transitions, prediction) * evidence / prediction.dot(evidence)
        row_odds.append(odds)
        odds = min(max(odds * _ODDS_DECAY * float(prediction.dot(ratio)), 1 / _MAX_ODDS), _MAX_ODDS)
    weights = np.einsum("i,ij,ij->i", row_odds, predictions, ratios)[:, None]
    posteriors = weights * normalize_rows(predictions * ratios**parameters.row_weight)
    posteriors += prior * ratios
    return normalize_rows(posteriors), np.concatenate([belief, [odds]])


def build_error_kernels(
    count_deviations: Floats, may_be_empty: Booleans, may_be_full: bool
) -> Floats:
    """Return the `[bound, class, count]` cumulative distributions of the true count.

    For the classes of `may_be_empty`, the lower bound assigns the probability below 0 to count 0.
    With `may_be_full`, the upper bound assigns that above the last class to the last class.
    """
    size = len(count_deviations)
    errors = np.arange(-size, 2 * size) - np.arange(size)[:, None]
    logits = -np.square(errors / (count_deviations[:, None] + 1e-6)) / 2
    truncated = compute_softmax(logits[:, size:-size]).cumsum(axis=1)
    lower = compute_softmax(logits[:, :-size]).cumsum(axis=1)[:, size:]
    upper = compute_softmax(logits[:, size:]).cumsum(axis=1)[:, :size]
    lower = np.where(may_be_empty[:, None], lower, truncated)
    return np.array([lower, upper if may_be_full else truncated])


def compute_medians(posteriors: Floats) -> Floats:
    """Return each row's median, interpolated within its class. It minimizes the error."""
    sums = posteriors.cumsum(axis=1)
    counts = (sums < 0.5).sum(axis=1)
    indices = np.arange(len(counts)), counts
    offsets = 0.5 - (sums[indices] - 0.5) / posteriors[indices]
    return np.asarray(counts + np.clip(offsets, -MAX_MEDIAN_OFFSET, MAX_MEDIAN_OFFSET))


def find_interval_bounds(posteriors: Floats, error_kernels: Floats) -> Integers:
    """Return the `[2, row]` inclusive bounds."""
    return np.asarray((posteriors @ error_kernels < _INTERVAL_QUANTILES).sum(axis=2))


def _predict_steps(steps: Floats, frequencies: Floats, rate: Floats | float) -> Floats:
    """Return the forward messages of `[row, run, class]` likelihoods. One run cannot underflow."""
    transitions = (1 - rate) * np.eye(len(frequencies)) + rate * frequencies
    predictions = np.empty((len(steps), *transitions.shape[:-2], *steps.shape[1:]))
    predictions[0] = frequencies
    for step, prediction, following in zip(steps, predictions, predictions[1:], strict=False):
        np.matmul(prediction * step, transitions, out=following)
    return predictions


def build_transitions(prior: Floats, change_rate: float, parameters: Parameters) -> Floats | None:
    """Return the `[class, next class]` probabilities, or None if rows must not be filtered."""
    # Correlated noise looks like a lasting count, so only a rate well below the limit is trusted.
    if change_rate >= parameters.max_change_rate:
        return None
    switch_probability = max((change_rate / parameters.max_change_rate) ** 4, 2 * change_rate)
    size = len(prior)
    # A Metropolis step keeps `prior` as the stationary distribution.
    steps = (np.eye(size, k=1) + np.eye(size, k=-1)) * np.minimum(prior / prior[:, None], 1) / 2
    steps += np.diag(1 - steps.sum(axis=1))
    steps = (1 - _STEP_PROBABILITY) * np.eye(size) + _STEP_PROBABILITY * steps
    return (1 - switch_probability) * steps + switch_probability * prior
