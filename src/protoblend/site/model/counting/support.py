"""The one rule that decides whether a calibrated site's count has the status `ok`.

A count is far off if its error exceeds `_MAX_OK_ERROR`. The risk of that grows with the size of its
interval, on each side on which such an error is possible. It must not exceed the evidence of the
labels. journal/ok-status.md has the effect of each term.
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
    # For each count, the greatest `high - low` with which it is `ok`.
    max_widths: Floats

    def find_supported_rows(self, counts: Integers, low: Integers, high: Integers) -> Booleans:
        return np.asarray(high - low <= self.max_widths[counts])


def estimate_support(
    data: SiteData, main: CurveFit, local: CurveFit, local_counts: CurveCounts
) -> Support:
    """`main` has the blend, if there is one, and `local` has none.

    `local_counts` are those of the unlabelled rows.
    """
    parameters, counts = data.parameters, np.arange(CLASS_COUNT)
    max_label = min(int(data.labels.max(initial=0)), data.max_count)
    scale = max(max_label / _SMALL_ROOM_CAPACITY, 1)
    min_far_error = int(_MAX_OK_ERROR * scale) + 1
    # The true count may be far above a count within the labels, far below it, or above all labels.
    may_be_higher = counts + min_far_error <= max_label
    # An empty room is rarely taken for several people.
    may_be_lower = counts - min_far_error >= 1
    may_be_fuller = ~may_be_higher & (counts + min_far_error <= data.max_count)
    # In a room that is fuller than any label, adapting lowers all counts. Only a very clear signal
    # would show that.
    may_be_fuller &= local.compute_step_sizes(counts) < parameters.clear_step_size
    is_top = local_counts.medians > max_label - 0.5
    top_share = local_counts.compute_occupied_share(is_top) if len(is_top) else _PRIOR_TOP_SHARE
    sizes = counts[:, None] + 1
    risks = sizes**2 * np.add(may_be_higher, may_be_lower, dtype=np.float64)
    risks += sizes * parameters.fuller_room_risk * top_share * may_be_fuller
    is_supported = risks <= _compute_label_evidence(data) * scale**2
    max_widths = np.minimum(is_supported.sum(axis=0) - 1, _MAX_WIDTH * scale)
    max_widths[: main.adaptation.min_known_count] = -1
    if main.adaptation.empty_room or not main.adaptation.min_known_count:
        # The empty room is far from all other counts, and is recognized without labels.
        max_widths[0] = _MAX_WIDTH * scale
    return Support(max_widths)


def _compute_label_evidence(data: SiteData) -> float:
    """Return about how many independent periods of an occupied room the site has labelled.

    The samples of a period share most of their error. Shuffled samples look like many periods, so
    the numbers of labelled counts and of samples bound the result.
    """
    labels = data.labels[data.labels > 0]
    period_count = np.count_nonzero(np.diff(data.labels, prepend=0)[data.labels > 0])
    limit = len(np.unique(labels)) + len(labels) / data.parameters.period_sample_count
    return min(float(period_count), limit)
