"""Repeats a site's published scores while the new ones say the same, so its upload stays equal."""

import msgspec
import numpy as np

from protoblend.protocol.limits import MAX_TAG_COUNT
from protoblend.protocol.scores import PENDING, parse_scores
from protoblend.protocol.uploads import ERROR_TAG, GAIN_TAG, SCORES_TAG, Upload

_TAGS = GAIN_TAG, ERROR_TAG, SCORES_TAG
# In people: for the site's own gain, for its error, and for scores with fewer labels.
_GAIN_TOLERANCE, _ERROR_TOLERANCE, _LEVEL_TOLERANCE = 0.035, 0.15, 0.35


def keep_published_scores(upload: Upload, previous: Upload | None) -> Upload:
    """Return `upload` with the scores of `previous`, if its own are near them or still pending."""
    if previous is None or previous.space != upload.space:
        return upload
    old, new = (parse_scores(item.tags.get(SCORES_TAG, "")) for item in (previous, upload))
    if not (old and old.gains and new and old.level == new.level and {*_TAGS} <= {*previous.tags}):
        return upload
    is_pending = upload.tags[SCORES_TAG].endswith(PENDING)
    if not is_pending and not (
        new.gains and {*_TAGS} <= {*upload.tags} and _has_near_scores(upload, previous)
    ):
        return upload
    tags = dict(sorted((upload.tags | {name: previous.tags[name] for name in _TAGS}).items()))
    return msgspec.structs.replace(upload, tags=tags) if len(tags) <= MAX_TAG_COUNT else upload


def _has_near_scores(upload: Upload, previous: Upload) -> bool:
    old, new = (" ".join(item.tags[name] for name in _TAGS).split() for item in (previous, upload))
    changes = np.abs(np.array(new, float) - np.array(old, float))
    return bool(
        changes[0] < _GAIN_TOLERANCE
        and changes[1] < _ERROR_TOLERANCE
        and changes[2:].max() < _LEVEL_TOLERANCE
    )
