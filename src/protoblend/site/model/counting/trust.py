"""How far a blend may move the count that a site's own samples give.

The count moves from the curve without the blend toward the curve with it, one class at a time.
Each class passes on the share of its step that the evidence supports. Where the signal
drifts, a small move is dropped, because it is as likely the peers' error as the site's.
journal/blend-trust.md has the effect of each term.
"""

from typing import NamedTuple

import numpy as np

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.arrays import Booleans, Floats
from protoblend.site.model.counting.curve_fit import CurveCounts
from protoblend.site.model.fit.labelled import SiteData
from protoblend.site.model.parameters import Parameters

# Count `c` spans `_CLASS_EDGES[c]` to `_CLASS_EDGES[c + 1]`.
_CLASS_EDGES = np.arange(CLASS_COUNT + 1) - 0.5
_MAX_MISFIT_RATIO = 1.35
_MIN_DRIFT = 0.1


class BlendTrust(NamedTuple):
    # At each of `_CLASS_EDGES`: the sum of the weights of all lower classes.
    cumulative_weights: Floats
    # For each class.
    is_labelled: Booleans
    max_label: int
    # How much of the unlabelled rows lies at or beyond `max_label`; None without such rows.
    fuller_share: float | None
    # A move is shortened by `threshold` counts, but not below `free_move`.
    threshold: float
    free_move: float
    # See `Parameters.half_deficit_sample_count`.
    label_deficit: float
    parameters: Parameters

    def move_medians(self, local: CurveCounts, shared: CurveCounts) -> Floats:
        """Return medians between those of `local` and `shared`."""
        parameters = self.parameters
        start, end, edge = (
            np.interp(medians, _CLASS_EDGES, self.cumulative_weights)
            for medians in (local.medians, shared.medians, self.max_label + 0.5)
        )
        # Peers may have a larger room, so the site's own rows must show that it gets fuller.
        row_shares = parameters.beyond_row_weight * local.beyond_probabilities
        shares = row_shares if self.fuller_share is None else self.fuller_share
        logits = parameters.fuller_slope * (shares - parameters.half_fuller_share)
        beyond_weights, beyond_moves = 1 / (1 + np.exp(-logits)), np.maximum(end - edge, 0)
        moves = np.minimum(end, edge) - start + beyond_weights * beyond_moves
        thresholds = self.threshold * np.maximum(local.medians / parameters.saturation_count, 1)
        # Beyond its labels, the site has no count of its own to prefer.
        thresholds *= 1 - beyond_weights * np.minimum(beyond_moves, 1)
        sizes = np.maximum(np.abs(moves) - thresholds, np.minimum(np.abs(moves), self.free_move))
        medians = local.medians + np.sign(moves) * sizes
        # A row that lies at a class of the blend, and far from the site's own curve, is that class.
        matches = _compute_matches(local, shared, self.label_deficit, parameters)
        matches *= ~self.is_labelled[np.rint(shared.medians).astype(np.int64)]
        return np.asarray(medians + matches * (shared.medians - medians))


def estimate_trust(
    data: SiteData,
    peer_support: Floats,
    local: CurveCounts,
    shared: CurveCounts,
    drift: float,
    autocorrelation: float,
) -> BlendTrust:
    """`local` and `shared` count the unlabelled rows of `data`, without and with the blend.

    `peer_support` is the blend's for each class. See `Adaptation.drift` and
    `SampleSummary.autocorrelation` for the other arguments.
    """
    parameters, classes, deficit = data.parameters, np.arange(CLASS_COUNT), data.label_deficit
    weights = peer_support / (peer_support + parameters.half_weight_support)
    fuller_share, threshold = None, parameters.move_threshold
    if len(data.unlabelled):
        is_matched = _compute_matches(local, shared, deficit, parameters) == 1
        is_matched &= shared.medians > data.max_label + 0.5
        # Drift puts a few rows at the highest label, and a fuller room most.
        fuller_share = local.compute_occupied_share(
            (local.medians > data.max_label - 0.5)
            + parameters.beyond_row_weight * local.beyond_probabilities
            + parameters.matched_row_weight * is_matched
        )
        # With few labels, any blend fits the rows better, so the ratio then says little.
        ratio = (shared.misfits.sum() + 1e-300) / (local.misfits.sum() + 1e-300)
        ratio = np.clip(ratio, 1 / _MAX_MISFIT_RATIO, _MAX_MISFIT_RATIO)
        threshold *= ratio ** (parameters.misfit_exponent * (1 - deficit) ** 3)
    # Errors that last make both curves unreliable, in a way that their calibration cannot see.
    slow_error = (drift + _MIN_DRIFT) * np.exp(
        parameters.autocorrelation_exponent * autocorrelation
    )
    return BlendTrust(
        np.append(0, weights.cumsum()),
        np.isin(classes, data.labels),
        data.max_label,
        fuller_share,
        threshold,
        parameters.max_free_move / (1 + slow_error / parameters.half_slow_error),
        deficit,
        parameters,
    )


def _compute_matches(
    local: CurveCounts, shared: CurveCounts, label_deficit: float, parameters: Parameters
) -> Floats:
    """Return, from 0 to 1, how clearly each row is nearer to the curve with the blend."""
    ratios = local.misfits / (shared.misfits + 1e-300)
    ratios -= parameters.chance_misfit_ratio * label_deficit
    limits = parameters.min_misfit_ratio, parameters.max_misfit_ratio
    return np.asarray(np.interp(ratios, limits, (0, 1)))
