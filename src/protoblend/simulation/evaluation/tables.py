"""Print a report as terminal tables that fit in 80 columns."""

import itertools
from collections.abc import Iterable, Mapping

from rich import box
from rich.console import Console
from rich.table import Table
from rich.text import Text

from protoblend.simulation.evaluation.metrics import HARM_THRESHOLD, Comparison, Scores
from protoblend.simulation.evaluation.report import GroupReport, Report, get_baseline
from protoblend.simulation.evaluation.results import UNCALIBRATED_SUFFIX

_MAX_GROUP_COUNT = 40
_MISSING = "-"


def print_report(console: Console, report: Report, strategy: str) -> None:
    """Print every method's scores. The table of groups shows the harm of `strategy`."""
    console.print(
        f"{report.site_count:,} sites, {report.train_row_count:,} training rows, "
        f"{report.test_row_count:,} test rows"
    )
    if report.unlabelled_site_count:
        console.print(
            f"Sites with no training row: {report.unlabelled_site_count:,}. "
            "Without a blend they predict 0."
        )
    if "healthy" not in report.groups:
        console.print("Nothing was scored: the fleet has no test_label.")
        return
    healthy = report.groups["healthy"]
    noun = "healthy sites" if "faulty" in report.groups else "sites"
    console.print(_build_score_table(f"Counting error at {healthy.site_count:,} {noun}", healthy))
    console.print(_build_comparison_table(healthy))
    cohorts = select_largest_groups(report.cohorts)
    groups = [*report.groups.items(), *select_largest_groups(report.room_types).items()]
    if len(groups) + len(cohorts) > 1:
        console.print(_build_group_table([*groups, *cohorts.items()], strategy))
    if len(cohorts) < len(report.cohorts):
        console.print(f"Shown: the {len(cohorts)} largest cohorts. --json has all of them.")


def select_largest_groups(groups: Mapping[str, GroupReport]) -> dict[str, GroupReport]:
    """Return as many groups as fit on a page, in their original order."""
    names = set(sorted(groups, key=lambda name: -groups[name].site_count)[:_MAX_GROUP_COUNT])
    return {name: group for name, group in groups.items() if name in names}


def escape_control_characters(text: str) -> str:
    return text if text.isprintable() else repr(text)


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
        ["method", "against local", "against none", "sites\nworse"],
        f"Worse: MAE up by over {HARM_THRESHOLD} against none (against local, for none itself and "
        "for uncalibrated blends).",
    )
    for method, result in group.methods.items():
        if method != "local":
            baseline = get_baseline(method)
            table.add_row(
                method,
                _format_reduction(result.versus["local"]),
                _format_reduction(result.versus["none"]) if baseline == "none" else _MISSING,
                f"{result.versus[baseline].harmed_site_fraction:.1%}",
            )
    return table


def _build_group_table(groups: list[tuple[str, GroupReport]], strategy: str) -> Table:
    methods = [name for name in groups[0][1].methods if not name.endswith(UNCALIBRATED_SUFFIX)]
    table = _create_table("MAE by group", ["group", "sites", *methods, f"{strategy}\nworse"])
    for name, group in groups:
        comparison = group.methods[strategy].versus[get_baseline(strategy)]
        table.add_row(
            Text(escape_control_characters(name)),
            f"{group.site_count:,}",
            *(_format_scores(group.methods[method].overall)[0] for method in methods),
            f"{comparison.harmed_site_fraction:.1%}",
        )
    return table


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
