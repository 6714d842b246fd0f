"""The metric in which a site compares rows: its noise covariance, with diagonal loading.

Class means are never exact. In a direction with almost no noise, an unloaded metric would measure
only their error, and recognize the labelled recording instead of the count (Carlson, 1988).
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.site.arrays import Floats, Rows
from protoblend.site.model.parameters import Parameters

_Matrix = NDArray[np.float32]

# A feature's noise variance is shrunk toward the mean of all, but at most toward this share of its
# total variance. That prior has the weight of this many rows.
_PRIOR_VARIANCE, _PRIOR_ROW_COUNT = 0.1, 1.0
_MIN_RECURSION_ORDER = 32


class Scatter(NamedTuple):
    """A sum of outer products of noise rows, and the number of rows that it stands for."""

    # Its rounding errors are far below the loading.
    matrix: _Matrix
    row_count: float

    def add_rows(self, rows: Rows, weight: float) -> "Scatter":
        """Return the scatter with `rows`, each of which counts as `weight` rows."""
        rows = rows.astype(np.float32, copy=False)
        matrix = rows.T @ rows
        matrix *= weight
        matrix += self.matrix
        return Scatter(matrix, self.row_count + weight * len(rows))


class Metric(NamedTuple):
    """Distances are Euclidean between rows times `whitening`.

    With L the inverse of `whitening @ whitening.T`, the noise covariance is
    `(1 + loading) * L - mean_errors.T @ mean_errors - loading * diag(variances)`.
    """

    whitening: _Matrix
    loading: float
    variances: Floats
    mean_errors: Floats
    # The mean variance of whitened noise. Loading makes it less than 1.
    noise_level: float

    def whiten_noise(self, rows: Floats) -> Floats:
        """Return `rows` in whitened coordinates, scaled so that noise has a mean variance of 1."""
        whitened = rows.astype(np.float32) @ self.whitening
        return np.asarray(whitened / np.sqrt(self.noise_level), np.float64)

    def compute_discriminants(self, means: Floats) -> Floats:
        """Return the vectors whose dot products with a row are its inner products with `means`."""
        return np.asarray(means.astype(np.float32) @ self.whitening @ self.whitening.T, np.float64)

    def compute_noise_variances(self, vectors: Floats, loaded_variances: Floats | float) -> Floats:
        """Return the variance of the noise along `vectors`, given that under L."""
        added = self.loading * np.einsum("ij,ij,j->i", vectors, vectors, self.variances)
        added += np.square(vectors @ self.mean_errors.T).sum(axis=1)
        return np.asarray(np.maximum((1 + self.loading) * loaded_variances - added, 0))


def estimate_metric(
    scatter: Scatter, mean_errors: Floats, min_variances: Floats, parameters: Parameters
) -> Metric:
    """Return the metric of the noise in `scatter` plus the outer products of `mean_errors`.

    Few rows, and weak correlations, give the diagonal more weight (Ledoit and Wolf, 2004):

        weight = loading + (loading_per_dimension + white_noise_loading / redundancy) * D / rows
        redundancy = sum of all squared correlations / D
    """
    dimension, row_count = len(min_variances), scatter.row_count + _PRIOR_ROW_COUNT
    diagonal = np.diag(scatter.matrix).astype(np.float64)
    precisions = (1 / np.maximum(diagonal, 1e-12)).astype(np.float32)
    redundancy = np.einsum("ij,ij,j->i", scatter.matrix, scatter.matrix, precisions) @ precisions
    factor = parameters.white_noise_loading / max(float(redundancy) / dimension, 1)
    loading = (
        parameters.loading + (parameters.loading_per_dimension + factor) * dimension / row_count
    )
    mean_variance = diagonal.mean() / max(scatter.row_count, 1e-9)
    prior_variance = min(mean_variance or _PRIOR_VARIANCE, _PRIOR_VARIANCE)
    variances = np.maximum(
        (diagonal + prior_variance * _PRIOR_ROW_COUNT) / row_count, min_variances
    )
    # The loading bounds the condition number, so float32 suffices. `mean_errors` can exceed the
    # noise by any factor, so they are added after the factorization.
    loaded = scatter.matrix * np.float32(1 / ((1 + loading) * row_count))
    del scatter
    np.fill_diagonal(loaded, variances)
    inverse = _invert_cholesky_factor(loaded)
    error_shares = _add_covariance(inverse, mean_errors / np.sqrt(1 + loading))
    added = loading * variances @ np.einsum("ij,ij->j", inverse, inverse)
    added += (1 + loading) * error_shares.sum()
    return Metric(inverse.T, loading, variances, mean_errors, 1 + loading - added / dimension)


def _add_covariance(inverse: _Matrix, errors: Floats) -> Floats:
    """Change `inverse` in place, so that it whitens its covariance plus `errors.T @ errors`.

    Return the share of the new variance that `errors` have along each of their principal axes.
    """
    whitened = (errors.astype(np.float32) @ inverse.T).astype(np.float64)
    _, sizes, axes = np.linalg.svd(whitened, full_matrices=False)
    factors = 1 / np.hypot(1, sizes)
    inverse -= (axes.T * (1 - factors)).astype(np.float32) @ (axes.astype(np.float32) @ inverse)
    return np.asarray(1 - factors**2)


def _invert_cholesky_factor(matrix: _Matrix) -> _Matrix:
    """Replace `matrix` by the inverse of its lower Cholesky factor, by blocks."""
    if len(matrix) <= _MIN_RECURSION_ORDER:
        matrix[:] = np.linalg.inv(np.linalg.cholesky(matrix))
        return matrix
    first, second = slice(len(matrix) // 2), slice(len(matrix) // 2, None)
    upper_left = _invert_cholesky_factor(matrix[first, first])
    factor = matrix[second, first] @ upper_left.T
    matrix[second, second] -= factor @ factor.T
    lower_right = _invert_cholesky_factor(matrix[second, second])
    factor *= -1
    np.matmul(lower_right, factor @ upper_left, out=matrix[second, first])
    matrix[first, second] = 0
    return matrix
