"""Print a report as terminal tables that fit in 80 columns."""

import itertools
from collections.abc import Iterable, Iterator, Mapping

from rich import box
from rich.console import Console
from rich.table import Table
from rich.text import Text

from protoblend.evaluation.label_curve import LabelCurve
from protoblend.evaluation.metrics import HARM_THRESHOLD, Comparison, GroupReport, Scores
from protoblend.evaluation.report import EvaluationReport, get_baseline
from protoblend.evaluation.results import BASELINES
from protoblend.evaluation.verdict import Verdict, judge_group
from protoblend.runtime.text import escape_text

_MAX_GROUP_COUNT = 40
_MISSING = "-"
_EFFECT_PHRASES = {"helps": "helps", "hurts": "hurts", "unclear": "makes no clear difference"}


def print_report(console: Console, report: EvaluationReport, strategy: str) -> None:
    """Print every method's scores. The other tables and the verdict are about `strategy`."""
    console.print(
        f"{report.site_count:,} site{'s' * (report.site_count != 1)}, "
        f"{report.train_row_count:,} training rows, {report.test_row_count:,} test rows"
    )
    if report.unlabelled_site_count:
        console.print(
            f"Sites with no training row: {report.unlabelled_site_count:,}. "
            "For them, none is 0 and ridge is the constant."
        )
    if "healthy" not in report.groups:
        console.print("Nothing was scored: the fleet has no test_label.")
        return
    healthy = report.groups["healthy"]
    noun = "healthy sites" if "faulty" in report.groups else "sites"
    console.print(_build_score_table(f"Counting error at {healthy.site_count:,} {noun}", healthy))
    if (coverage := healthy.methods[strategy].interval_coverage) is not None:
        console.print(f"The 80% interval of {strategy} covers {coverage:.0%} of the true counts.")
    if any(map(get_baseline, healthy.methods)):
        console.print(_build_comparison_table(healthy))
    cohorts = select_largest_groups(report.cohorts)
    groups = [*report.groups.items(), *select_largest_groups(report.room_types).items()]
    if len(groups) + len(cohorts) > 1:
        console.print(_build_group_table([*groups, *cohorts.items()], strategy))
    if len(cohorts) < len(report.cohorts):
        console.print(f"Shown: the {len(cohorts)} largest cohorts. --json has all of them.")
    if report.label_curve:
        console.print(_build_curve_table(report.label_curve))
    if report.verdict:
        console.print()
        console.print(Text("\n".join(_format_verdict(report.verdict, report.label_curve))))


def select_largest_groups(groups: Mapping[str, GroupReport]) -> dict[str, GroupReport]:
    """Return as many groups as fit on a page, in their original order."""
    names = set(sorted(groups, key=lambda name: -groups[name].site_count)[:_MAX_GROUP_COUNT])
    return {name: group for name, group in groups.items() if name in names}


def _create_table(title: str, headers: Iterable[str], caption: str | None = None) -> Table:
    table = Table(
        title=f"\n{title}",
        caption=caption,
        box=box.SIMPLE_HEAD,
        title_justify="left",
        caption_justify="left",
        show_edge=False,
        pad_edge=False,
        collapse_padding=True,
    )
    for index, header in enumerate(headers):
        table.add_column(header, justify="right" if index else "left", overflow="fold")
    return table


def _build_score_table(title: str, group: GroupReport) -> Table:
    headers = [[f"{subset}\nMAE", "acc.", "F1"] for subset in ("all", "seen", "unseen")]
    table = _create_table(
        title,
        ["method", *itertools.chain(*headers)],
        "Unseen: the site has no training row of the true class. F1 is macro F1.",
    )
    for method, result in group.methods.items():
        all_scores = (result.overall, result.seen, result.unseen)
        table.add_row(method, *(cell for scores in all_scores for cell in _format_scores(scores)))
    return table


def _build_comparison_table(group: GroupReport) -> Table:
    table = _create_table(
        "MAE reduction, with its paired 95% interval",
        ["method", *(f"against\n{name}" for name in BASELINES), "sites\nworse"],
        f"Worse: MAE up by over {HARM_THRESHOLD} against the same counter without sharing.",
    )
    for method, result in group.methods.items():
        if baseline := get_baseline(method):
            table.add_row(
                method,
                *(_format_reduction(result.versus[name]) for name in BASELINES),
                f"{result.versus[baseline].harmed_site_fraction:.1%}",
            )
    return table


def _build_group_table(groups: list[tuple[str, GroupReport]], strategy: str) -> Table:
    methods = [*dict.fromkeys((*BASELINES, strategy))]
    table = _create_table("MAE by group", ["group", "sites", *methods, "sharing"])
    for name, group in groups:
        table.add_row(
            Text(escape_text(name)),
            f"{group.site_count:,}",
            *(_format_scores(group.methods[method].overall)[0] for method in methods),
            _MISSING if strategy == "none" else judge_group(group, strategy).effect,
        )
    return table


def _build_curve_table(curve: LabelCurve) -> Table:
    table = _create_table(
        f"MAE by labels per site, at {curve.site_count} sites",
        ["labels", *curve.points[0].maes],
        "The other sites keep their labels.",
    )
    for point in curve.points:
        table.add_row(f"{point.label_count:,}", *(f"{mae:.3f}" for mae in point.maes.values()))
    return table


def _format_verdict(verdict: Verdict, curve: LabelCurve | None) -> Iterator[str]:
    overall = verdict.overall
    yield (
        f"Verdict: sharing {_EFFECT_PHRASES[overall.effect]}. The mean error is "
        f"{overall.mae:.2f} people with {verdict.strategy}, and {overall.baseline_mae:.2f} with "
        f"the best method that does not share ({overall.baseline})."
    )
    for effect, phrase in _EFFECT_PHRASES.items():
        if names := [name for name, item in verdict.cohorts.items() if item.effect == effect]:
            listed = ", ".join(map(escape_text, names[:_MAX_GROUP_COUNT]))
            rest = " and others" if len(names) > _MAX_GROUP_COUNT else ""
            yield f"It {phrase} in {len(names)} of {len(verdict.cohorts)} cohorts: {listed}{rest}."
    if curve is None:
        yield "The labels that it saves were not measured."
    elif not verdict.savings:
        yield "It saves no labels."
    else:
        largest = max(verdict.savings, key=lambda saving: saving.saved_label_count)
        for saving in dict.fromkeys([verdict.savings[0], largest]):
            amount = "at least" if saving.is_lower_bound else "about"
            yield (
                f"It saves {amount} {saving.saved_label_count:,} labels at a site that has "
                f"{saving.label_count or 'none'}: without sharing, the same error takes {amount} "
                f"{saving.label_count + saving.saved_label_count:,}."
            )


def _format_scores(scores: Scores | None) -> tuple[str, str, str]:
    if scores is None:
        return _MISSING, _MISSING, _MISSING
    return f"{scores.mae:.3f}", f"{scores.accuracy:.0%}", f"{scores.macro_f1:.2f}"


def _format_reduction(comparison: Comparison) -> str:
    if comparison.mae_reduction is None:
        return _MISSING
    if comparison.mae_reduction_interval is None:
        return f"{comparison.mae_reduction:.1%}"
    lower, upper = comparison.mae_reduction_interval
    return f"{comparison.mae_reduction:.1%} ± {100 * (upper - lower) / 2:.1f}"
