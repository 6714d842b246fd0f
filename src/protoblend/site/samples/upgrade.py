"""Converts the samples of model format versions 1 to 3, which releases up to 0.3.1 wrote."""

import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.arrays import Booleans, Floats, Integers
from protoblend.site.samples.block_log import (
    BLOCK_SIZE,
    HIGH_NOISE,
    NO_NOISE,
    encode_entry,
    rename_members,
)
from protoblend.site.samples.label_log import LABEL_MASK, NO_LABEL, WITHDRAWN, LabelLog
from protoblend.site.samples.store import SampleStore, create_samples

# The `status` of a sample that has a later one with its values.
_SUPERSEDED = 2
_DAY_SECONDS = 86400


def create_released_dtype(feature_count: int) -> np.dtype[np.void]:
    """A sample of versions 2 and 3. `index` is that of its entry in the log."""
    fields = [("index", "<i8"), ("label", "<i8"), ("status", "<i8"), ("time", "<f8")]
    return np.dtype([*fields, ("features", "<f4", (feature_count,))])


def upgrade_version_1(
    features: NDArray[np.float32], labels: Integers, times: Floats
) -> SampleStore:
    samples = np.zeros(len(labels), create_released_dtype(features.shape[1]))
    samples["index"], samples["label"] = np.arange(len(labels)), labels
    samples["time"], samples["features"] = times, features
    entries = create_samples(samples["features"], labels)["digest"] | samples["label"]
    return upgrade_samples(samples, entries, entries[:0])


def upgrade_samples(
    released: NDArray[np.void], entries: Integers, retired_entries: Integers
) -> SampleStore:
    """`entries` has each sample's key and first label. Raises `ValueError`."""
    if (released["index"].view("<u8") >= len(entries)).any():
        raise ValueError("samples are missing")
    own_entries, times = entries[released["index"]], released["time"]
    samples = create_samples(released["features"], released["label"], times, min_label=NO_LABEL)
    samples["index"], samples["is_direct"] = released["index"], np.isnan(times)
    # Version 0.3.0 may have read only the date of a time, so such a sample's key has none.
    has_only_date = (own_entries & ~LABEL_MASK == samples["digest"]) & (times % _DAY_SECONDS == 0)
    samples["key"][has_only_date] = samples["digest"][has_only_date]
    is_kept = _mark_last_occurrences(samples["key"], released["status"] != _SUPERSEDED)
    labels = np.where(samples["label"] == NO_LABEL, WITHDRAWN, samples["label"])
    new_entries = (samples["key"] | labels)[is_kept]
    log = LabelLog().append_entries(
        np.append(entries, new_entries[new_entries != own_entries[is_kept]])
    )
    keys = zip((own_entries & ~LABEL_MASK)[is_kept], samples["key"][is_kept], strict=True)
    new_keys = {int(old_key): int(key) for old_key, key in keys if old_key != key}
    block_log = rename_members(_convert_blocks(entries, retired_entries), new_keys)
    samples["queue"] = samples["label"]
    samples = samples[is_kept & (samples["label"] != NO_LABEL)]
    return SampleStore(samples, log, block_log, added_count=len(entries)).assign_blocks()


def _convert_blocks(entries: Integers, retired_entries: Integers) -> LabelLog:
    """`retired_entries` has the blocks from before a reset, with a block of zeros after each."""
    keys, retired_keys = entries & ~LABEL_MASK, retired_entries & ~LABEL_MASK
    first_labels = np.where(np.isin(keys, retired_keys), NO_LABEL, entries & LABEL_MASK)
    retired_blocks, blocks = retired_keys.reshape(-1, BLOCK_SIZE), keys[_list_blocks(first_labels)]
    # After a reset, blocks had another noise. The new noise must not help to average that out.
    follows_reset = np.append(
        np.logical_or.accumulate(~retired_blocks.any(axis=1)),
        np.full(len(blocks), len(retired_keys) > 0),
    )
    blocks, levels = (
        np.vstack([retired_blocks, blocks]),
        np.where(follows_reset, HIGH_NOISE, NO_NOISE),
    )
    return LabelLog().append_entries(
        encode_entry(blocks, np.arange(BLOCK_SIZE), levels[:, None]).ravel()
    )


def _mark_last_occurrences(keys: Integers, is_candidate: Booleans) -> Booleans:
    indices, is_last = np.flatnonzero(is_candidate)[::-1], np.zeros(len(keys), bool)
    is_last[indices[np.unique(keys[indices], return_index=True)[1]]] = True
    return is_last


def _list_blocks(first_labels: Integers) -> Integers:
    """Return the `[block, BLOCK_SIZE]` indices of consecutive samples with one first label."""
    classes = [np.flatnonzero(first_labels == label) for label in range(CLASS_COUNT)]
    complete = [indices[: len(indices) // BLOCK_SIZE * BLOCK_SIZE] for indices in classes]
    return np.concatenate(complete).reshape(-1, BLOCK_SIZE)
