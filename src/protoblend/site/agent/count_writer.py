"""Writes the agent's counts, and reports a sensor that has stopped sending rows."""

import contextlib
import logging
import threading
import time
from collections.abc import Callable, Sequence
from typing import Self

from protoblend.site.agent.output import Count, CountFormatter
from protoblend.site.agent.output_writer import STALL_TIMEOUT_SECONDS, OutputWriter

DEFAULT_SILENCE_SECONDS = 900.0
# With periods, the default is this many of them, but at least the minimum.
_SILENT_PERIOD_COUNT, _MIN_SILENCE_SECONDS = 3, 30.0

_logger = logging.getLogger("protoblend.site")


class CountWriter:
    """Thread-safe. With `has_live_input`, a thread prints `no_data` while no valid row arrives.

    It does so after `silence_seconds`, and then once for each period, or else each such timeout.
    On exit, the open periods are written.
    """

    def __init__(
        self,
        formatter: CountFormatter,
        output: OutputWriter,
        *,
        has_live_input: bool,
        silence_seconds: float | None = None,
    ) -> None:
        self._formatter, self._output, period_seconds = formatter, output, formatter.period_seconds
        self._silence_seconds = silence_seconds or (
            max(_SILENT_PERIOD_COUNT * period_seconds, _MIN_SILENCE_SECONDS)
            if period_seconds
            else DEFAULT_SILENCE_SECONDS
        )
        self._lock, self._has_ended = threading.Lock(), threading.Event()
        self._unwritten_header = formatter.header
        # On the monotonic clock: when the next `no_data` is due.
        self._report_time = time.monotonic() + self._silence_seconds
        self._is_silent = False
        self._silence_callback: Callable[[bool], None] = lambda is_silent: None
        if has_live_input:
            threading.Thread(target=self._report_silence, daemon=True).start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        # `OutputWriter` reports the lines that a closed output has lost.
        with contextlib.suppress(ConnectionError):
            self.end_input()

    @property
    def is_silent(self) -> bool:
        return self._is_silent

    def set_silence_callback(self, callback: Callable[[bool], None]) -> None:
        """`callback` learns now, and at each change, whether the sensor is silent."""
        with self._lock:
            self._silence_callback = callback
            callback(self._is_silent)

    def write_counts(self, counts: Sequence[Count], *, has_rows: bool) -> None:
        """`has_rows` says whether a valid row has arrived, with or without a label."""
        with self._lock:
            self._write_text(self._formatter.format_counts(counts))
            if has_rows:
                self._report_time = time.monotonic() + self._silence_seconds
                if self._is_silent:
                    _logger.info("the sensor sends rows again")
                    self._set_silent(False)

    def end_input(self) -> None:
        with self._lock:
            self._has_ended.set()
            if text := self._formatter.format_open_periods():
                self._write_text(text)

    def flush_lines(self) -> None:
        """Write the open periods and nothing after them. No step waits long for a slow reader."""
        self._has_ended.set()
        is_locked = self._lock.acquire(timeout=STALL_TIMEOUT_SECONDS)
        try:
            self._output.flush_lines(self._formatter.format_open_periods() if is_locked else "")
        finally:
            if is_locked:
                self._lock.release()

    def _write_text(self, text: str) -> None:
        text, self._unwritten_header = self._unwritten_header + text, ""
        self._output.write_lines(text)

    def _set_silent(self, is_silent: bool) -> None:
        self._is_silent = is_silent
        self._silence_callback(is_silent)

    def _report_silence(self) -> None:
        interval_seconds = self._formatter.period_seconds or self._silence_seconds
        while not self._has_ended.wait(
            min(self._report_time - time.monotonic(), self._silence_seconds)
        ):
            # The next count raises the error of a closed output.
            with self._lock, contextlib.suppress(ConnectionError):
                if self._has_ended.is_set() or time.monotonic() < self._report_time:
                    continue
                self._report_time = time.monotonic() + interval_seconds
                if not self._is_silent:
                    _logger.warning(
                        "no valid row has arrived for %g s, so the status is no_data",
                        self._silence_seconds,
                    )
                    self._set_silent(True)
                self._write_text(self._formatter.format_silence(time.time()))
