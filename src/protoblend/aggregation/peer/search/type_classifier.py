"""Predicts a site's room type from its unlabelled mean, with its tag as the prior."""

import math

import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation.arithmetic import Floats, Integers, compute_lower_median, sum_columns
from protoblend.aggregation.matrices import invert_positive_definite, multiply_exactly
from protoblend.aggregation.native.jit import compile_kernel

Flags = NDArray[np.bool_]

NO_TYPE = -1
# A feature is a magnitude if at most this share of its values is negative or 0.
_MAX_NEGATIVE_SHARE = 0.05
# In units of each feature's median absolute deviation.
_MAX_DEVIATION = 6.0
# The ridge, as shares of a feature's variance for each sampled site and for each feature.
_RIDGE_PER_SITE = 0.003
_RIDGE_PER_FEATURE = 0.1
# The log odds of a site's own tag against each other type.
_TAG_LOG_ODDS = 2.5
_RELABELLING_COUNT = 6
# The classifier must predict held-out tags better than the most common tag does, by this many
# standard errors.
_MIN_STANDARD_SCORE = 4.0
# A mean is typical of a type up to these multiples of its members' squared score residual and of
# their leverage. The leverage uses this share of the ridge. See journal/room-types.md.
_MAX_RESIDUAL_RATIO = 7.0
_MAX_LEVERAGE_RATIO = 2.0
_LEVERAGE_RIDGE_SHARE = 0.1


class TypeClassifier:
    """Ridge regression on one-hot types, calibrated by its leave-one-out predictions.

    `is_tagged` is `[site, type]`. A sampled site whose tag is improbable is relabelled.
    """

    def __init__(self, means: Floats, is_tagged: Flags) -> None:
        site_count, dimension = means.shape
        self._is_magnitude = (
            np.count_nonzero(means <= 0, axis=0) <= _MAX_NEGATIVE_SHARE * site_count
        )
        values = np.empty((site_count, dimension + 1))
        _scale_means(
            means, self._is_magnitude, np.zeros(dimension), np.ones(dimension), np.inf, values
        )
        values = values[:, :-1]
        self._center = compute_lower_median(values, default=0.0)
        deviations = compute_lower_median(np.abs(values - self._center), default=0.0)
        self._deviations = np.where(deviations > 0, deviations, np.inf)
        features = self.standardize_means(means)
        gram = multiply_exactly(features, features.T)
        variance = math.fsum(gram.diagonal()) / features.size
        ridge = variance * (_RIDGE_PER_SITE * site_count + _RIDGE_PER_FEATURE * dimension)
        inverse = invert_positive_definite(gram + ridge * np.eye(site_count))
        tags = labels = is_tagged.argmax(axis=1)
        for iteration in range(_RELABELLING_COUNT):
            targets = np.eye(is_tagged.shape[1])[labels]
            coefficients = multiply_exactly(inverse, targets)
            scores = targets - coefficients / inverse.diagonal()[:, None]
            sizes = np.maximum(targets.sum(axis=0), 1)
            self._type_scores = multiply_exactly(targets.T, scores) / sizes[:, None]
            squares = np.square(scores - self._type_scores[labels])
            self._variance = math.fsum(squares.ravel()) / max(squares.size - site_count, 1)
            if iteration == 0:
                # Before any relabelling, which would confirm itself.
                predictions = self._choose_types(scores, np.zeros_like(is_tagged))
                self.is_significant = _exceeds_chance(predictions == tags, sizes.max())
                labels = predictions if self.is_significant else labels
            else:
                labels = self._choose_types(scores, is_tagged)
        self.held_out_labels = labels
        self._weights = multiply_exactly(features.T, coefficients)
        self._features, self._ridge = features, ridge
        self._confirmed_labels = np.where(labels == tags, labels, NO_TYPE)

    def predict(self, means: Floats, is_tagged: Flags) -> tuple[Integers, Floats]:
        """Return each site's type, or -1 if its mean is unlike those of the sample, and its misfit.

        That is the squared distance of its scores from the nearest type's, over the sample's mean.
        """
        features = self.standardize_means(means)
        scores = multiply_exactly(features, self._weights)
        clipped_counts = np.count_nonzero(np.abs(features[:, :-1]) == _MAX_DEVIATION, axis=1)
        labels = self._choose_types(scores, is_tagged)
        labels[2 * clipped_counts > means.shape[1]] = NO_TYPE
        squares = self._compute_costs(scores, np.zeros_like(is_tagged)).min(axis=1)
        return labels, squares / max((scores.shape[1] - 1) * self._variance, 1e-30)

    def find_typical(self, means: Floats, label: int) -> Flags:
        """Mark the `means` that resemble the sites of type `label` as those resemble each other."""
        members = self._features[self._confirmed_labels == label]
        if not len(members):
            return np.zeros(len(means), np.bool_)
        features, ridge = self.standardize_means(means), _LEVERAGE_RIDGE_SHARE * self._ridge
        residuals = multiply_exactly(features, self._weights) - self._type_scores[label]
        max_residual = _MAX_RESIDUAL_RATIO * (residuals.shape[1] - 1) * self._variance
        gram = multiply_exactly(members, members.T)
        inverse = invert_positive_definite(gram + ridge * np.eye(len(members)))
        explained = multiply_exactly(features, members.T)
        explained *= multiply_exactly(features, multiply_exactly(members.T, inverse))
        leverages = sum_columns(np.square(features)) + ridge - sum_columns(explained)
        # The diagonal gives each member's leverage with that member left out.
        max_leverage = _MAX_LEVERAGE_RATIO / compute_lower_median(inverse.diagonal(), default=1.0)
        # The score of a single type is constant, and tells nothing.
        is_near = (sum_columns(np.square(residuals)) <= max_residual) | (residuals.shape[1] == 1)
        return np.asarray(is_near & (leverages <= max_leverage))

    def standardize_means(self, means: Floats) -> Floats:
        """The last column is constant, so it is both the intercept and the largest magnitude."""
        features = np.empty((len(means), means.shape[1] + 1))
        _scale_means(
            means, self._is_magnitude, self._center, self._deviations, _MAX_DEVIATION, features
        )
        return features

    def _choose_types(self, scores: Floats, is_tagged: Flags) -> Integers:
        """Return the most probable types, if scores are normal around those of their type."""
        labels: Integers = self._compute_costs(scores, is_tagged).argmin(axis=1)
        return labels

    def _compute_costs(self, scores: Floats, is_tagged: Flags) -> Floats:
        costs: Floats = np.where(is_tagged, -2 * self._variance * _TAG_LOG_ODDS, 0.0)
        for column, type_scores in zip(scores.T, self._type_scores.T, strict=True):
            costs += np.square(column[:, None] - type_scores)
        return costs


@compile_kernel
def _scale_means(
    means: Floats,
    is_magnitude: Flags,
    center: Floats,
    deviations: Floats,
    limit: float,
    features: Floats,
) -> None:
    """Write the standard scores of `means`, clipped at `limit`, and `limit` in a last column.

    A magnitude is replaced by its 8th root, which like a logarithm turns a gain into an offset.
    """
    has_magnitudes = is_magnitude.any()
    for site in range(len(means)):
        mean, row = means[site], features[site]
        for index in range(len(mean)):
            value = mean[index]
            if has_magnitudes and is_magnitude[index]:
                value = math.sqrt(math.sqrt(math.sqrt(abs(value))))
            row[index] = min(max((value - center[index]) / deviations[index], -limit), limit)
        row[-1] = limit


def _exceeds_chance(is_correct: Flags, majority_count: float) -> bool:
    standard_error = math.sqrt(majority_count * (1 - majority_count / len(is_correct)))
    return bool(is_correct.sum() - majority_count > _MIN_STANDARD_SCORE * standard_error)
