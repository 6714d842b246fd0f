"""The count curve: a mean row for each count, and the linear discriminant between them.

The last class of every curve stands for all counts beyond the known range.
"""

from typing import NamedTuple

import numpy as np

from protoblend.site.arrays import Floats, Integers, normalize_rows
from protoblend.site.model.fit.metric import Metric

_CURVE_RANK = 3
# In counts.
_PRIOR_BANDWIDTH = 2.0
# A count above all labels is half as likely once the labels form this many runs.
_RANGE_RUN_COUNT = 20
# Loading makes the metric overstate the noise along the curve. This power of the excess is undone.
_EXCESS_EXPONENT = 0.4


class LabelledCurve(NamedTuple):
    """What a site's labels and blend say about each class."""

    means: Floats
    # The `[class, class]` covariance of the means in one whitened dimension.
    uncertainty: Floats
    prior: Floats
    # From 0 to 1: see `Parameters.half_deficit_sample_count`.
    label_deficit: float
    # Whether the samples and the blend lack class 0, but have two classes to extrapolate it from.
    extrapolates_empty_class: bool
    # The lowest class of the samples and the blend.
    min_known_count: int = 0


class Discriminant(NamedTuple):
    """Class means, and the `[class]` log likelihoods `weights @ row + biases`."""

    means: Floats
    weights: Floats
    biases: Floats

    def compute_logits(self, rows: Floats) -> Floats:
        """Return `[row, class]` logits in column-major order, which speeds up sums over classes."""
        logits = self.weights @ rows.T
        logits += self.biases[:, None]
        return logits.T


def compute_class_positions(class_count: int) -> Floats:
    """Return 0 for the empty room and 1 for 20 people. Each further person adds less."""
    return np.asarray(np.log1p(np.arange(class_count) / 5) / np.log(5))


def estimate_extrapolation_errors(curve: LabelledCurve) -> Floats:
    """Return the counts by which a linear and a saturating curve differ below `min_known_count`."""
    positions, first = compute_class_positions(len(curve.means)), curve.min_known_count
    distances = (positions[first] - positions[:first]) / (positions[first + 1] - positions[first])
    return np.pad(distances - np.arange(first, 0, -1), (0, len(positions) - first))


def estimate_class_prior(labels: Integers, class_count: int) -> Floats:
    """Return the smoothed histogram of `labels`, with one more of each class.

    A run of equal labels counts once, so a staged recording says little about frequencies.
    """
    runs = np.minimum(labels[np.diff(labels, prepend=-1) != 0], class_count - 1)
    classes = np.arange(class_count)
    kernel = np.exp(-np.square((classes[:, None] - classes) / _PRIOR_BANDWIDTH) / 2)
    # The empty room is no neighbour of any count.
    kernel[0, 1:] = kernel[1:, 0] = 0
    is_above = classes > runs.max(initial=0)
    counts = normalize_rows(kernel[runs] * ~is_above).sum(axis=0)
    return normalize_rows(counts + 1 / (1 + is_above * (len(runs) / _RANGE_RUN_COUNT) ** 2))


def build_extrapolation(class_count: int) -> Floats:
    """Return the matrix that appends a mean, by continuing the last quarter of the curve."""
    identity = np.eye(class_count)
    chord = identity[-1] - identity[3 * (class_count - 1) // 4]
    return np.vstack([identity, identity[-1] + chord])


def compute_slope(means: Floats) -> Floats:
    """Return the least-squares change of the known classes' `means` for each unit of position."""
    positions = compute_class_positions(len(means) - 1)
    positions -= positions.mean()
    return np.asarray(positions @ means[:-1] / (positions @ positions))


def compute_count_axis(means: Floats, metric: Metric) -> Floats:
    """Return the vector whose dot product with a row is its position, up to a constant."""
    slope = compute_slope(means)
    axis = metric.compute_discriminants(slope)
    return np.asarray(axis / (axis @ slope + 1e-30))


def compute_motion_axis(means: Floats, metric: Metric) -> Floats:
    """Like `compute_count_axis`, but with the metric's diagonal, which keeps people's movement."""
    slope = compute_slope(means)
    return np.asarray(slope / metric.variances / (slope @ (slope / metric.variances) + 1e-30))


def move_means(means: Floats, along: Floats, across: Floats, metric: Metric) -> Floats:
    """Add the part of `along` that moves a position, and the part of `across` that does not."""
    shifts = (along - across) @ compute_count_axis(means, metric)
    return np.asarray(means + across + np.outer(shifts, compute_slope(means)))


def compute_axes(means: Floats) -> Floats:
    """Return the principal directions in which counts move a row."""
    centered = means - means.mean(axis=0)
    return np.asarray(np.linalg.eigh(centered @ centered.T)[1][:, -_CURVE_RANK:].T @ centered)


def build_smooth_kernel(class_count: int) -> Floats:
    """Return the `[class, class]` correlation of a smooth deformation of the curve."""
    positions = compute_class_positions(class_count)
    return np.asarray(
        np.exp(-np.square((positions[:, None] - positions) / (0.6 * positions[-2])) / 2)
    )


def build_discriminant(means: Floats, metric: Metric, inverse_temperature: float) -> Discriminant:
    """Return the tempered log likelihoods `-|row - mean|^2 / 2`, up to a row's constant."""
    center = means.mean(axis=0)
    weights = metric.compute_discriminants(means - center)
    squares = np.einsum("ij,ij->i", weights, means - center)
    noise = metric.compute_noise_variances(weights, squares).sum()
    excess = (squares.sum() + 1e-12) / (noise + 1e-12)
    factor = inverse_temperature * excess**_EXCESS_EXPONENT
    return Discriminant(means, factor * weights, -factor * (weights @ center + squares / 2))


def remove_directions(rows: Floats, directions: Floats) -> Floats:
    basis = np.linalg.qr(directions.T)[0]
    return np.asarray(rows - rows @ basis @ basis.T)
