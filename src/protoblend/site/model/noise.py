"""A site's noise covariance, estimated from fewer rows than it has dimensions if need be."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]
Integers = NDArray[np.int64]
# Samples in either precision, so that a large window needs no copy.
SampleRows = NDArray[np.float32] | Floats

_SCALE_FOLD_COUNT = 4
# Candidate variance floors, as multiples of the median feature variance.
_VARIANCE_FLOORS = np.geomspace(1e-6, 100.0, 17)
# A class that the site has not seen can activate a feature that was almost constant so far.
_FLOOR_MARGIN = 10.0
_BANDWIDTH = 0.5
_BANDWIDTH_OFFSET = 0.3
# Rows this far apart count as independent. A longer lag would measure drift.
_DISTANT_LAG = 32
_MAX_AUTOCORRELATION = 0.98
# Large arrays are processed in blocks of this many rows or columns, to bound temporary memory.
_BLOCK_SIZE = 128


@dataclass(frozen=True)
class NoiseModel:
    """Whitens rows: divides each feature by its scale, then contracts along principal axes."""

    scales: Floats
    # `[dimension, axis]`, orthonormal.
    axes: Floats
    # `[axis]`: the fraction of a row's component along the axis that whitening removes.
    contractions: Floats

    def whiten(self, rows: Floats) -> Floats:
        """Return `rows` in coordinates where the noise has unit variance in every direction."""
        scaled = rows / self.scales
        components = scaled @ self.axes
        if len(self.contractions) == len(self.scales):
            # The axes are a complete basis, so the rotation back is not needed.
            return components * (1 - self.contractions)
        return scaled - (components * self.contractions) @ self.axes.T

    def compute_log_scale(self) -> float:
        """Return the mean logarithm of the standard deviation over all directions."""
        total = np.log(self.scales).sum() - np.log1p(-self.contractions).sum()
        return float(total / len(self.scales))

    def rescale(self, factor: float) -> "NoiseModel":
        """Return the model of noise whose standard deviation is `factor` times as large."""
        return NoiseModel(factor * self.scales, self.axes, self.contractions)

    def to_diagonal(self) -> "NoiseModel":
        """Return the model without correlations, with the same mean variance."""
        excess = ((1 - self.contractions) ** -2 - 1).sum() / len(self.scales)
        return NoiseModel(self.scales * np.sqrt(1 + excess), self.axes[:, :0], np.empty(0))


def compute_contrasts(rows: SampleRows, groups: Integers) -> Floats:
    """Return Helmert contrasts: uncorrelated rows with the covariance of the noise in a group.

    A group of n rows gives n - 1. Plain residuals would be linearly dependent, and so mislead
    every estimator that counts its rows.
    """
    order = np.argsort(groups, kind="stable")
    starts = np.searchsorted(groups[order], groups[order])
    ranks = np.arange(len(order)) - starts
    later = np.flatnonzero(ranks)
    counts = ranks[later, None]
    contrasts = np.empty((len(later), rows.shape[1]))
    for block in _split_range(rows.shape[1]):
        shifted = np.subtract(rows[order, block], rows[order[starts], block], dtype=np.float64)
        sums = np.cumsum(shifted, axis=0) - shifted
        earlier_means = (sums[later] - sums[starts[later]]) / counts
        contrasts[:, block] = (shifted[later] - earlier_means) * np.sqrt(counts / (counts + 1))
    return contrasts


def estimate_noise(contrasts: Floats, fallback_scale: float) -> NoiseModel:
    """Fit zero-mean `contrasts`. If all are zero, the noise is isotropic with `fallback_scale`."""
    row_count, dimension = contrasts.shape
    if not contrasts.any():
        return NoiseModel(np.full(dimension, fallback_scale), np.empty((dimension, 0)), np.empty(0))
    scales = _estimate_scales(contrasts)
    divisors = scales * np.sqrt(row_count)
    if row_count < dimension:
        rows = contrasts / divisors
        eigenvalues, vectors = _decompose(rows @ rows.T)
        axes = rows.T @ (vectors / np.sqrt(eigenvalues))
    else:
        eigenvalues, axes = _decompose(contrasts.T @ contrasts / divisors / divisors[:, None])
    variances = _shrink_eigenvalues(eigenvalues, row_count, dimension)
    return NoiseModel(
        scales * np.sqrt(variances[0]), axes, 1 - np.sqrt(variances[0] / variances[1:])
    )


def _decompose(scatter: Floats) -> tuple[Floats, Floats]:
    """Return the positive eigenvalues in ascending order, and their eigenvectors."""
    eigenvalues, vectors = np.linalg.eigh(scatter)
    start = np.searchsorted(eigenvalues, 1e-10 * eigenvalues[-1], "right")
    return eigenvalues[start:], vectors[:, start:]


def _estimate_scales(contrasts: Floats) -> Floats:
    """Return each feature's standard deviation, with the floor that best predicts held-out rows.

    Features in different units get almost no floor. Features in one unit, and sparse ones whose
    sample variance is unreliable, get a high one.
    """
    fold_count = min(len(contrasts), _SCALE_FOLD_COUNT)
    folds = [contrasts[fold::fold_count] for fold in range(fold_count)]
    sums = np.array([np.einsum("ij,ij->j", fold, fold) for fold in folds])
    variances = sums.sum(axis=0) / len(contrasts)
    is_varying = variances > 0
    typical = np.median(variances[is_varying])
    held_out = sums[:, is_varying] / (typical * np.array([[len(fold)] for fold in folds]))
    fitted = np.maximum(held_out.sum(axis=0) - held_out, 0) / max(fold_count - 1, 1)
    candidates = fitted + _VARIANCE_FLOORS[:, None, None]
    costs = np.log(candidates).mean(axis=(1, 2)) + np.log((held_out / candidates).mean(axis=(1, 2)))
    floor = _FLOOR_MARGIN * typical * _VARIANCE_FLOORS[costs.argmin() if fold_count > 1 else -1]
    return np.asarray(np.sqrt(np.where(is_varying, variances, typical) + floor))


def _shrink_eigenvalues(eigenvalues: Floats, row_count: int, dimension: int) -> Floats:
    """Return the variance of a new row in the null space, then along each sample eigenvector.

    This is nonlinear shrinkage. With the resolvent G(z) = (S - z)^-1 and t = trace(S G) / n, a
    held-out row has E[x' G x] = n t / (1 - t). The imaginary parts of that and of trace(G) are
    kernel sums over the eigenvalues near z, so their ratio is the held-out variance there.
    """
    spectrum = np.concatenate([[0.0], eigenvalues])
    multiplicities = np.concatenate([[dimension - len(eigenvalues)], np.ones(len(eigenvalues))])
    typical = eigenvalues[(len(eigenvalues) - 1) // 2 : len(eigenvalues) // 2 + 1].mean()
    widths = _BANDWIDTH * (spectrum + _BANDWIDTH_OFFSET * typical)
    points = spectrum + 1j * widths / np.cbrt(row_count)
    variances = np.empty(len(spectrum))
    for block in _split_range(len(spectrum)):
        resolvents = 1 / (spectrum - points[block, None])
        leverages = resolvents @ spectrum / row_count
        variances[block] = (leverages / (1 - leverages)).imag / (resolvents @ multiplicities).imag
    variances = np.maximum(row_count * variances, 1e-6 * typical)
    return np.asarray(variances * eigenvalues.sum() / (variances @ multiplicities))


def _split_range(length: int) -> list[slice]:
    return [slice(start, start + _BLOCK_SIZE) for start in range(0, length, _BLOCK_SIZE)]


def estimate_autocorrelation(residuals: Floats) -> float:
    """Return the correlation between two or more consecutive rows. Outliers do not affect it."""
    consecutive, distant = (
        np.median(np.square(residuals[lag:] - residuals[:-lag]).sum(axis=1))
        for lag in (1, min(len(residuals) // 2, _DISTANT_LAG))
    )
    return float(np.clip(1 - consecutive / distant, 0, _MAX_AUTOCORRELATION)) if distant else 0.0


def compute_fallback_scale(rows: SampleRows) -> float:
    """Return a noise scale for data that show no noise: small against the spread of `rows`."""
    return 0.01 * float(np.sqrt(rows.var(axis=0, dtype=np.float64).mean())) or 1.0
