"""Whether sharing helps, for which cohorts, and how many labels it saves."""

from collections.abc import Mapping
from typing import Literal

import msgspec

from protoblend.evaluation.label_curve import CurvePoint, LabelCurve
from protoblend.evaluation.metrics import HARM_THRESHOLD, GroupReport
from protoblend.evaluation.results import BASELINES

Effect = Literal["helps", "hurts", "unclear"]


class GroupVerdict(msgspec.Struct, frozen=True):
    effect: Effect
    mae: float
    # The method without sharing that has the group's lowest MAE.
    baseline: str
    baseline_mae: float


class LabelSaving(msgspec.Struct, frozen=True):
    """With sharing and `label_count` labels, a site counts as it does alone with `saved` more."""

    label_count: int
    saved_label_count: int
    # Whether the label curve ends before a site alone counts as well.
    is_lower_bound: bool


class Verdict(msgspec.Struct, frozen=True):
    strategy: str
    overall: GroupVerdict
    cohorts: dict[str, GroupVerdict]
    # One for each point of the label curve at which sharing saves labels.
    savings: list[LabelSaving]


def build_verdict(
    strategy: str,
    overall: GroupReport,
    cohorts: Mapping[str, GroupReport],
    curve: LabelCurve | None,
) -> Verdict:
    points = curve.points if curve else []
    savings = [_compute_saving(point, points[-1].label_count, strategy) for point in points]
    return Verdict(
        strategy,
        judge_group(overall, strategy),
        {name: judge_group(group, strategy) for name, group in cohorts.items()},
        [saving for saving in savings if saving.saved_label_count > 0],
    )


def judge_group(group: GroupReport, strategy: str) -> GroupVerdict:
    """An effect is a change of MAE above `HARM_THRESHOLD` whose interval, if any, excludes 0."""
    maes = {name: result.overall.mae for name, result in group.methods.items() if result.overall}
    baseline = min((name for name in BASELINES if name in maes), key=maes.__getitem__)
    interval = group.methods[strategy].versus[baseline].mae_reduction_interval
    gain = maes[baseline] - maes[strategy]
    effect: Effect = "helps" if gain > 0 else "hurts"
    if abs(gain) <= HARM_THRESHOLD or (interval and interval[0] <= 0 <= interval[1]):
        effect = "unclear"
    return GroupVerdict(effect, maes[strategy], baseline, maes[baseline])


def _compute_saving(point: CurvePoint, max_label_count: int, strategy: str) -> LabelSaving:
    """A gain of at most `HARM_THRESHOLD` saves nothing, because a flat curve would magnify it."""
    gain = min(point.maes[name] for name in BASELINES) - point.maes[strategy]
    needed = point.equivalent_label_count
    saved = (max_label_count if needed is None else needed) - point.label_count
    return LabelSaving(point.label_count, saved if gain > HARM_THRESHOLD else 0, needed is None)
