"""A Gaussian process over the class index that combines a site's class means with a blend.

    own mean(c, age) = own offset   + shared(c) + own(c) + drift(c, age) + sampling noise
    blend(c)         = blend offset + shared(c) + peer(c) + noise / support(c)

Each term is a mixture of fixed kernels. Every whitened dimension is one observation of the
process, so even 20 samples determine the mixture weights by maximum likelihood. With poor peers
the shared term gets no weight, and the estimate is the one without a blend.
"""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.arrays import Booleans, ClassMeans, Floats
from protoblend.site.model.fit.curve import compute_class_positions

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
    # Of the observed means, with all of their noise.
    precision: Floats
    # Its product with their whitened values.
    scores: Floats
    own: ClassMeans
    blend: ClassMeans

    def estimate_means(self, whiten: Whitener) -> Floats:
        """Return the posterior mean of each class at present."""
        groups = slice(len(self.own.labels))
        weights = self.covariance[-CLASS_COUNT:, :-CLASS_COUNT] @ self.precision
        means = weights @ _center_means(self.own, self.blend) + self.own.means.mean(axis=0)
        if len(self.blend.labels) >= 2:
            # One more parameter, common to all dimensions: the gain of the site's signal.
            shape = self._compute_blend_shape()
            whitened = whiten(shape[groups])
            gain = np.vdot(whitened, self.scores[groups]) / (
                np.vdot(whitened, self.precision[groups, groups] @ whitened) + 1 / _GAIN_VARIANCE
            )
            means += gain * (shape[-CLASS_COUNT:] - weights[:, groups] @ shape[groups])
        return np.asarray(means)

    def compute_mean_covariance(self) -> Floats:
        """Return the posterior covariance between the class means in one whitened dimension."""
        cross, prior = np.hsplit(self.covariance[-CLASS_COUNT:], [-CLASS_COUNT])
        # The subtraction cancels large terms, and rounding can leave negative eigenvalues.
        variances, axes = np.linalg.eigh(prior - cross @ self.precision @ cross.T)
        return np.asarray(axes * np.maximum(variances, 1e-9) @ axes.T)

    def estimate_noise(self, whiten: Whitener) -> Floats:
        """Return the posterior mean of the whitened sampling noise of each group of `own`."""
        expected = self.covariance[: len(self.own.labels), :-CLASS_COUNT] @ self.scores
        return np.asarray(whiten(_center_means(self.own)) - expected)

    def find_blend_outliers(self) -> Booleans:
        """Mark the blend's classes that all other rows predict far worse than the typical one."""
        misfits = np.square(self.scores).mean(axis=1) / np.diagonal(self.precision)
        misfits = misfits[len(self.own.labels) :]
        # The second factor allows for chance when there are few dimensions.
        limit = _OUTLIER_MISFIT * (1 + 4 / self.scores.shape[1]) * max(np.median(misfits), 1.0)
        return np.asarray(misfits > limit)

    def compute_log_evidence(self) -> float:
        """Return the log density of `own` given the blend, for each dimension."""
        groups = slice(len(self.own.labels))
        precision, scores = self.precision[groups, groups], self.scores[groups]
        misfit = np.vdot(scores, np.linalg.solve(precision, scores))
        # The offset's variance is arbitrary, so its factor of the determinant is divided out.
        log_determinant = np.linalg.slogdet(precision)[1] - np.log(max(precision.sum(), 1e-300))
        return float(log_determinant - misfit / scores.shape[1]) / 2

    def _compute_blend_shape(self) -> Floats:
        """Return the expected value of every point, given the blend alone."""
        indices = slice(-CLASS_COUNT - len(self.blend.labels), -CLASS_COUNT)
        columns = self.covariance[:, indices]
        return np.asarray(columns @ np.linalg.solve(columns[indices], _center_means(self.blend)))


def fit_calibration(
    own: ClassMeans, ages: Floats, blend: ClassMeans | None, whiten: Whitener
) -> Calibration:
    """Fit the mixture weights. `ages` gives each group of `own` a time from 0 (present) to 1."""
    blend = blend or own.select(slice(0))
    own_count, observed_count = len(own.labels), len(own.labels) + len(blend.labels)
    values = whiten(_center_means(own, blend))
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
    del kernels, part
    covariance = fixed + sum(
        factor * np.einsum("i,ijk", weights[end - len(stack) : end], stack)
        for (stack, factor), end in zip(components, ends, strict=True)
    )
    precision = np.linalg.inv(covariance[observed, observed] + (1 + weights[-1]) * sampling)
    return Calibration(covariance, precision, precision @ values, own, blend)


def _maximize_likelihood(kernels: Floats, fixed: Floats, scatter: Floats) -> Floats:
    """Return the weights w for which `scatter` is likeliest under `fixed + sum(w * kernels)`."""
    weights = np.full(len(kernels), 1 / len(kernels))
    flat_kernels = kernels.reshape(len(kernels), -1)
    for exponent in _UPDATE_EXPONENTS:
        precision = np.linalg.inv(fixed + (weights @ flat_kernels).reshape(fixed.shape))
        observed = flat_kernels @ (precision @ scatter @ precision).ravel()
        expected = flat_kernels @ precision.ravel()
        weights *= (observed / np.maximum(expected, 1e-30)).clip(1e-2, 1e2) ** exponent
    return weights


def _center_means(*parts: ClassMeans) -> Floats:
    return np.concatenate([means - means.sum(axis=0) / max(len(means), 1) for *_, means in parts])
