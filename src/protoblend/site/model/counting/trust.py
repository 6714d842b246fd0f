"""How far a blend may move the count that a site's own samples give.

The count moves from the curve without the blend toward the curve with it. Within the site's labels,
the move has a weight, which is a logistic function of the evidence. Above them, no sample checks
the scale of the peers' labels, so the move stops short by a margin: the blend's possible error.
The samples judge the blend, but only the unlabelled rows can show drift or a fuller room.
journal/blend-trust.md has the data to which the coefficients were fitted, and the effect of each.
"""

from typing import NamedTuple

import numpy as np

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.arrays import Booleans, Floats, Rows
from protoblend.site.model.counting.curve_fit import CurveCounts, CurveFit
from protoblend.site.model.fit.labelled import BlendFit, SiteData
from protoblend.site.model.parameters import Parameters

# Count `c` spans `_CLASS_EDGES[c]` to `_CLASS_EDGES[c + 1]`.
_CLASS_EDGES = np.arange(CLASS_COUNT + 1) - 0.5
# Larger values of the unlabelled rows' log misfit ratio and mean move add no evidence.
_MAX_LOG_MISFIT_RATIO, _MAX_MEAN_MOVE = 0.3, 1.5
# The mean move of a site without unlabelled rows, in counts.
_PRIOR_MEAN_MOVE = 0.43
# This many rows are added to the occupied ones, so that a few decide little. They have no move, and
# the adaptation shifts them by this many counts.
_PRIOR_ROW_COUNT, _PRIOR_SHIFT = 5, 0.5


class SampledCounts(NamedTuple):
    """One curve's counts of the unlabelled rows, after and before its adaptation to them."""

    adapted: CurveCounts
    unadapted: CurveCounts

    @classmethod
    def from_curve(cls, curve: CurveFit, rows: Rows) -> "SampledCounts":
        counts = curve.estimate_counts(rows)
        return cls(counts, curve.unadapted.estimate_counts(rows) if curve.unadapted else counts)


class BlendTrust(NamedTuple):
    # At each of `_CLASS_EDGES`: the sum of the weights of all lower classes.
    cumulative_weights: Floats
    # For each class.
    is_labelled: Booleans
    max_label: int
    # The site's terms of the weight's log odds within the labels, and of the margin above them.
    inner_log_odds: float
    fuller_margin: float
    # The share of the unlabelled rows beyond the site's own curve; None without such rows.
    beyond_share: float | None
    # See `Parameters.half_deficit_sample_count`.
    label_deficit: float
    parameters: Parameters

    def move_medians(self, local: CurveCounts, shared: CurveCounts) -> Floats:
        """Return medians between those of `local` and `shared`."""
        inner_medians = _limit_medians(local, shared, self.max_label)
        start, edge, end = (
            np.interp(medians, _CLASS_EDGES, self.cumulative_weights)
            for medians in (local.medians, inner_medians, shared.medians)
        )
        # A small move is as likely the peers' error as the site's. Errors grow with the count.
        levels = np.log1p(np.maximum(local.medians, 0))
        sizes = np.log(np.abs(inner_medians - local.medians) + 0.3)
        inner_weights = _compute_logistic(self.inner_log_odds + 1.4 * sizes - 0.74 * levels)
        shares = local.beyond_probabilities if self.beyond_share is None else self.beyond_share
        # The signal saturates, so the site's own curve rules out a fuller room only at low counts.
        # If the peers' labels have another scale, the error grows with the move.
        margins = self.fuller_margin * np.exp(-5.8 * shares - 1.7 * levels)
        margins *= (1 + end - edge) ** 2.1
        fuller_moves = np.maximum(end - edge - margins, 0)
        medians = local.medians + inner_weights * (edge - start) + fuller_moves
        # A row that lies at a class of the blend, and far from the site's own curve, is that class.
        classes = np.rint(shared.medians).astype(np.int64)
        # Either curve fits by chance if it has few samples.
        deficits = self.label_deficit + 1 - np.diff(self.cumulative_weights)[classes]
        ratios = local.misfits / (shared.misfits + 1e-300)
        ratios -= self.parameters.chance_misfit_ratio * deficits
        limits = self.parameters.min_misfit_ratio, self.parameters.max_misfit_ratio
        matches = np.interp(ratios, limits, (0, 1))
        matches *= ~self.is_labelled[classes]
        return np.asarray(medians + matches * (shared.medians - medians))


def estimate_trust(
    data: SiteData,
    blend_fit: BlendFit,
    peer_support: Floats,
    local: SampledCounts,
    shared: SampledCounts,
    autocorrelation: float,
) -> BlendTrust:
    """`local` and `shared` count the unlabelled rows of `data`, without and with the blend.

    `peer_support` is the blend's for each class. See `SampleSummary.autocorrelation`.
    """
    parameters, counts, beyond_share = data.parameters, local.adapted, None
    log_bayes_factor, misfit, independence = blend_fit
    is_occupied = np.maximum(counts.medians, shared.adapted.medians) > 0.5
    mean_move, row_count = _PRIOR_MEAN_MOVE, is_occupied.sum() + _PRIOR_ROW_COUNT
    if len(data.unlabelled):
        # If the curves disagree through a whole day, a count between them usually beats the own.
        moves = _limit_medians(counts, shared.adapted, data.max_label) - counts.medians
        mean_move = min(abs(moves[is_occupied].sum()) / row_count, _MAX_MEAN_MOVE)
        beyond_share = counts.compute_occupied_share(counts.beyond_probabilities)
    log_odds = 1.93 * np.arcsinh(log_bayes_factor) - 1.19 * np.log(misfit + 0.3)
    log_odds += 3.6 * _compute_log_misfit_ratio(counts, shared.adapted) + 2.7 * mean_move
    # `blend_fit` says less if the samples are correlated, or too few to show their noise.
    repeat_deficit = 1 / (1 + len(data.labels) - len(np.unique(data.labels)))
    log_odds -= 1.9 * autocorrelation + 1.94 * repeat_deficit
    # The variance of the blend's error: the part of `misfit` that sampling noise does not explain.
    error = max(misfit - 1, 0) + repeat_deficit + 0.05
    # A count that the adaptation has moved far rests on a guess of the drift.
    shifts = np.abs(shared.adapted.medians - shared.unadapted.medians)[is_occupied]
    mean_shift = (shifts.sum() + _PRIOR_ROW_COUNT * _PRIOR_SHIFT) / row_count
    margin = error**0.33 * (mean_shift + 0.6) ** 3
    margin *= np.exp(-_compute_fuller_evidence(data, local, shared))
    weights = independence * peer_support / (peer_support + parameters.half_weight_support)
    return BlendTrust(
        np.append(0, weights.cumsum()),
        np.isin(np.arange(CLASS_COUNT), data.labels),
        data.max_label,
        float(parameters.inner_log_odds + log_odds),
        float(parameters.fuller_margin * margin),
        beyond_share,
        data.label_deficit,
        parameters,
    )


def _compute_fuller_evidence(data: SiteData, local: SampledCounts, shared: SampledCounts) -> float:
    """Return how clearly the unlabelled rows show a count above `data.max_label`.

    The blend's counts are no evidence: they are also high if the peers' labels are. Nor is its fit
    to the samples, which is the same whether the room gets fuller or not.
    """
    adapted, unadapted = local
    top_share = adapted.compute_occupied_share(adapted.medians > data.max_label - 0.5)
    # Adapting moves the rows of a fuller room from beyond the curve onto its highest class.
    unadapted_share = unadapted.compute_occupied_share(unadapted.unadapted_counts > data.max_label)
    # Where the true curve bends, a fuller room lies beside the site's curve instead of beyond it.
    # Adapting hides that too. With few labels, any blend fits the rows better.
    log_ratio = _compute_log_misfit_ratio(unadapted, shared.unadapted) * (1 - data.label_deficit)
    return float(6.5 * top_share * np.sqrt(unadapted_share) + 16 * log_ratio)


def _compute_log_misfit_ratio(local: CurveCounts, shared: CurveCounts) -> float:
    """Return a positive value if the rows are nearer to the curve with the blend."""
    log_ratio = np.log((local.misfits.sum() + 1e-300) / (shared.misfits.sum() + 1e-300))
    return float(np.clip(log_ratio, -_MAX_LOG_MISFIT_RATIO, _MAX_LOG_MISFIT_RATIO))


def _limit_medians(local: CurveCounts, shared: CurveCounts, max_label: int) -> Floats:
    """Return the medians of `shared`, without the part of a move that lies above `max_label`."""
    return np.asarray(np.minimum(shared.medians, np.maximum(local.medians, max_label)))


def _compute_logistic(log_odds: Floats) -> Floats:
    return np.asarray((1 + np.tanh(log_odds / 2)) / 2)
