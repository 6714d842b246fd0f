"""Counters that use neither the site model nor a cluster."""

from collections import defaultdict
from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from protoblend.evaluation.sources import SiteData, SiteInfo
from protoblend.protocol.blends import Blend
from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.encoder import FeatureEncoder

# Candidates for the ridge penalty, as multiples of the feature count.
_RIDGE_PENALTIES = np.geomspace(1e-2, 1e2, 9)
# A feature whose deviation is below this share of its mean varies by float32 rounding only.
_MIN_RELATIVE_DEVIATION = 1e-6


def fit_constants(sites: Sequence[SiteInfo], class_counts: NDArray[np.int64]) -> list[int]:
    """Return, for each site, the median training label of all sites of its room type.

    A room type without labels gets the fleet's median.
    """
    totals: dict[str | None, NDArray[np.int64]] = defaultdict(lambda: np.zeros(CLASS_COUNT, int))
    for site, counts in zip(sites, class_counts, strict=True):
        totals[site.room_type] += counts
    medians = {}
    for room_type, counts in totals.items():
        cumulative = (counts if counts.any() else class_counts.sum(axis=0)).cumsum()
        medians[room_type] = int(np.searchsorted(cumulative, cumulative[-1] / 2))
    return [medians[site.room_type] for site in sites]


def predict_ridge(site: SiteData) -> NDArray[np.int64]:
    """Ridge regression on the site's standardized samples, of which it needs at least one.

    The penalty minimizes the leave-one-out error. Counts stay within the range of the labels.
    """
    rows, labels = site.train_features.astype(np.float64), site.train_labels
    mean, deviation = rows.mean(axis=0), rows.std(axis=0)
    deviation[deviation <= _MIN_RELATIVE_DEVIATION * np.abs(mean)] = np.inf
    left, singular_values, right = np.linalg.svd((rows - mean) / deviation, full_matrices=False)
    targets = labels - labels.mean()
    projections = left.T @ targets
    denominators = singular_values[:, None] ** 2 + _RIDGE_PENALTIES * rows.shape[1]
    shrinkage = singular_values[:, None] ** 2 / denominators
    residuals = targets[:, None] - left @ (shrinkage * projections[:, None])
    leverages = left**2 @ shrinkage + 1 / len(rows)
    best = np.square(residuals / np.maximum(1 - leverages, 1e-12)).sum(axis=0).argmin()
    weights = (singular_values * projections / denominators[:, best]) @ right / deviation
    estimates = (site.test_features - mean) @ weights + labels.mean()
    return np.asarray(np.rint(estimates.clip(labels.min(), labels.max())), np.int64)


def predict_nearest_mean(
    site: SiteData, encoder: FeatureEncoder, blend: Blend | None
) -> NDArray[np.int64]:
    """Use the blend's prototypes as they are, and the site's own means for the other classes."""
    prototypes = np.zeros((CLASS_COUNT, encoder.dimension))
    embeddings = encoder.encode(site.train_features)
    classes = set(site.train_labels.tolist())
    for label in classes:
        prototypes[label] = embeddings[site.train_labels == label].mean(axis=0)
    if blend is not None and blend.classes:
        prototypes[list(blend.classes)] = blend.get_prototypes()
        classes.update(blend.classes)
    # With no class at all, the prediction is 0, as it is for the site model.
    labels = np.array(sorted(classes) or [0])
    # Centring avoids cancellation when the features have a large common offset.
    centre = np.median(prototypes[labels], axis=0)
    prototypes = prototypes[labels] - centre
    products = (encoder.encode(site.test_features) - centre) @ prototypes.T
    return np.asarray(labels[(np.square(prototypes).sum(axis=1) - 2 * products).argmin(axis=1)])
