"""Terminal output. Text is printed as it is, except that control characters are escaped."""

import sys
from collections.abc import Iterable, Sequence
from datetime import UTC, datetime

from protoblend.runtime.text import escape_text as escape_text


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
