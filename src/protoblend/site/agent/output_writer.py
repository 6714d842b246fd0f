"""Writes the agent's counts in a thread, so that a stalled reader or a full disk costs no label."""

import contextlib
import errno
import io
import logging
import os
import select
import threading
from typing import Self, TextIO

MAX_BUFFER_BYTES = 2 << 20
# How long a sensor's rows may wait for a full buffer that does not shrink.
STALL_TIMEOUT_SECONDS = 5.0
RETRY_SECONDS = 1.0
_STDERR_DESCRIPTOR = 2

_logger = logging.getLogger("protoblend.site")


class StalledLogFilter(logging.Filter):
    """Drops records while standard error is not being read, since a write would block."""

    _is_stalled = False

    def filter(self, record: logging.LogRecord) -> bool:
        timeout_seconds = 0 if self._is_stalled else STALL_TIMEOUT_SECONDS
        with contextlib.suppress(OSError):
            self._is_stalled = not select.select([], [_STDERR_DESCRIPTOR], [], timeout_seconds)[1]
        return not self._is_stalled


class OutputWriter:
    """Buffers whole lines, and retries a failed write. On exit, it waits for a slow reader.

    Lines that do not fit the buffer are dropped while writes fail and, with `has_live_input`, while
    the reader stalls. Exit raises `OSError` if any line was not written.
    """

    def __init__(self, stream: TextIO, *, has_live_input: bool) -> None:
        self._stream = stream
        self._timeout_seconds = STALL_TIMEOUT_SECONDS if has_live_input else None
        self._condition = threading.Condition()
        self._buffer = bytearray()
        # Of the last attempt to write.
        self._error: OSError | None = None
        self._is_stalled = self._is_closing = False
        self._dropped_line_count = 0
        self._thread = threading.Thread(target=self._write_buffer, daemon=True)

    def __enter__(self) -> Self:
        self._thread.start()
        return self

    def __exit__(self, error_type: type[BaseException] | None, *exception_info: object) -> None:
        with self._condition:
            self._is_closing = True
            self._condition.notify_all()
        self._thread.join(RETRY_SECONDS if error_type is KeyboardInterrupt else None)
        line_count = self._dropped_line_count + self._buffer.count(b"\n")
        if line_count and not error_type:
            error = self._error or OSError(errno.ENOBUFS, "the output buffer was full")
            raise OSError(
                error.errno, f"{line_count:,} output lines were not written: {error.strerror}"
            )

    def write_lines(self, text: str) -> None:
        """Raises `ConnectionError` once the reader is gone, so that a service can restart both."""
        with self._condition:
            while len(self._buffer) >= MAX_BUFFER_BYTES and not (self._error or self._is_stalled):
                if not self._condition.wait(self._timeout_seconds):
                    _logger.error("the output is not being read; dropping counts until it is")
                    self._is_stalled = True
            if isinstance(self._error, ConnectionError):
                raise self._error
            if len(self._buffer) >= MAX_BUFFER_BYTES:
                self._dropped_line_count += text.count("\n")
            elif text and not self._is_closing:
                self._buffer += text.encode()
                self._condition.notify_all()

    def flush_lines(self, last_text: str = "") -> None:
        """Ignore further lines, and wait up to `STALL_TIMEOUT_SECONDS` for the buffered ones."""
        with self._condition:
            self._buffer += last_text.encode()
            self._is_closing = True
            self._condition.notify_all()
            self._condition.wait_for(lambda: self._error or not self._buffer, STALL_TIMEOUT_SECONDS)

    def _write_buffer(self) -> None:
        while True:
            with self._condition:
                if self._error:
                    self._condition.wait_for(lambda: self._is_closing, RETRY_SECONDS)
                self._condition.wait_for(lambda: self._buffer or self._is_closing)
                # A pipe takes this much atomically, so a log on the same pipe splits no line.
                length = self._buffer.rfind(b"\n", 0, select.PIPE_BUF) + 1 or select.PIPE_BUF
                content, is_last_attempt = bytes(self._buffer[:length]), self._is_closing
            if not content:
                return
            byte_count, error = 0, None
            try:
                byte_count = self._write_content(content)
            except OSError as caught_error:
                error = caught_error
                if not (self._error or isinstance(error, ConnectionError)):
                    _logger.error("cannot write the counts: %s", error.strerror)
            with self._condition:
                del self._buffer[:byte_count]
                self._error, self._is_stalled = error, False
                self._condition.notify_all()
            if error and is_last_attempt:
                return

    def _write_content(self, content: bytes) -> int:
        """Bypasses the stream's buffer, which hides how much a failed write has written."""
        try:
            descriptor = self._stream.fileno()
        except io.UnsupportedOperation:
            self._stream.write(content.decode())
            return len(content)
        while True:
            with contextlib.suppress(BlockingIOError):
                return os.write(descriptor, content)
            select.select([], [descriptor], [])
