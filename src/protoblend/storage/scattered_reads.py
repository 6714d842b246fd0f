"""Reads many ranges of a file in one system call. Blocking and thread-safe.

`os.pread` releases the GIL, and then waits for it behind a busy event loop, for 100 times as long
as it takes to read a cached upload. Linux's `io_submit` runs a list of buffered reads before it
returns, so they share one wait. See journal/cold-start.md.
"""

import ctypes
import functools
import itertools
import os
import platform
import struct
import sys
import threading
from collections.abc import Iterator, Sequence

# (offset, size_bytes)
Range = tuple[int, int]

# The numbers of io_setup, io_getevents and io_submit. Other machines use `os.pread`.
_CALL_NUMBERS = {"x86_64": (206, 208, 209), "aarch64": (0, 4, 2)}
# Of `struct iocb`, whose opcode 0 is a read: aio_data, aio_fildes, aio_buf, aio_nbytes, aio_offset.
_REQUEST = struct.Struct("<Q12xIQQq16x")
# Of `struct io_event`: data and res.
_EVENT = struct.Struct("<Q8xq8x")
_MIN_RANGE_COUNT = 4
# Few enough that even a slow disk shows progress several times a second.
_MAX_RANGE_COUNT = 32
# Copying a larger range out of the shared buffer would hold the GIL for too long.
_MAX_RANGE_SIZE_BYTES = 256 << 10


def read_ranges(descriptor: int, ranges: Sequence[Range]) -> Iterator[bytes]:
    """Yield what `os.pread` returns for each of `ranges`. Raises `OSError`."""
    for start in range(0, len(ranges), _MAX_RANGE_COUNT):
        batch = ranges[start : start + _MAX_RANGE_COUNT]
        small_ranges = [item for item in batch if item[1] <= _MAX_RANGE_SIZE_BYTES]
        context = len(small_ranges) >= _MIN_RANGE_COUNT and _get_context(threading.get_ident())
        blocks = context.read_ranges(descriptor, small_ranges) if context else {}
        for offset, size_bytes in batch:
            yield blocks.get((offset, size_bytes)) or os.pread(descriptor, size_bytes, offset)


class _Context:
    """An AIO context, for one thread at a time. It lasts as long as the process."""

    def __init__(self, setup_number: int, events_number: int, submit_number: int) -> None:
        """Raises `OSError`."""
        self._events_number, self._submit_number = events_number, submit_number
        self._call = ctypes.CDLL(None).syscall
        self._call_holding_gil = ctypes.PyDLL(None).syscall
        self._call.argtypes = self._call_holding_gil.argtypes = [ctypes.c_void_p] * 6
        self._id = ctypes.c_void_p()
        if self._call(setup_number, _MAX_RANGE_COUNT, ctypes.byref(self._id), 0, 0, 0):
            raise OSError("io_setup failed")

    def read_ranges(self, descriptor: int, ranges: Sequence[Range]) -> dict[Range, bytes]:
        """Return the content of the ranges that were read whole."""
        *starts, total_bytes = itertools.accumulate((size for _, size in ranges), initial=0)
        buffer = memoryview(bytearray(total_bytes + 1))
        address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
        requests = [
            _REQUEST.pack(index, descriptor, address + starts[index], size_bytes, offset)
            for index, (offset, size_bytes) in enumerate(ranges)
        ]
        pointers = (ctypes.c_char_p * _MAX_RANGE_COUNT)(*requests)
        count = self._call(self._submit_number, self._id, len(requests), pointers, 0, 0)
        return {
            ranges[index]: bytes(buffer[starts[index] : starts[index] + size_bytes])
            for index, size_bytes in self._wait_for_events(count)
            if size_bytes == ranges[index][1]
        }

    def _wait_for_events(self, count: int) -> list[tuple[int, int]]:
        """Return only when all `count` reads have ended, because they write to their buffer."""
        buffer = ctypes.create_string_buffer(_MAX_RANGE_COUNT * _EVENT.size)
        events: list[tuple[int, int]] = []
        # The first call does not block. Only a kernel that reads asynchronously needs another.
        call, min_count = self._call_holding_gil, 0
        while len(events) < count:
            new_count = call(self._events_number, self._id, min_count, count, buffer, None)
            events += _EVENT.iter_unpack(buffer.raw[: max(new_count, 0) * _EVENT.size])
            call, min_count = self._call, 1
        return events


@functools.cache
def _get_context(thread_id: int) -> _Context | None:
    """Return None if the machine, the kernel or its policy offers no AIO."""
    if (numbers := _CALL_NUMBERS.get(platform.machine())) is None or sys.maxsize < 2**32:
        return None
    try:
        return _Context(*numbers) if sys.platform == "linux" else None
    except OSError:
        return None
