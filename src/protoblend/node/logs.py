"""Structured logs: one JSON object a line, on standard error."""

import contextlib
import datetime
import fcntl
import logging
import os
import queue
import select
import sys
import threading

import msgspec

from protoblend.config.node import LOG_FILE_VARIABLE

_MAX_QUEUED_LINE_COUNT = 10_000
_FLUSH_TIMEOUT_SECONDS = 1.0
_MAX_FILE_SIZE_BYTES = 32 << 20


class _JsonFormatter(logging.Formatter):
    def __init__(self, node_name: str) -> None:
        super().__init__()
        self._node_name = node_name

    def format(self, record: logging.LogRecord) -> str:
        fields = {
            "time": datetime.datetime.fromtimestamp(record.created, datetime.UTC),
            "level": record.levelname.lower(),
            "node": self._node_name,
            "logger": record.name,
            "message": record.getMessage(),
        }
        if record.exc_info:
            fields["exception"] = self.formatException(record.exc_info)
        return msgspec.json.encode(fields).decode()


class _NonBlockingHandler(logging.Handler):
    """Writes from a thread, so that a full pipe or a stalled disk costs only log lines."""

    def __init__(self, descriptor: int) -> None:
        super().__init__()
        self._descriptor = descriptor
        self._lines: queue.Queue[bytes] = queue.Queue()
        self._dropped_count = 0
        threading.Thread(target=self._write_lines, name="log", daemon=True).start()

    def emit(self, record: logging.LogRecord) -> None:
        if self._lines.qsize() >= _MAX_QUEUED_LINE_COUNT:
            self._dropped_count += 1
            return
        try:
            if self._dropped_count:
                message = (
                    f"dropped {self._dropped_count} log lines while standard error was blocked"
                )
                fields = {"name": __name__, "levelname": "WARNING", "msg": message}
                self._lines.put(f"{self.format(logging.makeLogRecord(fields))}\n".encode())
                self._dropped_count = 0
            self._lines.put(f"{self.format(record)}\n".encode())
        except Exception:
            self.handleError(record)

    def flush(self) -> None:
        lines = self._lines
        with lines.all_tasks_done:
            lines.all_tasks_done.wait_for(
                lambda: not lines.unfinished_tasks, _FLUSH_TIMEOUT_SECONDS
            )

    def _write_lines(self) -> None:
        """Not through `sys.stderr`, whose lock the interpreter needs in order to exit."""
        while True:
            line = self._lines.get()
            if path := os.environ.get(LOG_FILE_VARIABLE):
                with contextlib.suppress(OSError):
                    _rotate_file(path, self._descriptor)
            with contextlib.suppress(OSError):
                while line:
                    select.select([], [self._descriptor], [])
                    line = line[os.write(self._descriptor, line) :]
            self._lines.task_done()


def _rotate_file(path: str, descriptor: int) -> None:
    """Point `descriptor` at a new `path` if its file is full. A node's processes share the file."""
    if os.fstat(descriptor).st_size < _MAX_FILE_SIZE_BYTES:
        return
    with open(path, "ab") as file:
        fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        if os.stat(path).st_size >= _MAX_FILE_SIZE_BYTES:
            os.replace(path, f"{path}.1")
    with open(path, "ab") as file:
        os.dup2(file.fileno(), descriptor)


def configure_logging(node_name: str, level: str) -> None:
    handler = _NonBlockingHandler(sys.stderr.fileno())
    handler.setFormatter(_JsonFormatter(node_name))
    logging.basicConfig(level=logging.WARNING, handlers=[handler], force=True)
    logging.captureWarnings(True)
    logging.getLogger("protoblend").setLevel(level.upper())
    # aiohttp logs the raw bytes of a malformed request, which can include a token.
    logging.getLogger("aiohttp.server").disabled = True
