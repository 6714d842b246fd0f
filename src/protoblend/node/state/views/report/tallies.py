"""Sums the outcomes of one round's sites by cohort."""

import math
from collections import defaultdict
from dataclasses import dataclass, field

from protoblend.commit_log.outcomes import CohortKey, Period, Tally, select_cohorts
from protoblend.node.state.views.site_tags import DEVICE_FAULTS, parse_gain
from protoblend.protocol.uploads import MODE_TAG


@dataclass(slots=True)
class _Cohort:
    silent_count: int = 0
    unlabelled_count: int = 0
    modes: list[str | None] = field(default_factory=list)
    gains: list[float] = field(default_factory=list)

    def compute_tally(self) -> Tally:
        return Tally(
            round_count=1,
            enrolled_count=len(self.modes) + self.silent_count,
            participating_count=len(self.modes),
            measured_count=len(self.gains),
            helped_count=sum(gain > 0 for gain in self.gains),
            hurt_count=sum(gain < 0 for gain in self.gains),
            unlabelled_count=self.unlabelled_count,
            shadow_count=self.modes.count("shadow"),
            fallback_count=self.modes.count("fallback"),
            device_fault_count=sum(map(self.modes.count, DEVICE_FAULTS)),
            gain_sum=math.fsum(self.gains),
            squared_gain_sum=math.fsum(gain * gain for gain in self.gains),
        )


class RoundTallies:
    def __init__(self) -> None:
        self._cohorts: dict[tuple[str, str], _Cohort] = defaultdict(_Cohort)

    def add_silent_site(self, cohort: tuple[str, str]) -> None:
        self._cohorts[cohort].silent_count += 1

    def add_site(
        self, cohort: tuple[str, str], tags: dict[str, str], *, has_labels: bool = True
    ) -> None:
        sites = self._cohorts[cohort]
        sites.modes.append(tags.get(MODE_TAG))
        if (gain := parse_gain(tags)) is not None:
            sites.gains.append(gain)
        elif not has_labels:
            sites.unlabelled_count += 1

    def build_period(self, round_number: int, closed_at: float) -> Period:
        tallies: dict[CohortKey, Tally] = {
            key: self._cohorts[key].compute_tally() for key in sorted(self._cohorts)
        }
        cohorts = select_cohorts(tallies, round_count=1)
        return Period(round_number, round_number, 1, closed_at, closed_at, cohorts)
