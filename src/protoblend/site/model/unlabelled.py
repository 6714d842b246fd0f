"""A sample of the rows that a site has counted, and the detection of a faulty sensor.

The stream is cut into blocks. A block is represented by the run of consecutive rows in its middle,
which shows the noise, and by its mean, which has almost none. The sample keeps the blocks that
differ most, so a night or any other steady period does not evict the day before it. The state
depends only on the sequence of rows, not on how calls split it.
"""

from typing import NamedTuple, TypeVar, cast

import numpy as np
from numpy.typing import NDArray

from protoblend.site.arrays import (
    MIN_CHECKED_FEATURE_COUNT,
    Booleans,
    Integers,
    Rows,
    compute_squared_distances,
    find_flat_rows,
    normalize_rows,
)

RUN_LENGTH = 16
MAX_ROW_COUNT = 32 * RUN_LENGTH
# A block leaves the sample at this age, in rows: four and a half days at 1,200 rows an hour.
MAX_SPAN = 1 << 17
# The sample is refreshed eight times while the stream doubles, within these bounds in rows.
_MIN_REFRESH_INTERVAL, _MAX_REFRESH_INTERVAL = 32, 1024
# Each refresh adds up to this many blocks.
_NEW_BLOCK_COUNT = 4
_MIN_BLOCK_LENGTH = 8 * RUN_LENGTH
# A mean leaves out the rows that are this many times as far from the median as the typical one.
_OUTLIER_RATIO = 2.5
# A sensor is stuck from this repetition of one row on.
_STUCK_REPEAT_COUNT = 3

_Rows = TypeVar("_Rows", bound=Rows)


def create_row_dtype(feature_count: int) -> np.dtype[np.void]:
    """`index` is the row's index among the accepted rows of the stream."""
    return np.dtype([("index", "<i8"), ("features", "<f4", (feature_count,))])


class UnlabelledRows(NamedTuple):
    """The sample as of the last refresh, and the rows that the next refresh adds to it."""

    sample: NDArray[np.void]
    pending: NDArray[np.void]
    # The mean of each block of `sample`, then that of each run since the last refresh.
    means: NDArray[np.void]
    total_row_count: int
    # The stream's last row, accepted or not, and how often it has been repeated.
    last_row: NDArray[np.float32]
    repeat_count: int

    @classmethod
    def create_empty(cls, feature_count: int) -> "UnlabelledRows":
        rows = np.empty(0, create_row_dtype(feature_count))
        return cls(rows, rows, rows, 0, np.zeros(feature_count, np.float32), 0)

    @property
    def refresh_index(self) -> int:
        """The length of the stream at the last refresh."""
        row_count = self.total_row_count
        return row_count - row_count % _compute_refresh_interval(row_count)

    @property
    def block_means(self) -> NDArray[np.float32]:
        """One for each run of the sample; none while blocks are too short to remove the noise."""
        is_long = _compute_block_length(self.total_row_count) >= _MIN_BLOCK_LENGTH
        return self.means["features"][: is_long * len(self.sample) // RUN_LENGTH]

    @property
    def is_stuck(self) -> bool:
        return self.repeat_count >= _STUCK_REPEAT_COUNT

    def count_rows_until_refresh(self) -> int:
        """Return how many more accepted rows cause the next refresh; at least 1."""
        interval = _compute_refresh_interval(self.total_row_count)
        return interval - self.total_row_count % interval

    def add_rows(self, features: NDArray[np.float32]) -> "UnlabelledRows":
        is_wide = features.shape[1] >= MIN_CHECKED_FEATURE_COUNT
        return self.check_rows(features, adds_rows=True, checks_repeats=is_wide)[0]

    def check_rows(
        self, features: NDArray[np.float32], adds_rows: bool, *, checks_repeats: Booleans | bool
    ) -> "tuple[UnlabelledRows, Booleans, Booleans]":
        """Return the next state, and which `features` are stuck and which are flat.

        No flat row is accepted, and no repeated one for which `checks_repeats` is true.
        """
        repeat_counts, is_flat = np.zeros(len(features), np.int64), find_flat_rows(features)
        if np.any(checks_repeats):
            repeat_counts = self._count_repeats(features) * checks_repeats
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
        block_length = _compute_block_length(self.total_row_count)
        row_count = self.total_row_count + len(batch)
        rows = np.empty(len(self.pending) + len(batch), self.pending.dtype)
        rows[: len(self.pending)], new = self.pending, rows[len(self.pending) :]
        new["index"], new["features"] = np.arange(self.total_row_count, row_count), features[batch]
        state = self._replace(pending=rows, total_row_count=row_count)
        if not (run_count := row_count // RUN_LENGTH - self.total_row_count // RUN_LENGTH):
            return state
        stop = len(rows) - row_count % RUN_LENGTH
        means = _average_groups(rows[stop - run_count * RUN_LENGTH : stop], RUN_LENGTH)
        means = np.concatenate([self.means, means])
        is_kept = (rows["index"] - block_length // 2) % block_length < RUN_LENGTH
        is_kept[stop:] = True
        if state.refresh_index < row_count:
            return state._replace(pending=rows[is_kept], means=means)
        blocks, runs = np.split(means, [len(self.sample) // RUN_LENGTH])
        blocks = np.concatenate([blocks, _average_groups(runs, block_length // RUN_LENGTH)])
        kept = _select_blocks(blocks, row_count)
        sample = np.concatenate([self.sample, rows[is_kept]]).reshape(-1, RUN_LENGTH)[kept]
        return state._replace(sample=sample.ravel(), pending=rows[:0].copy(), means=blocks[kept])

    def _count_repeats(self, features: NDArray[np.float32]) -> Integers:
        """Return, for each row, the number of equal rows directly before it."""
        positions = np.arange(len(features))
        is_changed = (features != np.concatenate([self.last_row[None], features])[:-1]).any(axis=1)
        starts = np.where(is_changed, positions, -1 - self.repeat_count)
        return np.asarray(positions - np.maximum.accumulate(starts))


def split_runs(rows: _Rows) -> _Rows:
    """Return a `[run, row, column]` view of `rows`."""
    return cast(_Rows, rows.reshape(len(rows) // RUN_LENGTH, RUN_LENGTH, rows.shape[1]))


def _compute_refresh_interval(row_count: int) -> int:
    interval = (1 << row_count.bit_length()) // 16
    return min(max(interval, _MIN_REFRESH_INTERVAL), _MAX_REFRESH_INTERVAL)


def _compute_block_length(row_count: int) -> int:
    return max(_compute_refresh_interval(row_count) // _NEW_BLOCK_COUNT, RUN_LENGTH)


def _average_groups(rows: NDArray[np.void], length: int) -> NDArray[np.void]:
    """Return the mean of every `length` rows, without glitches or a minority of another count."""
    means = rows[::length].copy()
    groups = rows["features"].reshape(len(means), length, -1).astype(np.float64)
    distances = np.abs(groups - np.sort(groups, axis=1)[:, [length // 2]]).sum(axis=2)
    limits = _OUTLIER_RATIO * np.sort(distances)[:, [length // 2]]
    means["features"] = (normalize_rows(distances <= limits)[..., None] * groups).sum(axis=1)
    return means


def _select_blocks(blocks: NDArray[np.void], total_row_count: int) -> Integers:
    """Index the `blocks` that stay. While there are too many, that of the lowest value leaves:

    value = length * squared distance to the nearest later block / sqrt(number of later blocks)
    """
    kept = np.flatnonzero(blocks["index"] >= total_row_count - MAX_SPAN)
    means = blocks["features"] - blocks["features"].mean(axis=0, dtype=np.float64)
    means /= np.abs(means).mean(axis=0) + 1e-300
    distances = compute_squared_distances(means, means)
    distances *= [[_compute_block_length(index)] for index in blocks["index"].tolist()]
    distances[np.tril_indices(len(blocks))] = np.inf
    while len(kept) * RUN_LENGTH > MAX_ROW_COUNT:
        later_counts = np.arange(len(kept) - 1, _NEW_BLOCK_COUNT - 1, -1)
        values = distances[kept[:-_NEW_BLOCK_COUNT]][:, kept].min(axis=1) / np.sqrt(later_counts)
        kept = np.delete(kept, values.argmin())
    return kept
