"""The one rule that decides whether a calibrated site's count has the status `ok`.

A count is far off if its error exceeds `_MAX_OK_ERROR`. The true count may be far below it, far
above it within the labels, or far above it in a room that is fuller than any label. A count is `ok`
if the sum of these risks is at most 1. Each risk is a product of powers of the evidence.
journal/ok-status.md has the data to which they were fitted, and the effect of each term.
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
# In counts. Smaller deviations do not lower a risk further. Few samples understate the noise, so
# the second value is added for the risks within the labels, at a label deficit of 1.
_MIN_DEVIATION, _DEFICIT_DEVIATION = 0.2, 0.4
# The exponents of a row's deviation in `Support.risks`.
_DEVIATION_EXPONENTS = np.array([1.3, 3.0, 1.1, 2.4])[:, None]
# With this support, a class has half the `peer_deficit` of one without a blend. It is that of one
# well-labelled peer.
_HALF_DEFICIT_SUPPORT = 32.0


class Support(NamedTuple):
    # `[risk, count]`, at a deviation of one count: too high, too low within the labels, too low in
    # a fuller room, and a crowd that is counted as 0.
    risks: Floats
    # `[risk, 1]`: see `_MIN_DEVIATION`.
    min_deviations: Floats
    is_possible: Booleans
    # For each count: half the width of an `ok` row's interval, at a deviation of one count.
    margins: Floats
    # The unit of errors, in counts.
    scale: float

    def find_supported_rows(
        self, counts: Integers, deviations: Floats, widths: Integers, unadapted_counts: Integers
    ) -> Booleans:
        """`deviations` are those of the curves' posteriors from the count."""
        deviations = np.maximum(deviations / self.scale, self.min_deviations)
        risks = self.risks[:, counts] * deviations**_DEVIATION_EXPONENTS
        # Adapting can move class 0 onto steady rows of a crowd.
        risks[-1] *= np.exp(0.85 * np.minimum(unadapted_counts / self.scale, 4))
        is_narrow = widths <= _MAX_WIDTH * self.scale
        return np.asarray(self.is_possible[counts] & (risks.sum(axis=0) <= 1) & is_narrow)

    def compute_margins(self, counts: Integers, deviations: Floats) -> Floats:
        """Return half the width of the 80% interval of supported rows.

        A posterior's deviation predicts the error only in part, so its exponent is below 1.
        """
        return np.asarray(self.margins[counts] * deviations**0.45)


def estimate_support(
    data: SiteData,
    main: CurveFit,
    local: CurveFit,
    local_counts: CurveCounts,
    peer_support: Floats,
    autocorrelation: float,
) -> Support:
    """`main` has the blend, if there is one, and `local` has none.

    `local_counts` are those of the unlabelled rows. `peer_support` is the blend's for each class.
    """
    counts, scale = np.arange(CLASS_COUNT), max(data.max_label / _SMALL_ROOM_CAPACITY, 1)
    min_far_error = int(_MAX_OK_ERROR * scale) + 1
    # An empty room is rarely taken for several people.
    may_be_lower, may_be_higher = counts > min_far_error, counts + min_far_error <= data.max_label
    may_be_fuller = ~may_be_higher & (counts + min_far_error <= data.max_occupancy)
    # Only a very clear signal would show a fuller room, because adapting lowers all counts.
    is_clear = local.compute_step_sizes(counts) >= data.parameters.clear_step_size
    may_be_fuller &= ~is_clear

    evidence = max(_compute_label_evidence(data), 1) / 10
    deviations = main.adaptation.count_deviations.take(counts, mode="clip") / scale
    deviations = np.clip(deviations, _MIN_DEVIATION, 4)
    peer_deficits = _HALF_DEFICIT_SUPPORT / (_HALF_DEFICIT_SUPPORT + peer_support)
    top_share, beyond_share = _PRIOR_TOP_SHARE, 0.0
    if len(data.unlabelled):
        top_share = local_counts.compute_occupied_share(local_counts.medians > data.max_label - 0.5)
        # Adapting hides most of the rows that are beyond the labelled curve.
        unadapted = (local.unadapted or local).estimate_counts(data.unlabelled)
        beyond_share = unadapted.compute_occupied_share(unadapted.beyond_probabilities)
    risks = np.array(
        [
            4.5 * may_be_lower * evidence**-2.9 * deviations**0.9,
            50.0 * may_be_higher * evidence**-1.85 * deviations**1.7 * np.exp(0.6 * peer_deficits),
            0.38 * may_be_fuller * np.exp(10.5 * top_share + 5 * beyond_share + peer_deficits),
            2.6 * (counts == 0),
        ]
    )
    risks[:-1, 0] = 0
    is_possible = counts >= main.adaptation.min_known_count
    # A crowd that is counted as 0 has its own risk.
    is_distinct = (counts == 0) | is_clear & np.isin(counts, data.labels)
    is_possible &= is_distinct | (_compute_gap_errors(data.labels) < min_far_error)
    # The empty room is far from all other counts, and is recognized without labels.
    is_possible[0] |= main.adaptation.empty_room is not None
    margins = 0.87 * np.exp(0.55 * autocorrelation + 0.2 * peer_deficits)
    min_deviations = np.full((len(risks), 1), _MIN_DEVIATION)
    min_deviations[:2] += _DEFICIT_DEVIATION * data.label_deficit
    return Support(risks, min_deviations, is_possible, margins, scale)


def _compute_gap_errors(labels: Integers) -> Integers:
    """Return each count's largest distance to an unlabelled count that could be taken for it.

    The curve is only interpolated between labels. The signal may saturate anywhere in such a gap,
    so even the label at its upper end may stand for any count in it.
    """
    counts, known = np.arange(CLASS_COUNT), np.unique(labels)
    indices = np.searchsorted(known, counts)
    below, above = np.append(0, known)[indices], np.append(known, 0)[indices]
    return np.asarray(np.maximum(counts - below, above - counts) - 1)


def _compute_label_evidence(data: SiteData) -> float:
    """Return about how many independent observations of an occupied room the samples are.

    The samples of a period share most of their error. Shuffled samples look like many periods, so
    the numbers of labelled counts and of samples bound the periods.
    """
    labels, parameters = data.labels[data.labels > 0], data.parameters
    period_count = np.count_nonzero(np.diff(data.labels, prepend=0)[data.labels > 0])
    limit = len(np.unique(labels)) + len(labels) / parameters.period_sample_count
    return min(float(period_count), limit) + parameters.sample_evidence * len(labels)
