"""An even sample of the rows that a site has counted lately. It never leaves the site."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.site.archive import Arrays
from protoblend.site.model.adaptation import MIN_ROW_COUNT

MAX_ROW_COUNT = 512
# Consecutive rows are correlated and show few counts, so the sample spans up to this many rows.
MAX_SPAN = 8192
# The sample is refreshed whenever the stream has doubled, and at least once in this many rows.
_MAX_REFRESH_INTERVAL = 2048


class UnlabelledRows(NamedTuple):
    """Feature rows with their indices in the stream. Those from `refresh_index` on are pending."""

    features: NDArray[np.float32]
    indices: NDArray[np.int64]
    total_row_count: int = 0
    refresh_index: int = 0

    @classmethod
    def create_empty(cls, feature_count: int) -> "UnlabelledRows":
        return cls(np.empty((0, feature_count), np.float32), np.empty(0, np.int64))

    def select_sample(self) -> NDArray[np.float32]:
        """Return the rows as of the last refresh."""
        return self.features[self.indices < self.refresh_index]

    def count_rows_until_refresh(self) -> int:
        """Return how many more rows cause the next refresh; at least 1."""
        interval = min(max(self.refresh_index, MIN_ROW_COUNT), _MAX_REFRESH_INTERVAL)
        return self.refresh_index + interval - self.total_row_count

    def add_rows(self, rows: NDArray[np.float32]) -> "UnlabelledRows":
        total_row_count = self.total_row_count + len(rows)
        must_refresh = len(rows) >= self.count_rows_until_refresh()
        refresh_index = total_row_count if must_refresh else self.refresh_index
        # A power of two, so that each sample is a subset of the rows that the last one kept.
        stride = 1 << (max(min(refresh_index, MAX_SPAN) - 1, 0) // MAX_ROW_COUNT).bit_length()
        indices = np.concatenate([self.indices, np.arange(self.total_row_count, total_row_count)])
        is_kept = (indices % stride == 0) & (indices >= refresh_index - MAX_SPAN)
        is_old_kept, is_new_kept = np.split(is_kept, [len(self.indices)])
        features = np.concatenate([self.features[is_old_kept], rows[is_new_kept]])
        return UnlabelledRows(features, indices[is_kept], total_row_count, refresh_index)

    def to_arrays(self) -> Arrays:
        return {name: np.asarray(value) for name, value in self._asdict().items()}

    @classmethod
    def from_arrays(cls, arrays: Arrays) -> "UnlabelledRows":
        counts = int(arrays["total_row_count"]), int(arrays["refresh_index"])
        return cls(arrays["features"], arrays["indices"], *counts)
