"""Decides which uploads a front end takes, before it decodes them.

A burst, or a stall such as a leader election, is queued. A queue that stays long while uploads
complete is overload: it is then cut to a short delay, because clients that wait open more
connections, and each handshake costs as much as ten uploads. See journal/front-ends.md.
"""

import collections
import math
import time
from collections.abc import Callable

from protoblend.protocol.errors import ErrorCode, ProblemError

# Bounds memory: a full upload has 21 KB.
MAX_UPLOAD_COUNT = 1024
# Under overload, uploads may queue for this long beyond the shortest recent commit.
_MAX_QUEUE_DELAY_SECONDS = 0.25
# A shorter queue is never overload, and fewer completions than this are a stall.
_MIN_UPLOAD_LIMIT = 48
_MIN_COMPLETION_COUNT = 8
_BURST_SECONDS = 0.5
# Overload ends when no upload has been refused for this long.
_RECOVERY_SECONDS = 0.5
_FLOOD_COUNT = 100
_LATENCY_WINDOW_SECONDS = 30.0


class UploadAdmission:
    def __init__(self, get_time: Callable[[], float] = time.monotonic) -> None:
        self._get_time = get_time
        self._upload_count = 0
        self._end_times: collections.deque[float] = collections.deque(maxlen=MAX_UPLOAD_COUNT)
        # When the queue became too long, or None if it is short.
        self._excess_time: float | None = None
        self._refusal_times = collections.deque([-math.inf] * _FLOOD_COUNT, _FLOOD_COUNT)
        self._min_latency_seconds = 0.0
        self._min_latency_time = -math.inf

    @property
    def is_overloaded(self) -> bool:
        return self._get_time() - self._refusal_times[-1] < _RECOVERY_SECONDS

    @property
    def is_flooded(self) -> bool:
        """Whether many uploads are refused. A reconnection storm causes only a few refusals."""
        return self._get_time() - self._refusal_times[0] < _RECOVERY_SECONDS

    def admit_upload(self) -> None:
        """Raises `ProblemError` if an upload to the open round must be refused."""
        now = self._get_time()
        if self._upload_count < MAX_UPLOAD_COUNT:
            if not self._is_queue_too_long(now):
                self._excess_time = None
                return
            if self._excess_time is None:
                self._excess_time = now
            is_burst = now - self._excess_time < _BURST_SECONDS + self._min_latency_seconds
            if is_burst and not self.is_overloaded:
                return
        self._refusal_times.append(now)
        raise ProblemError(ErrorCode.OVERLOADED, "too many uploads are queued")

    def admit_replay(self) -> None:
        """Raises `ProblemError` if a request about a closed round or a receipt must be refused."""
        if self.is_overloaded:
            raise ProblemError(ErrorCode.OVERLOADED, "uploads to the open round are served first")

    def start_upload(self) -> None:
        self._upload_count += 1

    def end_upload(self) -> None:
        """Call this once for each `start_upload`, whatever the outcome."""
        self._upload_count -= 1

    def record_commit(self, latency_seconds: float) -> None:
        now = self._get_time()
        self._end_times.append(now)
        is_expired = now - self._min_latency_time > _LATENCY_WINDOW_SECONDS
        if is_expired or latency_seconds < self._min_latency_seconds:
            self._min_latency_seconds, self._min_latency_time = latency_seconds, now

    def _is_queue_too_long(self, now: float) -> bool:
        """By Little's law, a queue of the uploads committed in some time has that delay."""
        if self._upload_count < _MIN_UPLOAD_LIMIT:
            return False
        start_time = now - self._min_latency_seconds - _MAX_QUEUE_DELAY_SECONDS
        while self._end_times and self._end_times[0] < start_time:
            self._end_times.popleft()
        is_committing = len(self._end_times) >= _MIN_COMPLETION_COUNT or self.is_overloaded
        return is_committing and self._upload_count >= len(self._end_times)
