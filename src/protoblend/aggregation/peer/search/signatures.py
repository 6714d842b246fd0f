"""The rows by which `peer` compares sites: a prototype for each class, and the unlabelled mean.

The mean needs no label, so it lets a site with few labels or none find its peers. It only selects
them: no blend contains it.
"""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from protoblend.aggregation.arithmetic import Floats, Integers, Rows
from protoblend.aggregation.native.averaging import sum_rows
from protoblend.aggregation.native.jit import compile_kernel, map_ranges
from protoblend.aggregation.native.simd import view_row
from protoblend.aggregation.peer import rule
from protoblend.aggregation.quantization import SiteRows
from protoblend.aggregation.sites import BATCH_SIZE, MEAN_ROW, ROW_BITS, ROW_COUNT, SiteTable
from protoblend.protocol.limits import CLASS_COUNT

_MEDIAN_SAMPLE_SIZE = 31


def list_uploaded_rows(table: SiteTable, parameters: rule.PeerParameters) -> SiteRows:
    """Return the rows with which the sites of `table` search, weighted by their reliability."""
    weights = np.empty((len(table.addresses), ROW_COUNT))
    rule.write_reliabilities(table.sample_counts, parameters, weights[:, :CLASS_COUNT])
    weights[:, MEAN_ROW] = table.mean_addresses != 0
    return SiteRows(
        np.column_stack([table.addresses, table.mean_addresses]), weights, table.class_masks
    )


class Signatures:
    """The rows of one space's reference sites, weighted by their reliability.

    If any site has an unlabelled mean, every peer needs one to be compared with it. A peer that
    uploaded none gets the mean of its labelled samples, which its own search does not use.
    """

    def __init__(
        self, table: SiteTable, parameters: rule.PeerParameters, thread_count: int
    ) -> None:
        self.dimension = table.dimension
        self.stages = table.stages
        # The sites that other sites may use, ascending.
        self.peers = np.flatnonzero(table.class_masks)
        has_means = bool(table.mean_addresses.any())
        is_peer = table.class_masks != 0
        self._is_mean_derived = has_means & is_peer & (table.mean_addresses == 0)
        derived_sites = np.flatnonzero(self._is_mean_derived)
        # `self.rows` holds raw addresses into this array, so the attribute keeps it allocated.
        self._derived_means = means = np.empty((len(derived_sites), self.dimension), np.float32)
        masks = table.class_masks | has_means * is_peer * ROW_BITS[MEAN_ROW]
        self.rows = rows = list_uploaded_rows(table, parameters)._replace(masks=masks)
        rows.addresses[derived_sites, MEAN_ROW] = _list_row_addresses(means)
        rows.weights[derived_sites, MEAN_ROW] = 1

        def average_range(start: int, stop: int) -> None:
            sites, shares = derived_sites[start:stop], np.empty(CLASS_COUNT, np.float32)
            _average_classes(table.addresses, table.sample_counts, sites, shares, means[start:stop])

        map_ranges(average_range, len(means), BATCH_SIZE, thread_count)

    def select_queries(self, sites: Integers) -> SiteRows:
        """Return a copy of the rows with which `sites` search."""
        queries, is_derived = self.rows.select_sites(sites), self._is_mean_derived[sites]
        queries.addresses[is_derived, MEAN_ROW] = queries.weights[is_derived, MEAN_ROW] = 0
        return queries

    def compute_medians(self, peers: Integers) -> Rows:
        """Return each row's coordinate-wise median over a sample of its holders among `peers`."""
        values = np.empty((ROW_COUNT, self.dimension, _MEDIAN_SAMPLE_SIZE), np.float32)
        middles = np.empty(ROW_COUNT, np.int64)
        _sample_rows(self.rows.addresses, self.rows.masks[peers], peers, values, middles)
        values.sort()
        medians: Rows = values[np.arange(ROW_COUNT), :, middles] + np.float32(0)
        return medians


class Centroids:
    """The median rows of each group of peers, which a minority of faulty sites cannot move.

    A row's weight is the share of the group that holds it.
    """

    def __init__(
        self, signatures: Signatures, groups: Sequence[Integers], thread_count: int = 1
    ) -> None:
        self._medians = np.empty((len(groups), ROW_COUNT, signatures.dimension), np.float32)
        shares = np.empty((len(groups), ROW_COUNT))

        def describe_group(index: int, _: int) -> None:
            self._medians[index] = signatures.compute_medians(groups[index])
            is_held = signatures.rows.masks[groups[index], None] & ROW_BITS != 0
            shares[index] = is_held.sum(axis=0) / len(is_held)

        map_ranges(describe_group, len(groups), 1, thread_count)
        addresses = _list_row_addresses(self._medians).reshape(shares.shape)
        self.rows = SiteRows(addresses * (shares > 0), shares, (shares > 0) @ ROW_BITS)


def _list_row_addresses(rows: Rows) -> Integers:
    return rows.ctypes.data + np.arange(0, rows.nbytes, rows.shape[-1] * rows.itemsize)


@compile_kernel
def _average_classes(
    addresses: Integers, sample_counts: Floats, sites: Integers, shares: Rows, means: Rows
) -> None:
    """Set `means` to the mean of all labelled samples of each of `sites`."""
    for index in range(len(sites)):
        counts, total = sample_counts[sites[index]], 0.0
        for label in range(CLASS_COUNT):
            total += counts[label]
        for label in range(CLASS_COUNT):
            shares[label] = counts[label] / total
        sum_rows(addresses[sites[index]], shares, means[index])


@compile_kernel
def _sample_rows(
    addresses: Integers,
    masks: Integers,
    sites: Integers,
    rows: NDArray[np.float32],
    middles: Integers,
) -> None:
    """Copy evenly spaced holders' rows to the columns of `rows[label]`, and pad with infinity.

    `masks` are those of `sites`.
    """
    for label in range(ROW_COUNT):
        holder_count = 0
        for mask in masks:
            holder_count += mask >> label & 1
        sample_size = min(holder_count, _MEDIAN_SAMPLE_SIZE)
        middles[label] = max(sample_size - 1, 0) // 2
        rows[label] = np.inf if holder_count else 0.0
        holder_index = column = 0
        for position in range(len(sites)):
            is_holder = masks[position] >> label & 1
            if holder_index * sample_size >= column * holder_count and is_holder:
                row = view_row(addresses[sites[position], label], rows.shape[1])
                for index in range(len(row)):
                    rows[label, index, column] = row[index]
                column += 1
            holder_index += is_holder
