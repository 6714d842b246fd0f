"""The `fedproto` strategy: every site gets the unweighted mean of each class."""

from typing import NamedTuple

import numpy as np

from protoblend.aggregation.arithmetic import Floats, Integers, accumulate_rows
from protoblend.aggregation.jit import compile_kernel, map_ranges
from protoblend.aggregation.sites import (
    NO_HOLDER_REASON,
    ClassPeers,
    SiteTable,
    TileBlends,
    allocate_tile,
    invert_counts,
)
from protoblend.protocol.limits import CLASS_COUNT


class FedProtoParameters(NamedTuple):
    """`fedproto` has no parameters."""


class FedProtoBlender:
    """Gives every site the same blend, which includes the site's own prototypes."""

    def __init__(self, table: SiteTable, parameters: FedProtoParameters, thread_count: int) -> None:
        self._holders = [np.flatnonzero(column) for column in table.is_shared.T]
        self.sort_keys = np.zeros(len(table.addresses), np.int64)
        means = np.zeros((CLASS_COUNT, table.dimension))
        self._support = np.zeros(CLASS_COUNT)

        def average_class(label: int, _: int) -> None:
            holders = self._holders[label]
            if len(holders):
                self._support[label] = _average_rows(
                    table.addresses[holders, label],
                    invert_counts(table.sample_counts[holders, label]),
                    np.full(len(holders), 1 / len(holders)),
                    means[label],
                )

        map_ranges(average_class, CLASS_COUNT, 1, thread_count)
        self._rows = means[self._support > 0].astype(np.float32)

    def compute_tile(self, sites: Integers) -> TileBlends:
        blends = allocate_tile(len(sites), self._rows.shape[1])
        blends.rows[:, : len(self._rows)] = self._rows
        blends.support[:] = self._support
        return blends

    def explain_site(self, site: int) -> list[ClassPeers]:
        return [
            ClassPeers(
                holders,
                np.full(len(holders), 1 / max(len(holders), 1)),
                np.zeros(len(holders)),
                None if len(holders) else NO_HOLDER_REASON,
            )
            for holders in self._holders
        ]


@compile_kernel
def _average_rows(
    addresses: Integers, inverse_counts: Floats, weights: Floats, mean: Floats
) -> float:
    """Add the weighted rows to `mean` and return the support."""
    accumulate_rows(addresses, weights, len(addresses), mean)
    variance = 0.0
    for index in range(len(weights)):
        variance += weights[index] * weights[index] * inverse_counts[index]
    return 1.0 / variance
