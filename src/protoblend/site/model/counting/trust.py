"""How far a blend may move the count that a site's own samples give.

The count moves from the curve without the blend toward the curve with it. The parts of the move
within and above the site's labels each have a weight, which is a logistic function of the evidence.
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
# In counts: a move above the labels is shortened by this, times the complement of its weight.
_FULLER_THRESHOLD = 0.4
# A row that matches a higher class of the blend counts as this many beyond the site's curve.
_MATCHED_ROW_WEIGHT = 5.0
# This many rows without a move are added to the occupied ones, so that a few decide little.
_PRIOR_ROW_COUNT = 5


class BlendTrust(NamedTuple):
    # At each of `_CLASS_EDGES`: the sum of the weights of all lower classes.
    cumulative_weights: Floats
    # For each class.
    is_labelled: Booleans
    max_label: int
    # The site's terms of the log odds of the weights, up to `max_label` and above it.
    inner_log_odds: float
    fuller_log_odds: float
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
        fuller_weights = _compute_logistic(self.fuller_log_odds + 3.1 * levels)
        fuller_moves = fuller_weights * (end - edge) - (1 - fuller_weights) * _FULLER_THRESHOLD
        medians = local.medians + inner_weights * (edge - start) + np.maximum(fuller_moves, 0)
        # A row that lies at a class of the blend, and far from the site's own curve, is that class.
        classes = np.rint(shared.medians).astype(np.int64)
        # Either curve fits by chance if it has few samples.
        deficits = self.label_deficit + 1 - np.diff(self.cumulative_weights)[classes]
        matches = _compute_matches(local, shared, deficits, self.parameters)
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
    log_odds = 1.93 * np.arcsinh(log_bayes_factor) - 1.19 * np.log(misfit + 0.3)
    mean_move, fuller_evidence = _PRIOR_MEAN_MOVE, 0.0
    if len(data.unlabelled):
        log_ratio = np.log((local.misfits.sum() + 1e-300) / (shared.misfits.sum() + 1e-300))
        log_odds += 3.6 * np.clip(log_ratio, -_MAX_LOG_MISFIT_RATIO, _MAX_LOG_MISFIT_RATIO)
        # If the curves disagree through a whole day, a count between them usually beats the own.
        moves = _limit_medians(local, shared, max_label) - local.medians
        moves = moves[np.maximum(local.medians, shared.medians) > 0.5]
        mean_move = min(abs(moves.sum()) / (len(moves) + _PRIOR_ROW_COUNT), _MAX_MEAN_MOVE)
        # Peers may have a larger room, so both curves must put rows above the labels. Adapting
        # moves such rows onto the site's highest class. Rows at that class are no evidence.
        unadapted = (local_curve.unadapted or local_curve).estimate_counts(data.unlabelled)
        is_above = shared.medians > max_label + 0.5
        # Where the true curve bends, such rows lie beside the site's curve instead of beyond it.
        is_matched = _compute_matches(local, shared, data.label_deficit, parameters) == 1
        own_share = unadapted.compute_occupied_share(
            np.where(
                is_matched & is_above, _MATCHED_ROW_WEIGHT, unadapted.unadapted_counts > max_label
            )
        )
        shared_share = shared.compute_occupied_share(is_above)
        fuller_evidence = 5.2 * own_share + 3.45 * shared_share
    # The more counts a site has labelled, the likelier its highest label is the room's limit.
    class_count = len(np.unique(data.labels))
    # That matters only if the blend may overcount, which one that predicts the samples does not.
    fuller_evidence += max(log_odds, 0) - 2.33 * np.log(class_count)
    # `blend_fit` says less if the samples are correlated, or too few to show their noise.
    repeat_count = len(data.labels) - class_count
    inner_evidence = 2.7 * mean_move - 1.9 * autocorrelation - 1.94 / (1 + repeat_count)
    weights = independence * peer_support / (peer_support + parameters.half_weight_support)
    return BlendTrust(
        np.append(0, weights.cumsum()),
        np.isin(np.arange(CLASS_COUNT), data.labels),
        max_label,
        float(parameters.inner_log_odds + log_odds + inner_evidence),
        float(parameters.fuller_log_odds + 0.86 * log_odds + fuller_evidence),
        data.label_deficit,
        parameters,
    )


def _limit_medians(local: CurveCounts, shared: CurveCounts, max_label: int) -> Floats:
    """Return the medians of `shared`, without the part of a move that lies above `max_label`."""
    return np.asarray(np.minimum(shared.medians, np.maximum(local.medians, max_label)))


def _compute_logistic(log_odds: Floats) -> Floats:
    return np.asarray((1 + np.tanh(log_odds / 2)) / 2)


def _compute_matches(
    local: CurveCounts, shared: CurveCounts, deficits: Floats | float, parameters: Parameters
) -> Floats:
    """Return, from 0 to 1, how clearly each row is nearer to the curve with the blend."""
    ratios = local.misfits / (shared.misfits + 1e-300)
    ratios -= parameters.chance_misfit_ratio * deficits
    limits = parameters.min_misfit_ratio, parameters.max_misfit_ratio
    return np.asarray(np.interp(ratios, limits, (0, 1)))
