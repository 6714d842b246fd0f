"""The statistics of a site's valid samples."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.arrays import (
    Booleans,
    ClassMeans,
    Floats,
    Integers,
    Rows,
    select_spaced_indices,
)
from protoblend.site.model.fit.features import FeatureScaler
from protoblend.site.model.fit.metric import Scatter

# The samples are split into periods at these shares, if classes recur from period to period.
_PERIOD_SHARES = (0.5, 0.8)
_MIN_RECURRING_SHARE = 0.7
# Bounds temporary memory, in rows.
_BATCH_SIZE = 512
_MAX_SUBSAMPLE_SIZE = 513


class SampleSummary(NamedTuple):
    """A group is the samples of one class and period."""

    groups: ClassMeans
    # Of each group, from 0 (present) to 1.
    ages: Floats
    # The noise of all samples, and of those with a count above 0.
    scatter: Scatter
    occupied_scatter: Scatter
    # From 0 to 1: that of the noise of consecutive samples of an occupied group.
    autocorrelation: float


class SampleSet(NamedTuple):
    """The samples `indices` of `rows`, in time order, with their `labels`."""

    rows: Rows
    indices: Integers
    labels: Integers

    def select(self, selection: slice | Booleans | Integers) -> "SampleSet":
        return SampleSet(self.rows, self.indices[selection], self.labels[selection])

    def subsample(self) -> "SampleSet":
        """Return evenly spaced samples, which suffice for a check."""
        return self.select(select_spaced_indices(len(self.labels), _MAX_SUBSAMPLE_SIZE))

    def get_rows(self, selection: slice | Booleans = slice(None)) -> Rows:
        """Return the selected rows: a view if they are consecutive, and else a copy."""
        indices = self.indices[selection]
        if len(indices) and (np.diff(indices) == 1).all():
            return self.rows[indices[0] : indices[-1] + 1]
        return self.rows[indices]

    def summarize(self, scaler: FeatureScaler) -> SampleSummary:
        """Return the summary of `scaler.scale_rows(get_rows())`."""
        groups, ages = _group_samples(self.labels)
        keys, counts = np.unique(groups, return_counts=True)
        means = np.empty((len(keys), len(scaler.scales)))
        # The residuals of the occupied room, and of the empty one.
        pending: tuple[list[NDArray[np.float32]], ...] = [], []
        scatters = 2 * [Scatter(np.zeros(2 * means.shape[1:], np.float32), 0)]
        is_empty, squared_steps = keys % CLASS_COUNT == 0, np.zeros(means.shape[1])
        for key, mean, part in zip(keys, means, is_empty.tolist(), strict=True):
            rows = scaler.scale_rows(self.get_rows(groups == key))
            mean[:] = rows.mean(axis=0)
            rows -= mean
            if not part:
                squared_steps += np.square(np.diff(rows, axis=0)).sum(axis=0)
            pending[part].append(rows.astype(np.float32))
            if sum(map(len, pending[part])) >= _BATCH_SIZE or key == keys[is_empty == part][-1]:
                scatters[part] = scatters[part].add_rows(np.concatenate(pending[part]), 1)
                pending[part].clear()
        occupied, empty = (scatter.matrix for scatter in scatters)
        # Without correlation, a step has twice the variance of a sample.
        ratios = (squared_steps + 1e-30) / (2 * np.diag(occupied).astype(np.float64) + 1e-30)
        return SampleSummary(
            ClassMeans(keys % CLASS_COUNT, counts.astype(np.float64), means),
            ages,
            Scatter(occupied + empty, (counts - 1).sum()),
            Scatter(occupied, (counts - 1)[~is_empty].sum()),
            max(float((1 - ratios).sum()) / max(len(ratios), 1), 0),
        )


def _group_samples(labels: Integers) -> tuple[Integers, Floats]:
    """Return each sample's group (period and class), and each group's age from 0 to 1."""
    positions = np.arange(len(labels)) / max(len(labels), 1)
    periods = np.searchsorted(_PERIOD_SHARES, positions, "right")
    # In a single visit, one count follows another, and drift cannot be told from the counts.
    is_recurring = np.isin(labels[periods > 0], labels[periods == 0])
    if is_recurring.sum() < _MIN_RECURRING_SHARE * len(is_recurring):
        periods[:] = 0
    groups = periods * CLASS_COUNT + labels
    period_ages = np.bincount(periods, 1 - positions) / np.maximum(np.bincount(periods), 1)
    return groups, period_ages[np.unique(groups) // CLASS_COUNT] * periods.any()
