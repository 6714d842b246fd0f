"""Decides which uploads a front end takes, before it pays for them."""

import collections
import time

from protoblend.protocol.errors import ErrorCode, ProblemError

# An upload is refused if those ahead of it need longer than this, at the recent rate.
_MAX_QUEUE_DELAY_SECONDS = 0.25
# No rate is known when a burst begins, and none is reached during a leader election.
_MIN_UPLOAD_LIMIT = 512
# Bounds memory: a full upload has 21 KB.
_MAX_UPLOAD_LIMIT = 2048
# After an upload was refused, replays are refused for this long.
_REPLAY_PAUSE_SECONDS = 0.1


class UploadAdmission:
    def __init__(self) -> None:
        self._upload_count = 0
        self._end_times: collections.deque[float] = collections.deque(maxlen=_MAX_UPLOAD_LIMIT)
        self._refusal_time = -_REPLAY_PAUSE_SECONDS

    def admit_upload(self) -> None:
        """Raises `ProblemError` if the queue is too long."""
        if self._upload_count >= _MIN_UPLOAD_LIMIT:
            now = time.monotonic()
            while self._end_times and self._end_times[0] < now - _MAX_QUEUE_DELAY_SECONDS:
                self._end_times.popleft()
            if self._upload_count >= len(self._end_times):
                self._refusal_time = now
                raise ProblemError(ErrorCode.OVERLOADED, f"{self._upload_count} uploads are queued")

    def admit_replay(self) -> None:
        """Raises `ProblemError` while uploads to the open round are refused."""
        if time.monotonic() - self._refusal_time < _REPLAY_PAUSE_SECONDS:
            raise ProblemError(ErrorCode.OVERLOADED, "uploads to the open round are served first")

    def start_upload(self) -> None:
        self._upload_count += 1

    def end_upload(self) -> None:
        self._upload_count -= 1
        self._end_times.append(time.monotonic())
