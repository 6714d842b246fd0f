"""Decides whether recorded rows can be converted when their sensor's times gain or lose a zone.

The options often change because the sensor's clock has. A conversion would then shift the recorded
rows, and the next import would give them the labels of another hour.
"""

import math
import time
from datetime import tzinfo

import numpy as np

from protoblend.site.arrays import Floats
from protoblend.site.labels import convert_from_wall_clock

# A third of the smallest difference between two zones.
_MAX_GAP_SECONDS = 300
_MAX_ZONE_OFFSET_SECONDS = 86400
_ZONE_STEP_SECONDS = 900
# A recording passes every offset. Live rows keep theirs, within this tolerance, for this long.
_MAX_DELAY_SECONDS, _MIN_STEADY_SECONDS = 60, 180


class OffsetTracker:
    """Measures the zone of a live sensor whose times have no offset, by the device's clock."""

    def __init__(self) -> None:
        self._offset_seconds, self._start_time = 0, math.inf

    def measure_offset(self, seconds: float, now: float) -> tuple[int, int] | None:
        """Return the hour of the row at `seconds` and its offset, once that offset is steady."""
        offset_seconds = _ZONE_STEP_SECONDS * round((seconds - now) / _ZONE_STEP_SECONDS)
        is_live = abs(seconds - now - offset_seconds) <= _MAX_DELAY_SECONDS
        if not is_live or abs(offset_seconds) >= _MAX_ZONE_OFFSET_SECONDS:
            self._start_time = math.inf
        elif offset_seconds != self._offset_seconds or now < self._start_time:
            self._offset_seconds, self._start_time = offset_seconds, now
        is_steady = now - self._start_time >= _MIN_STEADY_SECONDS
        return (int(seconds // 3600), offset_seconds) if is_steady else None


def select_zone_of_naive_rows(
    seconds: float,
    zone: tzinfo | None,
    saved_zone: tzinfo | None,
    clock_offset: tuple[int, int] | None,
) -> tzinfo | None:
    """Return the zone of the recorded naive times, if known. `seconds` is the next row's time.

    `zone` is the agent's, `saved_zone` that of the last import, and `clock_offset` the last result
    of an `OffsetTracker`.
    """
    if zone and clock_offset and not saved_zone:
        hour, offset_seconds = clock_offset
        zone_time = convert_from_wall_clock(np.array([3600.0 * hour]), zone).item()
        error_seconds = zone_time - (3600 * hour - offset_seconds)
        # A wrong device clock gives the next row the same error.
        gap_seconds = min(abs(error_seconds), abs(error_seconds - (seconds - time.time())))
        return zone if gap_seconds < _MAX_GAP_SECONDS else None
    if not (zone and saved_zone):
        return zone or saved_zone
    first, second = (convert_from_wall_clock(np.array([seconds]), x) for x in (zone, saved_zone))
    return zone if first.item() == second.item() else None


def check_saved_zone(seconds: float, recorded_times: Floats, zone: tzinfo, is_file: bool) -> bool:
    """Return whether the naive time `seconds` is still in the `zone` of the `recorded_times`."""
    seconds, now = convert_from_wall_clock(np.array([seconds]), zone).item(), time.time()
    is_live = not is_file and abs(seconds - now) < _MAX_ZONE_OFFSET_SECONDS
    # A recording continues the recorded rows, or starts them again.
    expected = np.array([now]) if is_live else np.append(recorded_times[:1], recorded_times[-1:])
    return bool((np.abs(expected - seconds) < _MAX_GAP_SECONDS).any())
