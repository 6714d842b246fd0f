"""How far a blend may move the count that a site's own samples give.

The count moves from the curve without the blend toward the curve with it. Within the site's labels,
the move has a weight, which is a logistic function of the evidence. Above them, no sample checks
the scale of the peers' labels, so the move stops short by a margin: the blend's possible error.
journal/blend-trust.md has the data to which the coefficients were fitted, and the effect of each.
"""

from typing import NamedTuple

import numpy as np

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.arrays import Booleans, Floats
from protoblend.site.model.counting.curve_fit import CurveCounts, CurveFit
from protoblend.site.model.fit.labelled import BlendFit, SiteData
from protoblend.site.model.parameters import Parameters

# Count `c` spans `_CLASS_EDGES[c]` to `_CLASS_EDGES[c + 1]`.
_CLASS_EDGES = np.arange(CLASS_COUNT + 1) - 0.5
# Larger values of the unlabelled rows' log misfit ratio and mean move add no evidence.
_MAX_LOG_MISFIT_RATIO, _MAX_MEAN_MOVE = 0.3, 1.5
# The mean move of a site without unlabelled rows, in counts.
_PRIOR_MEAN_MOVE = 0.43
# This many rows without a move are added to the occupied ones, so that a few decide little.
_PRIOR_ROW_COUNT = 5


class BlendTrust(NamedTuple):
    # At each of `_CLASS_EDGES`: the sum of the weights of all lower classes.
    cumulative_weights: Floats
    # For each class.
    is_labelled: Booleans
    max_label: int
    # The site's terms of the weight's log odds within the labels, and of the margin above them.
    inner_log_odds: float
    fuller_margin: float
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
        # The signal saturates, so the site's own curve rules out a fuller room only at low counts.
        # If the peers' labels have another scale, the error grows with the move.
        margins = self.fuller_margin * np.exp(-2.12 * levels) * (1 + end - edge) ** 1.07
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
    local_curve: CurveFit,
    local: CurveCounts,
    shared: CurveCounts,
    autocorrelation: float,
) -> BlendTrust:
    """`local` and `shared` count the unlabelled rows of `data`, without and with the blend.

    `peer_support` is the blend's for each class. `local_curve` is the fit that gave `local`. See
    `SampleSummary.autocorrelation`.
    """
    parameters, max_label = data.parameters, data.max_label
    log_bayes_factor, misfit, independence = blend_fit
    sample_evidence, class_count = np.arcsinh(log_bayes_factor), len(np.unique(data.labels))
    # Gaps between the labels can hide another scale of the peers' labels.
    fuller_evidence = sample_evidence + 0.59 * class_count / (max_label + 1)
    mean_move, log_ratio = _PRIOR_MEAN_MOVE, 0.0
    if len(data.unlabelled):
        log_ratio = np.log((local.misfits.sum() + 1e-300) / (shared.misfits.sum() + 1e-300))
        log_ratio = np.clip(log_ratio, -_MAX_LOG_MISFIT_RATIO, _MAX_LOG_MISFIT_RATIO)
        # If the curves disagree through a whole day, a count between them usually beats the own.
        moves = _limit_medians(local, shared, max_label) - local.medians
        moves = moves[np.maximum(local.medians, shared.medians) > 0.5]
        mean_move = min(abs(moves.sum()) / (len(moves) + _PRIOR_ROW_COUNT), _MAX_MEAN_MOVE)
        fuller_evidence += _compute_fuller_evidence(data, local_curve, local)
        # Where the true curve bends, a fuller room lies beside the site's curve instead of beyond
        # it. With few labels, any blend fits the rows better.
        fuller_evidence += 25 * max(log_ratio, 0) * (1 - data.label_deficit)
    log_odds = 1.93 * sample_evidence - 1.19 * np.log(misfit + 0.3) + 3.6 * log_ratio
    # `blend_fit` says less if the samples are correlated, or too few to show their noise.
    repeat_deficit = 1 / (1 + len(data.labels) - class_count)
    inner_evidence = 2.7 * mean_move - 1.9 * autocorrelation - 1.94 * repeat_deficit
    # The variance of the blend's error: the part of `misfit` that sampling noise does not explain.
    error = max(misfit - 1, 0) + repeat_deficit + 0.05
    weights = independence * peer_support / (peer_support + parameters.half_weight_support)
    return BlendTrust(
        np.append(0, weights.cumsum()),
        np.isin(np.arange(CLASS_COUNT), data.labels),
        max_label,
        float(parameters.inner_log_odds + log_odds + inner_evidence),
        float(parameters.fuller_margin * error**0.76 * np.exp(-fuller_evidence)),
        data.label_deficit,
        parameters,
    )


def _compute_fuller_evidence(data: SiteData, curve: CurveFit, counts: CurveCounts) -> float:
    """Return how clearly `counts`, by the site's own `curve`, exceed `data.max_label`.

    The blend's counts are no evidence: they are also high if the peers' labels are.
    """
    top_share = counts.compute_occupied_share(counts.medians > data.max_label - 0.5)
    beyond_share = counts.compute_occupied_share(counts.beyond_probabilities)
    # Adapting moves the rows of a fuller room from beyond the curve onto its highest class.
    unadapted = (curve.unadapted or curve).estimate_counts(data.unlabelled)
    unadapted_share = unadapted.compute_occupied_share(unadapted.unadapted_counts > data.max_label)
    return 4.04 * beyond_share + top_share * (1.22 + 4.51 * unadapted_share)


def _limit_medians(local: CurveCounts, shared: CurveCounts, max_label: int) -> Floats:
    """Return the medians of `shared`, without the part of a move that lies above `max_label`."""
    return np.asarray(np.minimum(shared.medians, np.maximum(local.medians, max_label)))


def _compute_logistic(log_odds: Floats) -> Floats:
    return np.asarray((1 + np.tanh(log_odds / 2)) / 2)
