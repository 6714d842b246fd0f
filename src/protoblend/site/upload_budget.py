"""Bounds the traffic of a site that receives many labels in every round.

A prototype that equals the previous upload's costs a few bytes of a delta. Repeating one reveals
nothing new. See journal/site-traffic.md.
"""

import msgspec
import numpy as np

from protoblend.protocol.uploads import Upload

# A change is minor if the class had this many samples, and their number changes by this share.
_MIN_SAMPLE_COUNT = 30
_MAX_COUNT_CHANGE = 0.25
_MAX_MINOR_CHANGE_BYTES = 2048


def defer_minor_changes(upload: Upload, previous: Upload | None) -> Upload:
    """Return `upload` with the prototypes of `previous` for all but the largest minor changes."""
    if previous is None or not upload.classes:
        return upload
    if (previous.space, previous.classes) != (upload.space, upload.classes):
        return upload
    rows, previous_rows = upload.get_prototypes().copy(), previous.get_prototypes()
    if rows.shape != previous_rows.shape:
        return upload
    counts, previous_counts = np.array([upload.sample_counts, previous.sample_counts])
    is_minor = np.abs(counts - previous_counts) <= _MAX_COUNT_CHANGE * previous_counts
    indices = np.flatnonzero(is_minor & (previous_counts >= _MIN_SAMPLE_COUNT))
    distances = np.linalg.norm(rows[indices].astype(np.float64) - previous_rows[indices], axis=1)
    deferred = indices[np.argsort(-distances)][max(_MAX_MINOR_CHANGE_BYTES // rows[0].nbytes, 1) :]
    rows[deferred], counts[deferred] = previous_rows[deferred], previous_counts[deferred]
    return msgspec.structs.replace(
        upload, prototypes=rows.tobytes(), sample_counts=tuple(counts.tolist())
    )
