"""Decides which uploads a front end takes, before it decodes them.

An upload waits in its socket for the front end's CPU time, and in the batcher for its write. Each
scarce resource shows as a long queue in one of them, and a stall of the commit log in neither. The
excess is refused, and its `Retry-After` is the time until its turn.
See journal/overload.md.
"""

import collections
import math
import time
from collections.abc import Callable
from typing import NoReturn

from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.serving.ipc.payload_buffer import SLOT_COUNT

# Bounds memory: a full upload has 21 KB.
MAX_UPLOAD_COUNT = SLOT_COUNT
# Sites send a copy of an upload after 1 s.
_MAX_SOCKET_DELAY_SECONDS = 0.4
# A site that has had a commit during the overload gets this fraction of that delay.
_SERVED_SITE_FRACTION = 0.75
_MAX_SERVED_SITE_COUNT = 1 << 16
# If fewer uploads wait in sockets, other work delays them, and a refusal would save nothing.
_MIN_SOCKET_UPLOAD_COUNT = 128
# For each admitted upload. Beyond that, refusals would take the front end's whole time.
_MAX_SOCKET_REFUSAL_COUNT = 4
# After the batcher has refused an upload, its queue lasts far longer than this.
_FULL_QUEUE_SECONDS = 0.05
# Retries are scheduled at this multiple of the rate of commits. The SDK is refused by two nodes
# and returns to one, and commits are faster once the refusals have ended.
_RETRY_RATE_FACTOR = 3
_RATE_WINDOW_SECONDS = 2.0
_MAX_RETRY_SECONDS = 10
# Overload ends when no upload has been refused for this long.
_RECOVERY_SECONDS = 0.5


class UploadAdmission:
    def __init__(self, get_time: Callable[[], float] = time.monotonic) -> None:
        self._get_time = get_time
        # Of the uploads that the state process has.
        self._upload_count = 0
        self._full_queue_time = -math.inf
        self._arrival_times = collections.deque(
            [-math.inf] * _MIN_SOCKET_UPLOAD_COUNT, _MIN_SOCKET_UPLOAD_COUNT
        )
        self._refusal_time = -math.inf
        self._commit_times: collections.deque[float] = collections.deque()
        # Since the last admitted upload.
        self._refusal_count = 0
        # The time that the refused uploads will need.
        self._backlog_seconds = 0.0
        self._served_site_ids: set[str] = set()

    @property
    def is_overloaded(self) -> bool:
        return self._get_time() - self._refusal_time < _RECOVERY_SECONDS

    def admit_upload(self, site_id: str, socket_delay_seconds: float, closes_at: float) -> None:
        """Raises `ProblemError` to refuse an upload to the open round, which `closes_at`."""
        now = self._get_time()
        self._arrival_times.append(now)
        fraction = _SERVED_SITE_FRACTION if site_id in self._served_site_ids else 1.0
        is_short_of_cpu = (
            socket_delay_seconds > fraction * _MAX_SOCKET_DELAY_SECONDS
            and socket_delay_seconds > now - self._arrival_times[0]
            and self._refusal_count < _MAX_SOCKET_REFUSAL_COUNT
        )
        is_queue_full = now - self._full_queue_time < _FULL_QUEUE_SECONDS
        if is_short_of_cpu or is_queue_full or self._upload_count >= MAX_UPLOAD_COUNT:
            self._refuse_upload(now, closes_at)
        self._refusal_count = 0

    def refuse_queued_upload(self, closes_at: float) -> NoReturn:
        """Raises the `ProblemError` for an upload that the batcher has refused."""
        self._full_queue_time = self._get_time()
        self._refuse_upload(self._full_queue_time, closes_at)

    def admit_replay(self) -> None:
        """Raises `ProblemError` if a request about a closed round or a receipt must be refused."""
        if self.is_overloaded:
            raise ProblemError(ErrorCode.OVERLOADED, "uploads to the open round are served first")

    def start_upload(self) -> None:
        self._upload_count += 1

    def end_upload(self) -> None:
        """Call this once for each `start_upload`, whatever the outcome."""
        self._upload_count -= 1

    def record_commit(self, site_id: str) -> None:
        now = self._get_time()
        self._commit_times.append(now)
        self._expire_commit_times(now)
        is_overloaded = now - self._refusal_time < _RECOVERY_SECONDS
        if is_overloaded and len(self._served_site_ids) < _MAX_SERVED_SITE_COUNT:
            self._served_site_ids.add(site_id)
        elif self._served_site_ids:
            self._served_site_ids.clear()

    def _refuse_upload(self, now: float, closes_at: float) -> NoReturn:
        # The backlog shrinks only while this front end has spare capacity.
        if (spare_seconds := now - self._refusal_time) > _RECOVERY_SECONDS:
            self._backlog_seconds = max(self._backlog_seconds - spare_seconds, 0)
        self._refusal_time = now
        self._refusal_count += 1
        raise ProblemError(
            ErrorCode.OVERLOADED,
            "too many uploads are queued",
            retry_after_seconds=self._schedule_retry(now, closes_at - time.time()),
        )

    def _expire_commit_times(self, now: float) -> None:
        while self._commit_times and self._commit_times[0] < now - _RATE_WINDOW_SECONDS:
            self._commit_times.popleft()

    def _schedule_retry(self, now: float, seconds_until_close: float) -> int:
        """Return the seconds until the retry, which leaves the site time before the close."""
        self._expire_commit_times(now)
        if not self._commit_times:
            return 1
        spacing_seconds = _RATE_WINDOW_SECONDS / (_RETRY_RATE_FACTOR * len(self._commit_times))
        max_seconds = min(_MAX_RETRY_SECONDS, seconds_until_close / 2)
        self._backlog_seconds = min(self._backlog_seconds + spacing_seconds, max_seconds)
        return max(round(self._backlog_seconds), 1)
