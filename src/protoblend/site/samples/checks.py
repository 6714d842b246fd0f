"""Finds the samples of a faulty sensor. They are kept, but neither learned nor published."""

import numpy as np
from numpy.typing import NDArray

from protoblend.site.arrays import Booleans, Floats, Integers, find_flat_rows, sort_columns
from protoblend.site.samples.block_log import BLOCK_SIZE

# A value is corrupt beyond this multiple of its feature's robust range.
_CORRUPTION_RATIO = 12.0
# That limit grows by this factor for an occupied sample, if only the empty room has a known range.
_MAX_OCCUPIED_RATIO = 1000.0
# A row is outside a class beyond this multiple of the median distance from the class's median.
_CLASS_RADIUS_RATIO = 4.0
# See `_is_empty_room_flat`.
_FLAT_MAJORITY_RATIO = 4


def find_faulty_samples(samples: NDArray[np.void]) -> Booleans:
    features, labels = samples["features"], samples["label"]
    is_dead = _find_dead_samples(features, labels, samples["index"])
    return is_dead | _find_corrupt_samples(features, labels)


def _find_dead_samples(
    features: NDArray[np.float32], labels: Integers, indices: Integers
) -> Booleans:
    """Mark the flat samples, such as rows of zeros, that lie outside every class's others."""
    if not (is_flat := find_flat_rows(features)).any():
        return is_flat
    counts = np.bincount(labels[~is_flat], minlength=1)
    is_in_empty_room, is_in_occupied_room = np.zeros((2, len(labels)), bool)
    is_checked = is_flat | (labels == 0)
    for label in np.flatnonzero(counts >= BLOCK_SIZE):
        rows = features[~is_flat & (labels == label)].astype(np.float64)
        center = np.median(rows, axis=0)
        radius = _CLASS_RADIUS_RATIO * np.median(np.linalg.norm(rows - center, axis=1))
        is_inside = is_in_occupied_room if label else is_in_empty_room
        is_inside[is_checked] |= np.linalg.norm(features[is_checked] - center, axis=1) <= radius
    # An empty room may give only flat rows.
    is_dead = is_flat & (np.where(labels == 0, counts[0], counts.max()) >= BLOCK_SIZE)
    is_other = ~is_flat & (labels == 0)
    if _is_empty_room_flat(indices[is_flat & (labels == 0)], is_in_occupied_room[is_other]):
        # The labels 0 of rows that look occupied are wrong, as when they arrive late.
        is_dead &= labels != 0
        return np.asarray(is_dead & ~is_in_occupied_room | is_other & is_in_occupied_room)
    return np.asarray(is_dead & ~is_in_empty_room & ~is_in_occupied_room)


def _is_empty_room_flat(flat_indices: Integers, is_other_occupied: Booleans) -> bool:
    """Whether class 0 is mostly flat, and its few other samples mostly lie in an occupied class.

    Consecutive flat samples count as at most `BLOCK_SIZE`, because they may be one failure.
    """
    run_lengths = np.unique(flat_indices - np.arange(len(flat_indices)), return_counts=True)[1]
    flat_count = np.minimum(run_lengths, BLOCK_SIZE).sum()
    unexplained_count = np.count_nonzero(~is_other_occupied)
    return bool(flat_count > max(len(is_other_occupied), _FLAT_MAJORITY_RATIO * unexplained_count))


def _find_corrupt_samples(features: NDArray[np.float32], labels: Integers) -> Booleans:
    """Mark the samples with a value far outside the range of its feature in every label group."""
    if len(labels) < BLOCK_SIZE:
        return np.zeros(len(labels), bool)
    center, ranges = _compute_median_and_deviation(features)
    groups = _group_labels(labels)
    for group in groups:
        median, deviation = _compute_median_and_deviation(features[np.isin(labels, group)])
        ranges = np.maximum(ranges, np.abs(median - center) + deviation)
    if not ranges.any():
        return np.zeros(len(labels), bool)
    # Sparse features, and all features of a few samples, can have a range near 0 by chance.
    ranges = np.maximum(ranges, np.maximum(np.median(ranges[ranges > 0]), 0.1 * np.abs(center)))
    limits = _CORRUPTION_RATIO * (1 + 2 * BLOCK_SIZE / len(labels)) * ranges
    is_outside = np.asarray(((features < center - limits) | (features > center + limits)).any(1))
    # A count outside all groups has no measured range. The signal may grow with its square.
    grouped_labels = np.concatenate([labels[:0], *groups])
    max_label = grouped_labels.max(initial=0)
    for index in np.flatnonzero(is_outside & ~np.isin(labels, grouped_labels)):
        ratio = max(labels[index] / max_label, 1) ** 2 if max_label else _MAX_OCCUPIED_RATIO
        is_outside[index] = (np.abs(features[index] - center) > ratio * limits).any()
    return is_outside


def _group_labels(labels: Integers) -> list[list[int]]:
    """Return groups of labels with at least `BLOCK_SIZE` samples, whose median is thus robust.

    A label with that many is its own group. Rarer labels above 0 are pooled, from the highest down.
    """
    sizes = np.bincount(labels)
    groups = [[int(label)] for label in np.flatnonzero(sizes >= BLOCK_SIZE)]
    pooled: list[int] = []
    for label in range(len(sizes) - 1, 0, -1):
        if 0 < sizes[label] < BLOCK_SIZE:
            pooled.append(label)
        if sizes[pooled].sum() >= BLOCK_SIZE:
            groups.append(pooled)
            pooled = []
    return groups


def _compute_median_and_deviation(rows: NDArray[np.float32]) -> tuple[Floats, Floats]:
    """Return each column's median, and the median absolute deviation from it."""
    columns, middle = sort_columns(rows).T, len(rows) // 2
    median = columns[:, middle].copy()
    # Halving avoids overflow in float32.
    columns /= 2
    columns -= median[:, None] / 2
    np.abs(columns, out=columns).sort()
    return median.astype(np.float64), 2 * columns[:, middle].astype(np.float64)
