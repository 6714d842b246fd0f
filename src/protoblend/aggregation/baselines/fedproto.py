"""The `fedproto` strategy: every site gets the unweighted mean of each class."""

from typing import NamedTuple

import numpy as np

from protoblend.aggregation.arithmetic import Floats, Integers
from protoblend.aggregation.native.jit import compile_kernel, compile_subroutine, map_ranges
from protoblend.aggregation.native.simd import view_row
from protoblend.aggregation.sites import (
    NO_HOLDER_REASON,
    ClassPeers,
    Recipients,
    SiteTable,
    TileBlends,
    allocate_tile,
    invert_shared_counts,
)
from protoblend.protocol.limits import CLASS_COUNT


class FedProtoParameters(NamedTuple):
    """`fedproto` has no parameters."""


class ClassMeans:
    """The mean of each class over the reference sites in `table`."""

    def __init__(self, table: SiteTable, parameters: FedProtoParameters, thread_count: int) -> None:
        self._holders = [table.list_holders(label) for label in range(CLASS_COUNT)]
        means = np.zeros((CLASS_COUNT, table.dimension))
        self._support, inverse_counts = np.zeros(CLASS_COUNT), invert_shared_counts(table)

        def average_class(label: int, _: int) -> None:
            holders = self._holders[label]
            if len(holders):
                self._support[label] = _average_rows(
                    table.addresses[holders, label],
                    inverse_counts[holders, label],
                    np.full(len(holders), 1 / len(holders)),
                    means[label],
                )

        map_ranges(average_class, CLASS_COUNT, 1, thread_count)
        self._rows = means[self._support > 0].astype(np.float32)

    def repeat_blend(self, site_count: int) -> TileBlends:
        blends = allocate_tile(site_count, self._rows.shape[1])
        blends.rows[:, : len(self._rows)] = self._rows
        blends.support[:] = self._support
        return blends

    def explain_blend(self) -> list[ClassPeers]:
        return [
            ClassPeers(
                holders,
                np.full(len(holders), 1 / max(len(holders), 1)),
                np.zeros(len(holders)),
                None if len(holders) else NO_HOLDER_REASON,
            )
            for holders in self._holders
        ]


class FedProtoBlender:
    """Gives every recipient the same blend, which includes a reference site's own prototypes."""

    def __init__(self, means: ClassMeans, recipients: Recipients, cell: int) -> None:
        self._means = means
        self._site_count = len(recipients.reference_indices)

    def compute_tile(self) -> TileBlends:
        return self._means.repeat_blend(self._site_count)

    def explain_site(self, site: int) -> list[ClassPeers]:
        return self._means.explain_blend()


@compile_kernel
def _average_rows(
    addresses: Integers, inverse_counts: Floats, weights: Floats, mean: Floats
) -> float:
    """Add the weighted rows to `mean` and return the support."""
    _accumulate_rows(addresses, weights, len(addresses), mean)
    variance = 0.0
    for index in range(len(weights)):
        variance += weights[index] * weights[index] * inverse_counts[index]
    return 1.0 / variance


@compile_subroutine
def _accumulate_rows(addresses: Integers, weights: Floats, count: int, total: Floats) -> None:
    """Add `weights[k]` times the float32 row at `addresses[k]` to `total`, for k below `count`."""
    dimension = len(total)
    for k in range(0, count - 3, 4):
        row_0 = view_row(addresses[k], dimension)
        row_1 = view_row(addresses[k + 1], dimension)
        row_2 = view_row(addresses[k + 2], dimension)
        row_3 = view_row(addresses[k + 3], dimension)
        weight_0, weight_1 = weights[k], weights[k + 1]
        weight_2, weight_3 = weights[k + 2], weights[k + 3]
        for index in range(dimension):
            total[index] += (weight_0 * row_0[index] + weight_1 * row_1[index]) + (
                weight_2 * row_2[index] + weight_3 * row_3[index]
            )
    for k in range(count - count % 4, count):
        row = view_row(addresses[k], dimension)
        weight = weights[k]
        for index in range(dimension):
            total[index] += weight * row[index]
