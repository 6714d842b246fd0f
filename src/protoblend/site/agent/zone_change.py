"""Decides whether recorded rows can be converted when their sensor's times gain or lose a zone.

The options often change because the sensor's clock has. A conversion would then shift the recorded
rows, and the next import would give them the labels of another hour.
"""

import time
from datetime import tzinfo

import numpy as np

from protoblend.site.arrays import Floats
from protoblend.site.labels import convert_from_wall_clock

# A third of the smallest difference between two zones.
_MAX_GAP_SECONDS = 300
_MAX_ZONE_OFFSET_SECONDS = 86400


def select_zone_of_naive_rows(
    seconds: float, zone: tzinfo | None, saved_zone: tzinfo | None
) -> tzinfo | None:
    """Return the zone of the recorded naive times, if known. `seconds` is the next row's time.

    `zone` is the agent's, and `saved_zone` that of the last import.
    """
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
