"""Reduces an upload to what the gain estimate and the lists of sites need of it."""

import enum
import math

import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.blends import PEERS_ONLY_TAG
from protoblend.protocol.limits import MAX_OPEN_REQUEST_COUNT, MAX_SAMPLE_COUNT
from protoblend.protocol.scores import NO_BLEND, SCORED_LEVELS, compute_label_level, parse_scores
from protoblend.protocol.site_health import parse_agent_tag
from protoblend.protocol.uploads import AGENT_TAG, MODE_TAG, REQUESTS_TAG, SCORES_TAG, Upload

_SHAPE = (len(SCORED_LEVELS),)
# `errors` and `gains` are NaN unless the site has scored itself. See protocol/scores.py.
SCORES = np.dtype(
    [
        ("source", "u1"),
        ("level", "u1"),
        ("is_site_model", "?"),
        ("errors", "<f2", _SHAPE),
        ("gains", "<f2", _SHAPE),
        ("open_request_count", "u1"),
        ("label_count", "<u4"),
        ("version", "S12"),
        ("settings_digest", "<u4"),
    ]
)
_REQUEST_COUNTS = {str(count): count for count in range(MAX_OPEN_REQUEST_COUNT + 1)}
_NO_VALUES = (math.nan,) * len(SCORED_LEVELS)
# Up to release 0.3.1, a site with fewer samples and classes tested itself on adjacent rows.
_MIN_RELEASED_SAMPLE_COUNT, _MIN_RELEASED_CLASS_COUNT = 100, 6

ScoresRecord = tuple[int, int, bool, tuple[float, ...], tuple[float, ...], int, int, bytes, int]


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
    elif has_gain:
        source = GainSource.OWN_GAIN
    else:
        source = GainSource.UNKNOWN if mode is None else GainSource.LABEL_LEVEL
    level, errors, gains = scores or (compute_label_level(upload.classes), (), ())
    request_count = _REQUEST_COUNTS.get(upload.tags.get(REQUESTS_TAG, ""), 0)
    errors, gains = errors or _NO_VALUES, gains or _NO_VALUES
    label_count = min(sum(upload.sample_counts), MAX_SAMPLE_COUNT)
    health = request_count, label_count, *parse_agent_tag(upload.tags.get(AGENT_TAG, ""))
    return source, level, _is_site_model(upload), errors, gains, *health


def has_adjacent_test_rows(upload: Upload) -> bool:
    """Return whether the upload is from an earlier release whose error and gain may be far off."""
    return (
        SCORES_TAG not in upload.tags
        and _is_site_model(upload)
        and len(upload.classes) < _MIN_RELEASED_CLASS_COUNT
        and sum(upload.sample_counts) < _MIN_RELEASED_SAMPLE_COUNT
    )


def _is_site_model(upload: Upload) -> bool:
    return MODE_TAG in upload.tags and PEERS_ONLY_TAG in upload.tags
