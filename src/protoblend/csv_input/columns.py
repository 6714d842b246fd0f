"""Gives each column of a header one role, from the options and the documented names."""

from collections.abc import Callable, Sequence
from datetime import tzinfo
from typing import NamedTuple

from protoblend.csv_input.cells import AmbiguousInputError, format_cell, normalize_text
from protoblend.csv_input.headers import Header
from protoblend.csv_input.names import format_names, format_option
from protoblend.runtime.text import normalize_name


class ColumnOptions(NamedTuple):
    """What the user has declared. The case of a name makes no difference."""

    label: str = "label"
    # Default: the column with a documented name, if there is one.
    time: str | None = None
    date: str | None = None
    # A format of `strptime`, "excel" or "seconds".
    time_format: str | None = None
    # Of times without an offset.
    time_zone: tzinfo | None = None
    # For a file of several sites: the column of each row's site, which may also end in `_id`.
    # Such a file may have tags too, in the columns `room_type`, `hardware` and `tag_NAME`.
    site: str | None = None
    # Default: every column without another role.
    features: Sequence[str] | None = None
    # An item that is no column's name is a list of names, with commas between them.
    ignored: Sequence[str] = ()
    # (column, value): only the lines that have all of these values are read.
    filters: Sequence[tuple[str, str]] = ()
    # Shell patterns of whole lines that are neither a header nor a row.
    ignored_lines: Sequence[str] = ()
    # Semicolons as delimiters imply it.
    has_decimal_comma: bool = False

    def collect_reserved_names(self) -> set[str]:
        """Return the normalized names that an option gives another role than that of a feature."""
        names = [self.label, self.time, self.date, *self.ignored, *dict(self.filters)]
        names += [name for item in self.ignored for name in item.split(",")]
        return set(map(normalize_name, filter(None, names)))


class ColumnPool:
    """The columns of a header that have no role yet."""

    def __init__(self, header: Header) -> None:
        self._header = header
        self._indices = {name: index for index, name in enumerate(header.names)}
        self._free_indices = set(self._indices.values())

    def take_column(self, name: str, option: str) -> int:
        if (index := self._indices.get(normalize_name(name))) is None:
            raise ValueError(f"the header lacks the column {name[:40]!r}; check {option}")
        self._free_indices.discard(index)
        return index

    def take_columns(self, has_role: Callable[[str], bool]) -> list[int]:
        indices = [index for index in self.list_free() if has_role(self._header.cells[index])]
        self._free_indices.difference_update(indices)
        return indices

    def list_free(self) -> list[int]:
        return sorted(self._free_indices)

    def select_candidate(self, indices: Sequence[int], role: str, option: str) -> int | None:
        """Return the only one of `indices`, or None. Raises `AmbiguousInputError` for several."""
        if len(indices) > 1:
            names = format_names([self._header.names[index] for index in indices])
            raise AmbiguousInputError(f"each of {names} may be the {role}; pass one as {option}")
        return indices[0] if indices else None


class SourceError(AmbiguousInputError):
    """A column may tell several rooms or devices apart."""


class SourceChecker:
    """Finds a column that tells several rooms or devices apart. Empty cells tell nothing."""

    def __init__(self) -> None:
        # By group and column: the first and the previous value, and whether one has returned.
        self._values: dict[tuple[str | None, str], tuple[str, str, bool]] = {}

    def check_cell(self, name: str, text: str, may_be_key: bool, group: str | None = None) -> None:
        """Raises `SourceError` if the column has had another value within `group`.

        With `may_be_key`, values that never repeat identify the rows, and are accepted.
        """
        if not (value := normalize_text(text)):
            return
        first, previous, has_repeated = self._values.get((group, name), ("", "", False))
        has_repeated |= value in (first, previous)
        first = first or value
        self._values[group, name] = first, value, has_repeated
        other_value = first if value != first else previous or first
        if value != other_value and (has_repeated or not may_be_key):
            raise SourceError(
                f"{format_cell(name, value)}, but {other_value[:40]!r} in an earlier row. If this "
                "column tells sites apart, select the rows of this one, as with "
                f"{format_option('--where', f'{name}={first}')}; otherwise pass "
                f"{format_option('--ignore-column', name)}"
            )

    def forget_column(self, name: str) -> None:
        self._values = {key: value for key, value in self._values.items() if key[1] != name}
