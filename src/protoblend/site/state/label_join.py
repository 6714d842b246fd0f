"""Derives a site's samples from its table of statements and its rows. No I/O."""

from collections.abc import Callable, Iterable
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.site.arrays import Booleans, Floats, Integers
from protoblend.site.labels import NO_LABEL, select_samples
from protoblend.site.samples.keys import find_coarse_rows
from protoblend.site.samples.label_log import MIN_UNKNOWN_LABEL
from protoblend.site.samples.store import SampleStore, find_identified
from protoblend.site.state.label_table import LabelTable

# Yields batches of the usable rows at some times: their indices in those times, and their samples.
RowReader = Callable[[Floats], Iterable[tuple[Integers, NDArray[np.void]]]]


class JoinedRows(NamedTuple):
    """The rows of whole hours in order of time, and the retained samples that are among them."""

    times: Floats
    # 0 for a row that could not be read.
    keys: Integers
    digests: Integers
    is_ambiguous: Booleans
    samples: NDArray[np.void]
    # The index of each sample's row, ascending.
    row_indices: Integers

    def find_matchable_rows(self) -> Booleans:
        """An ambiguous row gives no new sample, but a label can contradict one that it has."""
        is_matchable = ~self.is_ambiguous
        is_matchable[self.row_indices] = True
        return is_matchable


def find_stated_samples(table: LabelTable, samples: NDArray[np.void]) -> Booleans:
    """Mark the `samples` that have their label from a statement in `table`."""
    order, is_stated = samples["time"].argsort(), samples["is_direct"] == 0
    is_stated[order] &= (
        table.find_labels(samples["time"][order])["label"] == samples["label"][order]
    )
    return np.asarray(is_stated)


def join_samples(
    store: SampleStore, times: Floats, digests: Integers, all_times: Floats
) -> tuple[NDArray[np.void], Integers]:
    """Return the samples of the rows at `times`, which are some of `all_times`, and their indices.

    A sample without the time of a recorded row belongs to the first row with its values, unless an
    identifier says that it is another measurement with the same coarse values.
    """
    samples = store.samples
    if not len(times):
        return samples[:0], digests
    row_indices = times.searchsorted(samples["time"]).clip(max=len(times) - 1)
    is_joined = times[row_indices] == samples["time"]
    is_joined &= digests[row_indices] == samples["digest"]
    is_untimed = np.isnan(samples["time"]) | (samples["key"] == samples["digest"])
    is_untimed &= ~np.isin(samples["time"], all_times)
    is_untimed &= ~(find_identified(samples) & find_coarse_rows(samples["features"]))
    is_candidate = np.isin(digests, samples["digest"][is_untimed])
    is_candidate[row_indices[is_joined]] = False
    candidates = np.flatnonzero(is_candidate)[::-1]
    first_rows = dict(zip(digests[candidates].tolist(), candidates.tolist(), strict=True))
    for index in np.flatnonzero(is_untimed):
        if (row_index := first_rows.pop(samples["digest"][index], None)) is not None:
            row_indices[index], is_joined[index] = row_index, True
    # Several identifiers may name one row.
    row_indices, indices = np.unique(row_indices[is_joined], return_index=True)
    return samples[np.flatnonzero(is_joined)[indices]], row_indices


def state_direct_labels(table: LabelTable, rows: JoinedRows) -> LabelTable:
    """Add the labels that only samples know. `add_samples` gave them after the last import."""
    times, labels = rows.times[rows.row_indices], rows.samples["label"]
    is_direct = (table.find_labels(times)["label"] != labels) | (rows.samples["is_direct"] != 0)
    return table.add_direct_labels(times[is_direct], labels[is_direct])


def derive_samples(
    table: LabelTable, rows: JoinedRows, store: SampleStore, read_rows: RowReader
) -> tuple[SampleStore, int]:
    """Return `store` with the samples that `table` gives `rows`, and how many have changed. Pure.

    Each label and hour has as many samples as the limit allows. The rows that `store` has learned
    go first, so that a repeated call changes nothing.
    """
    times, keys, digests, is_ambiguous, samples, row_indices = rows
    labels = np.maximum(table.find_labels(times)["label"], NO_LABEL).astype(np.int64)
    # If two labels disagree about an ambiguous row, either may be wrong.
    is_contradicted = is_ambiguous[row_indices] & (labels[row_indices] != samples["label"])
    labels[row_indices[is_contradicted]] = NO_LABEL
    samples = samples.copy()
    samples["label"], samples["time"] = labels[row_indices], times[row_indices]
    np.copyto(samples["key"], keys[row_indices], where=samples["key"] == samples["digest"])
    samples["is_direct"] = False
    store, changed_count = store.set_labels(samples)

    # An evicted sample still counts toward the limit of its label and hour.
    logged_labels = store.find_logged_labels(keys, digests)
    is_learned = (logged_labels == labels) | (logged_labels >= MIN_UNKNOWN_LABEL)
    is_candidate = (is_learned | ~is_ambiguous) & (keys != 0) & ~np.isin(keys, store.samples["key"])
    is_learned[row_indices] = is_candidate[row_indices] = True
    indices = np.flatnonzero(is_candidate & (labels != NO_LABEL))
    # Rows with one key are one measurement.
    indices = np.sort(indices[np.unique(keys[indices], return_index=True)[1]])
    is_selected = select_samples(times[indices], labels[indices], is_learned[indices])
    indices = indices[is_selected & ~is_learned[indices]]
    for batch, new in read_rows(times[indices]):
        new["label"] = labels[indices[batch]]
        store, added_count = store.set_labels(new)
        changed_count += added_count
    return store, changed_count
