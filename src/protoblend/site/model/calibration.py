"""A Gaussian process over the class index that combines a site's class means with a blend.

    own mean(c, age) = own offset   + shared(c) + own(c) + drift(c, age) + sampling noise
    blend(c)         = blend offset + shared(c) + peer(c) + noise / support(c)

Each term is a mixture of fixed kernels. Every whitened dimension is one observation of the
process, so even 20 samples determine the mixture weights by maximum likelihood. With poor peers
the shared term gets no weight, and the estimate is the one without a blend.
"""

import functools
from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.model.arrays import ClassMeans, Floats, Integers
from protoblend.site.model.curve import compute_class_positions

# Maps rows to coordinates in which noise has unit variance.
Whitener = Callable[[Floats], Floats]

# The multiplicative updates are squared, which doubles their speed, until the last few.
_UPDATE_EXPONENTS = (2,) * 12 + (1,) * 3
# The prior variance of an offset and the least noise variance, relative to the data's variance.
_OFFSET_VARIANCE = 1e3
_JITTER = 1e-8
# The prior variance of a site's signal strength relative to its peers'.
_GAIN_VARIANCE = 0.04
_OUTLIER_MISFIT = 3.0
# With fewer groups the likelihood is flat, and the search starts at "the site is like its peers".
_INFORMATIVE_GROUP_COUNT = 20

_CLASSES = np.arange(CLASS_COUNT)
CLASS_POSITIONS = compute_class_positions(CLASS_COUNT)


def _build_class_kernels() -> Floats:
    positions = CLASS_POSITIONS
    saturating = 1 - np.exp(-_CLASSES / 8)
    squared_distances = np.square(positions[:, None] - positions)
    kernels = np.array(
        [
            np.outer(_CLASSES, _CLASSES),
            np.outer(saturating, saturating),
            np.exp(-squared_distances / (2 * 0.5**2)),
            np.exp(-squared_distances / (2 * 0.2**2)),
            np.minimum.outer(positions, positions),
            np.diag(_CLASSES == 0),
            np.eye(CLASS_COUNT),
        ]
    )
    centering = np.eye(CLASS_COUNT) - 1 / CLASS_COUNT
    kernels = centering @ kernels @ centering
    return np.asarray(kernels * CLASS_COUNT / np.trace(kernels, axis1=1, axis2=2)[:, None, None])


CLASS_KERNELS = _build_class_kernels()


@dataclass(frozen=True)
class Calibration:
    """A fitted prior over the site's groups of samples, the blend's classes and the 21 targets."""

    # Over all of those, in that order. It includes the blend's noise, but not the groups'.
    covariance: Floats
    # The variance of one sample, in whitened units.
    sample_variance: float
    blend: ClassMeans

    def estimate_means(self, own: ClassMeans, whiten: Whitener) -> Floats:
        """Return the posterior mean of each class at present. Groups of `own` may be empty."""
        groups = np.flatnonzero(own.counts)
        own_count = len(groups)
        blend_indices = len(own.labels) + np.arange(len(self.blend.labels))
        precision = self._compute_precision(own, groups, blend_indices)
        weights = (
            self.covariance[-CLASS_COUNT:, np.concatenate([groups, blend_indices])] @ precision
        )
        values = np.concatenate([_center_rows(own.means[groups]), _center_rows(self.blend.means)])
        means = weights @ values + own.means[groups].mean(axis=0)
        if len(blend_indices) < 2:
            return np.asarray(means)
        # One more parameter, common to all dimensions: the gain of the site's signal.
        shape = self._blend_shape
        whitened = whiten(shape[groups])
        gain = np.vdot(whitened, whiten(precision[:own_count] @ values)) / (
            np.vdot(whitened, precision[:own_count, :own_count] @ whitened) + 1 / _GAIN_VARIANCE
        )
        return np.asarray(
            means + gain * (shape[-CLASS_COUNT:] - weights[:, :own_count] @ shape[groups])
        )

    def compute_mean_covariance(self, own: ClassMeans) -> Floats:
        """Return the posterior covariance between the class means in one whitened dimension."""
        indices = np.arange(len(own.labels) + len(self.blend.labels))
        precision = self._compute_precision(own, *np.split(indices, [len(own.labels)]))
        cross, prior = np.hsplit(self.covariance[-CLASS_COUNT:], [-CLASS_COUNT])
        # The subtraction cancels large terms, and rounding can leave negative eigenvalues.
        variances, axes = np.linalg.eigh(prior - cross @ precision @ cross.T)
        return np.asarray(axes * np.maximum(variances, 1e-9) @ axes.T)

    def find_blend_outliers(self, own: ClassMeans, whiten: Whitener) -> NDArray[np.bool_]:
        """Mark the blend's classes that all other rows predict far worse than the typical one."""
        precision, scores = self._score_observations(own, whiten)
        misfits = (np.square(scores).mean(axis=1) / np.diagonal(precision))[len(own.labels) :]
        # The second factor allows for chance when there are few dimensions.
        limit = _OUTLIER_MISFIT * (1 + 4 / scores.shape[1]) * max(np.median(misfits), 1.0)
        return np.asarray(misfits > limit)

    def compute_log_evidence(self, own: ClassMeans, whiten: Whitener) -> float:
        """Return the log density of `own` given the blend, for each dimension."""
        own_count = len(own.labels)
        precision, scores = (rows[:own_count] for rows in self._score_observations(own, whiten))
        misfit = np.vdot(scores, np.linalg.solve(precision[:, :own_count], scores))
        # The offset's variance is arbitrary, so its factor of the determinant is divided out.
        log_determinant = np.linalg.slogdet(precision[:, :own_count])[1] - np.log(
            max(precision[:, :own_count].sum(), 1e-300)
        )
        return float(log_determinant - misfit / scores.shape[1]) / 2

    @functools.cached_property
    def _blend_shape(self) -> Floats:
        """The expected value of every point, given the blend alone."""
        indices = slice(-CLASS_COUNT - len(self.blend.labels), -CLASS_COUNT)
        columns = self.covariance[:, indices]
        return np.asarray(
            columns @ np.linalg.solve(columns[indices], _center_rows(self.blend.means))
        )

    def _score_observations(self, own: ClassMeans, whiten: Whitener) -> tuple[Floats, Floats]:
        """Return the precision of all observations, and its product with their whitened values."""
        own_count = len(own.labels)
        indices = np.arange(own_count + len(self.blend.labels))
        precision = self._compute_precision(own, indices[:own_count], indices[own_count:])
        values = np.concatenate([_center_rows(own.means), _center_rows(self.blend.means)])
        return precision, whiten(precision @ values)

    def _compute_precision(
        self, own: ClassMeans, groups: Integers, blend_indices: Integers
    ) -> Floats:
        indices = np.concatenate([groups, blend_indices])
        covariance = self.covariance[indices[:, None], indices]
        diagonal = np.arange(len(groups))
        covariance[diagonal, diagonal] += self.sample_variance / own.counts[groups]
        return np.asarray(np.linalg.inv(covariance), np.float64)


def fit_calibration(
    own: ClassMeans, ages: Floats, blend: ClassMeans | None, whiten: Whitener
) -> Calibration:
    """Fit the mixture weights. `ages` gives each group of `own` a time from 0 (present) to 1."""
    blend = blend or own.select(slice(0))
    own_count, observed_count = len(own.labels), len(own.labels) + len(blend.labels)
    values = whiten(np.concatenate([_center_rows(own.means), _center_rows(blend.means)]))
    scatter = values @ values.T / values.shape[1]
    own_scale = 1 + np.trace(scatter[:own_count, :own_count]) / own_count
    blend_scale = 1 + np.trace(scatter[own_count:, own_count:]) / max(len(blend.labels), 1)

    labels = np.concatenate([own.labels, blend.labels, _CLASSES])
    is_blend = np.zeros(len(labels), bool)
    is_blend[own_count:observed_count] = True
    own_mask, blend_mask = np.outer(~is_blend, ~is_blend), np.outer(is_blend, is_blend)
    class_kernels = CLASS_KERNELS.take(labels, axis=1).take(labels, axis=2)
    # Each kernel is scaled to the data, so that all weights can start equal. A component is a stack
    # of kernels and a factor of each of them.
    components = [(class_kernels, own_scale * own_mask)]
    ones = np.ones(own_mask.shape)
    if len(blend.labels):
        variances = np.zeros(len(labels))
        variances[is_blend] = 1 / blend.counts
        independence = min(own_count / _INFORMATIVE_GROUP_COUNT, 1.0) ** 2
        components = [
            (class_kernels, independence * own_scale * own_mask),
            (class_kernels, independence * blend_scale * blend_mask),
            (class_kernels, min(100 * own_scale, blend_scale) * ones),
            (np.diag(variances * len(CLASS_KERNELS))[None], ones),
        ]
    if ages.any():
        all_ages = np.concatenate([ages, np.zeros(len(labels) - own_count)])
        random_walk = np.minimum.outer(all_ages, all_ages)
        is_same_time = (all_ages[:, None] == all_ages) * (random_walk > 0)
        components += [
            (np.array([random_walk, random_walk * class_kernels[2], is_same_time]), ones)
        ]
    fixed = _OFFSET_VARIANCE * (own_scale * own_mask + blend_scale * blend_mask)
    fixed += np.diag(_JITTER * np.where(is_blend, blend_scale, own_scale))

    sampling = np.diag(np.concatenate([1 / own.counts, np.zeros(len(blend.labels))]))
    observed = slice(observed_count)
    ends = np.cumsum([len(stack) for stack, _ in components])
    kernels = np.empty((ends[-1] + 1, observed_count, observed_count))
    for (stack, factor), end in zip(components, ends, strict=True):
        part = kernels[end - len(stack) : end]
        np.multiply(stack[:, observed, observed], factor[observed, observed], out=part)
    # The last weight is the variance that correlation in time adds to each sample.
    kernels[-1] = sampling
    weights = _maximize_likelihood(kernels, fixed[observed, observed] + sampling, scatter)
    covariance = fixed + sum(
        factor * np.einsum("i,ijk", weights[end - len(stack) : end], stack)
        for (stack, factor), end in zip(components, ends, strict=True)
    )
    return Calibration(covariance, 1 + weights[-1], blend)


def _maximize_likelihood(kernels: Floats, fixed: Floats, scatter: Floats) -> Floats:
    """Return the weights w for which `scatter` is likeliest under `fixed + sum(w * kernels)`."""
    weights = np.full(len(kernels), 1 / len(kernels))
    for exponent in _UPDATE_EXPONENTS:
        weights = _update_kernel_weights(weights, kernels, fixed, scatter, exponent)
    return weights


def _update_kernel_weights(
    weights: Floats, kernels: Floats, fixed: Floats, scatter: Floats, exponent: int
) -> Floats:
    """Return `weights` after one multiplicative step toward the maximum of the likelihood."""
    flat_kernels = kernels.reshape(len(kernels), -1)
    precision = np.linalg.inv(fixed + (weights @ flat_kernels).reshape(fixed.shape))
    observed = flat_kernels @ (precision @ scatter @ precision).ravel()
    expected = flat_kernels @ precision.ravel()
    ratios = np.minimum(np.maximum(observed / np.maximum(expected, 1e-30), 1e-2), 1e2)
    return np.asarray(weights * ratios**exponent)


def _center_rows(rows: Floats) -> Floats:
    return np.asarray(rows - rows.sum(axis=0) / max(len(rows), 1))
