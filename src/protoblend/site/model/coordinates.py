"""Converts rows and blends to the classifier's input: features if blends can be decoded to them."""

import contextlib

import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.blends import Blend
from protoblend.protocol.limits import CLASS_COUNT
from protoblend.site.arrays import ClassMeans, Floats, Rows
from protoblend.site.encoder import Encoder, FeatureEncoder

# The fit divides by the support, and overflows far below this.
_MIN_SUPPORT = 1e-200


def convert_rows(rows: NDArray[np.float32], encoder: FeatureEncoder) -> Rows:
    return rows if is_invertible(encoder) else encoder.encode(rows)


def is_invertible(encoder: FeatureEncoder) -> bool:
    return isinstance(encoder, Encoder) and encoder.decoding_weights is not None


def convert_blend(blend: Blend, encoder: FeatureEncoder) -> ClassMeans | None:
    """Return the valid classes of `blend` in the classifier's coordinates, or None without any."""
    shape = len(blend.classes), encoder.dimension
    size_bytes = len(blend.prototypes) or blend.get_prototypes().nbytes
    if size_bytes != 4 * shape[0] * shape[1] or len(blend.support) != shape[0]:
        return None
    means = blend.get_prototypes().astype(np.float64).reshape(shape)
    labels = np.array([min(label, CLASS_COUNT) for label in blend.classes], np.int64)
    support = np.array(blend.support, np.float64)
    is_valid = np.isfinite(means).all(axis=1) & (support > _MIN_SUPPORT) & (support < np.inf)
    is_valid &= (labels > np.maximum.accumulate(np.append(-1, labels))[:-1]) & (
        labels < CLASS_COUNT
    )
    valid = ClassMeans(labels, support, means).select(is_valid)
    if isinstance(encoder, Encoder) and is_invertible(encoder):
        valid = valid._replace(means=encoder.decode(valid.means))
    return valid if is_valid.any() else None


def convert_deviations(blend: Blend, encoder: FeatureEncoder) -> Floats:
    """Return the fleet deviations of `blend` in the classifier's coordinates; no row if invalid."""
    rows = np.empty((0, encoder.dimension))
    if blend.fleet_deviations is not None:
        with contextlib.suppress(ValueError):
            rows = blend.fleet_deviations.compute_rows(blend.get_prototypes().mean(0, np.float64))
    if isinstance(encoder, Encoder) and encoder.decoding_weights is not None:
        rows = rows @ encoder.decoding_weights
    return np.asarray(rows[np.isfinite(rows).all(axis=1)])
