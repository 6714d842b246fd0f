"""`SampleStore`: a site's labelled samples, identified by key."""

import contextlib
import itertools
import math
from collections import defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field, replace
from functools import cached_property
from operator import attrgetter
from typing import NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.arrays import Booleans, Floats, Integers, concatenate_selected, convert_array
from protoblend.site.samples.block_log import (
    NO_BLOCK,
    Memberships,
    find_diverse_blocks,
    find_memberships,
    find_whole_blocks,
    join_blocks,
    rename_members,
)
from protoblend.site.samples.blocks import BlockIndex, Sample
from protoblend.site.samples.checks import find_faulty_samples
from protoblend.site.samples.keys import (
    MIN_WIDE_FEATURE_COUNT,
    NARROW_TIME_MASK,
    WIDE_TIME_MASK,
    SampleIds,
    compute_digests,
    compute_keys,
    compute_member_keys,
    compute_released_keys,
    find_coarse_rows,
    hash_ids,
)
from protoblend.site.samples.label_log import (
    LABEL_MASK,
    MIN_UNKNOWN_LABEL,
    NO_LABEL,
    WITHDRAWN,
    LabelLog,
)
from protoblend.site.samples.mask_secret import get_default_secret

WINDOW_SIZE = 2048
# A block's life is extended by a pseudorandom number of samples, up to this many windows. The
# window thus spans more days, whose differences a single day does not show.
_MAX_EXTENSION_RATIO = 4
# After this many consecutive equal rows, the sensor is stuck.
_MAX_WIDE_RUN_LENGTH, _MAX_NARROW_RUN_LENGTH = 3, 30
# Bounds temporary memory, in rows.
_BATCH_SIZE = 4096
_HASH_MULTIPLIER = 0x2545F4914F6CDD1D
# The stored fields of `Sample`, in its order.
_FIELDS = [
    *[("index", "<i8"), ("label", "<i8"), ("time", "<f8"), ("key", "<i8"), ("digest", "<i8")],
    *[("queue", "<i4"), ("is_direct", "<i4")],
]
_FIELD_NAMES = [name for name, _ in _FIELDS]


def create_sample_dtype(feature_count: int) -> np.dtype[np.void]:
    return np.dtype([*_FIELDS, ("features", "<f4", (feature_count,))])


def create_samples(
    rows: NDArray[np.float32],
    labels: ArrayLike,
    times: ArrayLike | None = None,
    ids: SampleIds | None = None,
    *,
    is_direct: bool = True,
    min_label: int = 0,
) -> NDArray[np.void]:
    """Return the input of `SampleStore.set_labels`. Raises `ValueError`."""
    samples = np.zeros(len(rows), create_sample_dtype(rows.shape[1]))
    samples["label"] = _convert_labels(labels, len(rows), min_label)
    samples["time"] = np.nan if times is None else _convert_times(times, len(rows))
    samples["features"], samples["digest"] = rows, compute_digests(rows)
    if ids is None:
        samples["key"] = compute_keys(rows, samples["time"], samples["digest"])
    else:
        samples["key"] = hash_ids(ids, len(rows))
    samples["is_direct"] = is_direct
    return samples


def select_columns(samples: NDArray[np.void], indices: Integers) -> NDArray[np.void]:
    """Return `samples` with only the feature columns `indices`, and the keys of these."""
    selected = np.empty(len(samples), create_sample_dtype(len(indices)))
    selected[_FIELD_NAMES] = samples[_FIELD_NAMES]
    selected["features"] = rows = samples["features"][:, indices]
    selected["digest"] = compute_digests(rows)
    keys = compute_keys(rows, samples["time"], selected["digest"])
    selected["key"] = np.where(find_identified(samples), samples["key"], keys)
    return selected


class RowRun(NamedTuple):
    """The latest new rows, as far as they are equal."""

    digest: int = 0
    length: int = 0
    # Those with label 0. An empty room may give a constant row, so they have their own limit.
    empty_length: int = 0


@dataclass(frozen=True, eq=False)
class SampleStore:
    """Immutable. The window of retained samples, and the labels of all samples ever added."""

    # In order of arrival, with distinct keys. `Sample` describes the fields.
    samples: NDArray[np.void]
    log: LabelLog = field(default_factory=LabelLog)
    # Also has the blocks from before a reset. See `block_log.py`.
    block_log: LabelLog = field(default_factory=LabelLog)
    # The result of `BlockIndex.export_vacancies`.
    vacancies: Integers = field(default_factory=lambda: np.empty((0, 4), np.int64))
    # The number of samples ever added, and of changes to a label or a time.
    added_count: int = 0
    correction_count: int = 0
    last_run: RowRun = field(default_factory=RowRun)
    mask_secret: bytes = field(default_factory=get_default_secret, repr=False)
    # At most one result of `take_index`. Building it costs four times as much as adding a sample.
    _spare_indexes: list[tuple[dict[int, Sample], BlockIndex]] = field(
        default_factory=list, init=False, repr=False
    )

    @classmethod
    def create_empty(cls, feature_count: int) -> "SampleStore":
        return cls(np.empty(0, create_sample_dtype(feature_count)))

    def create_successor(self, feature_count: int) -> "SampleStore":
        """Return an empty store that knows which blocks may have been published."""
        samples = np.empty(0, create_sample_dtype(feature_count))
        return SampleStore(samples, block_log=self.block_log, mask_secret=self.mask_secret)

    def set_labels(self, new: NDArray[np.void]) -> "tuple[SampleStore, int]":
        """Return the store in which each key of `new` has its last label, and how many changed.

        `NO_LABEL` withdraws a sample. An evicted sample returns only with another label. Raises
        `ValueError` if an identifier names two different rows.
        """
        _, first_indices, groups = np.unique(new["key"], return_index=True, return_inverse=True)
        queues = all_labels = new["label"]
        if len(first_indices) < len(new):
            _require_same_rows(new["digest"] == new["digest"][first_indices][groups])
            # A sample arrives with its first label, as it would in a separate call.
            order = np.lexsort((queues == NO_LABEL, groups))
            first_indices = order[np.flatnonzero(np.diff(groups[order], prepend=-1))]
            last_indices = np.zeros_like(first_indices)
            np.maximum.at(last_indices, groups, np.arange(len(new)))
            order = np.argsort(first_indices)
            new, queues = new[first_indices[order]], queues[first_indices[order]]
            new["label"] = all_labels[last_indices[order]]
        store, changed_count = self, 0
        for start in range(0, len(new), _BATCH_SIZE):
            editor, batch = _Editor(store), new[start : start + _BATCH_SIZE].copy()
            batch["queue"] = queues[start : start + _BATCH_SIZE]
            store = editor.apply_labels(batch)
            changed_count += editor.changed_count
        return store, changed_count

    def assign_blocks(self) -> "SampleStore":
        """Return the store in which the samples without a block have joined their queues."""
        return _Editor(self).apply_labels(self.samples[:0])

    def select_features(
        self, indices: Integers, other_rows: Iterable[tuple[float, NDArray[np.float32]]]
    ) -> "SampleStore":
        """Return the store with only the feature columns `indices`.

        An evicted sample is still recognized afterwards if `other_rows` has its time and row.
        """
        samples, entries = select_columns(self.samples, indices), self.log.to_array()
        keys = entries & ~LABEL_MASK
        known_keys = np.append(keys, self.block_log.to_array() & ~LABEL_MASK)
        new_keys, other_rows = dict[int, int](), iter(other_rows)
        while batch := list(itertools.islice(other_rows, _BATCH_SIZE // 8)):
            times, rows = map(np.array, zip(*batch, strict=True))
            others = create_samples(rows, np.zeros(len(rows)), times)
            others = others[np.isin(others["key"], known_keys)]
            new_keys.update(_zip_fields(others["key"], select_columns(others, indices)["key"]))
        new_keys.update(_zip_fields(_get_member_keys(self.samples), _get_member_keys(samples)))
        keys = np.array([new_keys.get(key, key) for key in keys.tolist()], np.int64)
        # Rows without a time that have become equal are one sample.
        is_kept = np.zeros(len(samples), bool)
        is_kept[np.unique(samples["key"], return_index=True)[1]] = True
        samples, block_log = samples[is_kept], rename_members(self.block_log, new_keys)
        return replace(
            self,
            samples=samples,
            log=LabelLog().append_entries(keys | entries & LABEL_MASK),
            block_log=join_blocks(block_log, samples, _get_member_keys(samples)),
            vacancies=self.vacancies[:0],
        ).assign_blocks()

    def find_published_samples(self) -> Booleans:
        """Mark the members of the whole blocks that have one label and no faulty sample."""
        blocks = self.memberships.blocks
        is_whole = find_whole_blocks(self.memberships, self.samples["label"])
        is_whole &= find_diverse_blocks(blocks, self.samples["digest"])
        return np.asarray(is_whole & ~np.isin(blocks, blocks[self.is_faulty]))

    def find_valid_indices(self) -> Integers:
        """Index the samples that are not faulty, in time order if all have a time."""
        indices = np.flatnonzero(~self.is_faulty)
        if not np.isnan(times := self.samples["time"][indices]).any():
            indices = indices[np.argsort(times, kind="stable")]
        return indices

    def compute_versions(self) -> Integers:
        """Return a number for each sample that changes whenever one of its fields does."""
        versions = np.zeros(len(self.samples), np.int64)
        for name in _FIELD_NAMES:
            values = self.samples[name]
            versions ^= values.view(np.int64) if name == "time" else values
            versions = (versions ^ versions >> 32) * _HASH_MULTIPLIER
        return versions

    def find_logged_labels(self, keys: Integers, digests: Integers) -> Integers:
        """Return the latest label or code of each sample in the log, or `NO_LABEL`."""
        labels = self.log.find_labels(keys)
        is_missing = (labels == NO_LABEL) & (keys != digests)
        labels[is_missing] = self.log.find_labels(compute_released_keys(keys, digests)[is_missing])
        return labels

    def find_block_members(self, samples: NDArray[np.void]) -> Booleans:
        """Mark the `samples` that were ever in a complete block."""
        return np.asarray(self.block_log.find_first_entries(_get_member_keys(samples))[0] >= 0)

    def take_index(self) -> tuple[dict[int, Sample], BlockIndex]:
        """Return the samples by key, and their blocks. The caller may change both."""
        with contextlib.suppress(IndexError):
            return self._spare_indexes.pop()
        samples = _create_objects(self.samples, self.memberships.blocks)
        max_extension = _MAX_EXTENSION_RATIO * WINDOW_SIZE
        blocks = BlockIndex(samples, self.vacancies, self.block_log.length, max_extension)
        return {sample.key: sample for sample in samples}, blocks

    @cached_property
    def memberships(self) -> Memberships:
        return find_memberships(self.block_log, _get_member_keys(self.samples))

    @cached_property
    def is_faulty(self) -> Booleans:
        return find_faulty_samples(self.samples)


class _Editor:
    """Applies one batch of labels to a mutable copy of a store's window."""

    def __init__(self, store: SampleStore) -> None:
        self._store, self.changed_count = store, 0
        self._samples, self._blocks = store.take_index()
        self._changed_samples = set[Sample]()
        self._removed_indices: list[int] = []
        # The new key of each member of a block whose key has changed.
        self._new_keys: dict[int, int] = {}
        self._entries: list[int] = []
        self._added_count, self._correction_count = store.added_count, store.correction_count
        self._run = store.last_run
        self._is_wide = store.samples["features"].shape[1] >= MIN_WIDE_FEATURE_COUNT
        self._latest_time = np.fmax.reduce(store.samples["time"], initial=np.nan)

    def apply_labels(self, new: NDArray[np.void]) -> SampleStore:
        """`new` has distinct keys."""
        store = self._store
        is_coarse = find_coarse_rows(new["features"])
        is_coarse[is_coarse] = ~find_identified(new[is_coarse])
        logged_labels = self._find_logged_labels(new, is_coarse)
        samples = _create_objects(new, self._find_blocks(new, is_coarse))
        # Such a row may be an evicted sample that had another key.
        is_withheld = is_coarse & ~np.isin(logged_labels, (NO_LABEL, WITHDRAWN))
        is_withheld[is_withheld] = (
            store.find_logged_labels(new["key"][is_withheld], new["digest"][is_withheld])
            == NO_LABEL
        )
        is_learned = (logged_labels == new["label"]) | (logged_labels >= MIN_UNKNOWN_LABEL)
        equal_rows = defaultdict[int, list[Sample]](list)
        digests = set(new["digest"][is_coarse].tolist())
        for sample in self._samples.values() if digests else ():
            # An identifier names another measurement than a coarse row without one.
            if sample.digest in digests and not (sample.key ^ sample.digest) & ~NARROW_TIME_MASK:
                equal_rows[sample.digest].append(sample)
        # Corrections go first, so that no new sample evicts one under its old label.
        is_new = ~is_learned & (new["label"] != NO_LABEL)
        is_new |= (logged_labels == NO_LABEL) & (new["queue"] != NO_LABEL)
        for index, sample in enumerate(samples):
            if existing := self._samples.get(sample.key):
                _require_same_rows(existing.digest == sample.digest)
                self._correct_samples([existing], sample)
            elif is_coarse[index] and (found := self._match_times(equal_rows, sample)):
                self._correct_samples(found, sample)
            else:
                continue
            is_new[index] = False
        for index in np.flatnonzero(is_new).tolist():
            self._add_sample(samples[index], is_withheld[index])
        is_added = np.array([self._samples.get(item.key) is item for item in samples], bool)
        new_indices = [sample.index for sample in itertools.compress(samples, is_added)]
        return self._create_store(new, is_added, new_indices)

    def _find_blocks(self, new: NDArray[np.void], is_coarse: Booleans) -> Integers:
        """Return the block that each of `new` was in, also under its key of version 0.3.1."""
        log = self._store.block_log
        blocks = find_memberships(log, _get_member_keys(new)).blocks
        indices = np.flatnonzero(is_coarse & (blocks == NO_BLOCK) & self._is_wide)
        keys = new["key"][indices]
        released_keys = compute_released_keys(keys, new["digest"][indices])
        blocks[indices] = find_memberships(log, released_keys).blocks
        is_found = blocks[indices] != NO_BLOCK
        self._new_keys.update(_zip_fields(released_keys[is_found], keys[is_found]))
        return blocks

    def _find_logged_labels(self, new: NDArray[np.void], is_coarse: Booleans) -> Integers:
        """A coarse row may lack its time, here or in the log, unless it is newer than all."""
        log, is_untimed = self._store.log, np.isnan(new["time"])
        labels = self._store.find_logged_labels(new["key"], new["digest"])
        is_missing = is_coarse & (labels == NO_LABEL) & ~(new["time"] > self._latest_time)
        is_missing &= ~np.isin(new["digest"], self._store.samples["key"])
        for selection, mask in (
            (~is_untimed, LABEL_MASK),
            (is_untimed & self._is_wide, WIDE_TIME_MASK),
        ):
            if (selection := selection & is_missing).any():
                labels[selection] = log.find_labels(new["digest"][selection], mask)
        return labels

    def _match_times(self, equal_rows: dict[int, list[Sample]], new: Sample) -> list[Sample]:
        """Return the samples of the coarse row `new`, if one side lacks the exact time."""
        if math.isnan(new.time):
            return [old for old in equal_rows[new.digest] if old.key in self._samples]
        if untimed := self._samples.pop(new.digest, None):
            # The first row with a time claims the sample, so equal later rows are new ones.
            self._blocks.set_key(untimed, new.key)
            untimed.time, self._new_keys[new.digest] = new.time, new.key
            self._samples[new.key] = untimed
            self._entries += new.digest | WITHDRAWN, new.key | untimed.label
            self._correction_count += 1
            return [untimed]
        is_rounded = new.is_direct and new.time % 1 == 0 and new.time <= self._latest_time
        if not (is_rounded and self._is_wide):
            return []
        resolution_seconds = 60 if new.time % 60 == 0 else 1
        return [
            old
            for old in equal_rows[new.digest]
            if 0 < old.time - new.time < resolution_seconds and old.key in self._samples
        ]

    def _correct_samples(self, samples: list[Sample], new: Sample) -> None:
        """Of several equal samples, a label repeats any one, or else corrects the latest label."""
        labels = [sample.label for sample in samples]
        old_label = new.label if new.label in labels else labels[-1]
        for sample in samples:
            if sample.label != old_label:
                continue
            sample.is_direct = new.is_direct
            self._changed_samples.add(sample)
            if not new.is_direct and sample.time != new.time:
                # An import finds the sample by the time of its recorded row from now on.
                sample.time = new.time
                self._correction_count += 1
            if sample.label != new.label:
                self._change_label(sample, new.label)

    def _change_label(self, sample: Sample, label: int) -> None:
        self._blocks.set_label(sample, label)
        if label == NO_LABEL:
            self._remove_sample(sample)
        self._entries.append(sample.key | (WITHDRAWN if label == NO_LABEL else label))
        self._correction_count += 1
        self.changed_count += 1

    def _add_sample(self, sample: Sample, is_withheld: bool) -> None:
        """A stuck sensor's row enters only the log, so that it is also ignored in a replay."""
        self._entries.append(sample.key | (WITHDRAWN if sample.label == NO_LABEL else sample.label))
        digest, length, empty_length = self._run
        if digest != sample.digest:
            length = empty_length = 0
        self._run = RowRun(sample.digest, length + 1, empty_length + (sample.queue == 0))
        max_length = _MAX_WIDE_RUN_LENGTH if self._is_wide else _MAX_NARROW_RUN_LENGTH
        if (length if sample.queue else empty_length) >= max_length:
            return
        sample.index, self._added_count = self._added_count, self._added_count + 1
        label, sample.label = sample.label, sample.queue
        if is_withheld and sample.block == NO_BLOCK:
            self._blocks.withhold_sample(sample)
        else:
            self._blocks.add_sample(sample)
        if label != sample.label:
            self._blocks.set_label(sample, label)
        if label != NO_LABEL:
            self._samples[sample.key] = sample
            self._changed_samples.add(sample)
            self.changed_count += 1
        while len(self._samples) > WINDOW_SIZE:
            for evicted in self._blocks.evict_samples():
                self._remove_sample(evicted)

    def _remove_sample(self, sample: Sample) -> None:
        del self._samples[sample.key]
        self._changed_samples.discard(sample)
        self._removed_indices.append(sample.index)

    def _create_store(
        self, new: NDArray[np.void], is_added: Booleans, new_indices: list[int]
    ) -> SampleStore:
        store, changed = self._store, self._changed_samples
        is_retained = ~np.isin(store.samples["index"], self._removed_indices)
        samples = concatenate_selected(store.samples, new, np.append(is_retained, is_added))
        samples["index"][len(samples) - len(new_indices) :] = new_indices
        fields = np.array(list(map(attrgetter(*_FIELD_NAMES), changed)), _FIELDS)
        indices = samples["index"].searchsorted(fields["index"])
        for name in _FIELD_NAMES:
            samples[name][indices] = fields[name]
        result = SampleStore(
            samples,
            store.log.append_entries(np.array(self._entries, np.int64)),
            rename_members(self._blocks.flush_blocks(store.block_log), self._new_keys),
            self._blocks.export_vacancies(),
            self._added_count,
            self._correction_count,
            self._run,
            store.mask_secret,
        )
        # A new key may have a block already.
        if not self._new_keys:
            result._spare_indexes.append((self._samples, self._blocks))
        return result


def _create_objects(samples: NDArray[np.void], blocks: Integers) -> list[Sample]:
    pairs = zip(samples[_FIELD_NAMES].tolist(), blocks.tolist(), strict=True)
    return [Sample(*(*fields, block)) for fields, block in pairs]


def _get_member_keys(samples: NDArray[np.void]) -> Integers:
    return compute_member_keys(samples["key"], samples["digest"])


def find_identified(samples: NDArray[np.void]) -> Booleans:
    """Mark the samples whose key is an identifier. Any other key starts like the digest."""
    return np.asarray((samples["key"] ^ samples["digest"]) & ~NARROW_TIME_MASK != 0)


def _zip_fields(first: Integers, second: Integers) -> Iterable[tuple[int, int]]:
    return zip(first.tolist(), second.tolist(), strict=True)


def _require_same_rows(is_same: Booleans | bool) -> None:
    if not np.all(is_same):
        raise ValueError("ids has an identifier that already names a row with other features")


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
    if np.isinf(values).any():
        index = np.flatnonzero(np.isinf(values))[0]
        raise ValueError(f"times[{index}] is {values[index]}; expected a finite number of seconds")
    return values


def _convert_column(name: str, column: ArrayLike, row_count: int) -> Floats:
    values = convert_array(column)
    if values.shape != (row_count,) or values.dtype.kind not in "biuf":
        raise ValueError(
            f"{name} has shape {values.shape} and type {values.dtype}; "
            f"expected {row_count} numbers, one for each row of features"
        )
    return values.astype(np.float64)
