"""A site's labelled samples, and the rule for which of them may be published.

Privacy invariant: the samples of a class form blocks of `BLOCK_SIZE` in order of arrival. A block
is published whole and evicted whole, and a feature row is in at most one published block. Every
linear combination of uploads therefore weighs the samples of a block equally, and none isolates a
sample. The state depends only on the sequence of samples, not on how calls split it, so this also
holds when a site restores an older state and reads the same samples again. A reset keeps the
digests of the blocks: a row that is added again is published only in the block that it had before.
"""

import hashlib
import heapq
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from protoblend.protocol.limits import CLASS_COUNT, MIN_SAMPLE_COUNT
from protoblend.site.encoder import convert_features
from protoblend.site.model.arrays import (
    Booleans,
    Floats,
    Integers,
    concatenate_selected,
    sort_columns,
)

BLOCK_SIZE = MIN_SAMPLE_COUNT
WINDOW_SIZE = 2048
# A block's life is extended by a pseudorandom number of samples, up to this many windows. The
# window thus spans more days, whose differences a single day does not show.
_MAX_EXTENSION_RATIO = 4
# A sample's status. A correction repeats an earlier row with another label, and supersedes it.
_ORIGINAL, _CORRECTION, _SUPERSEDED = range(3)
# A digest is the hash of a row, with the label in these low bits.
_LABEL_BITS = 5
# A value is corrupt beyond this multiple of its feature's robust range.
_CORRUPTION_RATIO = 12.0


def create_sample_dtype(feature_count: int) -> np.dtype[np.void]:
    """`index` is the sample's index in `SampleWindow.digests`. `time` is NaN if it has none."""
    fields = [("index", "<i8"), ("label", "<i8"), ("status", "<i8"), ("time", "<f8")]
    return np.dtype([*fields, ("features", "<f4", (feature_count,))])


class SampleWindow(NamedTuple):
    """The retained samples in order of arrival, and the digest of every sample ever added."""

    samples: NDArray[np.void]
    digests: Integers
    # The blocks that were complete before a reset, as `BLOCK_SIZE` consecutive digests each.
    retired_digests: Integers

    @classmethod
    def create_empty(cls, feature_count: int) -> "SampleWindow":
        digests = np.empty(0, np.int64)
        return cls(np.empty(0, create_sample_dtype(feature_count)), digests, digests)

    def retire_blocks(self, feature_count: int) -> "SampleWindow":
        """Return an empty window that remembers every block that may have been published."""
        blocks = _find_blocks(self._compute_queues(self.digests))
        is_original = _mark_first_occurrences(self.digests >> _LABEL_BITS, self.digests[:0])
        digests = self.digests[blocks[is_original[blocks].all(axis=1)]]
        return self.create_empty(feature_count)._replace(
            retired_digests=np.append(self.retired_digests, digests)
        )

    def add_samples(
        self, features: ArrayLike, labels: ArrayLike, times: ArrayLike | None
    ) -> "SampleWindow":
        """Return the window with those samples that are new, or `self` if none is."""
        rows = convert_features(features, self.samples["features"].shape[1])
        new = _create_samples(rows, labels, times)
        digests = _compute_digests(new)
        related = self.digests[np.isin(self.digests >> _LABEL_BITS, digests >> _LABEL_BITS)]
        is_new = _mark_first_occurrences(digests, related)
        if not is_new.any():
            return self
        new, digests = new[is_new], digests[is_new]
        is_original = _mark_first_occurrences(digests >> _LABEL_BITS, related >> _LABEL_BITS)
        new["status"] = np.where(is_original, _ORIGINAL, _CORRECTION)
        return self._append_samples(new, digests)

    @classmethod
    def import_samples(
        cls, features: NDArray[np.float32], labels: Integers, times: Floats
    ) -> "SampleWindow":
        """Return a window with exactly these blocks, which may have been published already."""
        samples = _create_samples(features, labels, times)
        digests = _compute_digests(samples)
        # A repeat keeps its position, so that later blocks stay the same, but is not published.
        is_original = _mark_first_occurrences(digests >> _LABEL_BITS, digests[:0])
        samples["status"] = np.where(is_original, _ORIGINAL, _CORRECTION)
        return cls.create_empty(features.shape[1])._append_samples(samples, digests)

    def select_features(self, indices: Integers) -> "SampleWindow":
        """Return the same blocks with only the feature columns `indices`."""
        samples = np.empty(len(self.samples), create_sample_dtype(len(indices)))
        for name in ("index", "label", "status", "time"):
            samples[name] = self.samples[name]
        samples["features"] = self.samples["features"][:, indices]
        digests = self.digests.copy()
        digests[samples["index"]] = _compute_digests(samples)
        renamed = dict(zip(self.digests.tolist(), digests.tolist(), strict=True))
        retired = [renamed.get(digest, digest) for digest in self.retired_digests.tolist()]
        return SampleWindow(samples, digests, np.array(retired, np.int64))

    def find_valid_indices(self) -> Integers:
        """Index the samples that are neither superseded nor corrupt, in time order if known."""
        is_valid: Booleans = (self.samples["status"] != _SUPERSEDED) & ~self._find_corrupt()
        indices = np.flatnonzero(is_valid)
        if not np.isnan(times := self.samples["time"][indices]).any():
            indices = indices[np.argsort(times, kind="stable")]
        return indices

    def select_published(self) -> NDArray[np.void]:
        """Return the complete blocks of valid original samples. Prototypes depend on no others."""
        is_valid = (self.samples["status"] == _ORIGINAL) & ~self._find_corrupt()
        digests = self.digests[self.samples["index"]]
        retired = self.retired_digests.reshape(-1, BLOCK_SIZE)
        is_restored = np.isin(retired, digests[is_valid]).all(axis=1)
        is_published: Booleans = np.isin(digests, retired[is_restored]) & is_valid
        blocks = _find_blocks(self._compute_queues(digests))
        is_published[blocks[is_valid[blocks].all(axis=1)]] = True
        return self.samples[is_published]

    def _compute_queues(self, digests: Integers) -> Integers:
        """Return each sample's label, plus `CLASS_COUNT` if its row is in a retired block."""
        is_retired = np.isin(digests >> _LABEL_BITS, self.retired_digests >> _LABEL_BITS)
        return np.asarray(digests % (1 << _LABEL_BITS) + CLASS_COUNT * is_retired)

    def _append_samples(self, new: NDArray[np.void], new_digests: Integers) -> "SampleWindow":
        new["index"] = len(self.digests) + np.arange(len(new))
        indices = np.concatenate([self.samples["index"], new["index"]])
        digests = np.concatenate([self.digests, new_digests])
        row_hashes = digests[indices] >> _LABEL_BITS
        is_retained = np.ones(len(indices), bool)
        if len(indices) > WINDOW_SIZE:
            expiries = indices + row_hashes % (_MAX_EXTENSION_RATIO * WINDOW_SIZE)
            is_retained = _select_retained(self._compute_queues(digests[indices]), expiries)
        samples = concatenate_selected(self.samples, new, is_retained)
        if (new["status"] == _CORRECTION).any():
            is_latest = _mark_first_occurrences(row_hashes[::-1], row_hashes[:0])[::-1]
            samples["status"][~is_latest[is_retained]] = _SUPERSEDED
        return SampleWindow(samples, digests, self.retired_digests)

    def _find_corrupt(self) -> Booleans:
        """Mark the samples with a value far outside the range of its feature in every class."""
        features, labels = self.samples["features"], self.samples["label"]
        if len(labels) < BLOCK_SIZE:
            return np.zeros(len(labels), bool)
        center, ranges = _compute_median_and_deviation(features)
        for label in np.flatnonzero(np.bincount(labels) >= BLOCK_SIZE):
            median, deviation = _compute_median_and_deviation(features[labels == label])
            ranges = np.maximum(ranges, np.abs(median - center) + deviation)
        if not ranges.any():
            return np.zeros(len(labels), bool)
        # Sparse features, and all features of a few samples, can have a range near 0 by chance.
        ranges = np.maximum(ranges, np.maximum(np.median(ranges[ranges > 0]), 0.1 * np.abs(center)))
        limits = _CORRUPTION_RATIO * (1 + 2 * BLOCK_SIZE / len(labels)) * ranges
        return np.asarray(((features < center - limits) | (features > center + limits)).any(axis=1))


def _compute_median_and_deviation(rows: NDArray[np.float32]) -> tuple[Floats, Floats]:
    """Return each column's median, and the median absolute deviation from it."""
    columns, middle = sort_columns(rows).T, len(rows) // 2
    median = columns[:, middle].copy()
    # Halving avoids overflow in float32.
    columns /= 2
    columns -= median[:, None] / 2
    np.abs(columns, out=columns).sort()
    return median.astype(np.float64), 2 * columns[:, middle].astype(np.float64)


def _find_blocks(queues: Integers) -> Integers:
    """Return the `[block, BLOCK_SIZE]` indices of the complete blocks that are not retired."""
    classes = [np.flatnonzero(queues == label) for label in range(CLASS_COUNT)]
    complete = [indices[: len(indices) // BLOCK_SIZE * BLOCK_SIZE] for indices in classes]
    return np.concatenate(complete).reshape(-1, BLOCK_SIZE)


def _select_retained(queues: Integers, expiries: Integers) -> Booleans:
    """Replay the arrivals. When the window overflows, its largest queue loses a block.

    That is the complete block whose first sample has the lowest of `expiries`.
    """
    is_retained = np.ones(len(queues), bool)
    heaps: list[list[tuple[int, list[int]]]] = [[] for _ in range(2 * CLASS_COUNT)]
    pending: list[list[int]] = [[] for _ in heaps]
    sample_count = 0
    for index, queue in enumerate(queues.tolist()):
        pending[queue].append(index)
        if len(block := pending[queue]) == BLOCK_SIZE:
            heapq.heappush(heaps[queue], (int(expiries[block[0]]), block))
            pending[queue] = []
        sample_count += 1
        if sample_count > WINDOW_SIZE:
            is_retained[heapq.heappop(max(heaps, key=len))[1]] = False
            sample_count -= BLOCK_SIZE
    return is_retained


def _compute_digests(samples: NDArray[np.void]) -> Integers:
    # Adding zero turns -0.0 into 0.0.
    rows = samples["features"] + np.float32(0)
    hashes = b"".join(hashlib.blake2b(row.tobytes(), digest_size=8).digest() for row in rows)
    return np.asarray(np.frombuffer(hashes, "<i8") >> _LABEL_BITS << _LABEL_BITS | samples["label"])


def _mark_first_occurrences(values: Integers, earlier_values: Integers) -> Booleans:
    is_first = np.zeros(len(earlier_values) + len(values), bool)
    is_first[np.unique(np.concatenate([earlier_values, values]), return_index=True)[1]] = True
    return is_first[len(earlier_values) :]


def _create_samples(
    rows: NDArray[np.float32], labels: ArrayLike, times: ArrayLike | None
) -> NDArray[Any]:
    samples = np.zeros(len(rows), create_sample_dtype(rows.shape[1]))
    samples["features"], samples["label"] = rows, _convert_labels(labels, len(rows))
    samples["time"] = np.nan if times is None else _convert_times(times, len(rows))
    return samples


def _convert_labels(labels: ArrayLike, row_count: int) -> Integers:
    values = _convert_column("labels", labels, row_count)
    invalid_indices = np.flatnonzero(~np.isin(values, np.arange(CLASS_COUNT)))
    if len(invalid_indices):
        index = invalid_indices[0]
        raise ValueError(
            f"labels[{index}] is {values[index]:g}; expected an integer from 0 to {CLASS_COUNT - 1}"
        )
    return values.astype(np.int64)


def _convert_times(times: ArrayLike, row_count: int) -> Floats:
    values = _convert_column("times", times, row_count)
    if not np.isfinite(values).all():
        index = np.flatnonzero(~np.isfinite(values))[0]
        raise ValueError(f"times[{index}] is {values[index]}; expected a finite number of seconds")
    return values


def _convert_column(name: str, column: ArrayLike, row_count: int) -> Floats:
    values = np.asarray(column)
    if values.shape != (row_count,) or values.dtype.kind not in "biuf":
        raise ValueError(
            f"{name} has shape {values.shape} and type {values.dtype}; "
            f"expected {row_count} numbers, one for each row of features"
        )
    return values.astype(np.float64)
