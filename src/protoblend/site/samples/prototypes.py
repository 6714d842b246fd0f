"""The prototypes that a site publishes: each class's mean over its complete blocks, with noise."""

import functools
from typing import cast

import numpy as np
from numpy.typing import NDArray

from protoblend.site.arrays import Booleans, ClassMeans, Floats, Rows, find_finite_rows
from protoblend.site.encoder import Encoder, FeatureEncoder
from protoblend.site.samples.block_log import BLOCK_SIZE, NO_NOISE, Memberships
from protoblend.site.samples.masking import Blocks, mask_sum
from protoblend.site.samples.store import SampleStore

# Relative to the spread of the embeddings. It allows for the rounding errors of float32.
_MAX_AFFINE_ERROR = 1e-3


def compute_prototypes(store: SampleStore, encoder: FeatureEncoder) -> ClassMeans:
    """One class at a time, so that a prototype's rounding depends on no other class."""
    classes = _encode_classes(store, encoder)
    if not classes:
        return ClassMeans(np.empty(0, np.int64), np.empty(0), np.empty((0, encoder.dimension)))
    site_features = store.samples["features"][store.find_published_samples()]
    counts, means = [], []
    for rows, is_member in classes.values():
        samples = store.samples[is_member]
        blocks = _group_rows(samples, store.memberships.select(is_member))
        total = samples["features"].sum(axis=0, dtype=np.float64)
        # An affine map commutes with the mean. A mask on its output could be projected away.
        mean = mask_sum(total, blocks, None, site_features, store.mask_secret) / len(rows)
        if isinstance(encoder, Encoder):
            mean = mean @ encoder.weights + encoder.bias
        elif (blocks.noise_levels == NO_NOISE).all():
            # An earlier version has published this prototype.
            mean = rows.mean(axis=0, dtype=np.float64)
        elif (embedding := _encode_mean(encoder, total / len(rows), mean, rows)) is not None:
            mean = embedding
        else:
            site_rows = cast(Rows, np.concatenate([others for others, _ in classes.values()]))
            total, encode = rows.sum(0, np.float64), functools.partial(_encode_rows, encoder)
            mean = mask_sum(total, blocks, encode, site_rows, store.mask_secret) / len(rows)
        counts.append(len(rows))
        means.append(mean)
    return ClassMeans(np.array([*classes], np.int64), np.array(counts, np.float64), np.array(means))


def _encode_mean(
    encoder: FeatureEncoder, exact_mean: Floats, masked_mean: Floats, embeddings: Rows
) -> Floats | None:
    """Return the embedding of `masked_mean`, if `encoder` commutes with the class's mean."""
    exact, masked = _encode_rows(encoder, np.array([[exact_mean, masked_mean]]))[0]
    error = np.linalg.norm(exact - embeddings.mean(axis=0, dtype=np.float64))
    max_error = _MAX_AFFINE_ERROR * np.linalg.norm(embeddings.std(axis=0, dtype=np.float64))
    return masked if error <= max_error and np.isfinite(masked).all() else None


def _encode_classes(
    store: SampleStore, encoder: FeatureEncoder
) -> dict[int, tuple[Rows, Booleans]]:
    """Return the rows of each class's published samples, and a mask of these samples."""
    samples, is_published, classes = store.samples, store.find_published_samples(), {}
    for label in np.unique(samples["label"][is_published]).tolist():
        is_member = is_published & (samples["label"] == label)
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


def _group_rows(samples: NDArray[np.void], memberships: Memberships) -> Blocks:
    """`samples` are whole blocks, and one sample stands for each row number of a block."""
    row_ids = memberships.blocks * BLOCK_SIZE + memberships.row_numbers
    order = np.lexsort((samples["key"], row_ids))
    starts = np.flatnonzero(np.diff(row_ids[order], prepend=-1))
    indices = order[starts].reshape(-1, BLOCK_SIZE)
    counts = np.diff(starts, append=len(order)).reshape(-1, BLOCK_SIZE)
    levels = memberships.noise_levels[indices[:, 0]]
    rows = samples["features"][indices].astype(np.float64)
    return Blocks(rows, counts, levels)
