"""The one rule that decides whether a calibrated site's count has the status `ok`.

    width of the interval + label error <= tolerance

The label error stands for what no fit can see: that the few labelled rows were not typical of their
counts, or that the room gets fuller than any of them. It is infinite outside the counts of which
the site has an example. journal/ok-status.md has the effect of each term.
"""

from typing import NamedTuple

import numpy as np

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.model.arrays import Booleans, Floats, Integers
from protoblend.site.model.curve_fit import CurveCounts, CurveFit
from protoblend.site.model.labelled import SiteData

# In a room for more people than this, the tolerance grows in proportion.
_SMALL_ROOM_CAPACITY = 10


class Support(NamedTuple):
    # For each count, the greatest `high - low` with which it is `ok`.
    max_widths: Floats
    # The highest count with an example if the room may hold more, and else `CLASS_COUNT`.
    open_count: int

    def find_supported_rows(self, counts: Integers, low: Integers, high: Integers) -> Booleans:
        # A row that cannot be told from the counts below `open_count` may also lie above it.
        is_open = (high >= self.open_count) & (low < high)
        return np.asarray((high - low <= self.max_widths[counts]) & ~is_open)


def estimate_support(data: SiteData, fit: CurveFit, local: CurveCounts) -> Support:
    """`fit` has the blend, if there is one. `local` counts the unlabelled rows without it."""
    parameters, max_label = data.parameters, min(int(data.labels.max(initial=0)), data.max_count)
    tolerance = parameters.ok_tolerance * max(max_label / _SMALL_ROOM_CAPACITY, 1)
    max_width = tolerance - parameters.label_error * max_label * np.sqrt(data.label_deficit)
    if max_label < data.max_count:
        # In a room that is fuller than any label, adapting lowers all counts. A signal that tells
        # adjacent counts apart would show the fuller room, so an interval of one count is exempt.
        top_share = local.compute_occupied_share(local.medians > max_label - 0.5)
        max_width = max(max_width - parameters.top_share_error * top_share, min(max_width, 0))
    max_widths = np.full(CLASS_COUNT, max_width, np.float64)
    max_widths[: fit.adaptation.min_known_count] = -np.inf
    if fit.adaptation.empty_room or not fit.adaptation.min_known_count:
        # The empty room is far from all other counts, and is recognized without labels.
        max_widths[0] = tolerance
    is_open = fit.max_known_count < data.max_count
    return Support(max_widths, fit.max_known_count if is_open else CLASS_COUNT)
