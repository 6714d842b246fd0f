"""Measure the tables of docs/accuracy.md and its plot, and write them."""

import argparse
import itertools
import re
import tempfile
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.accuracy import recordings, sharing, signal_statistics, whole_days
from benchmarks.accuracy.day_fleets import CONDITIONS, RECORDED_SOURCE, SCHEDULE_NAMES, DayCase
from benchmarks.accuracy.references import measure_central_trees
from benchmarks.accuracy.results import format_table
from benchmarks.accuracy.whole_days import (
    MAIN_LABELLINGS,
    MAIN_SCHEDULES,
    SiteScore,
    average_figures,
)
from protoblend.evaluation import SyntheticFleet, run_evaluation
from protoblend.evaluation.plots import draw_label_curve
from protoblend.runtime.cpus import get_cpu_count
from protoblend.simulation.fleets.scenarios import GENERATORS, SCENARIOS

PAGE_PATH = Path(__file__).parents[2] / "docs" / "accuracy.md"
PLOT_PATH = PAGE_PATH.with_name("images") / "accuracy.png"
_METHODS = ("constant", "ridge", "none", "peer")
_RECORDED_ROWS = ("ridge", "best local", "best central", "none", "peer", "peer, coverage")
_SCENARIOS = ("deployment", "standard", "wrong_tags", "gain_change", "mostly_empty", "faulty")
_ANSWERS = ("4 random", "4 answers", "4 late answers", "10 answers")
_SEEDS = (401, 402)
# No constant of the site model was chosen on these labels and fleets.
_SHARING_SEED, _SHARING_FLEET_SEED = 5, 405
_SHARING_ROWS_PER_HOUR, _SHARING_SITE_COUNT = 300, 100
_SHARING_FIGURES = ("harmed %", "ok %", "wrong ok %", "ok coverage")


def measure_day_tables(options: argparse.Namespace) -> Iterator[tuple[str, str]]:
    """Yield the name and text of each table, and write the plot."""

    def measure(schedules, conditions, methods, fleet_count=whole_days.FULL_FLEET_COUNT):
        cases = itertools.product([RECORDED_SOURCE], schedules, MAIN_LABELLINGS, conditions)
        selection = whole_days.Selection(options.clone_directory, fleet_count)
        return whole_days.measure_days(
            itertools.starmap(DayCase, cases), selection, methods, options.processes
        )

    scores = measure(MAIN_SCHEDULES, ["plain"], whole_days.METHODS)
    means = [average_figures(scores, labelling=name) for name in MAIN_LABELLINGS]
    columns = {
        f"{subset} {name}": {method: mean[f"{method} {subset}"] for method in whole_days.METHODS}
        for subset in ("occupied", "empty")
        for name, mean in zip(MAIN_LABELLINGS, means, strict=True)
    }
    yield "days", format_table("Rows and labels", columns, whole_days.METHODS)
    curves = {method: [mean[f"{method} occupied"] for mean in means] for method in _METHODS}
    draw_label_curve([*map(int, MAIN_LABELLINGS)], curves).savefig(PLOT_PATH, dpi=100)

    scores += measure([s for s in SCHEDULE_NAMES if s not in MAIN_SCHEDULES], ["plain"], ["peer"])
    figures = {name: f"peer {name}" for name in ("occupied", "empty", "coverage")}
    yield "schedules", _format_day_table(scores, "schedule", figures)
    scores = measure(["random"], CONDITIONS, ["none", "peer"], whole_days.FULL_FLEET_COUNT // 2)
    figures = {name: f"{name} occupied" for name in ("none", "peer")}
    yield "conditions", _format_day_table(scores, "condition", figures)


def measure_answer_table(options: argparse.Namespace) -> str:
    cases = [
        DayCase(RECORDED_SOURCE, *item) for item in itertools.product(MAIN_SCHEDULES, _ANSWERS)
    ]
    selection = whole_days.Selection(options.clone_directory, seed=_SHARING_SEED)
    scores = whole_days.measure_days(cases, selection, ["none", "peer"], options.processes)
    means = {name: average_figures(scores, labelling=name) for name in _ANSWERS}
    names = [f"{method} {rows}" for rows in ("occupied", "empty") for method in ("none", "peer")]
    columns = {name: {key: mean[name] for key, mean in means.items()} for name in names}
    return format_table("Labels", columns, _ANSWERS)


def _format_day_table(scores: list[SiteScore], field: str, figures: dict[str, str]) -> str:
    """Return a row for each value of the cases' `field`. `figures` maps headings to figures."""
    values = [*dict.fromkeys(getattr(score.case, field) for score in scores)]
    columns = {
        f"{heading} {name}": {
            value: average_figures(scores, labelling=name, **{field: value}).get(figure, np.nan)
            for value in values
        }
        for heading, figure in figures.items()
        for name in MAIN_LABELLINGS
    }
    return format_table(field.capitalize(), columns, values)


def measure_recorded_table(options: argparse.Namespace) -> str:
    figures = recordings.measure_recordings(
        options.clone_directory, process_count=options.processes, cache_directory=options.cache
    )
    columns = {
        name: {" ".join(case): column.get(name, np.nan) for case, column in figures.items()}
        for name in _RECORDED_ROWS
    }
    return format_table("Split and labels", columns, [*columns["peer"]])


def measure_generated_table(options: argparse.Namespace) -> str:
    columns = {}
    for scenario in _SCENARIOS:
        fleets = [SyntheticFleet(GENERATORS["motion"], SCENARIOS[scenario], s) for s in _SEEDS]
        results = [run_evaluation(f, _METHODS, process_count=options.processes) for f in fleets]
        is_healthy = [site.fault is None for result in results for site in result.sites]
        columns[f"`{scenario}`"] = column = {
            method: np.hstack([r.compute_site_mae(method) for r in results])[is_healthy].mean()
            for method in _METHODS
        }
        if scenario == "mostly_empty":
            column["always 0"] = np.mean([result.labels for result in results])
        if scenario == "deployment":
            column["central boosted"] = measure_central_trees(fleets, options.cache)
    return format_table(
        "Scenario", columns, ["always 0", *_METHODS[:2], "central boosted", *_METHODS[2:]]
    )


def measure_sharing_tables(
    clone_directory: Path, process_count: int, blend_directory: Path
) -> Iterator[tuple[str, str]]:
    """Yield the name and text of each table."""
    fleets = sharing.list_recorded_fleets(
        clone_directory, rows_per_hour=_SHARING_ROWS_PER_HOUR, seed=_SHARING_SEED
    )
    groups = sharing.measure_fleets([*fleets], process_count, blend_directory)
    yield "sharing", sharing.format_figures("Peers and labels", groups)
    fleets = sharing.list_generated_fleets(
        max_site_count=_SHARING_SITE_COUNT, in_order=False, seed=_SHARING_FLEET_SEED
    )
    groups = sharing.measure_fleets([*fleets], process_count, blend_directory)
    columns = {
        f"`{generator}` {name}": {
            scenario: groups[f"{generator} {scenario}"][name] for scenario in sharing.SCENARIO_NAMES
        }
        for generator, name in itertools.product(GENERATORS, _SHARING_FIGURES)
    }
    yield "harm", format_table("Scenario", columns, sharing.SCENARIO_NAMES)


def write_table(name: str, table: str) -> None:
    """Replace the table after the page's marker for `name`."""
    pattern = rf"(<!-- table: {name} -->\n)(?:\|.*\n)*"
    PAGE_PATH.write_text(re.sub(pattern, rf"\1{table}\n", PAGE_PATH.read_text()))


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.accuracy.document", description=__doc__)
    parser.add_argument("clone_directory", type=Path, help="a clone of the Wi-CaL repository")
    parser.add_argument("--cache", type=Path, default=recordings.DEFAULT_CACHE_DIRECTORY)
    parser.add_argument("--processes", type=int, default=get_cpu_count())
    parts = ("days", "answers", "sharing", "recorded", "generated", "statistics")
    parser.add_argument("--parts", nargs="+", choices=parts, default=parts)
    options = parser.parse_args()
    with threadpool_limits(1):
        if "days" in options.parts:
            for name, table in measure_day_tables(options):
                write_table(name, table)
        if "answers" in options.parts:
            write_table("answers", measure_answer_table(options))
        if "sharing" in options.parts:
            with tempfile.TemporaryDirectory() as directory:
                arguments = options.clone_directory, options.processes, Path(directory)
                for name, table in measure_sharing_tables(*arguments):
                    write_table(name, table)
        if "recorded" in options.parts:
            write_table("recorded", measure_recorded_table(options))
        if "generated" in options.parts:
            write_table("generated", measure_generated_table(options))
        if "statistics" in options.parts:
            write_table("statistics", signal_statistics.measure_table(options.clone_directory))


if __name__ == "__main__":
    main()
