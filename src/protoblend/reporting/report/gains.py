"""The margin and the trend of a mean gain, over rounds whose sets of sites differ.

See journal/paired-gain-trend.md.
"""

import math
import statistics
from collections import Counter
from collections.abc import Iterable, Sequence

from protoblend.control.state.outcomes import Tally, concatenate_tallies

_NORMAL_QUANTILE, _ONE_SIDED_NORMAL_QUANTILE = 1.96, 1.64
# Student's t at 97.5% for 1 to 4 degrees of freedom. Above, 1.96 + 3 / degrees is within 2%.
_T_QUANTILES = (12.71, 4.30, 3.18, 2.78)
# Unpaired halves are compared only if their measured sites per round differ by at most this share.
_MAX_SITE_COUNT_DIFFERENCE = 0.05


def compute_sample_size(tallies: Iterable[Tally]) -> float:
    """Return Kish's effective number of sites behind the mean gain of one group's periods.

    A site repeats its gain, so its weight is its number of rounds. The smaller rounds are assumed
    to hold subsets of the larger ones' sites, which gives the lowest result.
    """
    round_counts: Counter[int] = Counter()
    for tally in tallies:
        if tally.measured_count:
            site_count, remainder = divmod(tally.measured_count, tally.measured_round_count)
            round_counts[site_count] += tally.measured_round_count - remainder
            round_counts[site_count + 1] += remainder
    weight, previous_count, weight_sum, squared_weight_sum = round_counts.total(), 0, 0, 0
    for site_count, round_count in sorted(round_counts.items()):
        weight_sum += (site_count - previous_count) * weight
        squared_weight_sum += (site_count - previous_count) * weight**2
        weight, previous_count = weight - round_count, site_count
    return weight_sum**2 / squared_weight_sum if weight_sum else 0.0


def compute_margin(tally: Tally, sample_size: float) -> float | None:
    """Return the half-width of the mean gain's 95% interval, or None for a single site."""
    if (degrees := sample_size - 1) <= 0 or not tally.measured_count:
        return None
    mean = tally.gain_sum / tally.measured_count
    variance = max(tally.squared_gain_sum / tally.measured_count - mean**2, 0.0)
    sampling_margin = compute_t_quantile(degrees) * math.sqrt(variance / degrees)
    return math.hypot(sampling_margin, tally.bias_margin_sum / tally.measured_count)


def compute_estimate_margins(tally: Tally) -> tuple[float, float]:
    """Return the margins of the estimated mean gain for sampling and for bias.

    Rounds repeat the same scores, so more of them reduce neither.
    """
    sampling_margin = math.sqrt(max(tally.estimated_squared_margin_sum, 0) * tally.round_count)
    count = tally.estimated_count
    return sampling_margin / count, tally.estimated_bias_margin_sum / count


def compute_change_margin(tallies: Iterable[Tally]) -> float:
    """Return the newest sampling margin of the estimate, or the periods' median if that is smaller.

    A harmful change spreads the scores, and so widens the newest margin.
    """
    margins = [compute_estimate_margins(tally)[0] for tally in tallies if tally.has_estimate]
    return min(margins[-1], statistics.median(margins))


def sum_agreed_changes(tallies: Iterable[Tally]) -> float:
    """Sum the estimate's changes over the periods in which the scorers agree on their direction."""
    return math.fsum(
        tally.estimated_change_sum
        for tally in tallies
        if tally.shift_sum * math.copysign(1, tally.estimated_change_sum)
        > _ONE_SIDED_NORMAL_QUANTILE * math.sqrt(tally.squared_shift_sum)
    )


def compute_t_quantile(degrees: float) -> float:
    is_listed = degrees <= len(_T_QUANTILES)
    return _T_QUANTILES[math.ceil(degrees) - 1] if is_listed else _NORMAL_QUANTILE + 3 / degrees


def compute_gain_change(earlier: Sequence[Tally], later: Sequence[Tally]) -> float | None:
    """Return by how much one cohort's sites changed their own gains, or None if that is unknown."""
    first, second = concatenate_tallies(earlier), concatenate_tallies(later)
    if not first.measured_count or not second.measured_count:
        return None
    if all(tally.is_paired for tally in (*earlier, *later) if tally.measured_count):
        total_change = (
            first.gain_change
            + second.cumulative_change_sum / second.measured_round_count
            - first.cumulative_change_sum / first.measured_round_count
        )
        # All rounds share one divisor, so that a rise and the same fall cancel at any cohort size.
        weight_sum = first.change_weight_sum + second.change_weight_sum
        site_count_sum = first.weighted_site_count_sum + second.weighted_site_count_sum
        return total_change * weight_sum / site_count_sum if site_count_sum else 0.0
    site_counts = (
        total.measured_count / sum(tally.measured_round_count for tally in half)
        for total, half in [(first, earlier), (second, later)]
    )
    if not math.isclose(*site_counts, rel_tol=_MAX_SITE_COUNT_DIFFERENCE):
        return None
    return second.gain_sum / second.measured_count - first.gain_sum / first.measured_count
