"""The column names that have a role without an option. docs/agent.md lists them."""

import re
import shlex
from collections.abc import Sequence

from protoblend.runtime.text import escape_text


def create_word_set(words: str) -> frozenset[str]:
    return frozenset(words.split())


_TIME_WORDS = create_word_set(
    "time timestamp ts date datetime epoch unixtime utc millis micros created recorded captured"
)
_TIME_QUALIFIERS = create_word_set(
    "at unix stamp local real iso s sec secs seconds ms us ns nanos "
    "sample capture event device host gmt"
)
_REMARK_WORDS = create_word_set("note notes comment comments remark remarks memo")
_COUNTER_SUFFIXES = create_word_set("seq seqno sequence counter uptime")
_ROW_WORDS = _COUNTER_SUFFIXES | create_word_set(
    "row rowid line record sample frame packet pkt index idx no nr num number description"
)
_SOURCE_WORDS = create_word_set(
    "device dev deviceid site siteid sensor sensorid node room vehicle bus zone location name "
    "area space entity address addr mac bssid ssid serial"
)
_KEY_WORDS = create_word_set("id uid uuid")
_IDENTIFIER_WORDS = _REMARK_WORDS | _ROW_WORDS | _SOURCE_WORDS | _KEY_WORDS
_IDENTIFIER_SUFFIXES = _COUNTER_SUFFIXES | _KEY_WORDS | {"mac", "serial"}
# The index of pandas or R, as written without a name and as read back.
_INDEX_NAME = re.compile(r"unnamed column 1|unnamed: \d+(\.\d+)?|level_0", re.IGNORECASE)


def split_name(name: str) -> list[str]:
    """Return the lowercase words and numbers of a name such as `deviceId` or `Time (ms)`."""
    return re.findall(r"[^\W\d_]+|\d+", re.sub(r"(?<=[a-z])(?=[A-Z])", " ", name).casefold())


def is_time_name(name: str) -> bool:
    """Also true of `date`."""
    words = set(split_name(name))
    return bool(words & _TIME_WORDS) and words <= _TIME_WORDS | _TIME_QUALIFIERS


def is_date_name(name: str) -> bool:
    words = split_name(name)
    is_date = words[-1:] == ["date"] or ("date" in words and is_time_name(name))
    return is_date and not {"time", "timestamp"}.intersection(words)


def is_remark_name(name: str) -> bool:
    return not _REMARK_WORDS.isdisjoint(split_name(name)) and is_identifier_name(name)


def is_identifier_name(name: str) -> bool:
    """Whether the column holds a row number, an identifier or a remark, unlike `doppler_index`."""
    words = split_name(name)
    return (
        set(words) <= _IDENTIFIER_WORDS
        or words[-1] in _IDENTIFIER_SUFFIXES
        or _INDEX_NAME.fullmatch(name) is not None
        or name.startswith("unnamed column ")
    )


def is_source_name(name: str) -> bool:
    """Whether the column names a device or a room."""
    words = split_name(name)
    if name.startswith("unnamed column ") and not _INDEX_NAME.fullmatch(name):
        return True
    is_other = _REMARK_WORDS.intersection(words) or _COUNTER_SUFFIXES.intersection(words)
    return is_identifier_name(name) and not is_other and not _SOURCE_WORDS.isdisjoint(words)


def is_key_name(name: str) -> bool:
    """Whether the column may identify either rows or sources, as `id` does."""
    words = split_name(name)
    return not _KEY_WORDS.isdisjoint(words[-1:]) and _ROW_WORDS.isdisjoint(words)


def format_names(names: Sequence[str]) -> str:
    """Return the first few names, for a message."""
    rest = f" and {len(names) - 5} more" if len(names) > 5 else ""
    return ", ".join(repr(name[:40]) for name in names[:5]) + rest


def format_option(option: str, value: str) -> str:
    """Return the option as a shell needs it, for a message."""
    return f"{option} {shlex.quote(escape_text(value[:200]))}"
