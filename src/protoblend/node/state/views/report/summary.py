"""Writes the sentences with which a report begins."""

from collections.abc import Sequence

from protoblend.commit_log.outcomes import Period
from protoblend.protocol.health import join_words
from protoblend.protocol.reports import MAX_RELIABLE_ERROR, GroupOutcome, format_cohort

# Sites report their gain to two decimals.
MIN_GAIN = 0.005
_MAX_NAMED_COHORT_COUNT = 3
_MIN_NAMED_SHARE = 0.01


def build_summary(
    fleet: GroupOutcome,
    cohorts: list[GroupOutcome],
    periods: Sequence[Period],
    unreliable_count: int,
) -> list[str]:
    verdict, *details = _describe_outcomes(fleet, cohorts)
    accuracy = _describe_accuracy(fleet, cohorts, unreliable_count)
    return [verdict, *accuracy, *details, *_describe_device_faults(periods)]


def _describe_outcomes(fleet: GroupOutcome, cohorts: list[GroupOutcome]) -> list[str]:
    if not fleet.history:
        return ["No round of this period has been summarized."]
    if not fleet.participating_site_count:
        return ["No site took part in this period."]
    context = [f"On average, {fleet.participation:.0%} of the enrolled sites took part."]
    for share, clause in [
        (fleet.fallback_share, "stopped using blends, because their own labels favour that"),
        (
            fleet.unlabelled_share,
            "share no labels: they depend on blends, but cannot measure a gain",
        ),
    ]:
        if (share or 0) >= _MIN_NAMED_SHARE:
            context.insert(0, f"{share:.0%} of the sites {clause}.")
    if fleet.gain is None:
        return [
            "Whether sharing helps is unknown: no site reports a gain.",
            "A site measures its gain on held-out labels, once it has a blend.",
            *context,
        ]
    opening = {"helping": "Sharing helps", "hurting": "Sharing hurts"}.get(
        fleet.verdict, "Sharing has no clear effect"
    )
    margin = f" ± {fleet.gain_margin:.2f}" if (fleet.gain_margin or 0) >= MIN_GAIN else ""
    sentences = [
        f"{opening} at the sites that measure it: blends {'lower' if fleet.gain >= 0 else 'raise'}"
        f" the counting error by {abs(fleet.gain):.2f}{margin} people.",
        f"{fleet.helped_share:.0%} of the participating sites are helped, {fleet.hurt_share:.0%} "
        f"are hurt and {fleet.unmeasured_share:.0%} are unmeasured.",
        *context,
    ]
    if fleet.trend == "steady":
        sentences.append("The gain is steady.")
    elif fleet.trend != "unknown":
        sentences.append(
            f"The gain is {fleet.trend}: {fleet.gain_change:+.2f} from the earlier half of the "
            "rounds to the later half."
        )
    ranked = sorted(cohorts, key=lambda c: c.gain or 0)
    for opening, selected in [
        ("It helps", [cohort for cohort in reversed(ranked) if cohort.verdict == "helping"]),
        ("It hurts", [cohort for cohort in ranked if cohort.verdict == "hurting"]),
        ("The gain is falling for", [cohort for cohort in ranked if cohort.trend == "worsening"]),
    ]:
        if selected and len(cohorts) > 1:
            sentences.append(f"{opening} {_join_cohorts(selected)}.")
    return sentences


def _describe_accuracy(
    fleet: GroupOutcome, cohorts: list[GroupOutcome], unreliable_count: int
) -> list[str]:
    sentences = []
    if fleet.error is not None:
        ranked = sorted(
            (cohort.error, _format_group(cohort)) for cohort in cohorts if cohort.error is not None
        )
        ends = [f"{error:.2f} for {name}" for error, name in ranked]
        extent = f": from {ends[0]} to {ends[-1]}" if len(ends) > 1 else ""
        sentences.append(
            f"The counting error is {fleet.error:.2f} people at the sites that measure it{extent}."
        )
    if unreliable_count:
        sentences.append(
            f"Counts are unreliable at {unreliable_count:,} of the last day's sites: uncalibrated, "
            f"moved, stuck, or with an error above {MAX_RELIABLE_ERROR:g} people."
        )
    return sentences


def _describe_device_faults(periods: Sequence[Period]) -> list[str]:
    if not periods or not (count := periods[-1].compute_total().device_fault_count):
        return []
    return [
        f"In round {periods[-1].last_round}, {count:,} of the sites reported a duplicate site ID, "
        "a moved device or a stuck sensor. The dashboard lists them under Device fault."
    ]


def _format_group(cohort: GroupOutcome) -> str:
    if cohort.scope == "other":
        return "the pooled smaller cohorts"
    return format_cohort(cohort.room_type, cohort.hardware)


def _join_cohorts(cohorts: list[GroupOutcome]) -> str:
    names = [
        f"{_format_group(cohort)} ({cohort.gain:+.2f})"
        for cohort in cohorts[:_MAX_NAMED_COHORT_COUNT]
    ]
    other_count = len(cohorts) - len(names)
    return join_words([*names, f"{other_count} more"] if other_count else names)
