"""Adapts the labelled curve and the metric to unlabelled rows.

Unlabelled rows show the offset across the count curve, and the empty room. They show the position
along the curve only as far as they are seen to span it; the interval includes the remainder.

1. Differences of consecutive rows give a rough metric.
2. Quiet rows are the empty room (`empty_room.py`).
3. The rows' extremes fix the position along the curve (`alignment.py`).
4. Expectation-maximization corrects the rest, mostly across the curve.
5. The rows' residuals and drift (`drift.py`) give the final metric, and steps 3 and 4 run again.

Every adaptation starts from the labelled curve, and none reaches a prototype.
"""

from typing import NamedTuple

import numpy as np

from protoblend.site.arrays import Floats, Rows, compute_softmax
from protoblend.site.model.adaptation.alignment import Sample, align_curve, estimate_curve_error
from protoblend.site.model.adaptation.drift import add_drift, estimate_drift
from protoblend.site.model.adaptation.empty_room import (
    EmptyRoom,
    estimate_vacancy_log_odds,
    find_empty_room,
)
from protoblend.site.model.filtering import estimate_change_rate, smooth_runs
from protoblend.site.model.fit.curve import (
    Discriminant,
    LabelledCurve,
    build_discriminant,
    compute_class_positions,
    compute_slope,
    estimate_extrapolation_errors,
    move_means,
)
from protoblend.site.model.fit.labelled import ScaledSite
from protoblend.site.model.fit.metric import Metric, Scatter
from protoblend.site.model.parameters import Parameters
from protoblend.site.model.unlabelled import split_runs

# Without any measured noise, a row gets about the count of the nearest mean.
_NOISELESS_INVERSE_TEMPERATURE = 20.0
# The larger differences of consecutive rows may span two counts.
_DIFFERENCE_SHARE = 0.8
_REFINEMENT_STEP_COUNT = 4
# Drift is measured on the runs with this share of known counts. Without one, it is a typical value.
_MIN_KNOWN_SHARE, _UNKNOWN_DRIFT = 0.9, 1.25
# Across the curve, the refinement corrects an offset freely, and this share of the other error.
_OFFSET_VARIANCE, _TURN_SHARE = 5.0, 0.25
# In standard deviations. The squared residuals from a degenerate curve must fit in float32.
_MAX_EXPECTED_VALUE = 1e3


class Adaptation(NamedTuple):
    discriminant: Discriminant
    prior: Floats
    # For each class, the standard deviation of its calibration, in counts.
    count_deviations: Floats
    # The probability that a row has another count than the row before it.
    change_rate: float
    # See `LabelledCurve`.
    min_known_count: int = 0
    empty_room: EmptyRoom | None = None
    # The median of `estimate_drift`.
    drift: float = _UNKNOWN_DRIFT


def fit_without_rows(site: ScaledSite, parameters: Parameters) -> Adaptation:
    metric = site.estimate_metric(site.scatter)
    curve, has_noise = site.estimate_curve(metric), site.scatter.row_count > 0
    factor = parameters.inverse_temperature if has_noise else _NOISELESS_INVERSE_TEMPERATURE
    # The drift and the change rate are unknown, so both get a moderate value.
    deviations = _compute_count_deviations(curve, metric, 0, 0.5 + curve.label_deficit, parameters)
    discriminant = build_discriminant(curve.means, metric, factor)
    change_rate = 0.7 * parameters.max_change_rate
    return Adaptation(discriminant, curve.prior, deviations, change_rate, curve.min_known_count)


def adapt_to_rows(
    sites: list[ScaledSite], rows: Floats, parameters: Parameters
) -> list[Adaptation]:
    """`rows` are whole runs, in time order. The `sites` differ only in their metric."""
    site = sites[0]
    metric = site.estimate_metric(_add_differences(site.occupied_scatter, rows, parameters))
    curve = site.estimate_curve(metric)
    empty_room, is_empty = find_empty_room(rows, curve, metric, site, parameters)
    block_means = site.scale_block_means(rows)
    if not (has_blocks := len(block_means) > 0):
        mean = ~is_empty @ rows / max((~is_empty).sum(), 1)
        block_means = np.tile(mean, (len(split_runs(rows)), 1))
    vacancy_log_odds = estimate_vacancy_log_odds(rows, curve, metric, parameters)
    sample = Sample(rows, is_empty, block_means, has_blocks, vacancy_log_odds)
    rough, posteriors = _fit_curve(curve, metric, sample, parameters)
    residuals = _compute_residuals(rows, rough, posteriors)
    # A metric is the largest array of a fit, so only one exists at a time.
    del metric
    scatter = site.occupied_scatter if empty_room else site.scatter
    scatter = scatter.add_rows(residuals[~sample.is_empty], parameters.residual_weight)
    del residuals
    drift = _UNKNOWN_DRIFT
    # The offsets of a site without labels are from its peers' curve, and are no drift.
    can_measure_drift = curve.label_deficit < 1 and scatter.row_count > 0
    if can_measure_drift and len(offsets := _compute_offsets(sample, curve, posteriors)):
        variances = estimate_drift(scatter, offsets, site.scaler.compute_gain_directions())
        scatter, drift = (
            add_drift(scatter, parameters.drift_weight * variances),
            np.median(variances),
        )

    def fit_site(site: ScaledSite) -> Adaptation:
        metric = site.estimate_metric(scatter)
        adaptation, _ = _fit_curve(site.estimate_curve(metric), metric, sample, parameters)
        deviations = adaptation.count_deviations
        if empty_room:
            deviations[0] = 0
            # If the quiet rows are occupied, a curve without labels is misplaced by their count.
            shares = np.where(np.arange(len(deviations)), curve.label_deficit, 1)
            deviations = np.hypot(deviations, shares * empty_room.alternative_count)
        return adaptation._replace(
            count_deviations=deviations, empty_room=empty_room, drift=float(drift)
        )

    return [*map(fit_site, sites)]


def _fit_curve(
    curve: LabelledCurve, metric: Metric, sample: Sample, parameters: Parameters
) -> tuple[Adaptation, Floats]:
    """Return the adaptation in `metric`, and the `[row, class]` posteriors."""
    error = estimate_curve_error(curve, metric, sample, parameters)
    alignment = align_curve(curve, error, metric, sample, parameters)
    means = alignment.means
    for _ in range(_REFINEMENT_STEP_COUNT):
        discriminant = build_discriminant(means, metric, parameters.inverse_temperature)
        posteriors, change_rate = _assign_rows(discriminant, curve.prior, sample, parameters)
        weights = parameters.refinement_weight * alignment.mobility * change_rate * posteriors
        # Only frequent changes of the count locate a class that was never labelled.
        across = error.across + 10 * change_rate**2 * curve.uncertainty
        kernels = np.array([error.total, _OFFSET_VARIANCE + _TURN_SHARE * across])
        means = _regress_rows(alignment.means, kernels, metric, weights, sample.rows)
    deviations = _compute_count_deviations(
        curve, metric, alignment.variances, error.drift_share, parameters
    )
    discriminant = build_discriminant(means, metric, parameters.inverse_temperature)
    adaptation = Adaptation(
        discriminant, curve.prior, deviations, change_rate, curve.min_known_count
    )
    return adaptation, posteriors


def _assign_rows(
    discriminant: Discriminant, prior: Floats, sample: Sample, parameters: Parameters
) -> tuple[Floats, float]:
    """Return the `[row, class]` posteriors and the change rate."""
    logits = discriminant.compute_logits(sample.rows)
    logits[sample.is_empty, 0] += 2 * parameters.quiet_evidence
    # With `prior` itself, steady rows would be drawn toward its mean.
    frequencies = compute_softmax(logits + np.log(prior)).mean(axis=0)
    change_rate = estimate_change_rate(compute_softmax(parameters.row_weight * logits), frequencies)
    return smooth_runs(compute_softmax(logits), frequencies, change_rate), change_rate


def _regress_rows(
    means: Floats, kernels: Floats, metric: Metric, weights: Floats, rows: Floats
) -> Floats:
    """Move `means` toward the `rows` that the `[row, class]` `weights` assign to them.

    `kernels` are the covariances of the means' error along the curve and across it:

        change = inverse(kernel @ diag(sizes) + identity) @ kernel @ (sums - sizes * means)
    """
    sizes = weights.sum(axis=0)
    residuals = weights.T @ rows - sizes[:, None] * means
    along, across = np.linalg.solve(kernels * sizes + np.eye(len(sizes)), kernels) @ residuals
    return move_means(means, along, across, metric)


def _compute_count_deviations(
    curve: LabelledCurve,
    metric: Metric,
    variances: Floats | float,
    drift_share: float,
    parameters: Parameters,
) -> Floats:
    """Add to `variances` the extrapolation's error, and a shift along the curve.

    The shift matters most where the curve's steps are small.
    """
    variances = variances + estimate_extrapolation_errors(curve) ** 2
    slope = np.sqrt(np.square(metric.whiten_noise(compute_slope(curve.means))).mean()) + 1e-9
    steps = slope * np.gradient(compute_class_positions(len(curve.prior)))
    return np.asarray(np.sqrt(variances + drift_share * (parameters.drift_deviation / steps) ** 2))


def _compute_residuals(rows: Floats, adaptation: Adaptation, posteriors: Floats) -> Rows:
    """Return the noise of `rows`. A run's mean residual is an error of the curve, and no noise."""
    expected = posteriors @ adaptation.discriminant.means
    np.clip(expected, -_MAX_EXPECTED_VALUE, _MAX_EXPECTED_VALUE, out=expected)
    runs = split_runs(np.subtract(rows, expected, out=np.empty(rows.shape, np.float32)))
    runs -= runs.mean(axis=1, keepdims=True)
    return runs.reshape(rows.shape)


def _compute_offsets(sample: Sample, curve: LabelledCurve, posteriors: Floats) -> Floats:
    """Return the mean residual from `curve` of each run of known counts above 0.

    The residual from an extrapolated class is an error of the curve, and no drift.
    """
    shares = split_runs(posteriors).mean(axis=1)
    is_known = shares[:, max(curve.min_known_count, 1) : -1].sum(axis=1) > _MIN_KNOWN_SHARE
    expected = np.clip(shares @ curve.means, -_MAX_EXPECTED_VALUE, _MAX_EXPECTED_VALUE)
    return np.asarray((split_runs(sample.rows).mean(axis=1) - expected)[is_known])


def _add_differences(scatter: Scatter, rows: Floats, parameters: Parameters) -> Scatter:
    """Return `scatter` with the smaller differences of consecutive `rows`.

    Their weight grows with the rows' autocorrelation, because shuffled rows differ by their signal.
    """
    row_variances = rows.var(axis=0) + 1e-12
    differences = np.subtract(rows[1:], rows[:-1], out=np.empty(rows[1:].shape, np.float32))
    differences *= 0.5**0.5
    variances = np.square(differences).mean(axis=0) + 1e-12
    autocorrelation = max(1 - np.mean(variances / row_variances), 0.0)
    sizes = np.square(differences) @ (1 / variances)
    small = differences[sizes <= np.quantile(sizes, _DIFFERENCE_SHARE)]
    del differences
    return scatter.add_rows(small, float(parameters.difference_weight * autocorrelation**3))
