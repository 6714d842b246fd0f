"""Converts the times of rows from the packets' clock."""

import itertools
import logging
import math
import time
from collections.abc import Iterator

from protoblend.site.csi.extractor import CsiExtractor, CsiRow
from protoblend.site.csi.features import WINDOW_SECONDS
from protoblend.site.csi.packets import MIN_UNIX_TIME, Packet

# A row is live if its arrival is this close to that of a row without any delay.
_MAX_LIVE_DELAY_SECONDS = 1.0
# Far above the drift of a sensor's clock, in seconds for each second.
_MAX_DRIFT = 0.001
# A backlog that drains 2% faster than it fills is not steady for this long.
_MIN_STEADY_SECONDS = 60.0
# The largest error of all row times that a first packet with a wrong time may cause.
_MAX_START_ERROR_SECONDS = 1.0
# No buffer delays live packets by this much, so a larger difference is an error of their clock.
_MAX_CLOCK_ERROR_SECONDS = 600.0

_logger = logging.getLogger("protoblend.site")


class _DelayTracker:
    """Tells live rows from a backlog by their lag: the time of arrival minus the sensor's time."""

    def __init__(self, sensor_time: float) -> None:
        self._sensor_time = sensor_time
        # The lag of a live row, which is unknown at first.
        self._live_lag = math.inf
        # The first row since which the lag has been steady.
        self._steady_lag, self._steady_time = time.monotonic() - sensor_time, sensor_time

    def is_live(self, sensor_time: float) -> bool:
        """Call this as each row arrives."""
        lag, seconds = time.monotonic() - sensor_time, sensor_time - self._sensor_time
        self._sensor_time = sensor_time
        if seconds <= 0:
            self._live_lag = math.inf
        if seconds <= 0 or abs(lag - self._steady_lag) > _MAX_LIVE_DELAY_SECONDS:
            self._steady_lag, self._steady_time = lag, sensor_time
        # A larger lag may be a backlog, or else the sensor's clock has lost time.
        min_seconds = WINDOW_SECONDS / 2 if lag < self._live_lag else _MIN_STEADY_SECONDS
        if abs(lag - self._live_lag) <= _MAX_LIVE_DELAY_SECONDS:
            step = _MAX_DRIFT * seconds
            self._live_lag += min(max(lag - self._live_lag, -step), step)
        elif sensor_time - self._steady_time >= min_seconds:
            self._live_lag = lag
        else:
            return False
        return True


class _ClockCorrector:
    """Corrects Unix times that arrive live from a wrong clock, as of a router without NTP."""

    def __init__(self) -> None:
        self._offset, self._sensor_time = 0.0, -math.inf

    def correct_time(self, sensor_time: float, is_live: bool) -> float:
        error = time.time() - sensor_time
        if is_live and abs(error) > _MAX_CLOCK_ERROR_SECONDS:
            if not self._offset:
                _logger.warning(
                    "the sensor's clock differs from this device's by %.0f s, so rows are dated by "
                    "their arrival; to replay a recording, pass --start-time",
                    -error,
                )
            self._offset = error
        elif is_live or sensor_time <= self._sensor_time:
            self._offset = 0
        elif error < self._offset - _MAX_LIVE_DELAY_SECONDS:
            # The row would lie in the future, so the clock has been set, or this is a recording.
            self._offset = 0
        self._sensor_time = sensor_time
        return sensor_time + self._offset


def extract_dated_rows(
    packets: Iterator[Packet], start_time: float | None = None, *, is_live: bool = False
) -> Iterator[CsiRow]:
    """Yield rows whose time is the first of these that is known.

    1. `start_time`, the Unix time of the first packet, plus the time since that packet.
    2. The capture's own Unix time. With `is_live`, it is corrected if its clock is far off.
    3. With `is_live`, the time of arrival. It is NaN for a row that has waited in a buffer.
    4. The seconds since the first packet, without the time that a restart of the sensor took.
    """
    first_packet = next(packets)
    previous_time, delays = first_packet.time, _DelayTracker(first_packet.time)
    offset, has_rows, clock = (start_time or 0) - first_packet.time, False, _ClockCorrector()
    for row in CsiExtractor().extract_rows(itertools.chain([first_packet], packets)):
        if start_time is None and row.time >= MIN_UNIX_TIME:
            seconds = row.time
            if is_live:
                seconds = clock.correct_time(row.time, delays.is_live(row.time))
        elif start_time is None and is_live:
            seconds = time.time() if delays.is_live(row.time) else math.nan
        else:
            if start_time is not None and not has_rows:
                _check_first_window(first_packet.time, row.time)
            if row.time <= previous_time:
                if start_time is not None:
                    raise ValueError(
                        f"the sensor's clock restarts {previous_time + offset - start_time:.0f} s "
                        "into the capture, so --start-time cannot date the rest; split the capture"
                    )
                offset += previous_time + WINDOW_SECONDS - row.time
            seconds = row.time + offset
        previous_time, has_rows = row.time, True
        yield row._replace(time=round(seconds, 3))
    if not has_rows:
        raise ValueError(f"the capture is shorter than the {WINDOW_SECONDS:g} s of one row")


def _check_first_window(first_packet_time: float, first_row_time: float) -> None:
    """A serial log may start with stale or damaged lines, whose time would shift every row."""
    if abs(first_row_time - first_packet_time - WINDOW_SECONDS) > _MAX_START_ERROR_SECONDS:
        raise ValueError(
            f"the sensor's clock jumps within the first {WINDOW_SECONDS:g} s of the capture, so "
            "--start-time is ambiguous; remove the packets before the jump, which may be stale"
        )
