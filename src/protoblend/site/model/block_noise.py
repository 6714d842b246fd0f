"""Secret noise for the blocks that a site forms after a reset.

A sample that is added again with other rounding, units or columns is not recognized, so it can be
in two blocks. See journal/bug-sample-leak-after-reset.md.
"""

import hashlib

import numpy as np
from numpy.typing import NDArray

from protoblend.site.encoder import FeatureEncoder
from protoblend.site.model.arrays import ClassMeans

# Uniform noise within this many standard deviations has a variance of 1.
_UNIFORM_BOUND = 3**0.5


def mask_blocks(
    prototypes: ClassMeans, blocks: NDArray[np.void], encoder: FeatureEncoder
) -> ClassMeans:
    """Add noise to the sum of each of `blocks`, with the variance of that block's embeddings.

    The noise depends only on the block's features, so repeated uploads cannot average it out.
    """
    means = prototypes.means.copy()
    for block in blocks:
        random_bytes = hashlib.shake_256(block["features"].tobytes()).digest(4 * means.shape[1])
        noise = np.frombuffer(random_bytes, "<i4") / 2**31 * _UNIFORM_BOUND
        noise *= np.std(encoder.encode(block["features"]), axis=0, ddof=1)
        index = prototypes.labels.searchsorted(block["label"][0])
        means[index] += noise / prototypes.counts[index]
    return prototypes._replace(means=means)
