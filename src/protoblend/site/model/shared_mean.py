"""The mean embedding of a site's unlabelled rows, from which the cluster chooses its peers."""

import hashlib
import logging
import math
from typing import NamedTuple

import numpy as np

from protoblend.protocol.limits import MIN_UNLABELLED_COUNT
from protoblend.site.arrays import Floats, Rows, compute_quantiles
from protoblend.site.encoder import FeatureEncoder
from protoblend.site.model.unlabelled import UnlabelledRows, split_runs
from protoblend.site.samples.prototypes import find_stalled_rows
from protoblend.site.samples.store import SampleStore

DAY_SECONDS = 86400.0
# A larger step forward corrects the clock, as after a boot in 1970.
_MAX_STEP_SECONDS = 365 * DAY_SECONDS
# A row is left out if its squared distance to the median exceeds this multiple of most rows'.
_GLITCH_RATIO = 1e4
_STALL_WARNING = (
    "the site shares no new unlabelled mean, because at least 80% of the features do not change in "
    "many rows. Check that the sensor measures anew for each row. If those features are settings, "
    "give the site the tag room_type, by which it then finds its peers"
)

_logger = logging.getLogger("protoblend.site")


class SharedMean(NamedTuple):
    """The published mean. Times are Unix seconds."""

    space: str
    embedding: Floats
    row_count: int
    # The length of the stream when it was computed.
    refresh_index: int
    first_published_at: float
    published_at: float
    # The first reading of a clock that contradicts `published_at`. Either may be the right one.
    other_clock_start: float = math.nan


def update_shared_mean(
    mean: SharedMean | None,
    unlabelled: UnlabelledRows,
    store: SampleStore,
    encoder: FeatureEncoder,
    now: float,
) -> SharedMean | None:
    """Return the mean to publish at `now`.

    It changes whenever the stream has doubled on the first day, and later at most once a day.
    """
    is_first_day = True
    if mean is not None and mean.space == encoder.space:
        start = mean.published_at
        if not 0 <= now - start < _MAX_STEP_SECONDS:
            if not 0 <= now - mean.other_clock_start < _MAX_STEP_SECONDS:
                mean = mean._replace(other_clock_start=now)
            start = mean.other_clock_start
        is_first_day = all(
            0 <= seconds - mean.first_published_at < DAY_SECONDS
            for seconds in (now, mean.published_at)
        )
        has_doubled = is_first_day and unlabelled.refresh_index >= 2 * mean.refresh_index
        is_due = has_doubled or now - start >= DAY_SECONDS
        if not is_due or unlabelled.refresh_index == mean.refresh_index:
            return mean
    features = unlabelled.sample["features"]
    rows = encoder.encode(features)
    if _count_distinct_rows(rows) < MIN_UNLABELLED_COUNT:
        return mean
    is_stalled = find_stalled_rows(store, split_runs(features), is_new_sensor=is_first_day)
    if np.count_nonzero(~is_stalled) < MIN_UNLABELLED_COUNT:
        _logger.warning(_STALL_WARNING)
    rows = rows[np.isfinite(rows).all(axis=1) & ~is_stalled]
    if len(rows) < MIN_UNLABELLED_COUNT:
        return mean
    median = compute_quantiles(rows, 0.5)
    distances = np.array([np.square(row - median).sum() for row in rows])
    rows = rows[distances <= _GLITCH_RATIO * np.quantile(distances, 0.9)]
    if _count_distinct_rows(rows) < MIN_UNLABELLED_COUNT:
        return mean
    # Means may share rows with each other and with prototypes. With secret weights that differ
    # in every mean, no difference of uploads cancels those rows and leaves a single one.
    random_bytes = hashlib.shake_256(features.tobytes()).digest(4 * len(rows))
    weights = 0.5 + np.frombuffer(random_bytes, "<u4") / 2**32
    first_published_at = now if mean is None else mean.first_published_at
    embedding = weights @ rows / weights.sum()
    return SharedMean(
        encoder.space, embedding, len(rows), unlabelled.refresh_index, first_published_at, now
    )


def _count_distinct_rows(rows: Rows) -> int:
    return len({row.tobytes() for row in rows})
