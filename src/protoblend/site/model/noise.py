"""The metric in which a site compares rows: its noise covariance, with diagonal loading.

Class means are never exact. In a direction with almost no noise, an unloaded metric would measure
only their error, and recognize the labelled recording instead of the count (Carlson, 1988).
"""

from typing import NamedTuple

import numpy as np

from protoblend.site.model.arrays import Floats, Integers

# Each variance is multiplied by 1 + _LOADING + _LOADING_PER_DIMENSION * dimension / row count.
_LOADING = 0.2
_LOADING_PER_DIMENSION = 1.3
# The features' total variance, which is 1, counts as this many rows of noise.
_PRIOR_ROW_COUNT = 0.5
_MIN_RECURSION_ORDER = 32


class Scatter(NamedTuple):
    """A sum of outer products of noise rows, and the number of rows that it stands for."""

    matrix: Floats
    row_count: float

    @classmethod
    def from_rows(cls, rows: Floats) -> "Scatter":
        return cls(rows.T @ rows, len(rows))

    def add_rows(self, rows: Floats, weight: float) -> "Scatter":
        """Return the scatter with `rows`, each of which counts as `weight` rows."""
        return Scatter(self.matrix + weight * (rows.T @ rows), self.row_count + weight * len(rows))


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
    variances = np.maximum(np.diag(covariance) + _PRIOR_ROW_COUNT / row_count**2, min_variances)
    np.fill_diagonal(covariance, variances)
    loaded = covariance + mean_errors.T @ mean_errors
    loaded.flat[:: dimension + 1] += variances * (
        _LOADING + _LOADING_PER_DIMENSION * dimension / row_count
    )
    whitening = _invert_triangular(np.asarray(np.linalg.cholesky(loaded), np.float64)).T
    noise_level = np.einsum("ij,ij", covariance @ whitening, whitening) / dimension
    return Metric(whitening, covariance, float(noise_level))


def compute_contrasts(rows: Floats, groups: Integers) -> Floats:
    """Return the deviations of `rows` from their groups' means, as one row for each degree of
    freedom: Helmert contrasts."""
    contrasts = [rows[:0]]
    for group in np.unique(groups):
        members = rows[groups == group]
        ranks = np.arange(1, len(members))[:, None]
        earlier_means = np.cumsum(members[:-1], axis=0) / ranks
        contrasts.append((members[1:] - earlier_means) * np.sqrt(ranks / (ranks + 1)))
    return np.concatenate(contrasts)


def _invert_triangular(lower: Floats) -> Floats:
    """Invert by blocks, with an eighth of the arithmetic of `np.linalg.inv`."""
    if len(lower) <= _MIN_RECURSION_ORDER:
        return np.asarray(np.linalg.inv(lower), np.float64)
    first, second = slice(len(lower) // 2), slice(len(lower) // 2, None)
    inverse = np.zeros_like(lower)
    inverse[first, first] = _invert_triangular(lower[first, first])
    inverse[second, second] = _invert_triangular(lower[second, second])
    inverse[second, first] = -inverse[second, second] @ lower[second, first] @ inverse[first, first]
    return inverse
