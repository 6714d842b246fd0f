"""Lowers the weight of the features that have drifted since the labels.

Drift along the count curve looks like people, so it cannot be measured. But features differ in how
much they drift, and the drift across the curve shows which ones do. See journal/drift.md.
"""

import numpy as np

from protoblend.site.arrays import Floats
from protoblend.site.model.fit.curve import remove_directions
from protoblend.site.model.fit.metric import Scatter

_MIN_VARIANCE = 1e-6


def estimate_drift(scatter: Scatter, offsets: Floats, gains: Floats) -> Floats:
    """Return the variance of each feature's drift, relative to that of its noise in `scatter`.

    `offsets` are the `[run, feature]` mean residuals from the labelled curve. The metric already
    covers the directions `gains`, so they are left out.
    """
    deviations = np.sqrt(np.diag(scatter.matrix) / scatter.row_count + _MIN_VARIANCE)
    variances = np.square(remove_directions(offsets / deviations, gains / deviations)).mean(axis=0)
    # One day is one draw of the drift, so strongly correlated features pool their estimates.
    kernel = scatter.matrix / (scatter.row_count * deviations)
    kernel /= deviations[:, None]
    np.fill_diagonal(kernel, 1)
    kernel *= kernel
    kernel *= kernel
    return np.asarray(kernel @ variances.astype(kernel.dtype) / kernel.sum(axis=1), np.float64)


def add_drift(scatter: Scatter, variances: Floats) -> Scatter:
    """Return `scatter` plus a drift with the relative `variances` and the noise's correlations."""
    sizes = np.sqrt(variances).astype(np.float32)
    matrix = np.outer(sizes, sizes)
    matrix += 1
    matrix *= scatter.matrix
    return Scatter(matrix, scatter.row_count)
