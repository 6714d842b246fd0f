"""Follows the times of a sensor's rows, to find the periods that its clock has passed twice."""

import math
from collections import OrderedDict

import numpy as np
from numpy.typing import NDArray

# Live rows may be out of order by this much, although the clock has not been set back.
MAX_JITTER_SECONDS = 5.0
# A row is live if its time is this near to the device's clock, in UTC or in the rows' time zone.
_MAX_DELAY_SECONDS = 60.0
# After a longer gap between two live rows, the clock may have skipped the time between them.
_MAX_GAP_SECONDS = 900.0
_ZONE_OFFSETS_SECONDS = range(-12 * 3600, 14 * 3600 + 1, 900)
_MAX_RECENT_ROW_COUNT = 4096


class LiveRowTracker:
    """Not thread-safe. `seconds` is a row's time, and `now` the device's time at its arrival."""

    def __init__(self) -> None:
        self._last_time = self._last_arrival_time = math.nan
        # That of the previous live row, if it preceded `_last_time` by more than jitter.
        self._earlier_time = math.nan
        # The time that late rows have interrupted, and the step to `_last_time`.
        self._resume_time, self._last_step_seconds = -math.inf, 0.0
        self._zone_offset_seconds = 0
        # How far the rows' times have been ahead of the device's, and since which device time.
        self._lead_seconds, self._lead_start_time = math.nan, -math.inf
        # Of all rows, live or not: the previous time, the highest one, and the step to that.
        self._previous_time, self._max_time, self._max_step_seconds = math.nan, -math.inf, math.inf
        self._recent_rows = OrderedDict[tuple[float, int], None]()

    def check_repeat(self, seconds: float, features: NDArray[np.float32], now: float) -> bool:
        """Return whether this live row has arrived before, as in overlapping batches.

        Call it for every row, before `advance_time`.
        """
        self._update_zone_offset(seconds - now, now)
        if not self._is_live(seconds, now):
            return False
        if (key := (seconds, hash(features.tobytes()))) in self._recent_rows:
            return True
        self._recent_rows[key] = None
        if len(self._recent_rows) > _MAX_RECENT_ROW_COUNT:
            self._recent_rows.popitem(last=False)
        return False

    def advance_time(self, seconds: float, now: float, *, is_in_order: bool) -> float | None:
        """Return the time from which the clock has advanced to a row, if it may have before.

        A recording has no times of arrival. Its clock passes a period again if the rows return to
        that period in their own order, and ascend at their usual rate.
        """
        start_time, step_seconds = self._previous_time, seconds - self._previous_time
        max_step_seconds = min(self._max_step_seconds + MAX_JITTER_SECONDS, _MAX_GAP_SECONDS)
        is_second_pass = start_time < self._max_time - MAX_JITTER_SECONDS
        is_second_pass &= is_in_order and 0 < step_seconds <= max_step_seconds
        self._previous_time = seconds
        if seconds > self._max_time:
            self._max_time, self._max_step_seconds = seconds, seconds - self._max_time
        live_start_time = self._advance_live_time(seconds, now)
        return start_time if is_second_pass and not self._is_live(seconds, now) else live_start_time

    def _advance_live_time(self, seconds: float, now: float) -> float | None:
        """Return the time from which the clock has advanced to a live row, or else None.

        An earlier row starts another pass only if the device's clock went back too, or once the
        rows ascend from it. Rows that arrive within `MAX_JITTER_SECONDS` of the newest one belong
        to its batch, which may have any order.
        """
        previous_time, step_seconds = self._last_time, seconds - self._last_time
        is_next = 0 < step_seconds <= _MAX_GAP_SECONDS
        if not self._is_live(seconds, now):
            # The late rows of a backlog belong to the same pass of the clock.
            self._last_time = seconds if is_next else previous_time
            return None
        start_time = previous_time if is_next else seconds
        earlier_time, self._earlier_time = self._earlier_time, math.nan
        if earlier_time < seconds <= previous_time:
            if 0 <= now - self._last_arrival_time < MAX_JITTER_SECONDS:
                self._earlier_time = earlier_time
                return None
            start_time, self._resume_time = earlier_time, max(self._resume_time, previous_time)
        elif -MAX_JITTER_SECONDS < step_seconds <= 0:
            return None
        elif step_seconds < 0 and now >= self._last_arrival_time:
            self._earlier_time = seconds
            return None
        elif step_seconds < 0:
            self._resume_time = -math.inf
        elif (
            start_time < self._resume_time < seconds
            and step_seconds > self._last_step_seconds + MAX_JITTER_SECONDS
        ):
            # After a late batch, the rows skip those that have overtaken it.
            start_time = self._resume_time
        self._last_time, self._last_arrival_time = seconds, now
        self._last_step_seconds = seconds - start_time
        return start_time

    def _is_live(self, seconds: float, now: float) -> bool:
        offsets = 0, self._zone_offset_seconds
        return any(abs(seconds - now - offset) <= _MAX_DELAY_SECONDS for offset in offsets)

    def _update_zone_offset(self, lead_seconds: float, now: float) -> None:
        """A recording passes every zone's offset, so only a first or a steady lead is one."""
        if math.isnan(self._lead_seconds):
            self._lead_seconds = lead_seconds
        elif abs(lead_seconds - self._lead_seconds) > _MAX_DELAY_SECONDS:
            self._lead_seconds, self._lead_start_time = lead_seconds, now
        offset = round(lead_seconds / _ZONE_OFFSETS_SECONDS.step) * _ZONE_OFFSETS_SECONDS.step
        is_steady = abs(now - self._lead_start_time) >= _MAX_DELAY_SECONDS
        self._zone_offset_seconds = offset if is_steady and offset in _ZONE_OFFSETS_SECONDS else 0
