"""Array types and helpers that a site's samples and its model share."""

from typing import Any, NamedTuple

import numpy as np
from numpy.typing import ArrayLike, NDArray

Floats = NDArray[np.float64]
Integers = NDArray[np.int64]
Booleans = NDArray[np.bool_]
# Rows in either precision, so that a large window needs no copy.
Rows = NDArray[np.float32] | Floats

# With fewer features, a healthy sensor may repeat a row.
MIN_CHECKED_FEATURE_COUNT = 4
_MIN_LOGIT = -50.0
_GOLDEN_RATIO = (1 + 5**0.5) / 2


class ClassMeans(NamedTuple):
    """Mean rows, each with its class and its sample count (for a blend, its support)."""

    labels: Integers
    counts: Floats
    means: Floats

    def select(self, indices: slice | Booleans) -> "ClassMeans":
        return ClassMeans(self.labels[indices], self.counts[indices], self.means[indices])


def concatenate_selected(
    first: NDArray[np.void], second: NDArray[np.void], is_selected: Booleans
) -> NDArray[np.void]:
    """Return `np.concatenate([first, second])[is_selected]`, with one copy of each record."""
    first_indices, second_indices = map(np.flatnonzero, np.split(is_selected, [len(first)]))
    records = np.empty(len(first_indices) + len(second_indices), first.dtype)
    # With the default mode, `take` fills a temporary buffer.
    first.take(first_indices, out=records[: len(first_indices)], mode="clip")
    second.take(second_indices, out=records[len(first_indices) :], mode="clip")
    return records


def select_spaced_indices(row_count: int, max_count: int) -> slice | Integers:
    """Index up to `max_count` evenly spaced rows.

    The offset varies from step to step. A fixed one could select a single class of periodic labels.
    """
    if (step := 1 + row_count // max_count) == 1:
        return slice(None)
    blocks = np.arange(row_count // step)
    return (step * (blocks + blocks * _GOLDEN_RATIO % 1)).astype(np.int64)


def sort_columns(rows: Rows) -> Rows:
    """Like `np.sort(rows, axis=0)`, which is slower than sorting contiguous columns."""
    columns = rows.T.copy()
    columns.sort()
    return columns.T


def compute_quantiles(rows: Rows, shares: float | list[float]) -> Floats:
    """Like `np.quantile(rows, shares, axis=0)`, which is slower than a vectorized sort."""
    ordered = sort_columns(rows)
    fractions, indices = np.modf(np.multiply(shares, len(rows) - 1))
    low = ordered[indices.astype(int)].astype(np.float64)
    high = ordered[(indices + (fractions > 0)).astype(int)]
    return np.asarray(low + fractions[..., None] * (high - low))


def find_flat_rows(features: NDArray[np.float32]) -> Booleans:
    """Mark the rows that have one value, such as 0, in every feature."""
    is_flat = (features == features[:, :1]).all(axis=1)
    return np.asarray(is_flat & (features.shape[1] >= MIN_CHECKED_FEATURE_COUNT))


def find_finite_rows(rows: Rows) -> Booleans:
    return np.asarray(np.isfinite(rows).all(axis=1))


def normalize_rows(weights: Floats) -> Floats:
    return np.asarray(weights / weights.sum(axis=-1, keepdims=True))


def compute_softmax(logits: Floats) -> Floats:
    weights: Floats = logits - logits.max(axis=-1, keepdims=True)
    # Subnormal numbers are slow in `exp`, and in every product with its results.
    np.exp(np.maximum(weights, _MIN_LOGIT, out=weights), out=weights)
    weights /= weights.sum(axis=-1, keepdims=True)
    return weights


def compute_squared_distances(rows: Floats, others: Floats) -> Floats:
    """Return the `[row, other]` squared Euclidean distances."""
    distances = rows @ others.T
    distances *= -2
    distances += np.einsum("ij,ij->i", rows, rows)[:, None]
    distances += np.einsum("ij,ij->i", others, others)
    return np.asarray(distances)


def convert_array(values: ArrayLike) -> NDArray[Any]:
    """Like `np.asarray`, but a masked number becomes NaN, not the value under its mask."""
    if isinstance(values, list | tuple) and any(isinstance(x, np.ma.MaskedArray) for x in values):
        values = np.ma.stack(values)
    if isinstance(values, np.ma.MaskedArray) and values.dtype.kind in "biuf":
        return np.where(values.mask, np.nan, values.data)
    return np.asarray(values)
