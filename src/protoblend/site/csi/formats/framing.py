"""Splits a stream of binary records that have neither a checksum nor a delimiter."""

import collections
from collections.abc import Callable, Iterator

CUT_REASON, NO_CSI_REASON = "cut or corrupt", "no CSI"
_REMEMBERED_SIZE_COUNT = 16

Chunks = Iterator[bytes]
# The number of skipped packets, by reason.
SkipCounts = collections.Counter[str]


def split_records(
    chunks: Chunks,
    header_size: int,
    measure_record: Callable[[bytes, int], int],
    skip_counts: SkipCounts,
    is_weak_header: Callable[[bytes, int], bool] = lambda buffer, offset: False,
) -> Iterator[bytes]:
    """Yield each record that another header or the end of the stream follows directly.

    `measure_record(buffer, offset)` returns the size of the record whose header is at `offset`,
    or 0 for an invalid header. A record that has lost or gained bytes does not end at a header. It
    is skipped, and the search for a header goes on from its second byte. A header that
    `is_weak_header` also occurs by chance within CSI, so its own record must end at a header too.
    """
    buffer, offset, is_synchronized = b"", 0, True
    recent_sizes = collections.deque[int](maxlen=_REMEMBERED_SIZE_COUNT)

    def fill_buffer(size: int) -> bool:
        nonlocal buffer, offset
        while len(buffer) < offset + size:
            if not (chunk := next(chunks, b"")):
                return False
            buffer, offset = buffer[offset:] + chunk, 0
        return True

    def measure_next_record(size: int) -> int:
        """Return the size of the record after this one, or 0 if this one is damaged."""
        if len(buffer) >= offset + size + header_size or fill_buffer(size + header_size):
            next_size = measure_record(buffer, offset + size)
            if next_size and is_weak_header(buffer, offset + size):
                end = size + next_size
                if fill_buffer(end + header_size):
                    next_size *= measure_record(buffer, offset + end) > 0
                else:
                    next_size *= len(buffer) == offset + end
        elif len(buffer) >= offset + size:
            # The stream ends within the next header, which this record's header completes.
            tail = buffer[offset + size :]
            next_size = measure_record(tail + buffer[offset + len(tail) : offset + header_size], 0)
        else:
            return 0
        if next_size and next_size not in recent_sizes:
            recent_sizes.append(next_size)
        # A shorter record may have replaced exactly the bytes that this one has lost.
        for other in recent_sizes:
            if other < size and measure_record(buffer, offset + size - other) == other:
                return 0
        return next_size

    size = 0
    while len(buffer) >= offset + header_size or fill_buffer(header_size):
        size = size or measure_record(buffer, offset)
        if size and (next_size := measure_next_record(size)):
            yield buffer[offset : offset + size]
            offset, size, is_synchronized = offset + size, next_size, True
        else:
            if is_synchronized:
                skip_counts[CUT_REASON] += 1
            offset, size, is_synchronized = offset + 1, 0, False
    if is_synchronized and offset < len(buffer):
        skip_counts[CUT_REASON] += 1
