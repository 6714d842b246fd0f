"""Terminal output. Text is printed as it is, except that control characters are escaped."""

import io
import select
import sys
from collections.abc import Iterable, Sequence
from datetime import UTC, datetime
from typing import Any

from protoblend.runtime.text import escape_text as escape_text


class _BlockingFile(io.FileIO):
    """Waits for a full pipe, also if the parent process has left it with `O_NONBLOCK`."""

    def write(self, content: Any, /) -> int:
        byte_count: int | None
        while (byte_count := super().write(content)) is None:
            select.select([], [self], [])
        return byte_count


def open_complete_stream(stream: io.TextIOWrapper) -> io.TextIOWrapper:
    """Return a stream to the same descriptor that writes every byte, or raises `OSError`.

    Under `PYTHONUNBUFFERED`, `sys.stdout` silently drops the rest of a short write.
    """
    return io.TextIOWrapper(
        io.BufferedWriter(_BlockingFile(stream.fileno(), "w", closefd=False)),
        stream.encoding,
        errors="backslashreplace",
        line_buffering=stream.line_buffering or stream.write_through,
    )


def print_line(text: str = "") -> None:
    print(escape_text(text), flush=True)


def print_notice(text: str) -> None:
    """Print progress or an error to standard error, which keeps `--json` output pure."""
    print(escape_text(text), file=sys.stderr, flush=True)


def print_json(value: object) -> None:
    import json

    import msgspec

    # The standard library escapes every non-ASCII character, including C1 control codes. It
    # indents in Python, which takes ten times as long.
    print(msgspec.json.format(json.dumps(msgspec.to_builtins(value))))


def print_table(headers: Sequence[str], rows: Iterable[Sequence[object]]) -> None:
    """Print aligned columns. Rows are never wrapped or cut, so that they can be searched."""
    lines = [list(headers), *([_format_cell(value) for value in row] for row in rows)]
    widths = [max(map(len, column)) for column in zip(*lines, strict=True)]
    widths[-1] = 0
    print("\n".join("  ".join(map(str.ljust, line, widths)).rstrip() for line in lines))


def format_time(unix_seconds: float | None) -> str | None:
    if unix_seconds is None:
        return None
    return datetime.fromtimestamp(unix_seconds, UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


def format_count(count: int, noun: str) -> str:
    return f"{count:,} {noun}{'' if count == 1 else 's'}"


def _format_cell(value: object) -> str:
    if isinstance(value, bool):
        return "yes" if value else "no"
    return "-" if value is None else escape_text(value)
