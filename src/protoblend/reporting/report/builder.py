"""Builds a report from the stored periods. Every node builds the same one from the same state."""

import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Sequence
from typing import NamedTuple

import msgspec

from protoblend.control.state.outcomes import (
    DAY_SECONDS,
    HOUR_SECONDS,
    CohortKey,
    Period,
    Shortlists,
    Tally,
    add_tallies,
    merge_periods,
    pool_tallies,
    store_tallies,
)
from protoblend.protocol.reports import (
    FleetReport,
    GroupOutcome,
    Outcome,
    PeriodOutcome,
    Trend,
    Verdict,
)
from protoblend.reporting.report.gains import (
    compute_change_margin,
    compute_estimate_margins,
    compute_gain_change,
    compute_margin,
    compute_sample_size,
    sum_agreed_changes,
)
from protoblend.reporting.report.summary import MIN_GAIN, build_summary

_DECIMAL_COUNT = 4
# A larger change of the gain that is within its margin is no evidence that the gain is steady.
_MAX_STEADY_CHANGE = 0.1
# In people: what a site with too few labels to measure its gain may well gain.
_POSSIBLE_UNMEASURED_GAIN = 0.5
_MIN_POINT_COUNT = 24
# These describe a state, which an average over rounds would misstate.
_SHARE_FIELDS = [name for name in Outcome.__struct_fields__ if name.endswith("_share")]
_LATEST_FIELDS = _SHARE_FIELDS + [name for name in Outcome.__struct_fields__ if "estimated" in name]

_FLEET = "fleet"
# A cohort, or `_FLEET`.
_GroupKey = CohortKey | str


class _Tallies(NamedTuple):
    """Consecutive periods, by group."""

    totals: dict[_GroupKey, Tally]
    # The tally of each period in which the group had a site.
    series: dict[_GroupKey, list[Tally]]


def build_report(history: list[Period], shortlists: Shortlists, start_time: float) -> FleetReport:
    """Report on the periods of `history` that end at or after Unix time `start_time`."""
    periods = _drop_pending_sites([item for item in history if item.last_closed_at >= start_time])
    total, newest = _merge_tallies(periods), _merge_tallies(periods[-1:])
    split_index = _find_middle_index(periods)
    halves = _merge_tallies(periods[:split_index]), _merge_tallies(periods[split_index:])
    points = [(group, _merge_tallies(group)) for group in _group_periods(periods)]
    changes = _compute_gain_changes(*halves)
    site_counts: Counter[CohortKey | str] = Counter()
    for key, tally in newest.totals.items():
        site_counts[key if key in total.totals else None] += tally.enrolled_count

    def build_group(key: CohortKey | str) -> GroupOutcome:
        tally = total.totals[key]
        latest = next((x for x in reversed(total.series.get(key, [])) if x.known_count), Tally())
        state = _compute_outcome(_Tallies({_FLEET: latest, key: latest}, {}), key)
        outcome = msgspec.structs.replace(
            _compute_outcome(total, key), **{name: getattr(state, name) for name in _LATEST_FIELDS}
        )
        change = changes.get(key)
        estimated_count = latest.estimated_count // latest.round_count if latest.has_estimate else 0
        estimated_change = _compute_rounded_ratio(tally.estimated_change_sum, estimated_count)
        if estimated_change is None:
            verdict = _judge_measured_gain(outcome)
            trend = _judge_trend(change, *(_compute_outcome(half, key) for half in halves))
        else:
            verdict = _judge_gain(outcome.estimated_gain, outcome.estimated_gain_margin)
            agreed_change = sum_agreed_changes(total.series[key]) / estimated_count
            is_agreed = math.copysign(1, estimated_change) * agreed_change > _MAX_STEADY_CHANGE
            margin = 0 if is_agreed else compute_change_margin(total.series[key])
            trend = _judge_change(estimated_change, margin, _MAX_STEADY_CHANGE)
        if key != _FLEET and not (site_counts[key] and total.series[key][-1].known_count):
            # The sites that `latest` describes have all left the cohort.
            outcome = msgspec.structs.replace(outcome, **dict.fromkeys(_SHARE_FIELDS))
        room_type, hardware = key if isinstance(key, tuple) else ("", "")
        return GroupOutcome(
            **msgspec.structs.asdict(outcome),
            scope="fleet" if key == _FLEET else "cohort" if key else "other",
            room_type=room_type,
            hardware=hardware,
            verdict=verdict,
            gain_change=change,
            trend=trend,
            history=[
                _build_point(group, _compute_outcome(tallies, key))
                for group, tallies in points
                if key in tallies.totals
            ],
            site_count=site_counts[key],
            estimated_site_count=estimated_count,
            estimated_gain_change=estimated_change,
        )

    fleet, *cohorts = map(build_group, total.totals)
    return FleetReport(
        summary=build_summary(fleet, cohorts, periods, shortlists.unreliable_site_count),
        round_count=sum(period.round_count for period in periods),
        newest_round=history[-1].last_round if history else None,
        fleet=fleet,
        cohorts=cohorts,
        labelling_visits=shortlists.visits,
        unreliable_sites=shortlists.unreliable_sites,
        unreliable_site_count=shortlists.unreliable_site_count,
        label_groups=shortlists.label_groups
        if fleet.estimated_site_count and shortlists.label_groups
        else [],
    )


def _drop_pending_sites(periods: list[Period]) -> list[Period]:
    """Limit each cohort to its largest size in the newest period or one in which it took part.

    Its other sites were in it from their enrollment until their first upload brought their tags.
    """
    max_sizes: dict[CohortKey, int] = defaultdict(int)
    for period in periods:
        for key, tally in period.get_tallies().items():
            if tally.participating_count or period is periods[-1]:
                size = math.ceil(tally.enrolled_count / tally.round_count)
                max_sizes[key] = max(max_sizes[key], size)

    def limit_cohorts(period: Period) -> Period:
        tallies = {
            key: tally._replace(enrolled_count=min(tally.enrolled_count, size * tally.round_count))
            for key, tally in period.get_tallies().items()
            if (size := max_sizes[key])
        }
        return msgspec.structs.replace(period, cohorts=store_tallies(tallies))

    return list(map(limit_cohorts, periods))


def _compute_outcome(tallies: _Tallies, key: CohortKey | str) -> Outcome:
    tally, round_count = tallies.totals.get(key) or Tally(), tallies.totals[_FLEET].round_count
    margin = compute_margin(tally, compute_sample_size(tallies.series.get(key, [])))
    participating_count, measured_count = tally.participating_count, tally.measured_count
    known_count, estimated_count = tally.known_count, tally.estimated_count * tally.has_estimate
    estimate_margin = math.hypot(*compute_estimate_margins(tally)) if estimated_count else None
    unchanged_count = measured_count - tally.helped_count - tally.hurt_count
    return Outcome(
        enrolled_site_count=_compute_rounded_ratio(tally.enrolled_count, round_count) or 0.0,
        participating_site_count=_compute_rounded_ratio(participating_count, round_count) or 0.0,
        measured_site_count=_compute_rounded_ratio(measured_count, round_count) or 0.0,
        participation=_compute_rounded_ratio(participating_count, tally.enrolled_count),
        gain=_compute_rounded_ratio(tally.gain_sum, measured_count),
        gain_margin=None if margin is None else round(margin, _DECIMAL_COUNT),
        helped_share=_compute_rounded_ratio(tally.helped_count, known_count),
        hurt_share=_compute_rounded_ratio(tally.hurt_count, known_count),
        unchanged_share=_compute_rounded_ratio(unchanged_count, known_count),
        unmeasured_share=_compute_rounded_ratio(known_count - measured_count, known_count),
        unlabelled_share=_compute_rounded_ratio(tally.unlabelled_count, known_count),
        shadow_share=_compute_rounded_ratio(tally.shadow_count, known_count),
        fallback_share=_compute_rounded_ratio(tally.fallback_count, known_count),
        device_fault_share=_compute_rounded_ratio(tally.device_fault_count, participating_count),
        error=_compute_rounded_ratio(tally.error_sum, tally.error_count),
        unreliable_share=_compute_rounded_ratio(tally.unreliable_count, tally.rated_count),
        estimated_gain=_compute_rounded_ratio(tally.estimated_gain_sum, estimated_count),
        estimated_gain_margin=estimate_margin and round(estimate_margin, _DECIMAL_COUNT),
    )


def _compute_rounded_ratio(numerator: float, denominator: int) -> float | None:
    return round(numerator / denominator, _DECIMAL_COUNT) + 0.0 if denominator else None


def _judge_gain(gain: float | None, margin: float | None) -> Verdict:
    if gain is None:
        return "unmeasured"
    if margin is None or abs(gain) <= max(margin, MIN_GAIN):
        return "unclear"
    return "helping" if gain > 0 else "hurting"


def _judge_measured_gain(outcome: Outcome) -> Verdict:
    """The unmeasured sites gain the most, so a small loss at the others is no verdict on all."""
    verdict = _judge_gain(outcome.gain, outcome.gain_margin)
    share, gain = outcome.unmeasured_share or 0, outcome.gain or 0
    is_outweighed = share * _POSSIBLE_UNMEASURED_GAIN + (1 - share) * gain > 0
    return "unclear" if verdict == "hurting" and is_outweighed else verdict


def _compute_gain_changes(earlier: _Tallies, later: _Tallies) -> dict[_GroupKey, float]:
    """The fleet's change is the mean over the sites of the cohorts whose change is known."""
    changes: dict[_GroupKey, float] = {}
    weights = []
    for key, first in earlier.series.items():
        second = later.series.get(key, [])
        if key != _FLEET and (change := compute_gain_change(first, second)) is not None:
            changes[key] = change
            weights.append(min(compute_sample_size(first), compute_sample_size(second)))
    if changes:
        changes[_FLEET] = statistics.fmean(changes.values(), weights)
    return {key: round(change, _DECIMAL_COUNT) + 0.0 for key, change in changes.items()}


def _judge_trend(change: float | None, earlier: Outcome, later: Outcome) -> Trend:
    if change is None or earlier.gain_margin is None or later.gain_margin is None:
        return "unknown"
    return _judge_change(change, math.hypot(earlier.gain_margin, later.gain_margin), MIN_GAIN)


def _judge_change(change: float, margin: float, min_change: float) -> Trend:
    if abs(change) <= max(margin, min_change):
        return "steady" if abs(change) <= _MAX_STEADY_CHANGE else "unknown"
    return "improving" if change > 0 else "worsening"


def _merge_tallies(periods: Sequence[Period]) -> _Tallies:
    cohorts = merge_periods(periods).get_tallies() if periods else {}
    series: dict[_GroupKey, list[Tally]] = defaultdict(list)
    for period in periods:
        if not (tallies := period.get_tallies()):
            continue
        # The rounds in which the fleet had a site.
        round_count = max(tally.round_count for tally in tallies.values())
        series[_FLEET].append(pool_tallies(tallies.values(), round_count))
        for key in [key for key in tallies if key and key in cohorts]:
            series[key].append(tallies.pop(key))
        if tallies:
            series[None].append(pool_tallies(tallies.values(), round_count))
    totals: dict[_GroupKey, Tally] = {_FLEET: add_tallies(series[_FLEET])}
    totals.update(cohorts.items())
    return _Tallies(totals, series)


def _find_middle_index(periods: Sequence[Period]) -> int:
    """Return the index that splits `periods` into the most equal numbers of rounds."""
    counts = [period.round_count for period in periods]
    return min(range(len(counts) + 1), key=lambda i: abs(sum(counts[:i]) - sum(counts[i:])))


def _group_periods(periods: list[Period]) -> list[list[Period]]:
    """Group `periods` into days, or else into hours, unless that leaves too few for a chart."""
    for length_seconds in (DAY_SECONDS, HOUR_SECONDS):
        groups: dict[float, list[Period]] = defaultdict(list)
        for period in periods:
            groups[period.first_closed_at // length_seconds].append(period)
        if len(groups) >= _MIN_POINT_COUNT:
            return list(groups.values())
    return [[period] for period in periods]


def _build_point(periods: list[Period], outcome: Outcome) -> PeriodOutcome:
    return PeriodOutcome(
        **msgspec.structs.asdict(outcome),
        first_closed_at=periods[0].first_closed_at,
        last_closed_at=periods[-1].last_closed_at,
        first_round=periods[0].first_round,
        last_round=periods[-1].last_round,
        round_count=sum(period.round_count for period in periods),
    )
