"""Fits a blend to the site's own prototypes, so that a client can use it as it comes.

The residual (own prototype minus blend) is a Gaussian process over the class index: an offset, a
slope, a random walk and the blend's own noise, observed with the site's sampling noise. Variances
are in units of one sample's. The likelihood picks how much the slope and the walk may vary.
"""

from typing import NamedTuple

import numpy as np

from protoblend.aggregation.arithmetic import Floats, Integers, Rows
from protoblend.aggregation.matrices import (
    CLASS_COLUMN_COUNT,
    CLASS_STEP,
    allocate_class_rows,
    invert_matrix,
    multiply_matrices,
)
from protoblend.aggregation.native.averaging import define_row_sums, sum_rows
from protoblend.aggregation.native.jit import compile_subroutine
from protoblend.aggregation.native.simd import allocate_aligned, multiply_rows, view_row
from protoblend.protocol.limits import CLASS_COUNT

# The candidate variances of the slope and of the walk at the highest class.
_TREND_VARIANCES = (0.02, 0.3, 5.0, 100.0)
_OFFSET_VARIANCE = 1e4
_CLASS_INDICES = np.arange(CLASS_COUNT, dtype=np.float64)
_TREND_COVARIANCE = np.outer(_CLASS_INDICES, _CLASS_INDICES) / (CLASS_COUNT - 1) ** 2
_TREND_COVARIANCE += np.minimum.outer(_CLASS_INDICES, _CLASS_INDICES) / (CLASS_COUNT - 1)
_add_class_rows = define_row_sums(CLASS_STEP, accumulates=True)


class OwnRows(NamedTuple):
    """`[class]`: a site's own prototypes."""

    addresses: Integers
    reliabilities: Floats
    inverse_counts: Floats


class Calibration(NamedTuple):
    """Scratch space. Index k belongs to `labels[k]`, a class that is both own and filled."""

    labels: Integers
    # The row after the last residual is their mean.
    residuals: Rows
    residual_addresses: Integers
    shares: Rows
    scaled_residuals: Rows
    gram: Floats
    # `[trend variance, k, k]`
    precisions: Floats
    # `[class, k]`
    covariance: Floats
    gains: Rows


def allocate_calibration(dimension: int) -> Calibration:
    residuals, shape = allocate_class_rows(dimension, 1), (CLASS_COUNT, CLASS_COLUMN_COUNT)
    return Calibration(
        labels=np.empty(CLASS_COUNT, np.int64),
        residuals=residuals,
        residual_addresses=residuals.ctypes.data + np.arange(len(residuals)) * residuals.strides[0],
        shares=np.empty(CLASS_COUNT, np.float32),
        scaled_residuals=allocate_class_rows(dimension),
        gram=allocate_aligned(shape, np.float64),
        precisions=allocate_aligned((len(_TREND_VARIANCES), *shape), np.float64),
        covariance=allocate_aligned(shape, np.float64),
        gains=allocate_aligned(shape, np.float32),
    )


@compile_subroutine
def calibrate_blend(
    blend: Rows,
    support: Floats,
    own: OwnRows,
    feature_weights: Rows,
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
    for k in range(count):
        label = work.labels[k]
        prototype, row = view_row(own.addresses[label], dimension), blend[label]
        residual, work.shares[k] = work.residuals[k], own.reliabilities[label] / reliability_sum
        for index in range(dimension):
            residual[index] = prototype[index] - row[index]
    mean = work.residuals[count]
    sum_rows(work.residual_addresses[:count], work.shares, mean)
    first = count if is_offset_only or count < 2 else 0
    if first < count:
        for k in range(count):
            residual, scaled = work.residuals[k], work.scaled_residuals[k]
            for index in range(dimension):
                residual[index] -= mean[index]
                scaled[index] = residual[index] * feature_weights[index]
        _fit_gains(support, own.inverse_counts, count, work)
    # The mean is one more term of the sum, with a gain of 1.
    work.gains[:, count] = 1.0
    addresses = work.residual_addresses[first : count + 1]
    for label in range(0, CLASS_COUNT, CLASS_STEP):
        _add_class_rows(addresses, work.gains[label:, first:], blend[label:])


@compile_subroutine
def _fit_gains(support: Floats, inverse_counts: Floats, count: int, work: Calibration) -> None:
    """Set `work.gains`, the posterior mean's coefficients, for the likeliest trend variance."""
    trace = 0.0
    for k in range(count):
        for other in range(k + 1):
            product = np.float64(
                multiply_rows(work.scaled_residuals[k], work.scaled_residuals[other])
            )
            work.gram[k, other] = product if other == k else 2.0 * product
        trace += work.gram[k, k]
    best_cost, best = np.inf, 0
    for candidate in range(len(_TREND_VARIANCES)):
        precision = work.precisions[candidate]
        for k in range(count):
            label, row = work.labels[k], precision[k]
            row[:] = 0.0
            for other in range(count):
                row[other] = _get_covariance(
                    _TREND_VARIANCES[candidate], support, label, work.labels[other]
                )
            row[k] += inverse_counts[label]
        # The likelihood with the sample variance profiled out, as a product to avoid logarithms.
        cost, misfit = invert_matrix(precision, count), 0.0
        for k in range(count):
            for other in range(k + 1):
                misfit += precision[k, other] * work.gram[k, other]
        for _ in range(count - 1):
            cost *= misfit / trace if trace > 0 else 1.0
        if cost < best_cost:
            best_cost, best = cost, candidate
    for label in range(CLASS_COUNT):
        for k in range(count):
            work.covariance[label, k] = _get_covariance(
                _TREND_VARIANCES[best], support, label, work.labels[k]
            )
    multiply_matrices(work.covariance, work.precisions[best], count, work.gains)


@compile_subroutine
def _get_covariance(trend_variance: float, support: Floats, label: int, own_label: int) -> float:
    covariance: float = trend_variance * _TREND_COVARIANCE[label, own_label] + _OFFSET_VARIANCE
    return covariance + 1.0 / support[label] if label == own_label else covariance
