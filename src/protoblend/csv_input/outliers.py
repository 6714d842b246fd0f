"""Finds the times of a whole file that cannot be right."""

import numpy as np
from numpy.typing import NDArray

# An outlier is this far from the other times, and at most this share of them are outliers.
_OUTLIER_GAP_SECONDS = 6 * 3600
_MAX_OUTLIER_SHARE = 0.01
# With fewer times, none stands out.
_MIN_ORDERED_COUNT, _MIN_ISOLATED_COUNT = 10, 20


def find_misplaced_times(times: NDArray[np.float64]) -> NDArray[np.bool_]:
    """Mark the times that are hours from their position in otherwise sorted `times`."""
    is_misplaced = np.zeros(len(times), bool)
    if len(times) < _MIN_ORDERED_COUNT:
        return is_misplaced
    times = times if np.sign(np.diff(times)).sum() >= 0 else -times
    previous, current, following = times[:-2], times[1:-1], times[2:]
    distances = np.maximum(previous - current, current - following)
    is_misplaced[1:-1] = (previous <= following) & (distances > _OUTLIER_GAP_SECONDS)
    # A misplaced time is far from both of its neighbours, unlike the end of a run.
    is_misplaced[1:-1] &= following - previous < _OUTLIER_GAP_SECONDS
    return is_misplaced & _is_rare(np.diff(times) < 0)


def find_isolated_times(times: NDArray[np.float64]) -> NDArray[np.bool_]:
    """Mark the few times that are hours from all but a few others, in any order."""
    order = np.argsort(times)
    groups = np.empty(len(times), np.int64)
    groups[order] = np.cumsum(np.diff(times[order], prepend=-np.inf) > _OUTLIER_GAP_SECONDS)
    is_isolated = np.bincount(groups)[groups] <= 2
    return np.asarray(is_isolated & (_is_rare(is_isolated) and len(times) >= _MIN_ISOLATED_COUNT))


def _is_rare(flags: NDArray[np.bool_]) -> bool:
    return bool(flags.sum() <= max(1, _MAX_OUTLIER_SHARE * len(flags)))
