"""Converts the samples of model format versions 1 to 3, which releases up to 0.3.1 wrote."""

import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.model.arrays import Booleans, Floats, Integers
from protoblend.site.model.blocks import BLOCK_SIZE, EXACT, LATER_BLOCK, NO_BLOCK
from protoblend.site.model.label_log import LABEL_MASK, NO_LABEL, WITHDRAWN, LabelLog
from protoblend.site.model.samples import SampleStore, create_samples

# Values of the field `status`. A superseded sample has a later one with its values.
_ORIGINAL, _SUPERSEDED = 0, 2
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
    is_kept &= samples["label"] != NO_LABEL

    blocks = _list_blocks(own_entries & LABEL_MASK)
    is_intact = is_kept & (released["status"] == _ORIGINAL)
    is_intact = is_intact[blocks] & (labels[blocks] == labels[blocks[:, :1]])
    is_intact[:, 1:] &= np.diff(np.sort(samples["digest"][blocks])) != 0
    samples["exposure"][blocks] = LATER_BLOCK
    if len(retired_entries):
        # After a reset, these blocks had another noise, or were those from before the reset.
        samples["exposure"] = LATER_BLOCK
    else:
        blocks = blocks[is_intact.all(axis=1)]
        samples["block"], samples["exposure"][blocks] = NO_BLOCK, EXACT
        samples["block"][blocks] = np.arange(len(blocks))[:, None]
    retired_keys = np.unique(retired_entries & ~LABEL_MASK)
    store = SampleStore(samples[is_kept], log, retired_keys, b"", len(entries), len(blocks))
    return store.assign_blocks()


def _mark_last_occurrences(keys: Integers, is_candidate: Booleans) -> Booleans:
    indices, is_last = np.flatnonzero(is_candidate)[::-1], np.zeros(len(keys), bool)
    is_last[indices[np.unique(keys[indices], return_index=True)[1]]] = True
    return is_last


def _list_blocks(first_labels: Integers) -> Integers:
    """Return the `[block, BLOCK_SIZE]` indices of consecutive samples with one first label."""
    classes = [np.flatnonzero(first_labels == label) for label in range(CLASS_COUNT)]
    complete = [indices[: len(indices) // BLOCK_SIZE * BLOCK_SIZE] for indices in classes]
    return np.concatenate(complete).reshape(-1, BLOCK_SIZE)
