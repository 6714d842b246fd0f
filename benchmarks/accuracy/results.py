"""One line of the report, and paired comparisons in which the site is the sampling unit."""

from collections.abc import Mapping, Sequence
from typing import NamedTuple

import numpy as np

from protoblend.evaluation.metrics import Comparison, compare_errors


class Result(NamedTuple):
    name: str
    value: str
    # None for a figure that has no target.
    is_met: bool | None = None

    def format_line(self) -> str:
        verdict = "" if self.is_met is None else "met" if self.is_met else "MISSED"
        return f"{self.name} | {self.value} | {verdict}"


def compare_sites(site_maes: np.ndarray, baseline_maes: np.ndarray) -> Comparison:
    """Compare the MAE of the same sites, each with the same weight."""
    return compare_errors(site_maes, baseline_maes, np.ones(len(site_maes), np.int64))


def format_ratio(comparison: Comparison) -> str:
    """Return the change in MAE with its 95% interval. Negative is better."""
    text = f"{-comparison.mae_reduction:+.1%}"
    if comparison.mae_reduction_interval is None:
        return text
    low, high = comparison.mae_reduction_interval
    return f"{text} [{-high:+.1%}, {-low:+.1%}]"


def format_table(
    title: str, columns: Mapping[str, Mapping[str, float]], row_names: Sequence[str]
) -> str:
    """Return a Markdown table. Missing and NaN values are empty cells."""
    rows = [[title, *columns]]
    for name in row_names:
        values = (column.get(name, np.nan) for column in columns.values())
        rows.append([name, *("" if np.isnan(value) else f"{value:.2f}" for value in values)])
    widths = [max(map(len, column)) for column in zip(*rows, strict=True)]
    rows.insert(1, ["-" * width for width in widths])
    return "\n".join(f"| {' | '.join(map(str.ljust, row, widths))} |" for row in rows)
