"""Decides which counts the extremes of the unlabelled rows are.

The anchors are the mean rows of the lowest occupancy, of the highest, and of the empty room if it
was found. Each hypothesis gives the first two a count:

    P(low, high | anchors) ~ P(low, high) N(anchors | curve[low, high, 0], error[low, high, 0])

How long a count lasts plays no part. Steady rows fit every pair of near counts, so they stay where
the labelled curve puts them. Only rows that span the curve leave a single hypothesis.
"""

from typing import NamedTuple

import numpy as np

from protoblend.site.model.arrays import Booleans, Floats, Integers, compute_softmax
from protoblend.site.model.curve import (
    LabelledCurve,
    build_smooth_kernel,
    compute_axes,
    compute_count_axis,
    compute_slope,
    move_means,
)
from protoblend.site.model.noise import Metric
from protoblend.site.model.parameters import Parameters

_MIN_ANCHOR_ROW_COUNT = 4
_SLOW_LAG = 6
# Relative to the largest variance. A huge offset would otherwise make a covariance singular.
_JITTER = 1e-9
_ANCHOR_TRUST = 0.7
_CHI_SQUARED_LOWER_QUARTILE = 0.1015


class Anchors(NamedTuple):
    """Mean rows: low and high, then empty. Either part may be absent."""

    means: Floats
    # Of each mean, in one whitened dimension.
    variances: Floats
    # From 0 to 1: how clearly the occupied rows vary by more than their noise.
    signal_share: float
    # Of their positions. At 0, shuffled counts cannot be told from the noise of a steady one.
    autocorrelation: float


class Sample(NamedTuple):
    """Whole runs of unlabelled rows, in time order."""

    rows: Floats
    is_empty: Booleans
    # The log odds that all rows show an empty room.
    vacancy_log_odds: float


class CurveError(NamedTuple):
    """How far the present curve may be from the labelled one, in one whitened dimension."""

    # `[class, class]` covariances: all of the error, and the part that may turn the curve.
    total: Floats
    across: Floats
    # From 0 to 1: the drift, relative to `Parameters.max_drift`.
    drift_share: float


def estimate_curve_error(
    curve: LabelledCurve, metric: Metric, mean_row: Floats, parameters: Parameters
) -> CurveError:
    """Scale the error by the offset: the part of `mean_row` that no count explains.

    error = uncertainty + offset + deformation + strength * rise + the steps at both ends
    """
    rises = metric.whiten_noise(curve.means - curve.means[0])
    axes, residual = compute_axes(rises), metric.whiten_noise(mean_row - curve.means[:-1].mean(0))
    offset = np.square(residual - np.linalg.lstsq(axes.T, residual, rcond=1e-6)[0] @ axes).mean()
    drift_share = float(offset / (offset + parameters.max_drift))
    deformation = (
        parameters.deformation_ratio * parameters.max_drift * build_smooth_kernel(len(rises))
    )
    strength = (
        parameters.strength_variance * curve.label_deficit**2 * rises @ rises.T / len(residual)
    )
    ends = np.zeros_like(strength)
    ends[0, 0], ends[-1, -1] = parameters.end_step_variance * np.square(
        rises[[1, -1]] - rises[[0, -2]]
    ).mean(axis=1)
    total = curve.uncertainty + offset + drift_share * (deformation + strength) + ends
    ends[0, 0] += curve.uncertainty[0, 0] - min(curve.uncertainty.diagonal()[:2])
    total += _JITTER * total.max() * np.eye(len(total))
    # Labels show the curve's direction better than anchors do, whose differences include drift.
    return CurveError(total, 1 + ends + curve.label_deficit**2 * total, drift_share)


def align_curve(
    curve: LabelledCurve,
    error: CurveError,
    metric: Metric,
    anchors: Anchors,
    vacancy_log_odds: float,
    parameters: Parameters,
) -> tuple[Floats, Floats]:
    """Return the means that pass the anchors, and the variance that remains, in counts."""
    variance = parameters.anchor_ratio * parameters.max_drift * error.drift_share
    variance += _JITTER * error.total.max()
    classes = _list_hypotheses(len(curve.means), len(anchors.means))
    covariances = error.total[classes[:, :, None], classes[:, None, :]]
    covariances += np.diag(anchors.variances + variance)
    logits = _compute_log_priors(classes, curve.prior, vacancy_log_odds, parameters)
    logits += _compute_log_likelihoods(classes, covariances, anchors, curve, metric, parameters)
    posteriors = np.tensordot(compute_softmax(logits), np.eye(len(curve.means))[classes], 1)

    # Without labels the anchors are all that the site knows, so the curve passes near them.
    noise = np.diag(anchors.variances + (1 - _ANCHOR_TRUST * curve.label_deficit) * variance)
    along, across = (
        np.linalg.solve(posteriors @ kernel @ posteriors.T + noise, posteriors @ kernel).T
        @ (anchors.means - posteriors @ curve.means)
        for kernel in (error.total, error.across)
    )
    counts = np.arange(len(curve.means))
    centers, errors = posteriors[:2] @ counts, (posteriors @ error.total.diagonal())[:2]
    variances = (
        np.abs(posteriors[:2] @ counts**2 - centers**2) * errors / (errors + noise.diagonal()[:2])
    )
    return move_means(curve.means, along, across, metric), np.interp(counts, centers, variances)


def find_anchors(sample: Sample, means: Floats, metric: Metric, parameters: Parameters) -> Anchors:
    rows, is_empty, _ = sample
    occupied, axis = np.flatnonzero(~is_empty), compute_count_axis(means, metric)
    weights, spreads, signal_share, autocorrelation = [], [], 0.0, 0.0
    if len(occupied) >= 2 * _MIN_ANCHOR_ROW_COUNT:
        positions = (rows @ axis)[occupied]
        squared_slope = np.square(compute_slope(means) @ metric.whitening).sum() + 1e-30
        noise = metric.compute_noise_variances(axis[None], 1 / squared_slope)[0]
        signal_share, autocorrelation = _estimate_signal_share(positions, noise, parameters)
        order = np.argsort(positions)
        size = max(int(parameters.anchor_share * len(order)), _MIN_ANCHOR_ROW_COUNT)
        for members in (order[:size], order[-size:]):
            weights.append((1 - signal_share) * ~is_empty / len(order))
            weights[-1][occupied[members]] += signal_share / size
            # The mean of several counts is no point of the curve.
            spreads.append(2 * positions[members].var() * squared_slope / rows.shape[1])
    if is_empty.any():
        weights.append(is_empty / is_empty.sum())
        spreads.append(0.0)
    return Anchors(
        np.array(weights) @ rows,
        np.square(weights).sum(axis=1) + spreads,
        signal_share,
        autocorrelation,
    )


def _estimate_signal_share(
    positions: Floats, noise: float, parameters: Parameters
) -> tuple[float, float]:
    """Return the share of the deviation of `positions` that is no noise, and their correlation.

    Noise has extremes too. Small steps measure it even if the count often changes.
    """
    squares, variance = np.square(np.diff(positions)) / 2, positions.var() + 1e-30
    autocorrelation = 1 - squares.mean() / variance
    fast_noise = np.quantile(squares, 0.25) / _CHI_SQUARED_LOWER_QUARTILE
    slow_noise = np.square(positions[_SLOW_LAG:] - positions[:-_SLOW_LAG]).mean()
    slow_noise = min(2 * slow_noise, parameters.slow_noise_ratio * autocorrelation * fast_noise)
    noise = max(2 * noise, slow_noise)
    return float(np.sqrt(max(1 - noise / variance, 0))), autocorrelation


def _list_hypotheses(class_count: int, anchor_count: int) -> Integers:
    """Return the `[hypothesis, anchor]` classes."""
    low, high = np.triu_indices(class_count)
    if anchor_count == 3:
        return np.column_stack([low, high, np.zeros_like(low)])[low > 0]
    return np.column_stack([low, high]) if anchor_count == 2 else np.zeros((1, 1), np.int64)


def _compute_log_priors(
    classes: Integers, prior: Floats, vacancy_log_odds: float, parameters: Parameters
) -> Floats:
    """A rare count is an extreme as often as a frequent one, so only `prior[-1]` matters."""
    low, high, known_count = classes[:, 0], classes.max(axis=1), len(prior) - 1
    log_odds = np.append(np.zeros(known_count), np.log(prior[-1] * known_count))
    ranks = np.minimum(np.arange(len(prior)), known_count - 1) / known_count
    logits = log_odds[low] + log_odds[high] + vacancy_log_odds * (high == 0)
    return np.asarray(logits + parameters.span_log_odds * (ranks[high] - ranks[low] / 2))


def _compute_log_likelihoods(
    classes: Integers,
    covariances: Floats,
    anchors: Anchors,
    curve: LabelledCurve,
    metric: Metric,
    parameters: Parameters,
) -> Floats:
    points, means = (metric.whiten_noise(part.means - curve.means[0]) for part in (anchors, curve))
    dimension = means.shape[1]
    # The anchors' differences, in all dimensions. Any common offset cancels.
    contrasts = np.diff(np.eye(len(points)), axis=0)
    scatters = points @ points.T - 2 * (means @ points.T)[classes]
    scatters += (means @ means.T)[classes[:, :, None], classes[:, None, :]]
    precisions = np.linalg.inv(contrasts @ covariances @ contrasts.T)
    misfits = (precisions * (contrasts @ scatters @ contrasts.T)).sum(axis=(1, 2)) / dimension
    misfits -= np.linalg.slogdet(precisions)[1]
    misfits *= min(parameters.effective_dimension, dimension)
    # Their positions in the plane of the curve.
    axes = np.linalg.qr(np.column_stack([compute_slope(means), compute_axes(means)[-2]]))[0]
    shifts = points @ axes - (means @ axes)[classes]
    weights = parameters.labelled_position_weight, parameters.unlabelled_position_weight
    weight = np.interp(curve.label_deficit, (0, 1), weights)
    misfits += weight * (shifts * np.linalg.solve(covariances, shifts)).sum(axis=(1, 2))
    return np.asarray(-misfits / 2)
