"""`CountClassifier`: a fitted linear discriminant, as plain data."""

from typing import NamedTuple

import numpy as np

from protoblend.site.model.arrays import (
    Floats,
    Integers,
    Rows,
    compute_softmax,
)
from protoblend.site.model.empty_room import (
    EmptyRoom,
    compute_empty_evidence,
)
from protoblend.site.model.features import FeatureScaler, replace_outliers

# The posterior median minimizes the expected absolute error. The others bound the 80% interval,
# with a margin for a shift of all counts, which the posterior does not include.
_QUANTILES = np.array([0.5, 0.08, 0.92])
# A row is scored without the adaptation if that reduces its log misfit by this much.
_UNADAPTED_MARGIN = 0.9
# The temporary arrays of a batch fit in the CPU's cache.
_BATCH_VALUE_COUNT = 1 << 15


class Discriminant(NamedTuple):
    """Class means, and the `[class]` logits `row @ weights.T + biases`."""

    means: Floats
    weights: Floats
    biases: Floats

    def compute_logits(self, rows: Floats, empty_evidence: Floats) -> Floats:
        """Return `[row, class]` logits in column-major order, which speeds up sums over classes."""
        logits = self.weights @ rows.T
        logits += self.biases[:, None]
        logits[0] += empty_evidence
        return logits.T


class CountClassifier(NamedTuple):
    """Predicts the counts from 0 to `len(discriminant.means) - 1`."""

    scaler: FeatureScaler
    discriminant: Discriminant
    empty_room: EmptyRoom | None = None
    # From labels and blend alone, for rows that do not resemble those of the adaptation.
    unadapted: "CountClassifier | None" = None
    # Fitted without the blend, and the `[class]` weights of its logits. They limit a blend's harm.
    local: "tuple[CountClassifier, Floats] | None" = None

    def estimate_counts(self, rows: Rows) -> Integers:
        """Return the `[3, row]` counts, lower bounds and upper bounds."""
        estimates = np.empty((len(_QUANTILES), len(rows)), np.int64)
        batch_size = 1 + _BATCH_VALUE_COUNT // rows.shape[1]
        for start in range(0, len(rows), batch_size):
            batch = slice(start, start + batch_size)
            estimates[:, batch], misfits = self._score_rows(rows[batch])
            if self.unadapted is not None:
                unadapted, unadapted_misfits = self.unadapted._score_rows(rows[batch])
                is_stale = unadapted_misfits < misfits - _UNADAPTED_MARGIN
                estimates[:, batch][:, is_stale] = unadapted[:, is_stale]
        return estimates

    def _score_rows(self, features: Rows) -> tuple[Integers, Floats]:
        """Return the estimates, and each row's misfit."""
        values = self.scaler.scale_means(features)
        logits = self._compute_logits(values)
        probabilities = compute_softmax(logits)
        expected = probabilities @ self.discriminant.means
        if self.local is not None:
            local, class_weights = self.local
            local_logits = local._compute_logits(local.scaler.scale_means(features))
            # Classes above the local range keep their odds against its highest class.
            classes = np.minimum(np.arange(logits.shape[1]), local_logits.shape[1] - 1)
            weights = (probabilities @ class_weights)[:, None]
            logits += weights * (local_logits[:, classes] - logits[:, classes])
            probabilities = compute_softmax(logits)
        estimates = (probabilities.cumsum(axis=1) < _QUANTILES[:, None, None]).sum(axis=2)
        return estimates, self.scaler.measure_misfits(features, values - expected)

    def _compute_logits(self, values: Floats) -> Floats:
        rows = replace_outliers(values)
        return self.discriminant.compute_logits(rows, compute_empty_evidence(self.empty_room, rows))
