"""Dates the rows of a sensor that prints no time, as far as their arrival shows it."""

import math
import select
import time
from typing import Any

from protoblend.csv_input.records import BlockingFile

# A row that may be older than this when it arrives has no known time.
MAX_DELAY_SECONDS = 2.0


class TimedFile(BlockingFile):
    """A burst is what arrives without the reader having to wait in between.

    A line that is a burst by itself is new. Any other was written at some time since the previous
    burst, as by a sensor that buffers its output.
    """

    # The Unix time of the lines that the last read completed. None if they may be older, and NaN
    # if they were waiting before the first read.
    arrival_time: float | None = None
    # On the monotonic clock: the last read, and the last one before the current burst.
    _read_time = _previous_burst_time = -math.inf
    # The lines of the current burst. What waited in the pipe before the first read is of any age.
    _line_count = math.inf

    def readinto(self, buffer: Any, /) -> int:
        if not select.select([self], [], [], 0)[0]:
            self._previous_burst_time, self._line_count = self._read_time, 0
        byte_count = super().readinto(buffer)
        if not byte_count:
            return byte_count
        self._read_time, content = time.monotonic(), bytes(buffer[:byte_count])
        self._line_count += content.count(b"\n") or content.count(b"\r")
        is_single_line = self._line_count == 1 and content.endswith((b"\n", b"\r"))
        is_recent = self._read_time - self._previous_burst_time <= MAX_DELAY_SECONDS
        unknown_time = math.nan if self._line_count == math.inf else None
        self.arrival_time = round(time.time(), 3) if is_single_line or is_recent else unknown_time
        return byte_count
