"""The one rule that decides whether a calibrated site's count has the status `ok`.

A count is far off if its error exceeds `_MAX_OK_ERROR`. The true count may be far below it, far
above it within the labels, or far above it in a room that is fuller than any label. A count is `ok`
if the sum of these three risks is at most 1. journal/ok-status.md has the effect of each term.
"""

from typing import NamedTuple

import numpy as np

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.arrays import Booleans, Floats, Integers
from protoblend.site.model.counting.curve_fit import CurveCounts, CurveFit
from protoblend.site.model.fit.labelled import SiteData

# With a label above the second value, the error and the widths grow in proportion to that label.
_MAX_OK_ERROR, _SMALL_ROOM_CAPACITY = 3, 10
_MAX_WIDTH = 3.9
# The share of the occupied rows at the highest label, until the site has unlabelled rows.
_PRIOR_TOP_SHARE = 0.5


class Support(NamedTuple):
    """Each array has a value for each count. Its risk is a factor of the interval's size."""

    low_risks: Floats
    high_risks: Floats
    fuller_risks: Floats
    is_possible: Booleans
    # The unit of an interval's size, in counts.
    scale: float

    def find_supported_rows(self, counts: Integers, low: Integers, high: Integers) -> Booleans:
        sizes = (high - low) / self.scale + 1
        risks = self.low_risks[counts] * np.square((counts - low) / self.scale + 1)
        risks += self.high_risks[counts] * sizes**2 + self.fuller_risks[counts] * np.sqrt(sizes)
        return np.asarray(self.is_possible[counts] & (risks <= 1) & (sizes <= _MAX_WIDTH + 1))


class RangeEvidence(NamedTuple):
    """Shares of the site's occupied rows that suggest a room that is fuller than its labels."""

    # At the highest label or above it, without the blend.
    top_share: float
    # Beyond the curve without the blend, before it was adapted. Adapting hides most of those.
    unadapted_share: float
    # Above the highest label, with the blend.
    blend_share: float


def measure_range(
    data: SiteData, local: CurveFit, local_counts: CurveCounts, counts: CurveCounts
) -> RangeEvidence:
    """`local_counts` and `counts` are those of the unlabelled rows, without and with the blend."""
    if not len(data.unlabelled):
        return RangeEvidence(_PRIOR_TOP_SHARE, 0, 0)
    unadapted = (local.unadapted or local).estimate_counts(data.unlabelled)
    return RangeEvidence(
        local_counts.compute_occupied_share(local_counts.medians > data.max_label - 0.5),
        unadapted.compute_occupied_share(unadapted.beyond_probabilities),
        counts.compute_occupied_share(counts.medians > data.max_label + 0.5),
    )


def estimate_support(
    data: SiteData, main: CurveFit, local: CurveFit, evidence: RangeEvidence
) -> Support:
    """`main` has the blend, if there is one, and `local` has none."""
    parameters, counts = data.parameters, np.arange(CLASS_COUNT)
    scale = max(data.max_label / _SMALL_ROOM_CAPACITY, 1)
    min_far_error = int(_MAX_OK_ERROR * scale) + 1
    far_counts, factor = counts + min_far_error, parameters.alone_risk if main is local else 1.0
    variances = np.full(CLASS_COUNT, factor / max(_compute_label_evidence(data), 1))
    # An empty room is rarely taken for several people.
    may_be_lower, may_be_higher = counts > min_far_error, far_counts <= data.max_label
    may_be_fuller = ~may_be_higher & (far_counts <= data.max_count)
    # Only a very clear signal would show a fuller room, because adapting lowers all counts.
    may_be_fuller &= local.compute_step_sizes(counts) < parameters.clear_step_size
    fuller_risk = (
        parameters.top_risk * evidence.top_share
        + parameters.unadapted_risk * evidence.unadapted_share
        + parameters.blend_risk * evidence.blend_share
    )
    is_possible = counts >= main.adaptation.min_known_count
    # The empty room is far from all other counts, and is recognized without labels.
    is_possible[0] |= main.adaptation.empty_room is not None
    return Support(
        parameters.low_risk * variances * may_be_lower,
        parameters.high_risk * variances * may_be_higher * (counts > 0),
        np.where(may_be_fuller & (counts > 0), factor * fuller_risk, 0),
        is_possible,
        scale,
    )


def _compute_label_evidence(data: SiteData) -> float:
    """Return about how many independent observations of an occupied room the samples are.

    The samples of a period share most of their error. Shuffled samples look like many periods, so
    the numbers of labelled counts and of samples bound the periods.
    """
    labels, parameters = data.labels[data.labels > 0], data.parameters
    period_count = np.count_nonzero(np.diff(data.labels, prepend=0)[data.labels > 0])
    limit = len(np.unique(labels)) + len(labels) / parameters.period_sample_count
    return min(float(period_count), limit) + parameters.sample_evidence * len(labels)
