"""The prototypes that a site publishes: each class's mean over its complete blocks, with noise."""

import functools
from collections.abc import Callable
from typing import cast

import numpy as np
from numpy.typing import NDArray

from protoblend.site.arrays import Booleans, ClassMeans, Floats, Rows, find_finite_rows
from protoblend.site.encoder import Encoder, FeatureEncoder
from protoblend.site.samples.block_log import BLOCK_SIZE, Memberships
from protoblend.site.samples.guessable_blocks import replace_guessable_blocks
from protoblend.site.samples.masking import Blocks, mask_sum
from protoblend.site.samples.store import SampleStore


def compute_prototypes(store: SampleStore, encoder: FeatureEncoder) -> ClassMeans:
    """One class at a time, so that a prototype's rounding depends on no other class."""
    classes = _encode_classes(store, encoder)
    if not classes:
        return ClassMeans(np.empty(0, np.int64), np.empty(0), np.empty((0, encoder.dimension)))
    site_rows = cast(Rows, np.concatenate([rows for rows, _ in classes.values()]))
    counts, means = [], []
    for rows, is_member in classes.values():
        blocks = _group_rows(store.samples[is_member], store.memberships.select(is_member))
        encode = None if isinstance(encoder, Encoder) else functools.partial(_encode_rows, encoder)
        blocks = _hide_guessable_blocks(blocks, encode)
        total = rows.sum(axis=0, dtype=np.float64)
        total = mask_sum(total, blocks, encode, site_rows, store.secret, store.reset_count)
        mean = total / len(rows)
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


def _encode_rows(encoder: FeatureEncoder, rows: Floats) -> Floats:
    """Encode `[block, row, feature]`. An encoder may raise anything for a row that is no sample."""
    try:
        with np.errstate(all="ignore"):
            embeddings = encoder.encode(rows.reshape(-1, rows.shape[2]).astype(np.float32))
    except Exception:
        embeddings = np.full((rows.size // rows.shape[2], encoder.dimension), np.nan)
    return np.asarray(embeddings, np.float64).reshape(*rows.shape[:2], -1)


def _hide_guessable_blocks(blocks: Blocks, encode: Callable[[Floats], Floats] | None) -> Blocks:
    rows, digests = replace_guessable_blocks(blocks.rows, blocks.digests, blocks.sample_counts)
    indices = np.flatnonzero(digests[:, 0] != blocks.digests[:, 0])
    if encode and len(indices):
        refused = indices[~np.isfinite(encode(rows[indices])).all(axis=(1, 2))]
        rows[refused] = blocks.rows[refused]
    return blocks._replace(rows=rows, digests=digests)


def _group_rows(samples: NDArray[np.void], memberships: Memberships) -> Blocks:
    """`samples` are whole blocks, and one sample stands for each row number of a block."""
    row_ids = memberships.blocks * BLOCK_SIZE + memberships.row_numbers
    order = np.lexsort((samples["key"], row_ids))
    starts = np.flatnonzero(np.diff(row_ids[order], prepend=-1))
    indices = order[starts].reshape(-1, BLOCK_SIZE)
    counts = np.diff(starts, append=len(order)).reshape(-1, BLOCK_SIZE)
    ranks = samples["digest"][indices].argsort(axis=1, kind="stable")
    indices, counts = np.take_along_axis(indices, ranks, 1), np.take_along_axis(counts, ranks, 1)
    levels = memberships.noise_levels[indices[:, 0]]
    rows = samples["features"][indices].astype(np.float64)
    return Blocks(rows, samples["digest"][indices], counts, levels)
