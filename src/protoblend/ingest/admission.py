"""Decides which uploads a front end takes, before it decodes them.

Uploads queue in two places: in their sockets, and in the commit. A burst, or a stall such as a
leader election, is queued. A queue that stays long while uploads complete is overload. It is then
cut to a short delay, because clients that wait send copies and open more connections.
A refusal costs a quarter of an upload, so its `Retry-After` bounds the rate of the retries.
See journal/front-ends.md and journal/upload-path.md.
"""

import collections
import math
import time
from collections.abc import Callable

from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.serving.ipc.payload_buffer import SLOT_COUNT

# Bounds memory: a full upload has 21 KB.
MAX_UPLOAD_COUNT = SLOT_COUNT
# Under overload, uploads may queue for this long beyond the shortest recent commit. A busy
# node's commit takes 0.2 s longer than an idle one's without any queue.
_MAX_QUEUE_DELAY_SECONDS = 0.4
# A shorter queue is never overload, and fewer completions than this are a stall.
_MIN_UPLOAD_LIMIT = 48
_MIN_COMPLETION_COUNT = 8
_MAX_SOCKET_DELAY_SECONDS = 0.25
# A burst must not delay uploads until their sites send copies, which they do after 1 s.
_MAX_BURST_SOCKET_DELAY_SECONDS = 0.5
# If fewer uploads wait in sockets, other work delays them, and a refusal would save nothing.
_MIN_SOCKET_UPLOAD_COUNT = 128
# For each admitted upload. Beyond that, refusals would take the front end's whole time.
_MAX_SOCKET_REFUSAL_COUNT = 4
# A site with more commits than the mean during an overload gets this fraction of each delay.
_FREQUENT_SITE_FRACTION = 0.75
_MAX_COUNTED_SITE_COUNT = 1 << 16
# The retries of refused uploads are scheduled at this fraction of the rate of commits.
_RETRY_RATE_FRACTION = 0.5
_MAX_RETRY_SECONDS = 10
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
        self._arrival_times = _create_time_window(_MIN_SOCKET_UPLOAD_COUNT)
        self._refusal_times = _create_time_window(_FLOOD_COUNT)
        # Since the last admitted upload.
        self._refusal_count = 0
        # When a queue became too long, or None if both are short.
        self._excess_time: float | None = None
        # When the last refused upload is due again.
        self._retry_time = -math.inf
        # The commits during this overload: of each site, and in total.
        self._site_commit_counts = collections.Counter[str]()
        self._commit_count = 0
        self._min_latency_seconds = 0.0
        self._min_latency_time = -math.inf

    @property
    def is_overloaded(self) -> bool:
        return self._get_time() - self._refusal_times[-1] < _RECOVERY_SECONDS

    @property
    def is_flooded(self) -> bool:
        """Whether many uploads are refused. A reconnection storm causes only a few refusals."""
        return self._get_time() - self._refusal_times[0] < _RECOVERY_SECONDS

    def admit_upload(self, site_id: str, socket_delay_seconds: float, closes_at: float) -> None:
        """Raises `ProblemError` to refuse an upload to the open round, which `closes_at`."""
        now = self._get_time()
        self._arrival_times.append(now)
        if self._upload_count < MAX_UPLOAD_COUNT:
            if not self._is_queue_too_long(now, site_id, socket_delay_seconds):
                self._excess_time, self._refusal_count = None, 0
                return
            if self._excess_time is None:
                self._excess_time = now
            is_burst = now - self._excess_time < _BURST_SECONDS + self._min_latency_seconds
            is_urgent = socket_delay_seconds > _MAX_BURST_SOCKET_DELAY_SECONDS
            if is_burst and not (is_urgent or self.is_overloaded):
                return
        self._refusal_times.append(now)
        self._refusal_count += 1
        raise ProblemError(
            ErrorCode.OVERLOADED,
            "too many uploads are queued",
            retry_after_seconds=self._schedule_retry(now, closes_at - time.time()),
        )

    def admit_replay(self) -> None:
        """Raises `ProblemError` if a request about a closed round or a receipt must be refused."""
        if self.is_overloaded:
            raise ProblemError(ErrorCode.OVERLOADED, "uploads to the open round are served first")

    def start_upload(self) -> None:
        self._upload_count += 1

    def end_upload(self) -> None:
        """Call this once for each `start_upload`, whatever the outcome."""
        self._upload_count -= 1

    def record_commit(self, site_id: str, latency_seconds: float) -> None:
        now = self._get_time()
        self._end_times.append(now)
        is_expired = now - self._min_latency_time > _LATENCY_WINDOW_SECONDS
        if is_expired or latency_seconds < self._min_latency_seconds:
            self._min_latency_seconds, self._min_latency_time = latency_seconds, now
        is_overloaded = now - self._refusal_times[-1] < _RECOVERY_SECONDS
        if is_overloaded and len(self._site_commit_counts) < _MAX_COUNTED_SITE_COUNT:
            self._site_commit_counts[site_id] += 1
            self._commit_count += 1
        elif self._commit_count:
            self._site_commit_counts, self._commit_count = collections.Counter(), 0

    def _is_queue_too_long(self, now: float, site_id: str, socket_delay_seconds: float) -> bool:
        """By Little's law, a queue of the uploads handled in some time has that delay."""
        counts = self._site_commit_counts
        is_frequent = 0 < self._commit_count <= counts.get(site_id, 0) * len(counts)
        fraction = _FREQUENT_SITE_FRACTION if is_frequent else 1.0
        if (
            socket_delay_seconds > fraction * _MAX_SOCKET_DELAY_SECONDS
            and socket_delay_seconds > now - self._arrival_times[0]
            and self._refusal_count < _MAX_SOCKET_REFUSAL_COUNT
        ):
            return True
        if self._upload_count < _MIN_UPLOAD_LIMIT:
            return False
        commit_count = self._count_recent_commits(now)
        is_committing = commit_count >= _MIN_COMPLETION_COUNT or self.is_overloaded
        # The commits within the shortest latency are in flight, and not queued.
        delay_seconds = self._min_latency_seconds + fraction * _MAX_QUEUE_DELAY_SECONDS
        limit = commit_count * delay_seconds / self._get_window_seconds()
        return is_committing and self._upload_count >= limit

    def _get_window_seconds(self) -> float:
        return self._min_latency_seconds + _MAX_QUEUE_DELAY_SECONDS

    def _count_recent_commits(self, now: float) -> int:
        start_time = now - self._get_window_seconds()
        while self._end_times and self._end_times[0] < start_time:
            self._end_times.popleft()
        return len(self._end_times)

    def _schedule_retry(self, now: float, seconds_until_close: float) -> int:
        """Return the seconds until the retry, which leaves the site time before the close."""
        if (commit_count := self._count_recent_commits(now)) < _MIN_COMPLETION_COUNT:
            return 1
        spacing_seconds = self._get_window_seconds() / (_RETRY_RATE_FRACTION * commit_count)
        max_seconds = min(_MAX_RETRY_SECONDS, seconds_until_close / 2)
        self._retry_time = min(max(self._retry_time, now) + spacing_seconds, now + max_seconds)
        return max(round(self._retry_time - now), 1)


def _create_time_window(count: int) -> collections.deque[float]:
    """Return the times of the last `count` events, none of which has happened yet."""
    return collections.deque([-math.inf] * count, count)
