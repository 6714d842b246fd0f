"""`CurveFit`: one fitted count curve as plain data, and the counts that it gives."""

from dataclasses import dataclass
from functools import cached_property
from typing import NamedTuple

import numpy as np

from protoblend.site.arrays import (
    Booleans,
    Floats,
    Integers,
    Rows,
    compute_softmax,
    normalize_rows,
)
from protoblend.site.model.adaptation.refinement import Adaptation
from protoblend.site.model.filtering import (
    INTERVAL_TAIL_SHARE,
    MAX_MEDIAN_OFFSET,
    build_error_kernels,
    build_transitions,
    compute_medians,
    filter_likelihoods,
    find_interval_bounds,
)
from protoblend.site.model.fit.features import FeatureScaler, replace_outliers
from protoblend.site.model.parameters import Parameters

# A row is scored without the adaptation if that reduces its residual to this share.
_STALE_RESIDUAL_RATIO = 0.5
# While half of this many last rows are out of range, so is every row near the highest count.
_RANGE_ROW_COUNT = 64
# This share of all rows is added to the occupied ones, so that a few of those decide little.
_PRIOR_OCCUPIED_SHARE = 0.05
# Rows with a larger `Adaptation.drift` may be an empty room that is not found or labelled.
_MAX_KNOWN_DRIFT = 4.0
# The temporary arrays of a batch fit in the CPU's cache.
_BATCH_VALUE_COUNT = 1 << 15


class CurveCounts(NamedTuple):
    """What one curve says about each row."""

    # Not rounded: count `c` spans `c - 0.5` to `c + 0.5`.
    medians: Floats
    # The inclusive 80% interval. `high` is `max_count` where the room may be fuller than the curve.
    low: Integers
    high: Integers
    # `[row, class]`. The last class is any count above `CurveFit.max_known_count`.
    posteriors: Floats
    # Whether that class is assumed.
    is_beyond: Booleans
    # The distance from the curve, in a unit that does not depend on the fit.
    misfits: Floats
    # The likeliest count of the row by itself, before the curve was adapted.
    unadapted_counts: Integers

    @property
    def beyond_probabilities(self) -> Floats:
        return self.posteriors[:, -1]

    def compute_squared_errors(self, counts: Floats) -> Floats:
        """Return the posterior mean of the squared difference from each of `counts`."""
        errors = np.arange(self.posteriors.shape[1]) - counts[:, None]
        return np.asarray((self.posteriors * errors**2).sum(axis=1))

    def compute_occupied_share(self, weights: Floats | Booleans) -> float:
        """Return the sum of the rows' `weights`, relative to the number of occupied rows."""
        row_count = (self.medians > 0.5).sum() + _PRIOR_OCCUPIED_SHARE * len(self.medians)
        return float(weights.sum() / max(row_count, 1))


class _Scores(NamedTuple):
    likelihoods: Floats
    # See `CurveCounts`.
    misfits: Floats
    unadapted_counts: Integers


@dataclass(frozen=True)
class CurveFit:
    scaler: FeatureScaler
    adaptation: Adaptation
    parameters: Parameters
    # No interval exceeds it.
    max_count: int
    # Whether the site's own labels fix the scale of its counts.
    is_calibrated: bool
    # The standard deviation of each scaled feature within the samples of an occupied count.
    noise_scales: Floats
    # From labels and blend alone, for rows that do not resemble those of the adaptation.
    unadapted: "CurveFit | None" = None

    @property
    def max_known_count(self) -> int:
        return len(self.adaptation.prior) - 2

    def create_belief(self) -> Floats:
        """Return the belief before the first row.

        It holds which of the last rows were out of range, then the belief of `filter_likelihoods`.
        """
        return np.concatenate([np.zeros(_RANGE_ROW_COUNT), self.adaptation.prior, [1]])

    def compute_step_sizes(self, counts: Integers) -> Floats:
        """Return each count's distance to the next, in deviations of the tempered noise."""
        means, weights, _ = self.adaptation.discriminant
        squares = np.einsum("ij,ij->i", np.diff(means, axis=0), np.diff(weights, axis=0))
        return np.asarray(np.sqrt(np.abs(squares)).take(counts, mode="clip"))

    def estimate_counts(self, rows: Rows) -> CurveCounts:
        """Count each row by itself."""
        likelihoods, misfits, unadapted_counts = self._compute_scores(rows, is_sequence=False)
        posteriors = normalize_rows(likelihoods * self.adaptation.prior)
        return self._summarize_posteriors(posteriors, misfits, unadapted_counts)

    def filter_counts(self, rows: Rows, belief: Floats) -> tuple[CurveCounts, Floats]:
        """Count the consecutive `rows[1:]`, and return the `belief` for the next call."""
        likelihoods, misfits, unadapted_counts = self._compute_scores(rows, is_sequence=True)
        flags, belief = np.split(belief, [_RANGE_ROW_COUNT])
        posteriors, belief = filter_likelihoods(
            likelihoods[1:], belief, self.adaptation.prior, self._transitions, self.parameters
        )
        counts = self._summarize_posteriors(posteriors, misfits[1:], unadapted_counts[1:])
        # Hours beyond the range stretch the adapted curve, so the labelled one is asked too.
        is_beyond_labels = counts.unadapted_counts > self.max_known_count
        flags = np.concatenate([flags, counts.is_beyond | is_beyond_labels & self.is_calibrated])
        sums = flags.cumsum()
        shares = (sums[_RANGE_ROW_COUNT:] - sums[:-_RANGE_ROW_COUNT]) / _RANGE_ROW_COUNT
        counts.is_beyond[(shares >= 0.5) & (counts.high >= self.max_known_count)] = True
        # The signal saturates, so most rows of a fuller room look like the highest known count.
        may_be_beyond = (shares > INTERVAL_TAIL_SHARE) & (
            counts.medians > self.max_known_count - 0.5
        )
        counts.high[counts.is_beyond | may_be_beyond] = self.max_count
        return counts, np.concatenate([flags[-_RANGE_ROW_COUNT:], belief])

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
        return build_error_kernels(
            self.adaptation.count_deviations, is_extrapolated | may_be_empty, not self.is_calibrated
        )

    @cached_property
    def _extent(self) -> float:
        return float(np.abs(self.adaptation.discriminant.means).max(initial=0))

    @cached_property
    def _residual_weights(self) -> tuple[Floats, Floats]:
        """For adapted and unadapted residuals: the features of both, in the unadapted scale."""
        own, other = self.scaler, (self.unadapted or self).scaler
        ratios = own.compute_units()[own.is_used] / other.compute_units()[own.is_used]
        return ratios, own.is_used[other.is_used].astype(np.float64)

    @cached_property
    def _mean_unit(self) -> float:
        """The geometric mean of the changes of a feature that scale to 1."""
        units = self.scaler.compute_units()[self.scaler.is_used]
        return float(np.exp(np.log(units).sum() / max(len(units), 1)))

    def _summarize_posteriors(
        self, posteriors: Floats, misfits: Floats, unadapted_counts: Integers
    ) -> CurveCounts:
        medians, max_known_count = compute_medians(posteriors), self.max_known_count
        counts = np.rint(medians).astype(np.int64)
        low, high = find_interval_bounds(posteriors, self._error_kernels)
        low = np.minimum(np.minimum(low, counts), max_known_count)
        high = np.minimum(np.maximum(high, counts), max_known_count)
        if self.adaptation.empty_room is None:
            # No sample, blend or empty row bounds a count below `min_known_count`.
            low[counts < self.adaptation.min_known_count] = 0
            if self.adaptation.min_known_count and self.adaptation.drift > _MAX_KNOWN_DRIFT:
                low[:] = 0
        is_beyond = counts > max_known_count
        high[is_beyond] = self.max_count
        medians = np.minimum(medians, max_known_count + MAX_MEDIAN_OFFSET)
        return CurveCounts(medians, low, high, posteriors, is_beyond, misfits, unadapted_counts)

    def _compute_scores(self, rows: Rows, is_sequence: bool) -> _Scores:
        prior, unadapted_counts = self.adaptation.prior, np.empty(len(rows), np.int64)
        likelihoods = np.empty((len(rows), len(prior)), order="F")
        squares = np.empty(len(rows))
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
            unadapted_counts[batch] = unadapted[overlap:].argmax(axis=1)
            likelihoods[batch] = scores[overlap:]
            squares[batch] = np.einsum("ij,ij->i", sizes, sizes)[overlap:]
        misfits = self._mean_unit * np.sqrt(squares / max(len(weights), 1))
        return _Scores(likelihoods, misfits, unadapted_counts)

    def _score_rows(self, features: Rows, is_sequence: bool) -> tuple[Floats, Floats]:
        """Return the likelihoods, and the size of each value's residual."""
        values, discriminant = self.scaler.scale_means(features), self.adaptation.discriminant
        rows = replace_outliers(values, self._extent)
        logits = discriminant.compute_logits(rows)
        if empty_room := self.adaptation.empty_room:
            logits[:, 0] += empty_room.compute_evidence(rows, is_sequence, self.parameters)
        likelihoods = compute_softmax(logits)
        values -= likelihoods @ discriminant.means
        return likelihoods, np.abs(values, out=values)
