"""Derives samples by joining the table of imported labels with the recorded rows, on their time."""

import itertools
from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.site.arrays import Booleans, Floats, Integers
from protoblend.site.labels import NO_LABEL, select_samples
from protoblend.site.model import SiteModel
from protoblend.site.samples.label_log import MIN_UNKNOWN_LABEL
from protoblend.site.samples.store import SampleStore, create_samples
from protoblend.site.state.row_history import RowHistory

_BATCH_SIZE = 1024


class JoinedRows(NamedTuple):
    """Recorded rows in order of time, and the retained samples that are among them."""

    times: Floats
    # 0 for a row that could not be read.
    keys: Integers
    digests: Integers
    samples: NDArray[np.void]
    # The index of each sample's row.
    row_indices: Integers


def join_samples(
    store: SampleStore, history: RowHistory, times: Floats, all_times: Floats
) -> JoinedRows:
    """Find the samples of the rows at `times`, which are some of `all_times`. Raises `OSError`.

    A sample without the time of a recorded row belongs to the first row with its values.
    """
    keys, digests = np.zeros((2, len(times)), np.int64)
    for indices, rows in _read_rows(history, times):
        keys[indices], digests[indices] = rows["key"], rows["digest"]
    samples = store.samples
    row_indices = times.searchsorted(samples["time"]).clip(max=len(times) - 1)
    is_joined = (times[row_indices] == samples["time"]) & (
        digests[row_indices] == samples["digest"]
    )
    is_untimed = np.isnan(samples["time"]) | (samples["key"] == samples["digest"])
    is_untimed &= ~np.isin(samples["time"], all_times)
    is_candidate = np.isin(digests, samples["digest"][is_untimed])
    is_candidate[row_indices[is_joined]] = False
    candidates = np.flatnonzero(is_candidate)[::-1]
    first_rows = dict(zip(digests[candidates].tolist(), candidates.tolist(), strict=True))
    for index in np.flatnonzero(is_untimed):
        if (row_index := first_rows.pop(samples["digest"][index], None)) is not None:
            row_indices[index], is_joined[index] = row_index, True
    # Several identifiers may name one row.
    row_indices, indices = np.unique(row_indices[is_joined], return_index=True)
    return JoinedRows(
        times, keys, digests, samples[np.flatnonzero(is_joined)[indices]], row_indices
    )


def derive_samples(
    model: SiteModel, history: RowHistory, rows: JoinedRows, labels: Integers, is_matched: Booleans
) -> tuple[SampleStore, int]:
    """Return the model's samples under the rows' `labels`, and how many of them have changed.

    Only rows with `is_matched` become new samples. Raises `OSError`.
    """
    times, keys, digests, samples, row_indices = rows
    samples["label"], samples["time"] = labels[row_indices], times[row_indices]
    np.copyto(samples["key"], keys[row_indices], where=samples["key"] == samples["digest"])
    samples["is_direct"] = False
    store, changed_count = model.sample_store.set_labels(samples)

    # An evicted sample still counts toward the limit of its label and hour.
    logged_labels = store.find_logged_labels(keys, digests)
    is_learned = (logged_labels == labels) | (logged_labels >= MIN_UNKNOWN_LABEL)
    is_candidate = (is_learned | is_matched) & (keys != 0) & ~np.isin(keys, store.samples["key"])
    is_learned[row_indices] = is_candidate[row_indices] = True
    indices = np.flatnonzero(is_candidate & (labels != NO_LABEL))
    # Rows with one key are one measurement.
    indices = np.sort(indices[np.unique(keys[indices], return_index=True)[1]])
    is_selected = select_samples(times[indices], labels[indices], is_learned[indices])
    indices = indices[is_selected & ~is_learned[indices]]
    for batch, new in _read_rows(history, times[indices]):
        new["label"] = labels[indices[batch]]
        store, added_count = store.set_labels(new[[*map(model.can_encode, new["features"])]])
        changed_count += added_count
    return store, changed_count


def _read_rows(history: RowHistory, times: Floats) -> Iterator[tuple[Integers, NDArray[np.void]]]:
    """Yield batches of the rows at `times`: their indices in it, and their samples."""
    timed_rows = history.read_rows(times)
    while batch := list(itertools.islice(timed_rows, _BATCH_SIZE)):
        row_times, rows = map(np.array, zip(*batch, strict=True))
        indices = times.searchsorted(row_times).clip(max=len(times) - 1)
        samples = create_samples(rows, np.zeros(len(rows)), row_times, is_direct=False)
        # A slot may have been overwritten since its time was read.
        is_current = times[indices] == row_times
        yield indices[is_current], samples[is_current]
