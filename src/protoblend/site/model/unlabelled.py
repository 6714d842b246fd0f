"""A sample of the rows that a site has counted lately, and the detection of a faulty sensor.

The state depends only on the sequence of rows, not on how calls split it.
"""

import functools
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.site.model.arrays import Booleans, Integers, Rows, concatenate_selected

# The sample consists of runs of consecutive rows, which show how long a count lasts.
RUN_LENGTH = 16
# It has up to this many rows from the last `MAX_SPAN`, and always the latest `RECENT_ROW_COUNT`.
MAX_ROW_COUNT = 512
MAX_SPAN = 8192
RECENT_ROW_COUNT = 64
# The sample is refreshed eight times while a short stream doubles, and twice for a long one.
_MIN_REFRESH_INTERVAL, _MAX_REFRESH_INTERVAL = 32, 1024
# A sensor is stuck from this repetition of one row on.
_STUCK_REPEAT_COUNT = 3
# With fewer features, a healthy sensor may repeat a row.
_MIN_CHECKED_FEATURE_COUNT = 4


def create_row_dtype(feature_count: int) -> np.dtype[np.void]:
    """`index` is the row's index among the accepted rows of the stream."""
    return np.dtype([("index", "<i8"), ("features", "<f4", (feature_count,))])


class UnlabelledRows(NamedTuple):
    """The rows of the current sample and of the next one."""

    rows: NDArray[np.void]
    total_row_count: int
    # The stream's last row, accepted or not, and how often it has been repeated.
    last_row: NDArray[np.float32]
    repeat_count: int

    @classmethod
    def create_empty(cls, feature_count: int) -> "UnlabelledRows":
        rows = np.empty(0, create_row_dtype(feature_count))
        return cls(rows, 0, np.zeros(feature_count, np.float32), 0)

    @property
    def refresh_index(self) -> int:
        """The length of the stream at the last refresh."""
        return _find_refresh_indices(self.total_row_count)[0]

    @property
    def is_stuck(self) -> bool:
        return self.repeat_count >= _STUCK_REPEAT_COUNT

    def select_sample(self) -> NDArray[np.float32]:
        """Return the feature rows as of the last refresh, oldest first."""
        return self.rows["features"][_mark_sample(self.rows["index"], self.refresh_index)]

    def count_rows_until_refresh(self) -> int:
        """Return how many more accepted rows cause the next refresh; at least 1."""
        return _find_refresh_indices(self.total_row_count)[1] - self.total_row_count

    def find_stuck_rows(self, features: NDArray[np.float32]) -> Booleans:
        """Mark the rows of a stuck sensor, if `features` continue the stream."""
        return self._count_repeats(features) >= _STUCK_REPEAT_COUNT

    def add_rows(self, features: NDArray[np.float32]) -> "UnlabelledRows":
        """Return the state after `features`. Repeated and flat rows are not accepted."""
        if not len(features):
            return self
        repeat_counts = self._count_repeats(features)
        accepted = np.flatnonzero((repeat_counts == 0) & ~find_flat_rows(features))
        total_row_count = self.total_row_count + len(accepted)
        indices = np.append(self.rows["index"], np.arange(self.total_row_count, total_row_count))
        current_index, next_index = _find_refresh_indices(total_row_count)
        is_kept = _mark_sample(indices, current_index) | _mark_sample(indices, next_index)
        is_old_kept, is_new_kept = np.split(is_kept, [len(self.rows)])
        new = np.empty(is_new_kept.sum(), self.rows.dtype)
        new["index"] = indices[len(self.rows) :][is_new_kept]
        new["features"] = features[accepted[is_new_kept]]
        rows = self.rows
        if len(new):
            rows = concatenate_selected(rows, new, np.append(is_old_kept, np.ones(len(new), bool)))
        return UnlabelledRows(rows, total_row_count, features[-1].copy(), int(repeat_counts[-1]))

    def _count_repeats(self, features: NDArray[np.float32]) -> Integers:
        """Return, for each row, the number of equal rows directly before it."""
        positions = np.arange(len(features))
        if features.shape[1] < _MIN_CHECKED_FEATURE_COUNT:
            return np.zeros_like(positions)
        is_changed = np.append(
            (features[:1] != self.last_row).any(axis=1), (features[1:] != features[:-1]).any(axis=1)
        )
        starts = np.where(is_changed, positions, -1 - self.repeat_count)
        return np.asarray(positions - np.maximum.accumulate(starts))


def find_flat_rows(features: NDArray[np.float32]) -> Booleans:
    """Mark the rows in which every feature has the same value, such as 0 or a saturated one."""
    is_flat = (features == features[:, :1]).all(axis=1)
    return np.asarray(is_flat & (features.shape[1] >= _MIN_CHECKED_FEATURE_COUNT))


def remove_repeated_rows(rows: Rows) -> Rows:
    """Return the first occurrence of each of `rows`."""
    first_indices = {row.tobytes(): index for index, row in reversed([*enumerate(rows)])}
    return rows if len(first_indices) == len(rows) else rows[sorted(first_indices.values())]


def _find_refresh_indices(row_count: int) -> tuple[int, int]:
    """Return the stream lengths of the last refresh and of the next one."""
    refresh_count = 8 if row_count < 2 * MAX_ROW_COUNT else 2
    interval = (1 << row_count.bit_length()) // (2 * refresh_count)
    interval = min(max(interval, _MIN_REFRESH_INTERVAL), _MAX_REFRESH_INTERVAL)
    last_index = row_count // interval * interval
    return last_index, last_index + interval


def _mark_sample(indices: Integers, refresh_index: int) -> Booleans:
    """Mark the row `indices` that are in the sample of a stream of `refresh_index` rows."""
    selected, runs = _select_runs(refresh_index), indices // RUN_LENGTH
    is_selected = selected.searchsorted(runs, "right") > selected.searchsorted(runs)
    is_recent = (indices >= refresh_index - RECENT_ROW_COUNT) & (indices < refresh_index)
    return np.asarray(is_selected | is_recent)


@functools.lru_cache(64)
def _select_runs(refresh_index: int) -> Integers:
    """Return the indices of the sample's runs, in ascending order."""
    runs = np.arange(max(refresh_index - MAX_SPAN, 0), refresh_index, RUN_LENGTH) // RUN_LENGTH
    # Multiples of higher powers of two win, then later runs. The sample is therefore spread
    # evenly, and never needs a run that an earlier sample dropped.
    priorities = np.where(runs, runs & -runs, MAX_SPAN)
    return np.sort(runs[np.argsort(priorities, kind="stable")[-MAX_ROW_COUNT // RUN_LENGTH :]])
