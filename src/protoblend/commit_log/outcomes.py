"""The history of the fleet's outcomes, as part of the replicated state.

Its size does not depend on the number of sites: it holds sums by cohort, for single rounds, then
hours, then days. Each tier is bounded by count and not by age, so a wrong clock deletes nothing.
"""

import functools
import heapq
import operator
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, NamedTuple

import msgspec

from protoblend.protocol.reports import LabellingVisit

HOUR_SECONDS = 3600
DAY_SECONDS = 86400
MAX_COHORT_COUNT = 64
_MAX_ROUND_COUNT = 36
_MAX_HOUR_COUNT = 48
_MAX_DAY_COUNT = 90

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


class Period(msgspec.Struct, frozen=True, array_like=True):
    """One or more closed rounds. Immutable, so that a thread may read it."""

    first_round: int
    last_round: int
    round_count: int
    first_closed_at: float
    last_closed_at: float
    # By descending `enrolled_count`.
    cohorts: tuple[tuple[CohortKey, Tally], ...]

    def compute_total(self) -> Tally:
        total = add_tallies(tally for _, tally in self.cohorts)
        return total._replace(round_count=self.round_count)


class OutcomeHistory(msgspec.Struct):
    """Each tier ascends, and holds only rounds that have left the finer ones."""

    days: list[Period] = []
    hours: list[Period] = []
    rounds: list[Period] = []
    # From the newest round that suggested any.
    visits: list[LabellingVisit] = []

    @property
    def newest_round(self) -> int:
        """0 until a round is added."""
        return self.rounds[-1].last_round if self.rounds else 0

    def list_periods(self) -> list[Period]:
        return self.days + self.hours + self.rounds

    def add_round(self, period: Period, visits: list[LabellingVisit]) -> None:
        """Ignore a round that is not newer than `newest_round`."""
        if period.last_round <= self.newest_round:
            return
        self.rounds.append(period)
        self.visits = visits or self.visits
        if len(self.rounds) > _MAX_ROUND_COUNT:
            append_period(self.hours, self.rounds.pop(0), HOUR_SECONDS)
        if len(self.hours) > _MAX_HOUR_COUNT:
            append_period(self.days, self.hours.pop(0), DAY_SECONDS)
        del self.days[:-_MAX_DAY_COUNT]


def add_tallies(tallies: Iterable[Tally]) -> Tally:
    return Tally(*map(_add_values, zip(*tallies, strict=True)))


def select_cohorts(
    tallies: Mapping[CohortKey, Tally], round_count: int
) -> tuple[tuple[CohortKey, Tally], ...]:
    """Keep the largest cohorts, the earlier one on a tie, and pool the others under None."""
    keys = (key for key in tallies if key is not None)
    largest = heapq.nlargest(MAX_COHORT_COUNT, keys, key=lambda key: tallies[key].enrolled_count)
    selected: dict[CohortKey, Tally] = {key: tallies[key] for key in largest}
    if others := [tally for key, tally in tallies.items() if key not in selected]:
        selected[None] = add_tallies(others)._replace(round_count=round_count)
    return tuple(selected.items())


def merge_periods(periods: Sequence[Period]) -> Period:
    """`periods` ascend, and there is at least one."""
    groups: dict[CohortKey, list[Tally]] = defaultdict(list)
    for period in periods:
        for key, tally in period.cohorts:
            groups[key].append(tally)
    round_count = sum(period.round_count for period in periods)
    return Period(
        periods[0].first_round,
        periods[-1].last_round,
        round_count,
        periods[0].first_closed_at,
        periods[-1].last_closed_at,
        select_cohorts({key: add_tallies(group) for key, group in groups.items()}, round_count),
    )


def append_period(periods: list[Period], period: Period, length_seconds: int) -> None:
    """Merge `period` into the last of `periods` if both start in the same UTC hour or day."""
    index = period.first_closed_at // length_seconds
    if periods and periods[-1].first_closed_at // length_seconds == index:
        period = merge_periods([periods.pop(), period])
    periods.append(period)


def _add_values(values: Iterable[Any]) -> Any:
    """`sum` rounds floats differently from Python 3.12 on, and the state must not."""
    return functools.reduce(operator.add, values)
