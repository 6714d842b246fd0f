"""The prototypes that a site publishes: each class's mean over its complete blocks, with noise."""

import functools
import logging
from typing import cast

import numpy as np

from protoblend.site.arrays import Booleans, ClassMeans, Floats, Integers, Rows, find_finite_rows
from protoblend.site.encoder import Encoder, FeatureEncoder
from protoblend.site.samples.block_log import BLOCK_SIZE, NO_NOISE
from protoblend.site.samples.holds import (
    HoldDetector,
    find_setting_columns,
    find_unlabelled_setting_columns,
    split_blocks,
)
from protoblend.site.samples.masking import Blocks, mask_held_values, mask_sum
from protoblend.site.samples.store import SampleStore

# Relative to the spread of the embeddings. It allows for the rounding errors of float32.
_MAX_AFFINE_ERROR = 1e-3
# The mask may move a mean beyond the range of an upload's values.
_MAX_FLOAT32 = float(np.finfo(np.float32).max)
_HELD_WARNING = (
    "the site shares no prototype, because at least 80% of the features do not change between the "
    "samples of a count. Check that the sensor measures anew for each row. If those features are "
    "settings, label more counts, or remove them with --ignore-column"
)

_logger = logging.getLogger("protoblend.site")


def compute_prototypes(
    store: SampleStore, encoder: FeatureEncoder, unlabelled_features: Rows | None = None
) -> ClassMeans:
    """One class at a time, so that a prototype's rounding depends on no other class.

    A column that varies in `unlabelled_features` is no setting.
    """
    classes, secret = _encode_classes(store, encoder), store.mask_secret
    labels, counts, means, held_class_count = [], [], [], 0
    if classes:
        site_features, is_setting = _find_settings(store, unlabelled_features)
        # The detector ignores zeros.
        detector = HoldDetector(split_blocks(site_features * ~is_setting))
    for label, (rows, is_member) in classes.items():
        blocks = _create_blocks(store, is_member)
        measurements = blocks.rows * ~is_setting
        is_held = detector.find_held_blocks(measurements)
        is_quiet = detector.find_quiet_blocks(measurements, is_held)
        is_held &= ~is_quiet
        if not (is_selected := detector.select_blocks(measurements, is_held, is_quiet)).any():
            held_class_count += 1
            continue
        if not is_selected.all():
            _, indices = np.unique(store.memberships.blocks[is_member], return_inverse=True)
            rows, is_member[is_member] = rows[is_selected[indices]], is_selected[indices]
            blocks = _create_blocks(store, is_member)
        held_spreads = detector.estimate_held_spreads(
            measurements[is_selected], is_held[is_selected]
        )
        total = store.samples["features"][is_member].sum(axis=0, dtype=np.float64)
        # An affine map commutes with the mean. A mask on its output could be projected away.
        mean = mask_sum(total, blocks, None, site_features, secret)
        mean = (mean + mask_held_values(blocks, held_spreads, None, secret)) / len(rows)
        if isinstance(encoder, Encoder):
            mean = mean @ encoder.weights + encoder.bias
        elif (blocks.noise_levels == NO_NOISE).all() and not held_spreads.any():
            # An earlier version has published this prototype.
            mean = rows.mean(axis=0, dtype=np.float64)
        elif (embedding := _encode_mean(encoder, total / len(rows), mean, rows)) is not None:
            mean = embedding
        else:
            site_rows = cast(Rows, np.concatenate([others for others, _ in classes.values()]))
            total, encode = rows.sum(0, np.float64), functools.partial(_encode_rows, encoder)
            mean = mask_sum(total, blocks, encode, site_rows, secret)
            mean = (mean + mask_held_values(blocks, held_spreads, encode, secret)) / len(rows)
        # The encoder may refuse a rounded held value.
        if not np.isnan(mean).any():
            labels.append(label)
            counts.append(len(rows))
            means.append(mean.clip(-_MAX_FLOAT32, _MAX_FLOAT32))
    if held_class_count and not labels:
        _logger.warning(_HELD_WARNING)
    means_array = np.reshape(means, (-1, encoder.dimension))
    return ClassMeans(np.array(labels, np.int64), np.array(counts, np.float64), means_array)


def find_stalled_rows(store: SampleStore, runs: Rows, *, is_new_sensor: bool) -> Booleans:
    """Mark the unlabelled rows of `[run, row, feature]` whose mean would show one measurement."""
    features = cast(Rows, np.concatenate(runs))
    site_features, is_setting = _find_settings(store, features)
    # An older sensor's columns may have varied in rows that have left the sample.
    if is_new_sensor:
        is_setting |= find_unlabelled_setting_columns(runs, site_features)
    # The samples show the site's spread even if every unlabelled row is held.
    features = site_features if len(site_features) >= BLOCK_SIZE**2 else features
    detector = HoldDetector(split_blocks(features * ~is_setting))
    return detector.find_stalled_rows(runs.astype(np.float64) * ~is_setting)


def _find_settings(store: SampleStore, unlabelled_features: Rows | None) -> tuple[Rows, Booleans]:
    """Return the rows of the published blocks, and a mask of the columns that are settings."""
    features, is_published = store.samples["features"], store.find_published_samples()
    if not is_published.any():
        return features[:0], np.zeros(features.shape[1], bool)
    indices, order = _group_samples(store, is_published)[0].ravel(), store.find_valid_indices()
    order = order[np.isin(order, indices)]
    is_setting = find_setting_columns(
        features[order],
        store.samples["label"][order],
        features[:0] if unlabelled_features is None else unlabelled_features,
    )
    return features[indices], is_setting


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


def _create_blocks(store: SampleStore, is_member: Booleans) -> Blocks:
    indices, counts = _group_samples(store, is_member)
    rows = store.samples["features"][indices].astype(np.float64)
    return Blocks(rows, counts, store.memberships.noise_levels[indices[:, 0]])


def _group_samples(store: SampleStore, is_member: Booleans) -> tuple[Integers, Integers]:
    """Return the index of one sample for each `[block, row]`, and the number of its samples.

    `is_member` marks whole blocks.
    """
    memberships = store.memberships.select(is_member)
    row_ids = memberships.blocks * BLOCK_SIZE + memberships.row_numbers
    order = np.lexsort((store.samples["key"][is_member], row_ids))
    starts = np.flatnonzero(np.diff(row_ids[order], prepend=-1))
    indices, counts = np.flatnonzero(is_member)[order[starts]], np.diff(starts, append=len(order))
    return indices.reshape(-1, BLOCK_SIZE), counts.reshape(-1, BLOCK_SIZE)
