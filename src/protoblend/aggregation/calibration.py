"""Fits a blend to the site's own prototypes, so that a client can use it as it comes.

The residual (own prototype minus blend) is a Gaussian process over the class index: an offset, a
slope, a random walk and the blend's own noise, observed with the site's sampling noise. Variances
are in units of one sample's. The likelihood picks how much the slope and the walk may vary.
"""

from typing import NamedTuple

import numpy as np

from protoblend.aggregation.arithmetic import Floats, Integers
from protoblend.aggregation.jit import compile_subroutine
from protoblend.aggregation.matrices import (
    CLASS_COLUMN_COUNT,
    allocate_class_rows,
    invert_matrix,
    multiply_matrices,
    multiply_rows,
)
from protoblend.aggregation.simd import allocate_aligned, view_row
from protoblend.protocol.limits import CLASS_COUNT

# The candidate variances of the slope and of the walk at the highest class.
_TREND_VARIANCES = (0.02, 0.3, 5.0, 100.0)
_OFFSET_VARIANCE = 1e4
_CLASS_INDICES = np.arange(CLASS_COUNT, dtype=np.float64)
_TREND_COVARIANCE = np.outer(_CLASS_INDICES, _CLASS_INDICES) / (CLASS_COUNT - 1) ** 2
_TREND_COVARIANCE += np.minimum.outer(_CLASS_INDICES, _CLASS_INDICES) / (CLASS_COUNT - 1)


class OwnRows(NamedTuple):
    """`[class]`: a site's own prototypes."""

    addresses: Integers
    reliabilities: Floats
    inverse_counts: Floats


class Calibration(NamedTuple):
    """Scratch space. Row k belongs to `labels[k]`, a class that is both own and filled."""

    labels: Integers
    residuals: Floats
    scaled_residuals: Floats
    mean_residual: Floats
    gram: Floats
    precision: Floats
    # `[class, k]`
    covariance: Floats
    gains: Floats


def allocate_calibration(dimension: int) -> Calibration:
    residuals, scaled_residuals = allocate_class_rows(dimension), allocate_class_rows(dimension)
    gram, precision, covariance, gains = allocate_aligned(
        (4, CLASS_COUNT, CLASS_COLUMN_COUNT), np.float64
    )
    labels, mean = np.empty(CLASS_COUNT, np.int64), allocate_aligned((dimension,), np.float64)
    return Calibration(
        labels, residuals, scaled_residuals, mean, gram, precision, covariance, gains
    )


@compile_subroutine
def calibrate_blend(
    blend: Floats,
    support: Floats,
    own: OwnRows,
    feature_weights: Floats,
    is_offset_only: bool,
    work: Calibration,
) -> None:
    """Add the fitted residual to every class of `blend`, or only its mean if `is_offset_only`."""
    dimension = len(feature_weights)
    count, reliability_sum = 0, 0.0
    for label in range(CLASS_COUNT):
        if own.addresses[label] != 0 and support[label] > 0:
            work.labels[count] = label
            reliability_sum += own.reliabilities[label]
            count += 1
    mean = work.mean_residual
    mean[:] = 0.0
    for k in range(count):
        label = work.labels[k]
        prototype, residual = view_row(own.addresses[label], dimension), work.residuals[k]
        row, share = blend[label], own.reliabilities[label] / reliability_sum
        for index in range(dimension):
            residual[index] = prototype[index] - row[index]
            mean[index] += share * residual[index]
    for label in range(CLASS_COUNT):
        row = blend[label]
        for index in range(dimension):
            row[index] += mean[index]
    if is_offset_only or count < 2:
        return
    for k in range(count):
        residual, scaled = work.residuals[k], work.scaled_residuals[k]
        for index in range(dimension):
            residual[index] -= mean[index]
            scaled[index] = residual[index] * feature_weights[index]
    _fit_gains(support, own.inverse_counts, count, work)
    multiply_matrices(work.gains, work.residuals, count, blend, True)


@compile_subroutine
def _fit_gains(support: Floats, inverse_counts: Floats, count: int, work: Calibration) -> None:
    """Set `work.gains`, the posterior mean's coefficients, for the likeliest trend variance."""
    trace = 0.0
    for k in range(count):
        for other in range(k + 1):
            product = multiply_rows(work.scaled_residuals, k, other)
            work.gram[k, other] = product if other == k else 2.0 * product
        trace += work.gram[k, k]
    best_cost, best_variance = np.inf, _TREND_VARIANCES[0]
    for trend_variance in _TREND_VARIANCES:
        # The likelihood with the sample variance profiled out, as a product to avoid logarithms.
        cost = _invert_covariance(trend_variance, support, inverse_counts, count, work)
        misfit = 0.0
        for k in range(count):
            for other in range(k + 1):
                misfit += work.precision[k, other] * work.gram[k, other]
        for _ in range(count - 1):
            cost *= misfit / trace if trace > 0 else 1.0
        if cost < best_cost:
            best_cost, best_variance = cost, trend_variance
    _invert_covariance(best_variance, support, inverse_counts, count, work)
    for label in range(CLASS_COUNT):
        for k in range(count):
            work.covariance[label, k] = _get_covariance(
                best_variance, support, label, work.labels[k]
            )
    multiply_matrices(work.covariance, work.precision, count, work.gains, False)


@compile_subroutine
def _invert_covariance(
    trend_variance: float, support: Floats, inverse_counts: Floats, count: int, work: Calibration
) -> float:
    """Set `work.precision` to the inverse of the residuals' covariance. Return its determinant."""
    for k in range(count):
        label, row = work.labels[k], work.precision[k]
        row[:] = 0.0
        for other in range(count):
            row[other] = _get_covariance(trend_variance, support, label, work.labels[other])
        row[k] += inverse_counts[label]
    return invert_matrix(work.precision, count)


@compile_subroutine
def _get_covariance(trend_variance: float, support: Floats, label: int, own_label: int) -> float:
    covariance: float = trend_variance * _TREND_COVARIANCE[label, own_label] + _OFFSET_VARIANCE
    return covariance + 1.0 / support[label] if label == own_label else covariance
