"""Draw an evaluation's plots. This is the only module that needs Matplotlib."""

from collections.abc import Mapping, Sequence
from pathlib import Path

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from protoblend.evaluation.metrics import HARM_THRESHOLD, Scores
from protoblend.evaluation.report import EvaluationReport, get_baseline
from protoblend.evaluation.results import METHODS, UNCALIBRATED_SUFFIX, Evaluation
from protoblend.evaluation.tables import select_largest_groups
from protoblend.runtime.text import escape_text

_COLORS = dict(
    zip(
        METHODS,
        ["#aaaaaa", "#cc79a7", "#dddddd", "#444444", "#e69f00", "#d55e00", "#0072b2", "#009e73"],
        strict=False,
    )
)


def write_plots(evaluation: Evaluation, report: EvaluationReport, output_directory: Path) -> None:
    """Write methods.png and harm.png, and cohorts.png and labels.png if `report` has the data."""
    healthy = report.groups["healthy"].methods
    methods = [method for method in healthy if not method.endswith(UNCALIBRATED_SUFFIX)]
    figures = {
        "methods.png": _draw_bars(
            methods,
            {
                "all classes": [healthy[method].overall for method in methods],
                "seen classes": [healthy[method].seen for method in methods],
                "unseen classes": [healthy[method].unseen for method in methods],
            },
        ),
        "harm.png": _draw_harm(evaluation),
    }
    if report.cohorts:
        cohort_scores = {
            escape_text(name): [group.methods[method].overall for method in methods]
            for name, group in select_largest_groups(report.cohorts).items()
        }
        figures["cohorts.png"] = _draw_bars(methods, cohort_scores)
    if report.label_curve:
        points = report.label_curve.points
        figures["labels.png"] = draw_label_curve(
            [point.label_count for point in points],
            {method: [point.maes[method] for point in points] for method in points[0].maes},
        )
    for name, figure in figures.items():
        figure.savefig(output_directory / name, dpi=120)


def draw_label_curve(label_counts: Sequence[int], maes: Mapping[str, Sequence[float]]) -> Figure:
    """Draw a line for each key of `maes`. The x axis is logarithmic in 1 + labels."""
    figure, axes = _create_axes(4.5)
    positions = np.log1p(label_counts)
    for name, values in maes.items():
        style = "o-" if name in _COLORS else "o--"
        axes.plot(positions, values, style, label=name, color=_COLORS.get(name, "#009e73"))
    axes.set_xticks(positions, [f"{count:,}" for count in label_counts])
    axes.set(xlabel="labelled rows at the site", ylabel="MAE (people)", ylim=(0, None))
    axes.grid(axis="y", alpha=0.3)
    figure.legend(loc="outside upper center", ncols=len(maes), frameon=False)
    return figure


def _create_axes(height_inches: float) -> tuple[Figure, Axes]:
    figure = Figure(figsize=(8, height_inches), layout="constrained")
    axes = figure.subplots()
    axes.spines[["top", "right"]].set_visible(False)
    axes.grid(axis="x", alpha=0.3)
    return figure, axes


def _draw_bars(methods: Sequence[str], groups: Mapping[str, Sequence[Scores | None]]) -> Figure:
    figure, axes = _create_axes(max(4, 0.6 * len(groups)))
    positions, bar_height = np.arange(len(groups)), 0.8 / len(methods)
    for index, method in enumerate(methods):
        values = [score.mae if (score := scores[index]) else np.nan for scores in groups.values()]
        offset = (index + 0.5) * bar_height - 0.4
        axes.barh(positions + offset, values, bar_height, label=method, color=_COLORS[method])
    axes.set_yticks(positions, list(groups), parse_math=False)
    axes.set(xlabel="MAE (people)", ylim=(len(groups) - 0.5, -0.5))
    figure.legend(loc="outside upper center", ncols=len(methods), frameon=False)
    return figure


def _draw_harm(evaluation: Evaluation) -> Figure:
    figure, axes = _create_axes(4.5)
    is_healthy = np.array([site.fault is None for site in evaluation.sites])
    is_scored = is_healthy & (evaluation.count_site_rows() > 0)
    for method in evaluation.predictions:
        if baseline := get_baseline(method):
            changes = evaluation.compute_site_mae(method) - evaluation.compute_site_mae(baseline)
            axes.ecdf(
                changes[is_scored],
                label=f"{method} against {baseline}",
                color=_COLORS[method.removesuffix(UNCALIBRATED_SUFFIX)],
                linestyle="--" if method.endswith(UNCALIBRATED_SUFFIX) else "-",
            )
    axes.axvline(HARM_THRESHOLD, color="black", linewidth=0.8, label="worse beyond this line")
    axes.set_xscale("symlog", linthresh=0.1)
    axes.xaxis.set_major_formatter("{x:g}")
    axes.set(xlabel="change in a site's MAE (people)", ylabel="cumulative share of sites")
    figure.legend(loc="outside upper center", ncols=3, frameon=False, fontsize="small")
    return figure
