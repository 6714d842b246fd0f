"""The prototypes that a site publishes: each class's mean over its complete blocks, with noise."""

from typing import cast

import numpy as np
from numpy.typing import NDArray

from protoblend.site.arrays import Booleans, ClassMeans, Rows, find_finite_rows
from protoblend.site.encoder import Encoder, FeatureEncoder
from protoblend.site.samples.block_log import BLOCK_SIZE, Memberships
from protoblend.site.samples.masking import Blocks, sum_noise
from protoblend.site.samples.store import SampleStore


def compute_prototypes(store: SampleStore, encoder: FeatureEncoder) -> ClassMeans:
    """One class at a time, so that a prototype's rounding depends on no other class."""
    classes = _encode_classes(store, encoder)
    if not classes:
        return ClassMeans(np.empty(0, np.int64), np.empty(0), np.empty((0, encoder.dimension)))
    site_rows = cast(Rows, np.concatenate([rows for rows, _ in classes.values()]))
    counts, means = [], []
    for rows, is_member in classes.values():
        blocks = _group_rows(rows, store.samples[is_member], store.memberships.select(is_member))
        noise = sum_noise(blocks, site_rows, store.secret, store.reset_count)
        mean = rows.mean(axis=0, dtype=np.float64) + noise / len(rows)
        counts.append(len(rows))
        means.append(
            mean @ encoder.weights + encoder.bias if isinstance(encoder, Encoder) else mean
        )
    return ClassMeans(np.array([*classes], np.int64), np.array(counts, np.float64), np.array(means))


def _encode_classes(
    store: SampleStore, encoder: FeatureEncoder
) -> dict[int, tuple[Rows, Booleans]]:
    """Return the rows of each class's published samples, and a mask of these samples."""
    samples, is_published, classes = store.samples, store.find_published_samples(), {}
    for label in np.unique(samples["label"][is_published]).tolist():
        is_member = is_published & (samples["label"] == label)
        # An affine map commutes with the mean. Noise in its output could be projected away.
        rows = samples["features"][is_member]
        if not isinstance(encoder, Encoder):
            rows, blocks = encoder.encode(rows), store.memberships.blocks[is_member]
            # A sample may be older than the encoder.
            is_encoded = ~np.isin(blocks, blocks[~find_finite_rows(rows)])
            rows, is_member[is_member] = rows[is_encoded], is_encoded
        if len(rows):
            classes[label] = rows, is_member
    return classes


def _group_rows(rows: Rows, samples: NDArray[np.void], memberships: Memberships) -> Blocks:
    """`samples` are whole blocks, and one sample stands for each row number of a block."""
    row_ids = memberships.blocks * BLOCK_SIZE + memberships.row_numbers
    order = np.lexsort((samples["key"], row_ids))
    starts = np.flatnonzero(np.diff(row_ids[order], prepend=-1))
    indices = order[starts].reshape(-1, BLOCK_SIZE)
    counts = np.diff(starts, append=len(order)).reshape(-1, BLOCK_SIZE)
    ranks = samples["digest"][indices].argsort(axis=1, kind="stable")
    indices, counts = np.take_along_axis(indices, ranks, 1), np.take_along_axis(counts, ranks, 1)
    levels = memberships.noise_levels[indices[:, 0]]
    return Blocks(rows[indices].astype(np.float64), samples["digest"][indices], counts, levels)
