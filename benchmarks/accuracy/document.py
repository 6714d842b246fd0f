"""Measure the tables of docs/accuracy.md and its plot, and write them."""

import argparse
import re
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from threadpoolctl import threadpool_limits

from benchmarks.accuracy import recordings, signal_statistics, wical
from benchmarks.accuracy.references import measure_central_trees
from benchmarks.accuracy.results import format_table
from protoblend.evaluation import SyntheticFleet, run_evaluation
from protoblend.evaluation.plots import draw_label_curve
from protoblend.runtime.cpus import get_cpu_count
from protoblend.simulation.fleets.scenarios import GENERATORS, SCENARIOS

PAGE_PATH = Path(__file__).parents[2] / "docs" / "accuracy.md"
PLOT_PATH = PAGE_PATH.with_name("images") / "accuracy.png"
_METHODS = ("constant", "ridge", "none", "peer")
_ROWS = ("constant", "ridge", "best local", "best central", "none", "peer")
_DETAIL_ROWS = ("peer, worst site", "peer, coverage", "peer, interval width")
_SCENARIOS = ("deployment", "standard", "wrong_tags", "gain_change", "mostly_empty", "faulty")
_SEEDS = (401, 402)


def measure_recorded_tables(options: argparse.Namespace) -> Iterator[tuple[str, str]]:
    """Yield the name and text of each table, and write the plot."""
    figures = recordings.measure_recordings(
        options.clone_directory, process_count=options.processes, cache_directory=options.cache
    )
    links = {case.name: column for case, column in figures.items() if case.split == "links"}
    yield "links", format_table("Labels", links, [*_ROWS, *_DETAIL_ROWS])
    rows = [*_ROWS[:2], "local boosted", *_ROWS[2:], *_DETAIL_ROWS]
    for name, splits in (("others", ("days", "paper")), ("stress", wical.STRESS_SPLITS)):
        columns = {" ".join(case): figures[case] for case in figures if case.split in splits}
        yield name, format_table("Split and labels", columns, rows)

    del links["30 empty"]
    curves = {row: [column[row] for column in links.values()] for row in _METHODS}
    curves["central model on raw rows"] = [column["best central"] for column in links.values()]
    label_counts = [wical.LABELLINGS[name].label_count for name in links]
    draw_label_curve(label_counts, curves).savefig(PLOT_PATH, dpi=100)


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


def main() -> None:
    parser = argparse.ArgumentParser("python -m benchmarks.accuracy.document", description=__doc__)
    parser.add_argument("clone_directory", type=Path, help="a clone of the Wi-CaL repository")
    parser.add_argument("--cache", type=Path, default=recordings.DEFAULT_CACHE_DIRECTORY)
    parser.add_argument("--processes", type=int, default=get_cpu_count())
    options = parser.parse_args()
    with threadpool_limits(1):
        tables = dict(measure_recorded_tables(options))
        tables["generated"] = measure_generated_table(options)
        tables["statistics"] = signal_statistics.measure_table(options.clone_directory)
    pattern = r"(<!-- table: (\w+) -->\n)(?:\|.*\n)*"
    text = re.sub(pattern, lambda match: f"{match[1]}{tables[match[2]]}\n", PAGE_PATH.read_text())
    PAGE_PATH.write_text(text)


if __name__ == "__main__":
    main()
