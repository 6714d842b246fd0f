"""Writes the sentences with which a report begins."""

from collections.abc import Sequence

from protoblend.control.state.outcomes import Period
from protoblend.protocol.health import join_words
from protoblend.protocol.reports import MAX_RELIABLE_ERROR, GroupOutcome, format_cohort

# Sites report their gain to two decimals.
MIN_GAIN = 0.005
_MAX_NAMED_COHORT_COUNT = 3
_MIN_NAMED_SHARE = 0.01
_FALLING = "The gain is falling for"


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
    if fleet.unmeasured_share is None:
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
    if fleet.gain is None and fleet.estimated_gain is None:
        return [
            "Whether sharing helps is unknown: no site reports a gain.",
            "A site measures its gain on held-out labels, once it has a blend.",
            *context,
        ]
    sentences = [
        *_describe_verdict(fleet),
        f"{fleet.helped_share:.0%} of the sites are helped, "
        f"{fleet.hurt_share:.0%} are hurt and {fleet.unmeasured_share:.0%} are unmeasured.",
        *context,
    ]
    if fleet.trend == "steady":
        sentences.append("The gain is steady.")
    elif fleet.estimated_gain_change is not None and fleet.trend != "unknown":
        sentences.append(
            f"The gain is {fleet.trend}: {fleet.estimated_gain_change:+.2f} over this period."
        )
    elif fleet.trend != "unknown":
        sentences.append(
            f"The gain is {fleet.trend}: {fleet.gain_change:+.2f} from the earlier half of the "
            "rounds to the later half."
        )
    helped, hurt, falling = (list[tuple[float, str]]() for _ in range(3))
    for cohort in cohorts if len(cohorts) > 1 else ():
        (gain, _, change), name = cohort.get_judged_gain(), _format_group(cohort)
        if gain and cohort.verdict != "unclear":
            (helped if gain > 0 else hurt).append((-abs(gain), f"{name} ({gain:+.2f})"))
        if change and cohort.trend == "worsening":
            falling.append((change, f"{name} (by {-change:.2f})"))
    for opening, items in ("It helps", helped), ("It hurts", hurt), (_FALLING, falling):
        if items:
            sentences.append(f"{opening} {_join_names([name for _, name in sorted(items)])}.")
    return sentences


def _describe_verdict(fleet: GroupOutcome) -> list[str]:
    opening = {"helping": "Sharing helps", "hurting": "Sharing hurts"}.get(
        fleet.verdict, "Sharing has no clear effect"
    )
    measured = None if fleet.gain is None else _describe_gain(fleet.gain, fleet.gain_margin)
    if fleet.estimated_gain is not None:
        estimated = _describe_gain(fleet.estimated_gain, fleet.estimated_gain_margin)
        return [
            f"{opening}: {estimated}, as an estimate for {fleet.estimated_site_count:,} sites "
            "with any number of labels.",
            *([f"At the sites with enough labels to measure it, {measured}."] if measured else []),
        ]
    if not fleet.unmeasured_share:
        return [f"{opening} at the sites that measure it: {measured}."]
    return [
        f"{opening}: at the sites that measure it, {measured}."
        if fleet.verdict == "unclear"
        else f"{opening} at the sites that measure it: {measured}.",
        "Sites that cannot measure a gain may gain far more or less. An estimate for them needs 3 "
        "well-labelled sites of version 0.4.0 or later.",
    ]


def _describe_gain(gain: float, margin: float | None) -> str:
    amount = f"{abs(gain):.2f}" + (f" ± {margin:.2f}" if (margin or 0) >= MIN_GAIN else "")
    return f"blends {'lower' if gain >= 0 else 'raise'} the counting error by {amount} people"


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
            f"moved, stuck, without rows, or with an error above {MAX_RELIABLE_ERROR:g} people."
        )
    return sentences


def _describe_device_faults(periods: Sequence[Period]) -> list[str]:
    if not periods or not (count := periods[-1].compute_total().device_fault_count):
        return []
    return [
        f"In round {periods[-1].last_round}, {count:,} of the sites reported a duplicate site ID, "
        "a moved device, or a stuck or silent sensor. The dashboard lists them under Device fault."
    ]


def _format_group(cohort: GroupOutcome) -> str:
    if cohort.scope == "other":
        return "the pooled smaller cohorts"
    return format_cohort(cohort.room_type, cohort.hardware)


def _join_names(names: list[str]) -> str:
    other_count = len(names) - _MAX_NAMED_COHORT_COUNT
    return join_words(names[:_MAX_NAMED_COHORT_COUNT] + [f"{other_count} more"] * (other_count > 0))
