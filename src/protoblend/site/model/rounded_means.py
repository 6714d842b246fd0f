"""Prototypes of the classes whose samples repeat earlier values.

The mean of a class's distinct rows is biased toward rare rows. Exact means that include the repeats
would reveal a row, as the sums `2a + b` and `a + 2b` do.
See journal/bug-repeats-evict-prototype.md.
"""

import numpy as np
from numpy.typing import NDArray

from protoblend.site.encoder import Encoder, FeatureEncoder
from protoblend.site.model.arrays import ClassMeans, Floats
from protoblend.site.model.samples import BLOCK_SIZE

# The rounding step is the smallest power of two above this many standard errors.
_MIN_STEP_RATIO = 2
# In steps. With this offset, no rounded value is an integer or a short decimal, as a row's are.
_GRID_OFFSET = 1 / 3


def replace_biased_prototypes(
    prototypes: ClassMeans,
    originals: NDArray[np.void],
    repeats: NDArray[np.void],
    encoder: FeatureEncoder,
) -> ClassMeans:
    """Use the rounded mean of `originals` and `repeats` where it differs from that of `originals`.

    `prototypes` are those of `originals`. A rounded mean needs `BLOCK_SIZE` distinct rows.
    """
    if not len(repeats):
        return prototypes
    classes = {label: (count, mean) for label, count, mean in zip(*prototypes, strict=True)}
    samples = np.concatenate([originals, repeats])
    order = np.argsort(samples["index"])
    for label in np.unique(repeats["label"]):
        indices = order[samples["label"][order] == label]
        features = samples["features"][indices]
        # Rounding precedes an affine map, so that its outputs cannot be combined to undo it.
        rows = np.asarray(
            features if isinstance(encoder, Encoder) else encoder.encode(features), np.float64
        )
        if len(np.unique(rows, axis=0)) < BLOCK_SIZE:
            continue
        # Consecutive equal rows may be one reading that was written several times.
        readings = rows[np.append(True, np.diff(rows, axis=0).any(axis=1))]
        mean, steps = rows.mean(axis=0), _compute_steps(readings)
        original_rows = rows[indices < len(originals)]
        if len(original_rows) and (np.abs(original_rows.mean(axis=0) - mean) <= steps / 2).all():
            continue
        rounded = (np.rint(mean / steps - _GRID_OFFSET) + _GRID_OFFSET) * steps
        rounded = np.where(np.ptp(rows, axis=0) > 0, rounded, rows[0])
        if isinstance(encoder, Encoder):
            rounded = rounded @ encoder.weights + encoder.bias
        classes[label] = len(readings) // BLOCK_SIZE * BLOCK_SIZE, rounded
    labels = np.array(sorted(classes), np.int64)
    counts = np.array([classes[label][0] for label in labels], np.float64)
    means = np.array([classes[label][1] for label in labels]).reshape(-1, encoder.dimension)
    return ClassMeans(labels, counts, means)


def _compute_steps(readings: Floats) -> Floats:
    """Return each column's rounding step. A power of two reveals little about the variance."""
    standard_errors = readings.std(axis=0, ddof=1) / np.sqrt(len(readings))
    return np.asarray(np.ldexp(1.0, np.frexp(_MIN_STEP_RATIO * standard_errors)[1]))
