"""Decides what each column of a CSV header holds: the label, the time, a feature or nothing."""

import collections
import re
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.uploads import HARDWARE_TAG, ROOM_TYPE_TAG
from protoblend.runtime.csv_records import normalize_name, split_cells
from protoblend.site.agent.cells import has_comment_marker, is_missing, is_number

# Noise is strictly increasing over this many rows with a probability of 1 / 32!.
COUNTER_ROW_COUNT = 32
# This many cells decide a column's type. One row may just be garbled.
DECIDING_CELL_COUNT = 3


def _create_word_set(words: str) -> frozenset[str]:
    return frozenset(words.split())


_TIME_WORDS = _create_word_set(
    "time timestamp ts date datetime epoch unixtime utc millis micros created recorded captured"
)
_TIME_QUALIFIERS = _create_word_set(
    "at unix stamp local real iso s sec secs seconds ms us ns nanos "
    "sample capture event device host gmt"
)
_IDENTIFIER_SUFFIXES = _create_word_set("id uid uuid mac seq seqno sequence serial counter uptime")
# A name of only these words identifies a row or a device. `doppler_index` is a feature.
_IDENTIFIER_WORDS = _IDENTIFIER_SUFFIXES | _create_word_set(
    "row line record sample frame packet pkt device dev site sensor node room index idx no nr num "
    "number name address addr deviceid siteid sensorid rowid bssid ssid note notes comment "
    "comments remark remarks description memo"
)
# What pandas calls an index that it wrote without a name.
_PANDAS_INDEX = re.compile(r"unnamed: \d+(\.\d+)?|level_0")


class ColumnOptions(NamedTuple):
    """Column names that the user gave. Case makes no difference."""

    label: str = "label"
    # Default: a column with a usual name, if there is one.
    time: str | None = None
    time_format: str | None = None
    # For a file of several sites: the column of each row's site, which may also end in `_id`.
    # Such a file may have tags too, in the columns `room_type`, `hardware` and `tag_NAME`.
    site: str | None = None
    # Default: every other numeric column that is no identifier.
    features: Sequence[str] | None = None
    ignored: Sequence[str] = ()


class Header:
    """The indices of a header's columns. Raises `ValueError` if it lacks one of `options`."""

    def __init__(self, cells: Sequence[str], options: ColumnOptions) -> None:
        self.names = [normalize_name(cell) for cell in cells]
        counts = collections.Counter(filter(None, self.names))
        if repeated := [name for name, count in counts.items() if count > 1]:
            raise ValueError(f"the header repeats {format_names(repeated)}; name each column once")
        self._indices = {name: index for index, name in enumerate(self.names) if name}
        # A spreadsheet may add empty columns after these.
        self.named_column_count = max(self._indices.values(), default=-1) + 1
        (self.label_index,) = self.get_indices([options.label])
        self.site_index, self.tag_indices = None, {}
        if options.site:
            site = normalize_name(options.site)
            names = (site, f"{site}_id", f"{site} id", f"{site}id")
            self.site_index = next((self._indices[n] for n in names if n in self._indices), None)
            if self.site_index is None:
                raise ValueError(f"the header lacks the column {site!r}; pass --site-column")
            names_by_index = {i: re.sub("[ -]", "_", name) for name, i in self._indices.items()}
            self.tag_indices = {
                name.removeprefix("tag_"): index
                for index, name in names_by_index.items()
                if name in (ROOM_TYPE_TAG, HARDWARE_TAG) or name.startswith("tag_")
            }
        reserved_names = [*(options.features or ()), *options.ignored]
        reserved = {self.label_index, self.site_index, *self.get_indices(reserved_names)}
        reserved.update(self.tag_indices.values())
        others = [index for index in self._indices.values() if index not in reserved]
        time_indices = [index for index in others if is_time_name(cells[index])]
        # `date` has priority over a column such as `date created`.
        time_indices.sort(key=lambda index: self.names[index] != "date")
        # Two indices are a date and a time, which may lack the date.
        self.time_indices = select_time_columns(cells, time_indices)
        if options.time:
            (index,) = self.get_indices([options.time])
            date_indices = [i for i in time_indices if is_date_name(cells[i]) and i != index]
            self.time_indices = [*date_indices[:1], index]
        # The other columns that hold a time or an uptime.
        self.other_time_indices = [
            index
            for index in others
            if index not in self.time_indices
            and (index in time_indices or "uptime" in split_name(cells[index]))
        ]
        # The columns that are features if they hold numbers.
        self.candidate_indices = [
            index
            for index in others
            if index not in (*time_indices, *self.time_indices)
            and not is_identifier_name(cells[index])
        ]

    @property
    def time_names(self) -> list[str]:
        return [self.names[index] for index in self.time_indices]

    def get_indices(self, names: Sequence[str]) -> list[int]:
        keys = [normalize_name(name) for name in names]
        if missing := [key for key in keys if key not in self._indices]:
            raise ValueError(f"the header lacks the column {format_names(missing)}")
        return [self._indices[key] for key in keys]

    def is_comment(self, text: str, delimiter: str, feature_indices: Sequence[int] = ()) -> bool:
        """If the first column holds names, one such as `#4 bus` starts a row."""
        if not has_comment_marker(text):
            return False
        if 0 in (self.label_index, *self.time_indices):
            return True
        first_cell, *cells = split_cells(text, delimiter)
        is_name = 0 in (self.site_index, *self.tag_indices.values())
        is_value = 0 in feature_indices and is_number(first_cell[1:])
        return is_value or (text[1:2] == " " and not is_name) or not any(map(is_number, cells))


class ColumnTypes:
    """Decides from the first rows which of the columns `indices` hold numbers.

    Empty cells decide nothing, because a rolling feature is empty until its window has filled.
    After them, only consecutive numbers make a feature, so that a remark such as `5` does not.
    On a pipe, one number in the first rows is enough, because the first count waits for it.
    """

    def __init__(self, indices: Sequence[int], *, is_file: bool, has_numbers: bool = False) -> None:
        """With `has_numbers`, the columns are features, and removing one takes more text."""
        self._is_file = is_file
        self._min_text_count = COUNTER_ROW_COUNT if has_numbers else DECIDING_CELL_COUNT
        self._number_counts = collections.Counter[int]()
        self.undecided_indices = self._indices = list(indices)
        self._row_count = 0
        self._text_counts = collections.Counter[int]()
        self._consecutive_number_counts = collections.Counter[int]()

    def add_row(self, cells: Sequence[str]) -> None:
        # A line without any number, such as one of units, is not a row.
        if not any(map(is_number, cells)):
            return
        self._row_count += 1
        number_counts = self._consecutive_number_counts
        for index in self.undecided_indices:
            number_counts[index] = number_counts[index] + 1 if is_number(cells[index]) else 0
            self._text_counts[index] += not (number_counts[index] or is_missing(cells[index]))
            self._number_counts[index] += bool(number_counts[index])
        is_early = self._row_count <= DECIDING_CELL_COUNT and not self._is_file
        min_number_count = 1 if is_early else DECIDING_CELL_COUNT
        self.undecided_indices = [
            index
            for index in self.undecided_indices
            if number_counts[index] < min_number_count
            and self._text_counts[index] < self._min_text_count
        ]

    def list_numeric_indices(self) -> list[int]:
        """Without any row, every column may hold numbers."""
        numeric = set(+self._consecutive_number_counts).difference(self.undecided_indices)
        # A short file ends before it decides.
        if self._row_count < COUNTER_ROW_COUNT:
            numeric |= {
                i
                for i in self.undecided_indices
                if self._number_counts[i] * DECIDING_CELL_COUNT >= self._row_count
            }
        return [index for index in self._indices if index in numeric]


def split_name(name: str) -> list[str]:
    """Return the lowercase words and numbers of a name such as `deviceId` or `Time (ms)`."""
    return re.findall(r"[^\W\d_]+|\d+", re.sub(r"(?<=[a-z])(?=[A-Z])", " ", name).casefold())


def is_time_name(name: str) -> bool:
    words = set(split_name(name))
    return bool(words & _TIME_WORDS) and words <= _TIME_WORDS | _TIME_QUALIFIERS


def is_date_name(name: str) -> bool:
    words = set(split_name(name))
    return "date" in words and words.isdisjoint(["time", "timestamp"])


def select_time_columns(names: Sequence[str], indices: Sequence[int]) -> list[int]:
    """Return the first of `indices` that names a date, and the one that best names a time."""
    date_indices = [index for index in indices if is_date_name(names[index])]
    time_indices = sorted(
        (index for index in indices if index not in date_indices),
        key=lambda index: normalize_name(names[index]) != "time",
    )
    return date_indices[:1] + time_indices[:1]


def is_identifier_name(name: str) -> bool:
    """Whether a column of this name holds a row number, a device identifier or a remark."""
    words = split_name(name)
    return (
        set(words) <= _IDENTIFIER_WORDS
        or words[-1] in _IDENTIFIER_SUFFIXES
        or _PANDAS_INDEX.fullmatch(normalize_name(name)) is not None
    )


def find_counter_columns(rows: NDArray[np.float64]) -> NDArray[np.bool_]:
    """Mark the columns that count rows or time in the first `COUNTER_ROW_COUNT` rows of a site.

    Such a column always increases, and holds integers, has a constant step or is a Unix time.
    """
    rows = rows[:COUNTER_ROW_COUNT]
    if len(rows) < COUNTER_ROW_COUNT:
        return np.zeros(rows.shape[1], bool)
    steps = np.diff(rows, axis=0)
    is_regular = steps.max(axis=0) < 1.2 * steps.min(axis=0)
    is_exact = (rows % 1 == 0).all(axis=0) | (rows > 1e9).all(axis=0)
    is_counter = (steps > 0).all(axis=0) & (is_regular | is_exact)
    # Without another feature, this is a test signal.
    return np.asarray(is_counter & ~is_counter.all())


def format_names(names: Sequence[str]) -> str:
    """Return the first few names, for a message."""
    rest = f" and {len(names) - 5} more" if len(names) > 5 else ""
    return ", ".join(repr(name[:40]) for name in names[:5]) + rest
