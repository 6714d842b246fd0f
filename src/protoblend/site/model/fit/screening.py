"""Drops the classes of a blend that contradict the order of counts.

A rare class may come from a single faulty peer, and the site has no sample to check it against.
"""

import numpy as np

from protoblend.site.arrays import ClassMeans, Integers, compute_squared_distances
from protoblend.site.model.fit.calibration import Whitener

# Two classes are distant if they are this many counts apart.
_DISTANT_GAP = 3
# A squared distance is clearly shorter than another below this ratio.
_SHORTER_RATIO = 0.6
# Two classes coincide within this multiple of the typical squared step between classes.
_COINCIDENCE_RATIO = 1.5
# A spike is farther from every seen class than this multiple of a low squared distance between
# distant classes, which several spikes together do not raise.
_SPIKE_RATIO = 400.0


def screen_blend(blend: ClassMeans, own_labels: Integers, whiten: Whitener) -> ClassMeans:
    """Return `blend` without unseen classes that lie far off its curve, or on another count."""
    is_seen = np.isin(blend.labels, own_labels)
    if is_seen.sum() < 2:
        return blend
    rows = whiten(blend.means - np.median(blend.means[is_seen], axis=0))
    distances = compute_squared_distances(rows, rows)
    gaps = np.abs(blend.labels[:, None] - blend.labels)
    if not (gaps >= _DISTANT_GAP).any():
        return blend
    typical_step = np.median(np.diagonal(distances, 1))
    low_distance, typical_distance = np.quantile(distances[gaps >= _DISTANT_GAP], [0.2, 0.5])
    noise_distances = rows.shape[1] / blend.counts

    seen_distances, seen_gaps = distances[:, is_seen], gaps[:, is_seen]
    is_distant = seen_gaps >= seen_gaps.min(axis=1, keepdims=True) + _DISTANT_GAP
    to_adjacent = np.where(is_distant, np.inf, seen_distances).min(axis=1)
    to_distant = np.where(is_distant, seen_distances, np.inf).min(axis=1)
    # A true curve may bend back toward a distant class, but it does not run through one.
    is_misplaced = to_distant < np.minimum(
        _SHORTER_RATIO * to_adjacent, _COINCIDENCE_RATIO * (typical_step + noise_distances)
    )
    is_ordered = typical_step < _SHORTER_RATIO * typical_distance
    is_spike = seen_distances.min(axis=1) > _SPIKE_RATIO * (low_distance + noise_distances)
    return blend.select(is_seen | ~((is_misplaced & is_ordered) | is_spike))
