"""A site's recent labelled samples, and the rule for which of them may be published.

Privacy invariant: the samples of a class form blocks of `BLOCK_SIZE` in order of arrival. A block
is published whole and evicted whole. Every linear combination of uploads therefore weighs the
samples of a block equally, and none isolates a sample. Blocks depend only on the order of arrival,
so this also holds when a site restores an older file and reads the same samples again.
"""

import dataclasses

import numpy as np
from numpy.typing import ArrayLike, NDArray

from protoblend.protocol.limits import CLASS_COUNT, MIN_SAMPLE_COUNT
from protoblend.site.archive import Arrays
from protoblend.site.encoder import convert_features
from protoblend.site.model.calibration import ClassMeans

BLOCK_SIZE = MIN_SAMPLE_COUNT
WINDOW_SIZE = 2048
# A class keeps this many samples however old they are, so that a quiet week erases no rare class.
RESERVED_SAMPLES_PER_CLASS = 12


@dataclasses.dataclass(frozen=True)
class SampleWindow:
    """Feature rows in order of arrival."""

    features: NDArray[np.float32]
    labels: NDArray[np.int64]
    times: NDArray[np.float64]

    @classmethod
    def create_empty(cls, feature_count: int) -> "SampleWindow":
        return cls(np.empty((0, feature_count), np.float32), np.empty(0, np.int64), np.empty(0))

    def add_samples(
        self, features: ArrayLike, labels: ArrayLike, times: ArrayLike | None
    ) -> "SampleWindow":
        """Return the window with these samples added and the oldest blocks evicted."""
        rows = convert_features(features, self.features.shape[1])
        new_labels = _convert_labels(labels, len(rows))
        if times is None:
            new_times = np.full(len(rows), self.times.max(initial=0.0) + 1)
        else:
            new_times = _convert_times(times, len(rows))
        order = np.argsort(new_times, kind="stable")
        order = order[~self._find_repeats(rows, new_times)[order]]
        all_labels = np.concatenate([self.labels, new_labels[order]])
        all_times = np.concatenate([self.times, new_times[order]])
        is_kept = _select_recent_blocks(all_labels, all_times)
        return SampleWindow(
            np.concatenate([self.features, rows[order]])[is_kept],
            all_labels[is_kept],
            all_times[is_kept],
        )

    def select_published(self) -> "SampleWindow":
        """Return the samples of complete blocks. Nothing that a site uploads depends on others."""
        members = self.labels[:, None] == np.arange(CLASS_COUNT)
        counts = members.sum(axis=0) // BLOCK_SIZE * BLOCK_SIZE
        is_kept = members.cumsum(axis=0)[members] <= counts[self.labels]
        return SampleWindow(self.features[is_kept], self.labels[is_kept], self.times[is_kept])

    def compute_class_means(self) -> ClassMeans:
        """Return the mean feature row of each class that has a sample."""
        labels, counts = np.unique(self.labels, return_counts=True)
        means = np.empty((len(labels), self.features.shape[1]))
        for index, label in enumerate(labels):
            means[index] = self.features[self.labels == label].mean(axis=0, dtype=np.float64)
        return ClassMeans(labels, counts.astype(np.float64), means)

    def _find_repeats(
        self, rows: NDArray[np.float32], times: NDArray[np.float64]
    ) -> NDArray[np.bool_]:
        """Mark the rows that the window already holds with the same time, as after a replay."""
        is_repeat = np.isin(times, self.times)
        if is_repeat.any():
            held = set(zip(self.times, map(bytes, self.features), strict=True))
            is_repeat[:] = [key in held for key in zip(times, map(bytes, rows), strict=True)]
        return is_repeat

    def to_arrays(self) -> Arrays:
        return {"features": self.features, "labels": self.labels, "times": self.times}

    @classmethod
    def from_arrays(cls, arrays: Arrays) -> "SampleWindow":
        return cls(arrays["features"], arrays["labels"], arrays["times"])


def _select_recent_blocks(
    labels: NDArray[np.int64], times: NDArray[np.float64]
) -> NDArray[np.bool_]:
    is_kept = np.ones(len(labels), bool)
    excess_count = len(labels) - WINDOW_SIZE
    if excess_count <= 0:
        return is_kept
    # Samples of one instant have no order (a file may be sorted by label), so where the window
    # starts within an instant, every class loses the same share of it.
    instants = np.concatenate([[0], np.cumsum(np.diff(times) != 0)])
    start, stop = np.searchsorted(instants, instants[excess_count] + np.arange(2))
    for label in range(CLASS_COUNT):
        indices = np.flatnonzero(labels == label)
        older_count, end_count = np.searchsorted(indices, [start, stop])
        old_count = older_count + (end_count - older_count) * (excess_count - start) // (
            stop - start
        )
        evictable_count = max(min(old_count, len(indices) - RESERVED_SAMPLES_PER_CLASS), 0)
        is_kept[indices[: evictable_count // BLOCK_SIZE * BLOCK_SIZE]] = False
    return is_kept


def _convert_labels(labels: ArrayLike, row_count: int) -> NDArray[np.int64]:
    values = _convert_column("labels", labels, row_count)
    invalid_indices = np.flatnonzero(~np.isin(values, np.arange(CLASS_COUNT)))
    if len(invalid_indices):
        index = invalid_indices[0]
        raise ValueError(
            f"labels[{index}] is {values[index]:g}; expected an integer from 0 to {CLASS_COUNT - 1}"
        )
    return values.astype(np.int64)


def _convert_times(times: ArrayLike, row_count: int) -> NDArray[np.float64]:
    values = _convert_column("times", times, row_count)
    if not np.isfinite(values).all():
        index = np.flatnonzero(~np.isfinite(values))[0]
        raise ValueError(f"times[{index}] is {values[index]}; expected a finite number of seconds")
    return values


def _convert_column(name: str, column: ArrayLike, row_count: int) -> NDArray[np.float64]:
    values = np.asarray(column)
    if values.shape != (row_count,) or values.dtype.kind not in "biuf":
        raise ValueError(
            f"{name} has shape {values.shape} and type {values.dtype}; "
            f"expected {row_count} numbers, one for each row of features"
        )
    return values.astype(np.float64)
