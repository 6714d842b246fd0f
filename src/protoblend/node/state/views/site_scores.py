"""Reduces an upload to what the estimate of the fleet's gain needs of it."""

import enum
import math

import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.scores import NO_BLEND, SCORED_LEVELS, compute_label_level, parse_scores
from protoblend.protocol.uploads import MODE_TAG, SCORES_TAG, Upload

_SHAPE = (len(SCORED_LEVELS),)
# `errors` and `gains` are NaN unless the site has scored itself. See protocol/scores.py.
SCORES = np.dtype(
    [("source", "u1"), ("level", "u1"), ("errors", "<f2", _SHAPE), ("gains", "<f2", _SHAPE)]
)
_NO_VALUES = (math.nan,) * len(SCORED_LEVELS)
# Up to release 0.3.1, a site with fewer samples and classes tested itself on adjacent rows.
_MIN_RELEASED_SAMPLE_COUNT, _MIN_RELEASED_CLASS_COUNT = 150, 6

ScoresRecord = tuple[int, int, tuple[float, ...], tuple[float, ...]]


class GainSource(enum.IntEnum):
    """Where the estimate takes a site's gain from."""

    # Another client than the site model, or no upload. The estimate leaves the site out.
    UNKNOWN = 0
    # The site counts without a blend, so its gain is 0.
    NO_BLEND = 1
    # The scores of other sites at its label level.
    LABEL_LEVEL = 2
    OWN_GAIN = 3


def create_unknown_scores(count: int) -> NDArray[np.void]:
    scores = np.zeros(count, SCORES)
    scores["errors"] = scores["gains"] = np.nan
    return scores


def read_scores(upload: Upload, has_gain: bool) -> ScoresRecord:
    """Return a `SCORES` record. Without a valid tag, the level is that of the published classes."""
    text, mode = upload.tags.get(SCORES_TAG, ""), upload.tags.get(MODE_TAG)
    scores = parse_scores(text) if text else None
    if text == NO_BLEND or mode == "fallback":
        source = GainSource.NO_BLEND
    elif has_gain and (scores or mode is None or _has_many_samples(upload)):
        source = GainSource.OWN_GAIN
    else:
        source = GainSource.UNKNOWN if mode is None else GainSource.LABEL_LEVEL
    if scores is None:
        return source, compute_label_level(upload.classes), _NO_VALUES, _NO_VALUES
    return source, scores.level, scores.errors or _NO_VALUES, scores.gains or _NO_VALUES


def _has_many_samples(upload: Upload) -> bool:
    return (
        len(upload.classes) >= _MIN_RELEASED_CLASS_COUNT
        or sum(upload.sample_counts) >= _MIN_RELEASED_SAMPLE_COUNT
    )
