"""The metric in which a site compares rows: its noise covariance, with diagonal loading.

Class means are never exact. In a direction with almost no noise, an unloaded metric would measure
only their error, and recognize the labelled recording instead of the count (Carlson, 1988).
"""

from typing import NamedTuple

import numpy as np

from protoblend.site.model.arrays import Floats

# The diagonal has the weight _LOADING + _LOADING_PER_DIMENSION * dimension / row count.
_LOADING = 0.15
_LOADING_PER_DIMENSION = 0.9
# Without data, noise has this share of a feature's variance, with the weight of this many rows.
_PRIOR_VARIANCE, _PRIOR_ROW_COUNT = 0.1, 1.0
_MIN_RECURSION_ORDER = 32


class Scatter(NamedTuple):
    """A sum of outer products of noise rows, and the number of rows that it stands for."""

    matrix: Floats
    row_count: float

    def add_rows(self, rows: Floats, weight: float) -> "Scatter":
        """Return the scatter with `rows`, each of which counts as `weight` rows."""
        matrix = rows.T @ rows
        matrix *= weight
        matrix += self.matrix
        return Scatter(matrix, self.row_count + weight * len(rows))


class Metric(NamedTuple):
    """Distances are Euclidean between rows times `whitening`."""

    whitening: Floats
    # The noise covariance without loading.
    covariance: Floats
    # The mean variance of whitened noise. Loading makes it less than 1.
    noise_level: float

    def whiten_noise(self, rows: Floats) -> Floats:
        """Return `rows` in whitened coordinates, scaled so that noise has a mean variance of 1."""
        return np.asarray(rows @ self.whitening / np.sqrt(self.noise_level))

    def compute_discriminants(self, means: Floats) -> Floats:
        """Return the vectors whose dot products with a row are its inner products with `means`."""
        return np.asarray(means @ self.whitening @ self.whitening.T)


def estimate_metric(scatter: Scatter, mean_errors: Floats, min_variances: Floats) -> Metric:
    """Return the metric of the noise in `scatter` plus the outer products of `mean_errors`."""
    dimension, row_count = len(min_variances), scatter.row_count + _PRIOR_ROW_COUNT
    covariance = scatter.matrix / row_count
    del scatter
    variances = np.maximum(
        np.diag(covariance) + _PRIOR_VARIANCE * _PRIOR_ROW_COUNT / row_count, min_variances
    )
    np.fill_diagonal(covariance, variances)
    loading = _LOADING + _LOADING_PER_DIMENSION * dimension / row_count
    loaded = mean_errors.T @ mean_errors
    loaded += covariance
    loaded.flat[:: dimension + 1] += loading * variances
    loaded /= 1 + loading
    loaded[:] = np.linalg.cholesky(loaded)
    whitening = _invert_triangular(loaded).T
    noise_level = np.einsum("ij,ij", covariance @ whitening, whitening) / dimension
    return Metric(whitening, covariance, float(noise_level))


def _invert_triangular(lower: Floats) -> Floats:
    """Invert in place and by blocks, with an eighth of the arithmetic of `np.linalg.inv`."""
    if len(lower) <= _MIN_RECURSION_ORDER:
        lower[:] = np.linalg.inv(lower)
        return lower
    first, second = slice(len(lower) // 2), slice(len(lower) // 2, None)
    upper_left = _invert_triangular(lower[first, first])
    lower[second, first] = (
        -_invert_triangular(lower[second, second]) @ lower[second, first] @ upper_left
    )
    return lower
