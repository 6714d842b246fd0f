"""Decides which counts the extremes of the unlabelled rows are.

The anchors are the mean rows of the lowest occupancy, of the highest, and of the empty room if it
was found. Each hypothesis gives the first two a count:

    P(low, high | anchors) ~ P(low, high) N(anchors | curve[low, high, 0], error[low, high, 0])

How long a count lasts plays no part. Steady rows fit every pair of near counts, so they stay where
the labelled curve puts them. Only rows that span the curve leave a single hypothesis.
"""

from typing import NamedTuple

import numpy as np

from protoblend.site.arrays import Booleans, Floats, Integers, compute_softmax
from protoblend.site.model.fit.curve import (
    LabelledCurve,
    build_smooth_kernel,
    compute_axes,
    compute_count_axis,
    compute_slope,
    move_means,
)
from protoblend.site.model.fit.metric import Metric
from protoblend.site.model.parameters import Parameters
from protoblend.site.model.unlabelled import RUN_LENGTH

# Relative to the largest variance. A huge offset would otherwise make a covariance singular.
_JITTER = 1e-9


class Sample(NamedTuple):
    """Whole runs of unlabelled rows, in time order."""

    rows: Floats
    is_empty: Booleans
    # For each run, the mean of its block; unless `has_blocks`, that of all occupied rows.
    block_means: Floats
    has_blocks: bool
    # The log odds that all rows show an empty room.
    vacancy_log_odds: float


class CurveError(NamedTuple):
    """How far the present curve may be from the labelled one, in one whitened dimension."""

    # `[class, class]` covariances: all of the error, and the part that may turn the curve.
    total: Floats
    across: Floats
    # From 0 to 1. It is 1/2 at an offset of `Parameters.half_drift`.
    drift_share: float


class Alignment(NamedTuple):
    means: Floats
    # From 0 to 1: how far the rows may move occupied classes. Steady ones move no labelled curve.
    mobility: float
    # What the rows cannot show of each class's position, in squared counts.
    variances: Floats


def estimate_curve_error(
    curve: LabelledCurve, metric: Metric, sample: Sample, parameters: Parameters
) -> CurveError:
    """Scale the error by the offset: the part of the mean row that no count explains.

    error = uncertainty + offset + deformation + the steps at both ends
    """
    rises = metric.whiten_noise(curve.means - curve.means[0])
    points = sample.rows.mean(axis=0, keepdims=True)
    if curve.extrapolates_empty_class:
        # Empty rows are then far from the curve without any drift, so the nearest anchor decides.
        points = np.vstack([points, _find_anchors(sample, curve.means, metric, parameters)[0]])
    axes, residuals = compute_axes(rises), metric.whiten_noise(points - curve.means[:-1].mean(0))
    residuals -= np.linalg.lstsq(axes.T, residuals.T, rcond=1e-6)[0].T @ axes
    offset = np.square(residuals).mean(axis=1).min()
    drift_share = float(offset / (offset + parameters.half_drift))
    deformation = parameters.deformation_variance * build_smooth_kernel(len(rises))
    ends = np.zeros_like(deformation)
    ends[0, 0], ends[-1, -1] = parameters.end_step_variance * np.square(
        rises[[1, -1]] - rises[[0, -2]]
    ).mean(axis=1)
    total = curve.uncertainty + offset + drift_share * deformation + ends
    ends[0, 0] += curve.uncertainty[0, 0] - min(curve.uncertainty.diagonal()[:2])
    total += _JITTER * total.max() * np.eye(len(total))
    # Labels show the curve's direction better than anchors do, whose differences include drift.
    turn = parameters.turn_weight * curve.label_deficit**2 * total
    return CurveError(total, 1 + ends + turn, drift_share)


def align_curve(
    curve: LabelledCurve, error: CurveError, metric: Metric, sample: Sample, parameters: Parameters
) -> Alignment:
    """Move the curve toward the anchors, by Gaussian process regression."""
    anchors, variances, signal_share = _find_anchors(sample, curve.means, metric, parameters)
    variances += parameters.anchor_variance * error.drift_share
    variances += _JITTER * max(error.total.max(), error.across.max())
    classes, noise = _list_hypotheses(len(curve.means), len(anchors)), np.diag(variances)
    covariances = error.total[classes[:, :, None], classes[:, None, :]] + noise
    logits = _compute_log_priors(classes, curve.prior, sample.vacancy_log_odds, parameters)
    logits += _compute_log_likelihoods(classes, covariances, anchors, curve, metric, parameters)
    distances = np.array(
        [np.linalg.norm(metric.whiten_noise(curve.means - anchor), axis=1) for anchor in anchors]
    )
    low_variance = 0.0
    if curve.extrapolates_empty_class and not sample.is_empty.any() and distances[0].argmin() == 0:
        # The rows do not refute the other hypotheses, so the interval keeps them.
        low_variance = float(compute_softmax(logits) @ classes[:, 0] ** 2)
        # Under another hypothesis, the regression would move an extrapolated class 0 past the rows.
        logits[classes[:, 0] > 0] = -np.inf
    posteriors = np.tensordot(compute_softmax(logits), np.eye(len(curve.means))[classes], 1)
    along, across = (
        np.linalg.solve(posteriors @ kernel @ posteriors.T + noise, posteriors @ kernel).T
        @ (anchors - posteriors @ curve.means)
        for kernel in (error.total, error.across)
    )
    mobility = min(max(np.sqrt(2 * signal_share), curve.label_deficit), 1)
    # Without labels, only an empty room or a varying count shows a position along the curve.
    if sample.vacancy_log_odds <= 0:
        mobility *= 1 - curve.label_deficit * (1 - max(signal_share, posteriors[:, 0].max()))
    # The occupied anchors' counts are guesses, so a curve that still fits the rows outweighs them.
    share = mobility * max(error.drift_share, posteriors[:, 0].min() * curve.label_deficit)
    # The low anchor outweighs an extrapolated class 0, unless it lies at an occupied class.
    has_empty_anchor = sample.is_empty.any() or _is_low_anchor_empty(distances, curve, metric)
    is_empty_class_free = has_empty_anchor and curve.extrapolates_empty_class
    across[int(is_empty_class_free) :] *= share
    along[int(sample.is_empty.any() or is_empty_class_free) :] *= share

    counts = np.arange(len(curve.means))
    centers = posteriors[:2] @ counts
    spreads = np.interp(counts, centers, np.abs(posteriors[:2] @ counts**2 - centers**2))
    # Without labels, a weak signal of many people looks like a strong signal of a few.
    unspanned = curve.label_deficit * (counts[-1] - signal_share**2 * np.ptp(centers))
    if len(anchors) == 3:
        # The empty room fixes one end of the curve.
        unspanned /= 2
    return Alignment(
        move_means(curve.means, along, across, metric),
        mobility,
        error.drift_share * spreads
        + low_variance * (counts == 0)
        + curve.label_deficit * (parameters.unspanned_share * unspanned) ** 2,
    )


def _is_low_anchor_empty(distances: Floats, curve: LabelledCurve, metric: Metric) -> bool:
    """Return whether it is nearest to class 0, or over half a step from every occupied class.

    `distances` are by `[anchor, class]`. That of the high anchor is drift, and is subtracted.
    """
    step = np.linalg.norm(metric.whiten_noise(curve.means[2] - curve.means[1]))
    return bool(distances[0].argmin() == 0 or distances[0].min() > distances[1].min() + step / 2)


def _find_anchors(
    sample: Sample, means: Floats, metric: Metric, parameters: Parameters
) -> tuple[Floats, Floats, float]:
    """Return the anchors that exist (low and high, then empty) and their variances.

    Also return the share of the occupied rows' variance along the curve that is no noise.
    """
    axis, slope = compute_count_axis(means, metric), compute_slope(means) @ metric.whitening
    groups, signal_share = [], 0.0
    if len(occupied := np.flatnonzero(~sample.is_empty)):
        blocks, positions = occupied // RUN_LENGTH, (sample.rows @ axis)[occupied]
        residuals = positions - (sample.block_means @ axis)[blocks]
        noise = metric.compute_noise_variances(axis[None], 1 / (slope @ slope + 1e-30))[0]
        # The metric has only the noise within runs, which is about half of all.
        signal_share = max(1 - 2 * noise / (positions.var() + 1e-30), 0)
        if sample.has_blocks:
            noise = max(noise, (parameters.max_slow_noise * np.ptp(means[1:-1] @ axis)) ** 2)
        # Noise has extremes too, so a row stands for itself only if counts vary within blocks.
        weight = np.sqrt(max(1 - noise / (np.square(residuals).mean() + 1e-30), 0))
        order = np.argsort(positions - (1 - weight) * residuals)
        size = int(np.ceil(parameters.anchor_share * len(order)))
        groups = [
            weight * sample.rows[occupied[part]] + (1 - weight) * sample.block_means[blocks[part]]
            for part in (order[:size], order[-size:])
        ]
    groups += [sample.rows[sample.is_empty]] if sample.is_empty.any() else []
    # The mean of several counts is no point of the curve.
    variances = 2 * np.square(slope).mean() * np.array([np.var(group @ axis) for group in groups])
    return np.array([group.mean(axis=0) for group in groups]), variances, signal_share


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
    high, known_count = classes.max(axis=1), len(prior) - 1
    logits = np.log(prior[-1] * known_count) * (classes == known_count).sum(axis=1)
    logits += parameters.span_log_odds * np.minimum(high + 1, known_count) / known_count
    return np.asarray(logits + vacancy_log_odds * (high == 0))


def _compute_log_likelihoods(
    classes: Integers,
    covariances: Floats,
    anchors: Floats,
    curve: LabelledCurve,
    metric: Metric,
    parameters: Parameters,
) -> Floats:
    points, means = (metric.whiten_noise(part - curve.means[0]) for part in (anchors, curve.means))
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
    squares = (shifts * np.linalg.solve(covariances, shifts)).sum(axis=(1, 2))
    return np.asarray(-(misfits + parameters.position_weight * squares) / 2)
