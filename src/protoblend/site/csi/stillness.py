"""Scores the signs of a person who keeps still, over a longer window than that of the features.

Such a person breathes, and slowly changes posture. Both are weak, and an empty room shows similar
effects, so the score only widens an interval and is no feature. See journal/csi-still-people.md.
"""

import collections
from typing import NamedTuple

import numpy as np

from protoblend.site.csi.binning import STEP_BIN_COUNT, STEP_SECONDS, Bins

HISTORY_STEP_COUNT = 48
HISTORY_SECONDS = HISTORY_STEP_COUNT * STEP_SECONDS
# Four of five empty recordings in the tuning rooms have a lower median score.
PRESENCE_THRESHOLD = 0.7
# The bins of a step in the history, and the steps of the means whose variance is the drift.
_COARSE_BIN_COUNT, _DRIFT_STEP_COUNT = 10, 4
# The lower edges in Hz: of breathing, and then of bands that hold only noise.
_BAND_EDGES, _BAND_WIDTH = (0.19, 0.45, 0.6, 0.75), 0.15
_MAX_STREAM_COUNT = 3
_MIN_FILLED_SHARE = 0.7


def coarsen_bins(bins: Bins) -> Bins:
    """Return one step's bins at the resolution of the history."""
    shape = (len(bins.shapes), _COARSE_BIN_COUNT, STEP_BIN_COUNT // _COARSE_BIN_COUNT, -1)
    # `join_bins` divides each sum by its own mean.
    sums = bins.shapes.reshape(shape).sum(axis=2)
    return Bins(sums, np.zeros(sums.shape[:2], np.float32), bins.is_used)


def compute_still_score(history: Bins) -> float | None:
    """Return the drift times the prominence of breathing, or None if the history is too sparse."""
    scores = []
    stride = -(-len(history.shapes) // _MAX_STREAM_COUNT)
    for shapes, offsets, is_used in list(zip(*history, strict=True))[::stride]:
        is_filled = ~np.isnan(offsets)
        if is_filled.mean() < _MIN_FILLED_SHARE:
            continue
        # An empty bin repeats the one before it.
        indices = np.maximum.accumulate(np.where(is_filled, np.arange(len(shapes)), 0))
        shapes = shapes[indices][:, is_used].astype(np.float64)
        # A receiver's noise is correlated between subcarriers. Whitening removes that.
        steps = np.diff(shapes, axis=0)
        noise = steps.T @ steps / len(steps)
        noise += (0.01 * noise.diagonal().mean() + 1e-12) * np.eye(len(noise))
        shapes = shapes @ np.linalg.inv(np.linalg.cholesky(noise)).T
        means = shapes.reshape(HISTORY_STEP_COUNT, _COARSE_BIN_COUNT, -1).mean(axis=1)
        drift = means.reshape(-1, _DRIFT_STEP_COUNT, len(noise)).mean(axis=1).var(axis=0, ddof=1)
        semivariance = np.square(np.diff(means, axis=0)).mean() / 2
        spectrum = np.fft.rfft(shapes * np.hanning(len(shapes))[:, None], axis=0)
        starts = np.ceil(np.multiply(_BAND_EDGES, HISTORY_SECONDS)).astype(int)
        bands = spectrum[starts[:, None] + np.arange(round(_BAND_WIDTH * HISTORY_SECONDS))]
        bands = np.concatenate([bands.real, bands.imag], axis=1)
        # One person changes all subcarriers together, which gives one large eigenvalue.
        breathing, *others = np.linalg.eigvalsh(bands @ bands.mT)[:, -1]
        scores.append(drift.mean() * breathing / (semivariance * np.mean(others) + 1e-12))
    return float(np.mean(scores)) if scores else None


class Assessment(NamedTuple):
    """What a count of 0 means."""

    status: str
    # The interval must reach this count.
    max_count: int


class StillnessTracker:
    """Holds the last count of moving people for as long as they may be keeping still."""

    def __init__(self) -> None:
        self._recent_counts = collections.deque[int](maxlen=HISTORY_STEP_COUNT)
        self._motionless_row_count = 0

    def assess_count(self, count: int, still_score: float | None) -> Assessment | None:
        """Call this for each row in order. Returns None unless `count` is 0."""
        if count:
            self._recent_counts.append(count)
            self._motionless_row_count = 0
            return None
        self._motionless_row_count += 1
        # Motion within the history hides the signs of a still person.
        is_quiet = self._motionless_row_count > HISTORY_STEP_COUNT
        if is_quiet and still_score is not None and still_score < PRESENCE_THRESHOLD:
            self._recent_counts.clear()
            # The score misses a quarter of the still people.
            return Assessment("no_motion", 1)
        return Assessment("maybe_still", max(self._recent_counts, default=1))
