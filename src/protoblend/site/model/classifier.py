"""`CountClassifier`: a fitted linear discriminant, as plain data."""

from typing import NamedTuple

import numpy as np

from protoblend.site.model.arrays import (
    Floats,
    Integers,
    Rows,
    compute_softmax,
    compute_squared_distances,
)
from protoblend.site.model.empty_room import (
    EmptyRoom,
    compute_empty_evidence,
)
from protoblend.site.model.features import FeatureScaler

# The posterior median minimizes the expected absolute error. The others bound the 80% interval.
_QUANTILES = np.array([0.5, 0.1, 0.9])
# A row is scored without the adaptation if that brings it this much nearer to a class mean.
_STALE_DISTANCE_RATIO = 0.5
# Bounds temporary memory.
_BATCH_SIZE = 1024


class Discriminant(NamedTuple):
    """Class means, and the `[class]` logits `row @ weights.T + biases`."""

    means: Floats
    weights: Floats
    biases: Floats


class CountClassifier(NamedTuple):
    """Predicts the counts from 0 to `len(adapted.means) - 1`."""

    scaler: FeatureScaler
    adapted: Discriminant
    # From labels and blend alone, for rows that do not resemble those of the adaptation.
    unadapted: Discriminant
    empty_room: EmptyRoom | None = None

    def estimate_counts(self, rows: Rows) -> Integers:
        """Return the `[3, row]` counts, lower bounds and upper bounds."""
        estimates = np.empty((len(_QUANTILES), len(rows)), np.int64)
        for start in range(0, len(rows), _BATCH_SIZE):
            batch = slice(start, start + _BATCH_SIZE)
            cumulative = self._compute_probabilities(rows[batch]).cumsum(axis=1)
            estimates[:, batch] = (cumulative < _QUANTILES[:, None, None]).sum(axis=2)
        return estimates

    def _compute_probabilities(self, features: Rows) -> Floats:
        rows = self.scaler.scale_rows(features)
        logits = rows @ self.adapted.weights.T + self.adapted.biases
        logits[:, 0] += compute_empty_evidence(self.empty_room, rows)
        adapted, unadapted = (
            compute_squared_distances(rows, discriminant.means).min(axis=1)
            for discriminant in (self.adapted, self.unadapted)
        )
        is_stale = unadapted < _STALE_DISTANCE_RATIO * adapted
        logits[is_stale] = rows[is_stale] @ self.unadapted.weights.T + self.unadapted.biases
        return compute_softmax(logits)
