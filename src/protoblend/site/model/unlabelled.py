"""A sample of the rows that a site has counted, and the detection of a faulty sensor.

The sample keeps the runs of rows that differ most from each other. A night or any other steady
period therefore takes few of its slots, and does not evict the day before it. The state depends
only on the sequence of rows, not on how calls split it.
"""

from typing import NamedTuple, TypeVar

import numpy as np
from numpy.typing import NDArray

from protoblend.site.model.arrays import Booleans, Integers, compute_squared_distances

# The sample consists of runs of consecutive rows, which show the noise and how long a count lasts.
RUN_LENGTH = 16
MAX_ROW_COUNT = 32 * RUN_LENGTH
# A run leaves the sample at this age, in rows: four and a half days at 1,200 rows an hour.
MAX_SPAN = 1 << 17
# The sample is refreshed eight times while the stream doubles, within these bounds in rows.
_MIN_REFRESH_INTERVAL, _MAX_REFRESH_INTERVAL = 32, 1024
# Each refresh adds up to this many evenly spaced runs.
NEW_RUN_COUNT = 4
# A sensor is stuck from this repetition of one row on.
_STUCK_REPEAT_COUNT = 3
# With fewer features, a healthy sensor may repeat a row.
_MIN_CHECKED_FEATURE_COUNT = 4

_Float = TypeVar("_Float", np.float32, np.float64)


def create_row_dtype(feature_count: int) -> np.dtype[np.void]:
    """`index` is the row's index among the accepted rows of the stream."""
    return np.dtype([("index", "<i8"), ("features", "<f4", (feature_count,))])


class UnlabelledRows(NamedTuple):
    """The sample as of the last refresh, and the rows that the next refresh adds to it."""

    sample: NDArray[np.void]
    pending: NDArray[np.void]
    total_row_count: int
    # The stream's last row, accepted or not, and how often it has been repeated.
    last_row: NDArray[np.float32]
    repeat_count: int

    @classmethod
    def create_empty(cls, feature_count: int) -> "UnlabelledRows":
        rows = np.empty(0, create_row_dtype(feature_count))
        return cls(rows, rows, 0, np.zeros(feature_count, np.float32), 0)

    @property
    def refresh_index(self) -> int:
        """The length of the stream at the last refresh."""
        row_count = self.total_row_count
        return row_count - row_count % _compute_refresh_interval(row_count)

    @property
    def is_stuck(self) -> bool:
        return self.repeat_count >= _STUCK_REPEAT_COUNT

    def count_rows_until_refresh(self) -> int:
        """Return how many more accepted rows cause the next refresh; at least 1."""
        interval = _compute_refresh_interval(self.total_row_count)
        return interval - self.total_row_count % interval

    def add_rows(self, features: NDArray[np.float32]) -> "UnlabelledRows":
        return self.check_rows(features, adds_rows=True)[0]

    def check_rows(
        self, features: NDArray[np.float32], adds_rows: bool
    ) -> "tuple[UnlabelledRows, Booleans, Booleans]":
        """Return the next state, and which `features` are stuck and which are flat.

        A flat row has one value, such as 0, in every feature. No repeated or flat row is accepted.
        """
        repeat_counts, is_flat = np.zeros(len(features), np.int64), np.zeros(len(features), bool)
        if features.shape[1] >= _MIN_CHECKED_FEATURE_COUNT:
            repeat_counts = self._count_repeats(features)
            (features == features[:, :1]).all(axis=1, out=is_flat)
        state = self
        if adds_rows and len(features):
            state = self._replace(last_row=features[-1].copy(), repeat_count=int(repeat_counts[-1]))
            [accepted] = ((repeat_counts == 0) & ~is_flat).nonzero()
            while len(accepted):
                size = state.count_rows_until_refresh()
                state, accepted = state._add_batch(features, accepted[:size]), accepted[size:]
        return state, repeat_counts >= _STUCK_REPEAT_COUNT, is_flat

    def _add_batch(self, features: NDArray[np.float32], batch: Integers) -> "UnlabelledRows":
        """Add `features[batch]`, which end at the next refresh or before it."""
        indices = self.total_row_count + np.arange(len(batch))
        stride = _compute_refresh_interval(self.total_row_count) // NEW_RUN_COUNT
        is_sampled = indices % stride >= stride - RUN_LENGTH
        state = self._replace(total_row_count=self.total_row_count + len(batch))
        if is_sampled.any():
            new = np.empty(is_sampled.sum(), self.pending.dtype)
            new["index"], new["features"] = indices[is_sampled], features[batch[is_sampled]]
            state = state._replace(pending=np.concatenate([self.pending, new]))
        if state.refresh_index < state.total_row_count:
            return state
        rows = np.concatenate([state.sample, state.pending])
        sample = rows[_select_rows(rows, state.total_row_count)]
        return state._replace(sample=sample, pending=np.empty(0, rows.dtype))

    def _count_repeats(self, features: NDArray[np.float32]) -> Integers:
        """Return, for each row, the number of equal rows directly before it."""
        positions = np.arange(len(features))
        is_changed = (features != np.concatenate([self.last_row[None], features])[:-1]).any(axis=1)
        starts = np.where(is_changed, positions, -1 - self.repeat_count)
        return np.asarray(positions - np.maximum.accumulate(starts))


def split_runs(rows: NDArray[_Float]) -> NDArray[_Float]:
    """Return a `[run, row, column]` view of `rows`, without an incomplete first run."""
    return rows[len(rows) % RUN_LENGTH :].reshape(
        len(rows) // RUN_LENGTH, RUN_LENGTH, rows.shape[1]
    )


def remove_repeated_rows(rows: NDArray[_Float]) -> NDArray[_Float]:
    """Return the first occurrence of each of `rows`."""
    first_indices = {row.tobytes(): index for index, row in reversed([*enumerate(rows)])}
    return rows if len(first_indices) == len(rows) else rows[sorted(first_indices.values())]


def _compute_refresh_interval(row_count: int) -> int:
    interval = (1 << row_count.bit_length()) // 16
    return min(max(interval, _MIN_REFRESH_INTERVAL), _MAX_REFRESH_INTERVAL)


def _select_rows(rows: NDArray[np.void], total_row_count: int) -> Integers:
    """Index the `rows` that stay in the sample.

    While there are too many, the run with the lowest value leaves:

        value = squared distance to the nearest later run / sqrt(number of later runs)
    """
    _, starts, lengths = np.unique(
        rows["index"] // RUN_LENGTH, return_index=True, return_counts=True
    )
    starts = starts[(lengths == RUN_LENGTH) & (rows["index"][starts] >= total_row_count - MAX_SPAN)]
    runs = starts[:, None] + np.arange(RUN_LENGTH)
    if runs.size <= MAX_ROW_COUNT:
        return np.asarray(runs.ravel())
    medians = np.sort(rows["features"][runs], axis=1)[:, RUN_LENGTH // 2].astype(np.float64)
    medians -= medians.mean(axis=0)
    medians /= np.abs(medians).mean(axis=0) + 1e-300
    distances = compute_squared_distances(medians, medians)
    distances[np.tril_indices(len(runs))] = np.inf
    kept = np.arange(len(runs))
    while len(kept) * RUN_LENGTH > MAX_ROW_COUNT:
        later_counts = np.arange(len(kept) - 1, NEW_RUN_COUNT - 1, -1)
        values = distances[kept[:-NEW_RUN_COUNT]][:, kept].min(axis=1) / np.sqrt(later_counts)
        kept = np.delete(kept, values.argmin())
    return np.asarray(runs[kept].ravel())
