"""Finds the rows of an empty room without labels: nothing moves, so they lie close together."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.site.model.arrays import Booleans, Floats, compute_squared_distances

# A row's sparsity is the logarithm of its squared distance to the neighbour of this rank.
_NEIGHBOUR_RANK = 4
# Quiet rows are within this sparsity of the densest 2%, and this far below the other rows.
_DENSEST_SHARE = 0.02
_QUIET_RANGE = 1.3
_MIN_GAP = 1.6
# The log likelihood ratios of an empty room, given a quiet row and given any other row.
_QUIET_EVIDENCE, _LOUD_EVIDENCE = 8.0, -3.0
# Bounds temporary memory, in rows.
_BATCH_SIZE = 128


class EmptyRoom(NamedTuple):
    """The quiet rows of a sample. A new row is quiet if enough of them are within `radius`."""

    rows: NDArray[np.float32]
    squared_radius: float

    def find_quiet_rows(self, rows: Floats) -> Booleans:
        is_near = (
            compute_squared_distances(rows, self.rows.astype(np.float64)) <= self.squared_radius
        )
        return np.asarray(is_near.sum(axis=1) > _NEIGHBOUR_RANK)


def find_empty_room(rows: Floats, direction: Floats, distance: float) -> EmptyRoom | None:
    """Return the dense cluster of `rows`, if the others are over `distance` along `direction`."""
    sparsities = np.empty(len(rows))
    for start in range(0, len(rows), _BATCH_SIZE):
        batch = slice(start, start + _BATCH_SIZE)
        distances = compute_squared_distances(rows[batch], rows)
        distances.partition(_NEIGHBOUR_RANK, axis=1)
        sparsities[batch] = np.log(np.maximum(distances[:, _NEIGHBOUR_RANK], 1e-12))
    rank = max(int(_DENSEST_SHARE * len(rows)), _NEIGHBOUR_RANK)
    limit = np.sort(sparsities)[rank] + _QUIET_RANGE
    is_quiet = sparsities <= limit
    if is_quiet.all():
        return None
    gap = np.median(sparsities[~is_quiet]) - np.median(sparsities[is_quiet])
    positions = rows @ direction
    if gap < _MIN_GAP or positions[~is_quiet].mean() - positions[is_quiet].mean() <= distance:
        return None
    return EmptyRoom(rows.astype(np.float32)[is_quiet], float(np.exp(limit)))


def compute_empty_evidence(empty_room: EmptyRoom | None, rows: Floats) -> Floats:
    """Return each row's log likelihood ratio for the count 0."""
    if empty_room is None:
        return np.zeros(len(rows))
    return np.where(empty_room.find_quiet_rows(rows), _QUIET_EVIDENCE, _LOUD_EVIDENCE)
