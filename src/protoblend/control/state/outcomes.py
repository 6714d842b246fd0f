"""The history of the fleet's outcomes, as part of the replicated state.

Its size does not depend on the number of sites: it holds sums by cohort, for single rounds, then
hours, then days. Each tier is bounded by count and not by age, so a wrong clock deletes nothing.
"""

import functools
import heapq
import itertools
import operator
from collections import defaultdict
from collections.abc import Collection, Iterable, Mapping, Sequence
from typing import Any, NamedTuple

import msgspec

from protoblend.protocol.reports import (
    MIN_ANONYMOUS_SITE_COUNT,
    LabelGroup,
    LabellingVisit,
    UnreliableSite,
)

HOUR_SECONDS = 3600
DAY_SECONDS = 86400
MAX_COHORT_COUNT = 64
_MAX_ROUND_COUNT = 36
_MAX_HOUR_COUNT = 48
_MAX_DAY_COUNT = 90
# The fields of a `Tally` that a node of feature level 2, 3 or 4 decodes.
_LEVEL_2_FIELD_COUNT = 12
_LEVEL_3_FIELD_COUNT = 16
_LEVEL_4_FIELD_COUNT = 22

# `room_type` and `hardware`, or None for all cohorts beyond the largest `MAX_COHORT_COUNT`.
CohortKey = tuple[str, str] | None


class Tally(NamedTuple):
    """Sums over sites and rounds."""

    # The rounds in which the cohort had a site.
    round_count: int = 0
    enrolled_count: int = 0
    participating_count: int = 0
    measured_count: int = 0
    helped_count: int = 0
    hurt_count: int = 0
    unlabelled_count: int = 0
    shadow_count: int = 0
    fallback_count: int = 0
    device_fault_count: int = 0
    gain_sum: float = 0.0
    squared_gain_sum: float = 0.0
    # Level 3. Sites that report a held-out error, and sites that report that or a status.
    error_count: int = 0
    error_sum: float = 0.0
    rated_count: int = 0
    unreliable_count: int = 0
    # Level 4. The rounds without a gain, and those that compared each site's gain with its last.
    unmeasured_round_count: int = 0
    paired_round_count: int = 0
    # The total change of the sites' own gains from before the first round to the last round, and
    # the sum of that change up to each measured round.
    gain_change: float = 0.0
    cumulative_change_sum: float = 0.0
    # A round's weight is its squared `gain_change`. The second sum is of weight * compared sites.
    change_weight_sum: float = 0.0
    weighted_site_count_sum: float = 0.0
    # Level 5. Absent sites count with their last upload, except as participants or device faults.
    absent_count: int = 0
    absent_measured_count: int = 0
    absent_helped_count: int = 0
    absent_hurt_count: int = 0
    # What the margin of `gain_sum` allows for a bias of the sites' measurements.
    bias_margin_sum: float = 0.0
    # The estimate that includes sites with few labels: see `EstimateSums` and `ChangeSums`.
    estimated_count: int = 0
    estimated_gain_sum: float = 0.0
    estimated_squared_margin_sum: float = 0.0
    estimated_bias_margin_sum: float = 0.0
    estimated_change_sum: float = 0.0
    shift_sum: float = 0.0
    squared_shift_sum: float = 0.0

    @property
    def has_estimate(self) -> bool:
        return self.estimated_count >= MIN_ANONYMOUS_SITE_COUNT * max(self.round_count, 1)

    @property
    def known_count(self) -> int:
        """The sites whose upload is in the sums."""
        return self.participating_count + self.absent_count

    @property
    def measured_round_count(self) -> int:
        """An upper bound for a merged period with rounds from below level 4."""
        return self.round_count - self.unmeasured_round_count if self.measured_count else 0

    @property
    def is_paired(self) -> bool:
        return self.paired_round_count == self.round_count


# The leading fields of a `Tally`.
_Values = tuple[int | float, ...]
# By descending `enrolled_count`.
StoredTallies = tuple[tuple[CohortKey, _Values], ...]
_ZEROS: _Values = Tally()
_FIELD_COUNTS = _LEVEL_2_FIELD_COUNT, _LEVEL_3_FIELD_COUNT, _LEVEL_4_FIELD_COUNT, len(_ZEROS)


class Period(msgspec.Struct, frozen=True, array_like=True):
    """One or more closed rounds. Immutable, so that a thread may read it."""

    first_round: int
    last_round: int
    round_count: int
    first_closed_at: float
    last_closed_at: float
    cohorts: StoredTallies

    def __post_init__(self) -> None:
        for _, values in self.cohorts:
            if len(values) not in _FIELD_COUNTS:
                raise ValueError(f"a tally has {len(values)} fields")

    def get_tallies(self) -> dict[CohortKey, Tally]:
        return {key: _pad_tally(values) for key, values in self.cohorts}

    def compute_total(self) -> Tally:
        return add_tallies(values for _, values in self.cohorts)._replace(
            round_count=self.round_count
        )


class Shortlists(msgspec.Struct, frozen=True):
    """The sites that the report names, from the fleet of the last day."""

    visits: list[LabellingVisit] = []
    # The first few of `unreliable_site_count`.
    unreliable_sites: list[UnreliableSite] = []
    unreliable_site_count: int = 0
    # Level 5: the estimated gains by labels, and the `ChangeRevisions.current` of the lists.
    label_groups: list[LabelGroup] | msgspec.UnsetType = msgspec.UNSET
    revision: int | msgspec.UnsetType = msgspec.UNSET


class OutcomeHistory(msgspec.Struct):
    """Each tier ascends, and holds only rounds that have left the finer ones."""

    days: list[Period] = []
    hours: list[Period] = []
    rounds: list[Period] = []
    # Level 2: from the newest round that suggested any.
    visits: list[LabellingVisit] = []
    # Level 3, in place of `visits`.
    shortlists: Shortlists | msgspec.UnsetType = msgspec.UNSET

    @property
    def newest_round(self) -> int:
        """0 until a round is added."""
        return self.rounds[-1].last_round if self.rounds else 0

    def list_periods(self) -> list[Period]:
        return self.days + self.hours + self.rounds

    def get_shortlists(self) -> Shortlists:
        return Shortlists(self.visits) if self.shortlists is msgspec.UNSET else self.shortlists

    def add_round(self, period: Period, sites: Shortlists | list[LabellingVisit]) -> None:
        """Ignore a round that is not newer than `newest_round`."""
        if period.last_round <= self.newest_round:
            return
        self.rounds.append(period)
        if isinstance(sites, Shortlists):
            self.visits, self.shortlists = [], sites
        else:
            self.visits = sites or self.visits
        if len(self.rounds) > _MAX_ROUND_COUNT:
            append_period(self.hours, self.rounds.pop(0), HOUR_SECONDS)
        if len(self.hours) > _MAX_HOUR_COUNT:
            append_period(self.days, self.hours.pop(0), DAY_SECONDS)
        del self.days[:-_MAX_DAY_COUNT]


def add_tallies(tallies: Iterable[_Values]) -> Tally:
    return Tally(*map(_add_values, itertools.zip_longest(*tallies, fillvalue=0)))


def concatenate_tallies(tallies: Sequence[Tally]) -> Tally:
    """Add the tallies of one cohort's consecutive periods."""
    change = change_sum = 0.0
    for tally in tallies:
        change_sum += tally.cumulative_change_sum + change * tally.measured_round_count
        change += tally.gain_change
    return add_tallies(tallies)._replace(cumulative_change_sum=change_sum)


def pool_tallies(tallies: Collection[Tally], round_count: int) -> Tally:
    """Add the tallies of several cohorts in one period of `round_count` rounds."""
    total = add_tallies(tallies)
    site_count_sum = 0.0
    for tally in tallies:
        if tally.measured_count:
            size_ratio = total.measured_count / tally.measured_count
            site_count_sum += size_ratio * tally.weighted_site_count_sum
    measured = [tally for tally in tallies if tally.measured_count] or tallies
    return total._replace(
        round_count=round_count,
        unmeasured_round_count=min((item.unmeasured_round_count for item in measured), default=0),
        paired_round_count=round_count if all(tally.is_paired for tally in tallies) else 0,
        change_weight_sum=add_tallies(measured).change_weight_sum,
        weighted_site_count_sum=site_count_sum,
    )


def store_tallies(tallies: Mapping[CohortKey, Tally]) -> StoredTallies:
    """Omit the fields of later levels if all are 0, so that merging periods never adds them."""
    return tuple(
        (key, next(tally[:count] for count in _FIELD_COUNTS if not any(tally[count:])))
        for key, tally in tallies.items()
    )


def _select_cohorts(tallies: Mapping[CohortKey, Tally], round_count: int) -> StoredTallies:
    """Keep the largest cohorts, the earlier one on a tie, and pool the others under None."""
    keys = (key for key in tallies if key is not None)
    largest = heapq.nlargest(MAX_COHORT_COUNT, keys, key=lambda key: tallies[key].enrolled_count)
    selected: dict[CohortKey, Tally] = {key: tallies[key] for key in largest}
    if others := [tally for key, tally in tallies.items() if key not in selected]:
        selected[None] = pool_tallies(others, round_count)
    return store_tallies(selected)


def merge_periods(periods: Sequence[Period]) -> Period:
    """`periods` ascend, and there is at least one."""
    if len(periods) == 1:
        return periods[0]
    groups: dict[CohortKey, list[Tally]] = defaultdict(list)
    for period in periods:
        for key, values in period.cohorts:
            groups[key].append(_pad_tally(values))
    round_count = sum(period.round_count for period in periods)
    return Period(
        periods[0].first_round,
        periods[-1].last_round,
        round_count,
        periods[0].first_closed_at,
        periods[-1].last_closed_at,
        _select_cohorts(
            {key: concatenate_tallies(group) for key, group in groups.items()}, round_count
        ),
    )


def append_period(periods: list[Period], period: Period, length_seconds: int) -> None:
    """Merge `period` into the last of `periods` if both start in the same UTC hour or day."""
    index = period.first_closed_at // length_seconds
    if periods and periods[-1].first_closed_at // length_seconds == index:
        period = merge_periods([periods.pop(), period])
    periods.append(period)


def _pad_tally(values: _Values) -> Tally:
    return Tally._make(values + _ZEROS[len(values) :])


def _add_values(values: Iterable[Any]) -> Any:
    """`sum` rounds floats differently from Python 3.12 on, and the state must not."""
    return functools.reduce(operator.add, values)
