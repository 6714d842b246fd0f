"""Scores of pooled test rows, and paired comparisons in which the site is the sampling unit."""

import msgspec
import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.limits import CLASS_COUNT

# A site is harmed if its MAE rises by more than this.
HARM_THRESHOLD = 0.05
_MIN_INTERVAL_SITE_COUNT = 5
_NORMAL_QUANTILE = 1.959964


class Scores(msgspec.Struct, frozen=True):
    row_count: int
    mae: float
    accuracy: float
    # The mean over the classes that occur as a label or as a prediction.
    macro_f1: float


class Comparison(msgspec.Struct, frozen=True):
    """A method against a baseline on the same test rows."""

    # 1 - MAE / baseline MAE. None if the baseline makes no error.
    mae_reduction: float | None
    # The 95% interval of `mae_reduction`. None with fewer than 5 sites.
    mae_reduction_interval: tuple[float, float] | None
    harmed_site_fraction: float


class MethodReport(msgspec.Struct, frozen=True):
    """A score is None where there is no such test row."""

    overall: Scores | None
    seen: Scores | None
    unseen: Scores | None
    # By method without sharing.
    versus: dict[str, Comparison]
    # The share of rows whose label is within the 80% interval. Only the site model has one.
    interval_coverage: float | None


class GroupReport(msgspec.Struct, frozen=True):
    """The sites of one group that have test rows."""

    site_count: int
    methods: dict[str, MethodReport]


def compute_scores(labels: NDArray[np.int8], predictions: NDArray[np.int8]) -> Scores | None:
    """Score the rows, or return None if there are none."""
    if not len(labels):
        return None
    cells = labels.astype(np.int16) * CLASS_COUNT + predictions
    confusion = np.bincount(cells, minlength=CLASS_COUNT**2).reshape(CLASS_COUNT, CLASS_COUNT)
    classes = np.arange(CLASS_COUNT)
    occurrences = confusion.sum(axis=0) + confusion.sum(axis=1)
    is_present = occurrences > 0
    return Scores(
        row_count=len(labels),
        mae=float((confusion * np.abs(classes[:, None] - classes)).sum() / len(labels)),
        accuracy=float(confusion.trace() / len(labels)),
        macro_f1=float(np.mean(2 * confusion.diagonal()[is_present] / occurrences[is_present])),
    )


def compare_errors(
    errors: NDArray[np.float64], baseline_errors: NDArray[np.float64], row_counts: NDArray[np.int64]
) -> Comparison:
    """Compare each site's sums of absolute errors over its `row_counts` (at least 1) test rows."""
    harmed_fraction = float(np.mean((errors - baseline_errors) / row_counts > HARM_THRESHOLD))
    if not baseline_errors.any():
        return Comparison(None, None, harmed_fraction)
    ratio = float(errors.sum() / baseline_errors.sum())
    site_count = len(errors)
    if site_count < _MIN_INTERVAL_SITE_COUNT:
        return Comparison(1 - ratio, None, harmed_fraction)
    # The delta method for a ratio of sums.
    residuals = errors - ratio * baseline_errors
    standard_error = residuals.std(ddof=1) / site_count**0.5 / baseline_errors.mean()
    margin = float(_approximate_t_quantile(site_count - 1) * standard_error)
    return Comparison(1 - ratio, (1 - ratio - margin, 1 - ratio + margin), harmed_fraction)


def _approximate_t_quantile(degrees_of_freedom: int) -> float:
    """Return Student's 97.5% quantile, within 2% from 4 degrees of freedom (Cornish-Fisher)."""
    z = _NORMAL_QUANTILE
    first_order = (z**3 + z) / (4 * degrees_of_freedom)
    return z + first_order + (5 * z**5 + 16 * z**3 + 3 * z) / (96 * degrees_of_freedom**2)
