"""Builds a report from the stored periods. Every node builds the same one from the same state."""

import math
from collections import Counter, defaultdict
from collections.abc import Sequence
from typing import Any

import msgspec

from protoblend.commit_log.outcomes import (
    DAY_SECONDS,
    HOUR_SECONDS,
    CohortKey,
    Period,
    Shortlists,
    Tally,
    add_tallies,
    merge_periods,
)
from protoblend.commit_log.state import ClusterState
from protoblend.node.state.views.report.summary import MIN_GAIN, build_summary
from protoblend.protocol.reports import (
    FleetReport,
    GroupOutcome,
    Outcome,
    PeriodOutcome,
    Trend,
    Verdict,
)

_NORMAL_QUANTILE = 1.96
# Student's t at 97.5% for 1 to 4 degrees of freedom. Above, 1.96 + 3 / degrees is within 2%.
_T_QUANTILES = (12.71, 4.30, 3.18, 2.78)
_DECIMAL_COUNT = 4
# A larger change of the gain that is within its margin is no evidence that the gain is steady.
_MAX_STEADY_CHANGE = 0.1
_MIN_POINT_COUNT = 24

# The tallies of a period by cohort. The fleet's is under `_FLEET`.
_Tallies = dict[CohortKey | str, Tally]
_FLEET = "fleet"


def build_report(history: list[Period], shortlists: Shortlists, start_time: float) -> FleetReport:
    """Report on the periods of `history` that end at or after Unix time `start_time`."""
    periods = _drop_unused_cohorts([item for item in history if item.last_closed_at >= start_time])
    total, newest = _merge_tallies(periods), _merge_tallies(periods[-1:])
    split_index = _find_middle_index(periods)
    halves = _merge_tallies(periods[:split_index]), _merge_tallies(periods[split_index:])
    points = [(period, _merge_tallies([period])) for period in _resample_periods(periods)]
    site_counts: Counter[CohortKey | str] = Counter()
    for key, tally in newest.items():
        site_counts[key if key in total else None] += tally.enrolled_count

    def build_group(key: CohortKey | str) -> GroupOutcome:
        outcome = _compute_outcome(total, key)
        change, trend = _compute_trend(*(_compute_outcome(half, key) for half in halves))
        room_type, hardware = key if isinstance(key, tuple) else ("", "")
        return GroupOutcome(
            **msgspec.structs.asdict(outcome),
            scope="fleet" if key == _FLEET else "cohort" if key else "other",
            room_type=room_type,
            hardware=hardware,
            verdict=_judge_gain(outcome),
            gain_change=change,
            trend=trend,
            history=[
                _build_point(period, _compute_outcome(tallies, key))
                for period, tallies in points
                if key in tallies
            ],
            site_count=site_counts[key],
        )

    fleet, *cohorts = map(build_group, total)
    return FleetReport(
        summary=build_summary(fleet, cohorts, periods, shortlists.unreliable_site_count),
        round_count=sum(period.round_count for period in periods),
        newest_round=history[-1].last_round if history else None,
        fleet=fleet,
        cohorts=cohorts,
        labelling_visits=shortlists.visits,
        unreliable_sites=shortlists.unreliable_sites,
        unreliable_site_count=shortlists.unreliable_site_count,
    )


def select_shortlists(state: ClusterState) -> Shortlists:
    """Apply the exclusions and revocations since the newest round was summarized."""
    stored = state.outcomes.get_shortlists()
    sites = [site for site in stored.unreliable_sites if state.has_token(site.site_id)]
    return Shortlists(
        [visit for visit in stored.visits if state.is_shared(visit.site_id)],
        sites,
        stored.unreliable_site_count - len(stored.unreliable_sites) + len(sites),
    )


def _drop_unused_cohorts(periods: list[Period]) -> list[Period]:
    """Drop the cohorts that never took part and have no site left.

    Sites are in such a cohort from their enrollment until their first upload brings their tags.
    """
    used_keys = {key for period in periods[-1:] for key, _ in period.cohorts}
    for period in periods:
        if any(key not in used_keys for key, _ in period.cohorts):
            tallies = period.get_tallies()
            used_keys.update(key for key in tallies if tallies[key].participating_count)
    return [
        msgspec.structs.replace(
            period, cohorts=tuple(item for item in period.cohorts if item[0] in used_keys)
        )
        for period in periods
    ]


def _compute_outcome(tallies: _Tallies, key: CohortKey | str) -> Outcome:
    tally, round_count = tallies.get(key) or Tally(), tallies[_FLEET].round_count
    participating_count, measured_count = tally.participating_count, tally.measured_count
    unchanged_count = measured_count - tally.helped_count - tally.hurt_count
    return Outcome(
        enrolled_site_count=_compute_rounded_ratio(tally.enrolled_count, round_count) or 0.0,
        participating_site_count=_compute_rounded_ratio(participating_count, round_count) or 0.0,
        measured_site_count=_compute_rounded_ratio(measured_count, round_count) or 0.0,
        participation=_compute_rounded_ratio(participating_count, tally.enrolled_count),
        gain=_compute_rounded_ratio(tally.gain_sum, measured_count),
        gain_margin=_compute_margin(tally),
        helped_share=_compute_rounded_ratio(tally.helped_count, participating_count),
        hurt_share=_compute_rounded_ratio(tally.hurt_count, participating_count),
        unchanged_share=_compute_rounded_ratio(unchanged_count, participating_count),
        unmeasured_share=_compute_rounded_ratio(
            participating_count - measured_count, participating_count
        ),
        unlabelled_share=_compute_rounded_ratio(tally.unlabelled_count, participating_count),
        shadow_share=_compute_rounded_ratio(tally.shadow_count, participating_count),
        fallback_share=_compute_rounded_ratio(tally.fallback_count, participating_count),
        device_fault_share=_compute_rounded_ratio(tally.device_fault_count, participating_count),
        error=_compute_rounded_ratio(tally.error_sum, tally.error_count),
        unreliable_share=_compute_rounded_ratio(tally.unreliable_count, tally.rated_count),
    )


def _compute_rounded_ratio(numerator: float, denominator: int) -> float | None:
    return round(numerator / denominator, _DECIMAL_COUNT) + 0.0 if denominator else None


def _compute_margin(tally: Tally) -> float | None:
    """A site repeats its gain in every round, so the sample size is the sites in one round."""
    site_count = math.ceil(tally.measured_count / max(tally.round_count, 1))
    if site_count < 2:
        return None
    mean = tally.gain_sum / tally.measured_count
    variance = max(tally.squared_gain_sum / tally.measured_count - mean**2, 0.0)
    degrees = site_count - 1
    is_listed = degrees <= len(_T_QUANTILES)
    quantile = _T_QUANTILES[degrees - 1] if is_listed else _NORMAL_QUANTILE + 3 / degrees
    return round(quantile * math.sqrt(variance / degrees), _DECIMAL_COUNT)


def _judge_gain(outcome: Outcome) -> Verdict:
    if outcome.gain is None:
        return "unmeasured"
    if outcome.gain_margin is None or abs(outcome.gain) <= max(outcome.gain_margin, MIN_GAIN):
        return "unclear"
    return "helping" if outcome.gain > 0 else "hurting"


def _compute_trend(earlier: Outcome, later: Outcome) -> tuple[float | None, Trend]:
    if earlier.gain is None or later.gain is None:
        return None, "unknown"
    change = round(later.gain - earlier.gain, _DECIMAL_COUNT)
    if earlier.gain_margin is None or later.gain_margin is None:
        return change, "unknown"
    if abs(change) <= max(math.hypot(earlier.gain_margin, later.gain_margin), MIN_GAIN):
        return change, "steady" if abs(change) <= _MAX_STEADY_CHANGE else "unknown"
    return change, "improving" if change > 0 else "worsening"


def _merge_tallies(periods: Sequence[Period]) -> _Tallies:
    if not periods:
        return {_FLEET: Tally()}
    cohorts = merge_periods(periods).get_tallies()
    # The rounds in which the fleet had a site.
    round_count = sum(max((int(tally[0]) for _, tally in p.cohorts), default=0) for p in periods)
    tallies: _Tallies = {_FLEET: add_tallies(cohorts.values())._replace(round_count=round_count)}
    tallies.update(cohorts.items())
    return tallies


def _find_middle_index(periods: Sequence[Period]) -> int:
    """Return the index that splits `periods` into the most equal numbers of rounds."""
    counts = [period.round_count for period in periods]
    return min(range(len(counts) + 1), key=lambda i: abs(sum(counts[:i]) - sum(counts[i:])))


def _resample_periods(periods: list[Period]) -> list[Period]:
    """Merge `periods` into days, or else into hours, unless that leaves too few for a chart."""
    for length_seconds in (DAY_SECONDS, HOUR_SECONDS):
        groups: dict[float, list[Period]] = defaultdict(list)
        for period in periods:
            groups[period.first_closed_at // length_seconds].append(period)
        if len(groups) >= _MIN_POINT_COUNT:
            return list(map(merge_periods, groups.values()))
    return periods


def _build_point(period: Period, outcome: Outcome) -> PeriodOutcome:
    fields: dict[str, Any] = msgspec.structs.asdict(period)
    del fields["cohorts"]
    return PeriodOutcome(**fields, **msgspec.structs.asdict(outcome))
