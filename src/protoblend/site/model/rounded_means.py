"""Prototypes of the classes whose samples repeat earlier values.

The mean of a class's distinct rows is biased toward rare rows. Exact means that include the repeats
would reveal a row, as the sums `2a + b` and `a + 2b` do.
See journal/bug-repeats-evict-prototype.md.
"""

import numpy as np
from numpy.typing import NDArray

from protoblend.site.encoder import Encoder, FeatureEncoder
from protoblend.site.model.arrays import ClassMeans, Floats, Integers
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
        if min(len(np.unique(values, axis=0)) for values in (features, rows)) < BLOCK_SIZE:
            continue
        # Consecutive equal rows may be one reading that was written several times.
        starts = np.flatnonzero(np.append(True, np.diff(features, axis=0).any(axis=1)))
        if isinstance(encoder, Encoder):
            weights, bias = encoder.weights, encoder.bias
        else:
            # Least squares would average out the rounding errors of correlated outputs.
            weights = np.linalg.svd(rows[starts] - rows[starts].mean(axis=0), full_matrices=False)[
                2
            ]
            bias = rows[0] - rows[0] @ weights.T @ weights
            rows = rows @ weights.T
        mean, steps = rows.mean(axis=0), _compute_steps(rows, starts)
        original_rows = rows[indices < len(originals)]
        if len(original_rows) and (np.abs(original_rows.mean(axis=0) - mean) <= steps / 2).all():
            continue
        rounded = (np.rint(mean / steps - _GRID_OFFSET) + _GRID_OFFSET) * steps
        rounded = np.where(np.ptp(rows, axis=0) > 0, rounded, rows[0])
        classes[label] = len(starts) // BLOCK_SIZE * BLOCK_SIZE, rounded @ weights + bias
    labels = np.array(sorted(classes), np.int64)
    counts = np.array([classes[label][0] for label in labels], np.float64)
    means = np.array([classes[label][1] for label in labels]).reshape(-1, encoder.dimension)
    return ClassMeans(labels, counts, means)


def _compute_steps(rows: Floats, starts: Integers) -> Floats:
    """Return each column's rounding step. A power of two reveals little about the variance.

    `starts` has the index of each reading's first row. A reading's weight is its share of `rows`.
    """
    shares = np.diff(starts, append=len(rows)) / len(rows)
    standard_errors = rows[starts].std(axis=0, ddof=1) * np.linalg.norm(shares)
    return np.asarray(np.ldexp(1.0, np.frexp(_MIN_STEP_RATIO * standard_errors)[1]))
