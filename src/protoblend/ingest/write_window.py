"""Bounds the bytes that a node writes to a quorum at once. Pure.

The window follows the measured duration of the writes, so it fits the scarcest link or disk. The
remaining uploads wait before their write, where a timeout or a copy wastes nothing.
See journal/overload.md.
"""

import math

MIN_WINDOW_SIZE_BYTES = 256 << 10
# A write may queue for this long. Sites send a copy of an upload after 1 s.
_QUEUE_DELAY_SECONDS = 0.4
# Of the shortest write, for the variation of a long latency.
_LATENCY_FACTOR = 1.25
# Below `WRITE_TIMEOUT_SECONDS`.
_MAX_TARGET_SECONDS = 3.0
# A link's token bucket or a disk's cache passes a small write faster than it could a large one.
_MAX_GROWTH_FACTOR = 4
# So that a link or disk has further batches while one is being acknowledged.
_BATCHES_PER_WINDOW = 4
# The uploads that may wait for their write, in windows.
_MAX_QUEUED_WINDOW_COUNT = 2


class WriteWindow:
    def __init__(self) -> None:
        self._size_bytes: float = MIN_WINDOW_SIZE_BYTES
        self._used_bytes = 0
        # The shortest write since the last one that even the minimal window made too slow.
        self._base_seconds = math.inf

    def choose_batch_size_bytes(self, queued_bytes: int) -> int:
        """Each batch has a fixed cost, so only a queue that does not fit is divided."""
        if self._used_bytes + queued_bytes <= self._size_bytes:
            return queued_bytes
        return int(self._size_bytes / _BATCHES_PER_WINDOW)

    @property
    def has_room(self) -> bool:
        return self._used_bytes <= self._size_bytes * (1 - 1 / _BATCHES_PER_WINDOW)

    def is_queue_too_long(self, queued_bytes: int, queue_seconds: float) -> bool:
        """`queue_seconds` is the time since the queue was empty, in which a window can grow."""
        return (
            queue_seconds > _QUEUE_DELAY_SECONDS
            and queued_bytes > _MAX_QUEUED_WINDOW_COUNT * self._size_bytes
            and not self.has_room
        )

    def start_write(self, size_bytes: int) -> int:
        """Return the backlog: the bytes of this write and of those ahead of it."""
        self._used_bytes += size_bytes
        return self._used_bytes

    def end_write(self, size_bytes: int) -> None:
        self._used_bytes -= size_bytes

    def record_duration(self, backlog_bytes: int, seconds: float, *, is_stored: bool) -> None:
        """By Little's law, the window that takes the target time is in proportion to the backlog.

        A write that is not stored can only reduce the window.
        """
        is_minimal = self._size_bytes == MIN_WINDOW_SIZE_BYTES
        has_latency_risen = is_minimal and seconds > self._get_target_seconds()
        if is_stored and (has_latency_risen or seconds < self._base_seconds):
            self._base_seconds = seconds
        target_seconds = self._get_target_seconds()
        size_bytes = (
            backlog_bytes * target_seconds / max(seconds, target_seconds / _MAX_GROWTH_FACTOR)
        )
        if seconds > target_seconds:
            self._size_bytes = max(min(self._size_bytes, size_bytes), MIN_WINDOW_SIZE_BYTES)
        elif is_stored:
            self._size_bytes = max(self._size_bytes, size_bytes)

    def _get_target_seconds(self) -> float:
        return min(_QUEUE_DELAY_SECONDS + _LATENCY_FACTOR * self._base_seconds, _MAX_TARGET_SECONDS)
