"""`CountClassifier`: a fitted model as plain data, and the estimates that it gives."""

from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple, Self

import numpy as np
from numpy.typing import NDArray

from protoblend.site.model.adaptation import Adaptation
from protoblend.site.model.arrays import (
    Booleans,
    Floats,
    Integers,
    Rows,
    compute_softmax,
    normalize_rows,
)
from protoblend.site.model.features import FeatureScaler, replace_outliers
from protoblend.site.model.filtering import (
    INTERVAL_TAIL_SHARE,
    build_error_kernels,
    build_transitions,
    filter_likelihoods,
    summarize_posteriors,
)
from protoblend.site.model.parameters import Parameters

# A row has the last of these that applies. docs/agent.md defines them.
STATUSES = OK, UNCALIBRATED, OUT_OF_RANGE, MOVED, STUCK = (
    "ok",
    "uncalibrated",
    "out_of_range",
    "moved",
    "stuck",
)
_STATUS_DTYPE = np.array(STATUSES).dtype
# A row is scored without the adaptation if that reduces its residual to this share.
_STALE_RESIDUAL_RATIO = 0.5
# While half of this many last rows are out of range, so is every row near the highest count.
_RANGE_ROW_COUNT = 64
# The temporary arrays of a batch fit in the CPU's cache.
_BATCH_VALUE_COUNT = 1 << 15


class _Counts(NamedTuple):
    counts: Integers
    low: Integers
    high: Integers


class CountEstimates(_Counts):
    """For each row, the count and the inclusive bounds of its 80% interval.

    `status` is one of `STATUSES` for each row. It is an attribute, and no item of the tuple.
    """

    status: NDArray[np.str_]

    def __new__(
        cls, counts: Integers, low: Integers, high: Integers, status: NDArray[np.str_] | str = OK
    ) -> Self:
        estimates = super().__new__(cls, counts, low, high)
        estimates.status = np.full(len(counts), status, _STATUS_DTYPE)
        return estimates


@dataclass(frozen=True)
class CountClassifier:
    scaler: FeatureScaler
    adaptation: Adaptation
    parameters: Parameters
    # No interval exceeds it.
    max_count: int
    # Whether the site's own labels fix the scale of its counts.
    is_calibrated: bool
    # From labels and blend alone, for rows that do not resemble those of the adaptation.
    unadapted: "CountClassifier | None" = None

    def estimate_counts(self, rows: Rows) -> CountEstimates:
        """Count each row by itself."""
        likelihoods, _ = self._compute_likelihoods(rows, is_sequence=False)
        posteriors = normalize_rows(likelihoods * self.adaptation.prior)
        values = summarize_posteriors(posteriors, self._error_kernels)
        return self._create_estimates(values, values[0] > self._max_known_count)

    def filter_counts(self, rows: Rows, belief: Floats) -> tuple[CountEstimates, Floats]:
        """Count the consecutive `rows[1:]`, and return the `belief` for the next call.

        It holds which of the last rows were out of range, then the belief of `filter_likelihoods`.
        """
        likelihoods, is_beyond_labels = self._compute_likelihoods(rows, is_sequence=True)
        belief = belief if len(belief) >= _RANGE_ROW_COUNT else np.zeros(_RANGE_ROW_COUNT)
        flags, belief = belief[:_RANGE_ROW_COUNT], belief[_RANGE_ROW_COUNT:]
        posteriors, belief = filter_likelihoods(
            likelihoods[1:], belief, self.adaptation.prior, self._transitions, self.parameters
        )
        values = summarize_posteriors(posteriors, self._error_kernels)
        is_beyond = values[0] > self._max_known_count
        # Hours beyond the range stretch the adapted curve, so the labelled one is asked too.
        flags = np.concatenate([flags, is_beyond | is_beyond_labels[1:] & self.is_calibrated])
        sums = flags.cumsum()
        shares = (sums[_RANGE_ROW_COUNT:] - sums[:-_RANGE_ROW_COUNT]) / _RANGE_ROW_COUNT
        is_beyond |= (shares >= 0.5) & (values[2] >= self._max_known_count)
        estimates = self._create_estimates(values, is_beyond)
        # The signal saturates, so most rows of a fuller room look like the highest known count.
        may_be_beyond = (shares > INTERVAL_TAIL_SHARE) & (values[0] >= self._max_known_count)
        estimates.high[may_be_beyond] = self.max_count
        belief = np.concatenate([flags[-_RANGE_ROW_COUNT:], belief])
        return estimates, belief

    @property
    def _max_known_count(self) -> int:
        return len(self.adaptation.prior) - 2

    @cached_property
    def _transitions(self) -> Floats | None:
        prior, change_rate = self.adaptation.prior, self.adaptation.change_rate
        return build_transitions(prior, change_rate, self.parameters)

    @cached_property
    def _error_kernels(self) -> Floats:
        # A site that has not found its empty room may be counting it, unless it knows class 0.
        knows_empty_class = self.is_calibrated and self.adaptation.min_known_count == 0
        may_be_empty = not knows_empty_class and self.adaptation.empty_room is None
        # So may any site, in a class that is extrapolated below its labels and blend.
        is_extrapolated = np.arange(len(self.adaptation.prior)) < self.adaptation.min_known_count
        return build_error_kernels(self.adaptation.count_deviations, is_extrapolated | may_be_empty)

    @cached_property
    def _extent(self) -> float:
        return float(np.abs(self.adaptation.discriminant.means).max(initial=0))

    @cached_property
    def _residual_weights(self) -> tuple[Floats, Floats]:
        """For adapted and unadapted residuals: the features of both, in the unadapted scale."""
        own, other = self.scaler, (self.unadapted or self).scaler
        ratios = own.compute_units()[own.is_used] / other.compute_units()[own.is_used]
        return ratios, own.is_used[other.is_used].astype(np.float64)

    def _create_estimates(self, values: Integers, is_beyond: Booleans) -> CountEstimates:
        low_margin, high_margin = self.adaptation.interval_margins
        values = values + np.array([[0], [-low_margin], [high_margin]])
        counts, low, high = np.clip(values, 0, self._max_known_count)
        if self.adaptation.empty_room is None:
            # No sample, blend or empty row bounds a count below `min_known_count`.
            low[counts < self.adaptation.min_known_count] = 0
        estimates = CountEstimates(counts, low, high, OK if self.is_calibrated else UNCALIBRATED)
        estimates.high[is_beyond], estimates.status[is_beyond] = self.max_count, OUT_OF_RANGE
        return estimates

    def _compute_likelihoods(self, rows: Rows, is_sequence: bool) -> tuple[Floats, Booleans]:
        """Also mark the rows that are beyond the end of the labelled curve."""
        prior, is_beyond = self.adaptation.prior, np.zeros(len(rows), bool)
        likelihoods = np.empty((len(rows), len(prior)), order="F")
        weights, unadapted_weights = self._residual_weights
        batch_size = 1 + _BATCH_VALUE_COUNT // rows.shape[1]
        for start in range(0, len(rows), batch_size):
            # A batch begins with the last row of the one before it.
            batch, overlap = slice(start, start + batch_size), min(start, 1)
            features = rows[start - overlap : batch.stop]
            scores, sizes = self._score_rows(features, is_sequence)
            unadapted = scores
            if self.unadapted is not None:
                unadapted, unadapted_sizes = self.unadapted._score_rows(features, is_sequence)
                limits = _STALE_RESIDUAL_RATIO * (sizes @ weights)
                is_stale = unadapted_sizes @ unadapted_weights < limits
                scores[is_stale] = unadapted[is_stale]
            is_beyond[batch] = unadapted[overlap:].argmax(axis=1) == len(prior) - 1
            likelihoods[batch] = scores[overlap:]
        return likelihoods, is_beyond

    def _score_rows(self, features: Rows, is_sequence: bool) -> tuple[Floats, Floats]:
        """Return the likelihoods, and the size of each value's residual."""
        values, discriminant = self.scaler.scale_means(features), self.adaptation.discriminant
        rows = replace_outliers(values, self._extent)
        logits = discriminant.compute_logits(rows)
        if self.adaptation.local:
            local, class_weights = self.adaptation.local
            # Classes above the local range keep their odds against its highest class.
            classes = np.minimum(np.arange(logits.shape[1]), len(local.biases) - 2)
            weights = compute_softmax(logits + np.log(self.adaptation.prior)) @ class_weights
            logits += weights[:, None] * (
                local.compute_logits(rows)[:, classes] - logits[:, classes]
            )
        if empty_room := self.adaptation.empty_room:
            logits[:, 0] += empty_room.compute_evidence(rows, is_sequence, self.parameters)
        likelihoods = compute_softmax(logits)
        values -= likelihoods @ discriminant.means
        return likelihoods, np.abs(values, out=values)
