"""The compared methods, and their predictions for every test row of a fleet."""

from dataclasses import dataclass
from typing import Literal

import numpy as np
from numpy.typing import NDArray

from protoblend.evaluation.sources import SiteInfo
from protoblend.protocol.rounds import Strategy

STRATEGIES: tuple[Strategy, ...] = ("fedproto", "fedapa", "peer")
# The methods without sharing that a strategy has to beat.
BASELINES = ("constant", "ridge", "none")
UNCALIBRATED_SUFFIX = "_uncalibrated"
# `constant` is the median label of the site's room type, and `ridge` a regression on its samples.
# `local` is the nearest class mean on a site's own samples. `none`, a strategy's name and `oracle`
# are the site model with no blend, that strategy's blend and the site's true class means.
# `*_uncalibrated` is the nearest class mean on a blend as it arrives.
METHODS = (
    "constant",
    "ridge",
    "local",
    "none",
    *STRATEGIES,
    "oracle",
    *(strategy + UNCALIBRATED_SUFFIX for strategy in STRATEGIES),
)

# A test row is `seen` if its site has a training sample of its true class.
Subset = Literal["overall", "seen", "unseen"]


@dataclass(frozen=True)
class Evaluation:
    """Row arrays are in the fleet's test row order, and site arrays in the order of `sites`."""

    sites: list[SiteInfo]
    # `[site_count, CLASS_COUNT]`.
    train_class_counts: NDArray[np.int64]
    # For each strategy, `[site_count, CLASS_COUNT]`: whether the site's blend has the class.
    blend_classes: dict[str, NDArray[np.bool_]]
    row_site_indices: NDArray[np.int32]
    labels: NDArray[np.int8] | None
    predictions: dict[str, NDArray[np.int8]]
    # For each method of the site model, `[row_count, 2]`: the 80% interval's inclusive bounds.
    intervals: dict[str, NDArray[np.int8]]

    def get_labels(self) -> NDArray[np.int8]:
        if self.labels is None:
            raise ValueError("the fleet has no test_label, so predictions cannot be scored")
        return self.labels

    def select_rows(self, subset: Subset) -> NDArray[np.bool_]:
        """Return a mask of the test rows in `subset`."""
        if subset == "overall":
            return np.ones(len(self.row_site_indices), np.bool_)
        is_seen = (self.train_class_counts > 0)[self.row_site_indices, self.get_labels()]
        return is_seen if subset == "seen" else ~is_seen

    def select_covered_rows(self, method: str) -> NDArray[np.bool_]:
        """Return a mask of the test rows whose label is within the interval of `method`."""
        lower, upper = self.intervals[method].T
        return np.asarray((lower <= self.get_labels()) & (self.get_labels() <= upper))

    def count_site_rows(self, subset: Subset = "overall") -> NDArray[np.int64]:
        """Return each site's number of test rows in `subset`."""
        indices = self.row_site_indices[self.select_rows(subset)]
        return np.bincount(indices, minlength=len(self.sites))

    def sum_site_errors(self, method: str, subset: Subset = "overall") -> NDArray[np.float64]:
        """Return each site's sum of absolute errors over `subset`."""
        errors = np.abs(self.predictions[method] - self.get_labels()) * self.select_rows(subset)
        return np.asarray(np.bincount(self.row_site_indices, errors, len(self.sites)), np.float64)

    def compute_site_mae(self, method: str, subset: Subset = "overall") -> NDArray[np.float64]:
        """Return each site's MAE over `subset`, or NaN where it has no such row."""
        with np.errstate(invalid="ignore"):
            return self.sum_site_errors(method, subset) / self.count_site_rows(subset)
