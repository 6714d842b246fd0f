"""A site's labelled samples, and the rule for which of them may be published.

Privacy invariant: the samples of a class form blocks of `BLOCK_SIZE` in order of arrival. A block
is published whole and evicted whole, and a feature row is in at most one published block. Every
linear combination of uploads therefore weighs the samples of a block equally, and none isolates a
sample. The state depends only on the sequence of samples, not on how calls split it, so this also
holds when a site restores an older state and reads the same samples again. A reset keeps the
digests of the blocks: a row that is added again is published only in the block that it had before.
A correction never moves a sample to another block. A sample that repeats the values of an earlier
one is learned, but is published only as a substitute for that one, in the same block.
"""

import itertools
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, replace
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from protoblend.protocol.limits import CLASS_COUNT, MIN_SAMPLE_COUNT
from protoblend.site.model.arrays import (
    Booleans,
    Floats,
    Integers,
    concatenate_selected,
    sort_columns,
)
from protoblend.site.model.digests import LABEL_BITS, LABEL_MASK, DigestLog
from protoblend.site.model.eviction import Corrections, select_retained
from protoblend.site.model.sample_identity import (
    EMPTY_REPEAT_LABEL,
    OCCUPIED_REPEAT_LABEL,
    clear_time_bits,
    encode_rows,
    find_coarse_rows,
    find_logged_rows,
    find_repeated_rows,
    find_stuck_rows,
    hash_rows,
    mark_first_occurrences,
    match_times,
)
from protoblend.site.model.unlabelled import find_flat_rows

BLOCK_SIZE = MIN_SAMPLE_COUNT
WINDOW_SIZE = 2048
# A block's life is extended by a pseudorandom number of samples, up to this many windows. The
# window thus spans more days, whose differences a single day does not show.
_MAX_EXTENSION_RATIO = 4
# A sample's status. Versions up to 0.3.0 stored a correction as a sample that supersedes its row's
# earlier one. A sample with repeated values has `_REPEAT` plus the label that it arrived with.
_ORIGINAL, _CORRECTION, _SUPERSEDED, _REPEAT = range(4)
# A repeat's queue is its label plus this.
_REPEAT_QUEUE_OFFSET = 2 * CLASS_COUNT
# Version 0.3.0 may have read only the local date of a sample's time, as midnight in UTC.
_MAX_DATE_ERROR_SECONDS = 36 * 3600
# In `set_labels`, this label withdraws a sample.
NO_LABEL = -1
# A value is corrupt beyond this multiple of its feature's robust range.
_CORRUPTION_RATIO = 12.0
_BATCH_SIZE = 512
# In a retired block, this stands for no row.
_NO_DIGEST = 0
# A flat row is outside a class beyond this multiple of the median distance from the class's median.
_DEAD_DISTANCE_RATIO = 4.0
# Flat samples with label 0 are valid if they outnumber that class's others by more than this ratio.
# Consecutive ones count as at most `BLOCK_SIZE`, because they may be one failure of the sensor.
_FLAT_MAJORITY_RATIO = 4


def create_sample_dtype(feature_count: int) -> np.dtype[np.void]:
    """`index` is the sample's index in `SampleWindow.log`. `time` is NaN if it has none."""
    fields = [("index", "<i8"), ("label", "<i8"), ("status", "<i8"), ("time", "<f8")]
    return np.dtype([*fields, ("features", "<f4", (feature_count,))])


@dataclass(frozen=True, eq=False)
class SampleWindow:
    """The retained samples in order of arrival, and the digest of every sample ever added."""

    samples: NDArray[np.void]
    # Of each retained sample, with its first label or that of a repeat, which decides its block.
    digests: Integers
    log: DigestLog
    # The blocks that were complete before a reset, as `BLOCK_SIZE` consecutive digests each.
    # Those after a block of `_NO_DIGEST` were formed after an earlier reset.
    retired_digests: Integers

    @classmethod
    def create_empty(cls, feature_count: int) -> "SampleWindow":
        digests = np.empty(0, np.int64)
        return cls(np.empty(0, create_sample_dtype(feature_count)), digests, DigestLog(), digests)

    def retire_blocks(self, feature_count: int) -> "SampleWindow":
        """Return an empty window that remembers every block that may have been published."""
        digests = self.log.to_array()
        blocks = _find_blocks(self._compute_queues(digests))
        is_original = mark_first_occurrences(digests >> LABEL_BITS, digests[:0])
        digests = digests[blocks[is_original[blocks].all(axis=1)]]
        separator = np.full(BLOCK_SIZE if len(self.retired_digests) else 0, _NO_DIGEST, np.int64)
        digests = np.concatenate([self.retired_digests, separator, digests.ravel()])
        return replace(self.create_empty(feature_count), retired_digests=digests)

    def adopt_blocks(self, other: "SampleWindow") -> "SampleWindow":
        """Also remember the blocks that `other` may have published."""
        blocks = other.retire_blocks(1).retired_digests.reshape(-1, BLOCK_SIZE)
        known_digests = np.append(self.log.to_array(), self.retired_digests)
        is_known = np.isin(blocks >> LABEL_BITS, known_digests >> LABEL_BITS)
        # A known row keeps its queue, and the other rows of its block stay unpublished.
        blocks = np.where(is_known, _NO_DIGEST, blocks)[~is_known.all(axis=1)]
        return replace(self, retired_digests=np.append(self.retired_digests, blocks))

    def set_labels(
        self, rows: NDArray[np.float32], labels: ArrayLike, times: ArrayLike | None, min_label: int
    ) -> "tuple[SampleWindow, int]":
        """Return the window in which each row has its last label, and how many samples changed."""
        new = _create_samples(rows, labels, times, min_label)
        hashes = hash_rows(rows, new["time"])
        is_new = ~self._find_added_rows(rows, new["time"], hashes) & (new["label"] != NO_LABEL)
        added = np.flatnonzero(is_new)[mark_first_occurrences(hashes[is_new], hashes[:0])]
        # A stuck sensor's row enters only the log, so that it is also ignored when it is repeated.
        samples = new[added]
        is_stuck = find_stuck_rows(self.log, samples["features"], hashes[added] | samples["label"])
        samples["label"][is_stuck] = NO_LABEL
        added_count = int((samples["label"] != NO_LABEL).sum())
        is_repeat = find_repeated_rows(self.log, samples["features"], hashes[added]) & ~is_stuck
        samples["status"][is_repeat] = _REPEAT + samples["label"][is_repeat]
        repeat_labels = np.where(samples["label"], OCCUPIED_REPEAT_LABEL, EMPTY_REPEAT_LABEL)
        digests = hashes[added] | np.where(is_repeat, repeat_labels, samples["label"]) & LABEL_MASK
        if len(added) == len(new):
            return self._append_samples(samples, digests) if len(added) else self, added_count
        window = self._append_samples(samples, digests, evicts=False) if len(added) else self
        arrivals = added[~is_stuck]
        corrections = defaultdict[int, list[tuple[int, int]]](list)
        corrected = window.samples["label"].copy()
        for row_index, indices in window._match_samples(rows, new["time"], hashes).items():
            # Of several equal samples, a label repeats any one, or else corrects the latest label.
            if (label := new["label"][row_index]) not in corrected[indices]:
                changed = indices[corrected[indices] == corrected[indices[-1]]]
                corrected[changed] = label
                arrival_count = len(self.samples) + int(arrivals.searchsorted(row_index, "right"))
                corrections[arrival_count] += [(int(index), int(label)) for index in changed]
        is_retained = window._find_retained([window.samples], window.digests, corrections)
        if (is_changed := window.samples["label"] != corrected).any():
            window = replace(window, samples=window.samples.copy())
            window.samples["label"] = corrected
        is_changed &= is_retained & (window.samples["index"] < self.log.length)
        if not is_retained.all():
            window = replace(
                window, samples=window.samples[is_retained], digests=window.digests[is_retained]
            )
        return window, added_count + int(is_changed.sum())

    def restore_samples(
        self, rows: NDArray[np.float32], label: int, times: Floats, max_class_size: int
    ) -> "tuple[SampleWindow, int]":
        """Add evicted `rows` as repeats until `label` has `max_class_size` samples, and count them.

        A repeat forms no new block, so without the limit repeats could evict all published samples.
        """
        hashes = hash_rows(rows, times)
        is_logged, is_stuck = self.find_logged_rows(rows, times, np.full(len(rows), NO_LABEL))
        is_evicted = is_logged & ~is_stuck & mark_first_occurrences(hashes, hashes[:0])
        is_evicted[list(self._match_samples(rows, times, hashes))] = False
        class_size = np.count_nonzero(self.samples["label"][self._is_current] == label)
        indices = np.flatnonzero(is_evicted)[: max(max_class_size - int(class_size), 0)]
        if not len(indices):
            return self, 0
        samples = _create_samples(rows[indices], np.full(len(indices), label), times[indices])
        samples["status"] = _REPEAT + label
        digests = hashes[indices] | (OCCUPIED_REPEAT_LABEL if label else EMPTY_REPEAT_LABEL)
        return self._append_samples(samples, digests), len(indices)

    def find_samples(self, rows: NDArray[np.float32], times: Floats) -> list[np.void | None]:
        """Return the sample of each row, unless it has none or that is withdrawn."""
        samples: list[np.void | None] = [None] * len(rows)
        is_current = self._is_current
        for row_index, indices in self._match_samples(rows, times, hash_rows(rows, times)).items():
            for index in indices[is_current[indices]][-1:]:
                samples[row_index] = self.samples[index]
        return samples

    def find_logged_rows(
        self, rows: NDArray[np.float32], times: Floats, labels: Integers
    ) -> tuple[Booleans, Booleans]:
        """Mark the rows that were added with these times since the last reset, also if evicted.

        The second result marks those that were added with `labels`.
        """
        digests = hash_rows(rows, times) | labels & LABEL_MASK
        return self.log.contains_rows(digests, LABEL_MASK), self.log.contains_rows(digests, 0)

    def find_known_rows(
        self, rows: NDArray[np.float32], times: Floats
    ) -> tuple[Booleans, Booleans]:
        """Mark the rows that were added since the last reset, and those only in retired blocks."""
        hashes, retired = hash_rows(rows, times), self.retired_digests & ~LABEL_MASK
        is_added = self._find_added_rows(rows, times, hashes)
        return is_added, ~is_added & (np.isin(hashes, retired) | np.isin(hash_rows(rows), retired))

    def compute_current_digests(self) -> Integers:
        """Return the digest of each sample of `select_current`, with its present label."""
        return np.asarray((self.digests & ~LABEL_MASK | self.samples["label"])[self._is_current])

    def select_current(self) -> NDArray[np.void]:
        """Return each row's one sample, unless it is withdrawn."""
        return np.asarray(self.samples[self._is_current])

    @classmethod
    def import_samples(
        cls, features: NDArray[np.float32], labels: Integers, times: Floats
    ) -> "SampleWindow":
        """Return a window with exactly these blocks, which may have been published already."""
        samples = _create_samples(features, labels, times)
        digests = hash_rows(samples["features"]) | samples["label"] & LABEL_MASK
        # A repeat keeps its position, so that later blocks stay the same, but is not published.
        is_original = mark_first_occurrences(digests >> LABEL_BITS, digests[:0])
        samples["status"] = np.where(is_original, _ORIGINAL, _CORRECTION)
        return cls.create_empty(features.shape[1])._append_samples(samples, digests)

    def select_features(
        self, indices: Integers, other_rows: Iterable[tuple[float, NDArray[np.float32]]]
    ) -> "SampleWindow":
        """Return the same blocks with only the feature columns `indices`.

        An evicted sample is still recognized afterwards if `other_rows` has its time and row.
        """
        samples = np.empty(len(self.samples), create_sample_dtype(len(indices)))
        for name in ("index", "label", "status", "time"):
            samples[name] = self.samples[name]
        samples["features"] = self.samples["features"][:, indices]
        # A row that now equals an earlier one keeps its block, which is no longer published.
        originals = np.flatnonzero(samples["status"] == _ORIGINAL)
        hashes = hash_rows(samples["features"][originals])
        samples["status"][originals[~mark_first_occurrences(hashes, hashes[:0])]] = _CORRECTION
        logged, renamed = self.log.to_array(), dict[int, int]()
        known_hashes = np.append(logged, self.retired_digests) & ~LABEL_MASK
        own_rows = zip(self.samples["time"], self.samples["features"], strict=True)
        timed_rows = itertools.chain(own_rows, other_rows)
        while batch := list(itertools.islice(timed_rows, _BATCH_SIZE)):
            times, rows = map(np.array, zip(*batch, strict=True))
            new_hashes = hash_rows(rows[:, indices], times)
            for hashes in hash_rows(rows, times), hash_rows(rows):
                for index in np.flatnonzero(np.isin(hashes, known_hashes)):
                    renamed.setdefault(int(hashes[index]), int(new_hashes[index]))
        log = DigestLog().append_digests(_rename_digests(logged, renamed))
        retired = _rename_digests(self.retired_digests, renamed)
        return SampleWindow(samples, _rename_digests(self.digests, renamed), log, retired)

    def list_corrections(self) -> list[tuple[int, int]]:
        """Return the index and the label of each sample that had another label when it arrived."""
        statuses = self.samples["status"]
        first_labels = np.where(statuses >= _REPEAT, statuses - _REPEAT, self.digests & LABEL_MASK)
        is_corrected = self.samples["label"] != first_labels
        return list(self.samples[["index", "label"]][is_corrected].tolist())

    def find_valid_indices(self) -> Integers:
        """Index the samples that have a label and are not corrupt, in time order if known."""
        is_valid: Booleans = (self.samples["status"] != _SUPERSEDED) & ~self._is_unusable
        indices = np.flatnonzero(is_valid)
        if not np.isnan(times := self.samples["time"][indices]).any():
            indices = indices[np.argsort(times, kind="stable")]
        return indices

    def select_published(self, excluded_indices: ArrayLike = ()) -> NDArray[np.void]:
        """Return the complete blocks of valid original samples that have one label.

        A block is left out if the `index` of one of its samples is in `excluded_indices`.
        """
        is_valid = (self.samples["status"] == _ORIGINAL) & ~self._is_unusable
        is_excluded = np.isin(self.samples["index"], excluded_indices)
        is_valid &= ~is_excluded
        labels, retired = self.samples["label"], self.retired_digests.reshape(-1, BLOCK_SIZE)
        is_unchanged = is_valid & (labels == self.digests & LABEL_MASK)
        is_restored = np.isin(retired, self.digests[is_unchanged]).all(axis=1)
        is_published: Booleans = np.isin(self.digests, retired[is_restored]) & is_unchanged
        blocks = _find_blocks(self._compute_queues(self.digests))
        is_agreed = is_valid[blocks] & (labels[blocks] == labels[blocks[:, :1]])
        is_published[blocks[is_agreed.all(axis=1)]] = True
        values = clear_time_bits(self.digests, self.samples["features"])
        is_unused = ~np.isin(values, values[is_published | is_excluded])
        is_published[self._find_repeated_blocks(is_unused & ~self._is_unusable)] = True
        return self.samples[is_published]

    def select_later_blocks(self, published: NDArray[np.void]) -> NDArray[np.void]:
        """Return the `[block, BLOCK_SIZE]` samples of `published` whose block follows a reset."""
        if not len(self.retired_digests):
            return published[:0].reshape(0, BLOCK_SIZE)
        retired = self.retired_digests.reshape(-1, BLOCK_SIZE)
        retired = retired[np.logical_or.accumulate((retired == _NO_DIGEST).all(axis=1))]
        retired = retired[np.isin(retired, self.digests).all(axis=1)]
        order = np.argsort(self.digests)
        restored = order[self.digests.searchsorted(retired, sorter=order)]
        blocks = np.concatenate([restored, _find_blocks(self._compute_queues(self.digests))])
        is_published = np.isin(self.samples["index"], published["index"])
        blocks = np.concatenate([blocks, self._find_repeated_blocks(is_published)])
        return np.asarray(self.samples[blocks[is_published[blocks[:, 0]]]])

    def _find_repeated_blocks(self, is_candidate: Booleans) -> Integers:
        """Return the `[block, BLOCK_SIZE]` indices of repeats with the values of a logged block.

        They have one label: that under which these values are most frequent.
        """
        indices = np.flatnonzero(is_candidate & (self.samples["status"] >= _REPEAT))
        if not len(indices):
            return indices.reshape(0, BLOCK_SIZE)
        digests, features = self.log.to_array(), self.samples["features"]
        logged_values = clear_time_bits(digests, features)
        values, groups = np.unique(
            clear_time_bits(self.digests[indices], features), return_inverse=True
        )
        is_repeated = np.isin(logged_values, values)
        is_repeated[is_repeated] = mark_first_occurrences(logged_values[is_repeated], values[:0])
        blocks = _find_blocks(self._compute_queues(digests))
        blocks = values.searchsorted(logged_values[blocks[is_repeated[blocks].all(axis=1)]])
        counts, last_indices = np.zeros((2, len(values), CLASS_COUNT), np.int64)
        np.add.at(counts, (groups, self.samples["label"][indices]), 1)
        np.maximum.at(last_indices, (groups, self.samples["label"][indices]), indices)
        scores = counts[blocks].prod(axis=1)
        return np.asarray(last_indices[blocks, scores.argmax(axis=1)[:, None]][scores.any(axis=1)])

    def _find_added_rows(
        self, rows: NDArray[np.float32], times: Floats, hashes: Integers
    ) -> Booleans:
        """Mark the rows that were added since the last reset.

        Digests of versions up to 0.3.0 have no time. An evicted one matches an equal row that is
        no later than a retained sample with such a digest, or than every retained sample.
        """
        is_added = find_logged_rows(self.log, rows, times, hashes)
        is_added[list(self._match_samples(rows, times, hashes))] = True
        indices = np.flatnonzero(~is_added & find_coarse_rows(rows))
        untimed_hashes, own_hashes = hash_rows(rows[indices]), self.digests & ~LABEL_MASK
        if (is_evicted := self.log.contains_rows(untimed_hashes, LABEL_MASK)).any():
            is_evicted &= ~np.isin(untimed_hashes, own_hashes)
            features, own_times = self.samples["features"], self.samples["time"]
            is_untimed = find_coarse_rows(features) & (own_hashes == hash_rows(features))
            earliest_time = np.fmin.reduce(own_times, initial=np.nan)
            max_time = np.fmax.reduce(own_times[is_untimed], initial=earliest_time)
            is_added[indices] = is_evicted & (times[indices] <= max_time)
        return is_added

    def _match_samples(
        self, rows: NDArray[np.float32], times: Floats, hashes: Integers
    ) -> dict[int, Integers]:
        """Return, by row index, the indices of the samples that may be that row's measurement."""
        is_kept, is_coarse = self.samples["status"] != _SUPERSEDED, find_coarse_rows(rows)
        own_hashes, own_times = self.digests & ~LABEL_MASK, self.samples["time"]
        matches = {
            int(index): np.flatnonzero(is_kept & (own_hashes == hashes[index]))
            for index in np.flatnonzero(~is_coarse & np.isin(hashes, own_hashes[is_kept]))
        }
        if not is_coarse.any():
            return matches
        groups: dict[bytes, list[int]] = {}
        for index, content in enumerate(encode_rows(self.samples["features"])):
            groups.setdefault(content, []).append(index)
        has_only_date = own_times % 86400 == 0
        untimed_hashes = hash_rows(self.samples["features"][has_only_date])
        has_only_date[has_only_date] = own_hashes[has_only_date] == untimed_hashes
        latest_time = np.fmax.reduce(own_times, initial=-np.inf)
        for index, content in enumerate(encode_rows(rows)):
            if is_coarse[index] and content in groups:
                indices = np.array(groups[content])
                indices = indices[is_kept[indices]]
                is_match = match_times(rows[index], times[index], own_times[indices], latest_time)
                if not is_match.any():
                    errors = np.abs(own_times[indices] - times[index])
                    is_match = has_only_date[indices] & (errors < _MAX_DATE_ERROR_SECONDS)
                if is_match.any():
                    matches[index] = indices[is_match]
        return matches

    @property
    def _is_current(self) -> Booleans:
        statuses, labels = self.samples["status"], self.samples["label"]
        return np.asarray((statuses != _SUPERSEDED) & (labels != NO_LABEL))

    def _compute_queues(self, digests: Integers) -> Integers:
        """Return each sample's label, plus `CLASS_COUNT` if its row is in a retired block."""
        is_retired = np.isin(digests >> LABEL_BITS, self.retired_digests >> LABEL_BITS)
        return np.asarray((digests & LABEL_MASK) + CLASS_COUNT * is_retired)

    def _append_samples(
        self, new: NDArray[np.void], new_digests: Integers, *, evicts: bool = True
    ) -> "SampleWindow":
        new["index"] = self.log.length + np.arange(len(new))
        log = self.log.append_digests(new_digests)
        if not (is_labelled := new["label"] != NO_LABEL).all():
            new, new_digests = new[is_labelled], new_digests[is_labelled]
        digests = np.concatenate([self.digests, new_digests])
        row_hashes = digests >> LABEL_BITS
        is_retained = np.ones(len(digests), bool)
        if evicts:
            is_retained = self._find_retained([self.samples, new], digests, {})
        samples = concatenate_selected(self.samples, new, is_retained)
        if (new["status"] == _CORRECTION).any():
            is_latest = mark_first_occurrences(row_hashes[::-1], row_hashes[:0])[::-1]
            samples["status"][~is_latest[is_retained]] = _SUPERSEDED
        return SampleWindow(samples, digests[is_retained], log, self.retired_digests)

    def _find_retained(
        self, tables: list[NDArray[np.void]], digests: Integers, corrections: Corrections
    ) -> Booleans:
        """Mark the samples of the concatenated `tables` that stay in the window."""
        if len(digests) <= WINDOW_SIZE:
            return np.ones(len(digests), bool)
        indices, statuses, labels = (
            np.concatenate([table[name] for table in tables])
            for name in ("index", "status", "label")
        )
        expiries = indices + (digests >> LABEL_BITS) % (_MAX_EXTENSION_RATIO * WINDOW_SIZE)
        repeat_queues = statuses - _REPEAT + _REPEAT_QUEUE_OFFSET
        queues = np.where(statuses >= _REPEAT, repeat_queues, self._compute_queues(digests))
        is_retired = queues % _REPEAT_QUEUE_OFFSET >= CLASS_COUNT
        return select_retained(queues, labels, is_retired, expiries, corrections, WINDOW_SIZE)

    @cached_property
    def _is_unusable(self) -> Booleans:
        is_withdrawn = self.samples["label"] == NO_LABEL
        return np.asarray(self._find_corrupt() | self._find_dead() | is_withdrawn)

    def _find_dead(self) -> Booleans:
        """Mark the flat samples, such as rows of zeros, that lie outside every class's others."""
        features, labels = self.samples["features"], self.samples["label"]
        if not (is_flat := find_flat_rows(features)).any():
            return is_flat
        counts = np.bincount(labels[~is_flat & (labels != NO_LABEL)], minlength=1)
        # An empty room may give only flat rows.
        is_dead = is_flat & (np.where(labels == 0, counts[0], counts.max()) >= BLOCK_SIZE)
        indices = self.samples["index"][is_flat & (labels == 0)]
        run_lengths = np.unique(indices - np.arange(len(indices)), return_counts=True)[1]
        if np.minimum(run_lengths, BLOCK_SIZE).sum() > _FLAT_MAJORITY_RATIO * counts[0]:
            is_dead &= labels != 0
        for label in np.flatnonzero(counts >= BLOCK_SIZE):
            rows = features[~is_flat & (labels == label)].astype(np.float64)
            center = np.median(rows, axis=0)
            limit = _DEAD_DISTANCE_RATIO * np.median(np.linalg.norm(rows - center, axis=1))
            is_dead[is_dead] = np.linalg.norm(features[is_dead] - center, axis=1) > limit
        return np.asarray(is_dead)

    def _find_corrupt(self) -> Booleans:
        """Mark the samples with a value far outside the range of its feature in every class."""
        features, labels = self.samples["features"], self.samples["label"]
        if len(labels) < BLOCK_SIZE:
            return np.zeros(len(labels), bool)
        center, ranges = _compute_median_and_deviation(features)
        for label in np.flatnonzero(np.bincount(labels[labels != NO_LABEL]) >= BLOCK_SIZE):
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


def _rename_digests(digests: Integers, new_hashes: dict[int, int]) -> Integers:
    hashes = [new_hashes.get(value, value) for value in (digests & ~LABEL_MASK).tolist()]
    return np.asarray(np.array(hashes, np.int64) | digests & LABEL_MASK)


def _create_samples(
    rows: NDArray[np.float32], labels: ArrayLike, times: ArrayLike | None, min_label: int = 0
) -> NDArray[Any]:
    samples = np.zeros(len(rows), create_sample_dtype(rows.shape[1]))
    samples["features"], samples["label"] = rows, _convert_labels(labels, len(rows), min_label)
    samples["time"] = np.nan if times is None else _convert_times(times, len(rows))
    return samples


def _convert_labels(labels: ArrayLike, row_count: int, min_label: int) -> Integers:
    values = _convert_column("labels", labels, row_count)
    invalid_indices = np.flatnonzero(~np.isin(values, np.arange(min_label, CLASS_COUNT)))
    if len(invalid_indices):
        index = invalid_indices[0]
        raise ValueError(
            f"labels[{index}] is {values[index]:g}; "
            f"expected an integer from {min_label} to {CLASS_COUNT - 1}"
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
