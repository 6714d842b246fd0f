"""How far a blend may move the count that a site's own samples give.

The count moves from the curve without the blend toward the curve with it, one class at a time.
Each class passes on the share of its step that the evidence supports. A small move is dropped,
because it is as likely the peers' error as the site's. journal/blend-trust.md has the effect of
each term.
"""

from typing import NamedTuple

import numpy as np

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.arrays import Booleans, ClassMeans, Floats
from protoblend.site.model.counting.curve_fit import CurveCounts
from protoblend.site.model.fit.labelled import SiteData
from protoblend.site.model.parameters import Parameters

# Count `c` spans `_CLASS_EDGES[c]` to `_CLASS_EDGES[c + 1]`.
_CLASS_EDGES = np.arange(CLASS_COUNT + 1) - 0.5


class BlendTrust(NamedTuple):
    # At each of `_CLASS_EDGES`: the sum of the weights of all lower classes.
    cumulative_weights: Floats
    # For each class.
    is_labelled: Booleans
    # The highest count of the site's samples, and the share of its unlabelled rows beyond it.
    max_label: int
    beyond_share: float
    # The `beyond_share` with which the counts above `max_label` have half the weight.
    half_beyond_share: float
    # See `Parameters.half_deficit_sample_count`.
    label_deficit: float
    parameters: Parameters

    def move_medians(self, local: CurveCounts, shared: CurveCounts) -> Floats:
        """Return medians between those of `local` and `shared`."""
        parameters, deficit = self.parameters, self.label_deficit
        start, end, edge = (
            np.interp(medians, _CLASS_EDGES, self.cumulative_weights)
            for medians in (local.medians, shared.medians, self.max_label + 0.5)
        )
        # Peers may have a larger room, so the site's own rows must show that it gets fuller.
        evidence = self.beyond_share + parameters.row_beyond_weight * local.beyond_probabilities
        beyond_weights = evidence / (evidence + self.half_beyond_share)
        beyond_moves = np.maximum(end - edge, 0)
        moves = np.minimum(end, edge) - start + beyond_weights * beyond_moves
        thresholds = np.maximum(local.medians / parameters.saturation_count, 1)
        thresholds *= parameters.move_threshold * deficit**0.25
        # Beyond its labels, the site has no count of its own to prefer.
        thresholds *= 1 - beyond_weights * np.minimum(beyond_moves, 1)
        sizes = np.maximum(
            np.abs(moves) - thresholds, np.minimum(np.abs(moves), parameters.free_move)
        )
        medians = local.medians + np.sign(moves) * sizes
        # A row that lies at a class of the blend, and far from the site's own curve, is that class.
        matches = _compute_matches(local, shared, deficit, parameters)
        matches *= ~self.is_labelled[np.rint(shared.medians).astype(np.int64)]
        return np.asarray(medians + matches * (shared.medians - medians))


def estimate_trust(
    data: SiteData,
    blend: ClassMeans,
    local: CurveCounts,
    shared: CurveCounts,
    unadapted_share: float,
) -> BlendTrust:
    """`local` and `shared` count the unlabelled rows of `data`, without and with `blend`.

    See `RangeEvidence` for `unadapted_share`.
    """
    parameters, classes = data.parameters, np.arange(CLASS_COUNT)
    # A class's weight grows with its support, and is 0 above the classes of the blend.
    support = np.interp(classes, blend.labels, blend.counts, right=0)
    weights = support / (support + parameters.half_weight_support)
    is_matched = _compute_matches(local, shared, data.label_deficit, parameters) == 1
    is_matched &= shared.medians > data.max_label + 0.5
    floor = parameters.min_half_beyond_share if len(data.unlabelled) else 0
    # Drift also puts rows beyond the curve, but rarely at a class of the blend.
    independent_share = unadapted_share + local.compute_occupied_share(is_matched)
    floor *= np.exp(-independent_share / parameters.unadapted_beyond_share)
    return BlendTrust(
        np.append(0, weights.cumsum()),
        np.isin(classes, data.labels),
        data.max_label,
        local.compute_occupied_share(np.maximum(local.beyond_probabilities, is_matched)),
        parameters.half_beyond_share * data.label_deficit**4 + floor,
        data.label_deficit,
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
