"""Reads the lines of a label file: their times, and their counts or passages."""

import math
import re
from collections.abc import Sequence
from datetime import time as ClockTime
from typing import Literal, NamedTuple, TextIO

from protoblend.csv_input import names
from protoblend.csv_input.cells import (
    AmbiguousInputError,
    format_cell,
    is_missing,
    normalize_text,
    parse_number,
)
from protoblend.csv_input.columns import ColumnOptions, ColumnPool, SourceChecker
from protoblend.csv_input.records import Record
from protoblend.csv_input.table import Table
from protoblend.csv_input.times import Time, TimeParser
from protoblend.csv_input.truncation import TruncationDetector

_START_WORDS = names.create_word_set("start starting from begin")
_END_WORDS = names.create_word_set("end ending until to stop")
_INTERVAL_WORDS = names.create_word_set("interval period")
# Beside a time column, these may name a bus's stops.
_STOP_WORDS = names.create_word_set("stop from to")
_ENTRY_WORDS = names.create_word_set("in ins entry entries enter entered boardings ons ingress")
_EXIT_WORDS = names.create_word_set("out outs exit exits exited leave alightings offs egress")
_PASSAGE_WORDS = _ENTRY_WORDS | _EXIT_WORDS | {"footfall", "passages"}
_AMOUNT_WORDS = names.create_word_set("count amount people persons passengers pax visitors guests")
_DURATION_WORDS = names.create_word_set("duration length interval minutes seconds")
_TIME_VALUE = re.compile(r"\d\d?:\d\d(?!:\w\w:)|1\d{9}(\d{3})*(\.\d*)?$|\d+[-/.]\w+[-/.]\d+[ T]")
_HALF_DAY = re.compile(r"(?<![a-z])[ap]\.?m\.?$", re.IGNORECASE)
# An hour of 1 to 12, in a cell that is not in ISO 8601's own form.
_HALF_DAY_HOUR = re.compile(r"(?:^|\s)(0?[1-9]|1[0-2]):\d\d(?::\d\d)?$")
_PASSAGE_ADVICE = "for entries and exits, pass --in-column and --out-column"


class LabelOptions(NamedTuple):
    """What the user has declared about a label file, beyond `ColumnOptions`."""

    end_column: str | None = None
    # What a single time column marks. Default: what its name says, or else an event.
    time_marks: Literal["event", "start", "end"] | None = None
    # Each is NAME for a column of numbers, or NAME=VALUE for the lines of that direction.
    in_columns: Sequence[str] = ()
    out_columns: Sequence[str] = ()
    # With NAME=VALUE: the number of people of each line. Default: 1.
    amount_column: str | None = None
    # Whether the numbers of entries and exits are running totals. None if undeclared.
    is_cumulative: bool | None = None
    # The people in the room before the first line, or at the first running totals. Default: 0, if
    # those totals are equal.
    initial_count: int | None = None
    # The time of day at which the room is empty.
    daily_reset: ClockTime | None = None


class LabelLine(NamedTuple):
    line_number: int
    # One time, or a start and an end.
    times: list[Time]
    # The occupancy, or the entries and the exits. NaN if absent or no number.
    counts: list[float]
    # Describes a cell of `counts` that is neither a number nor absent, or is empty.
    count_error: str
    # The cells that are no times, counts, identifiers or remarks, such as a door's name.
    other_cells: tuple[str, ...] = ()
    # The hour of the first time, if it may be that of a 12-hour clock without AM or PM.
    half_day_hour: int | None = None
    # For each option of the form `COLUMN=VALUE`, whether the line has that value.
    directions: tuple[bool, ...] = ()


class LabelTable(Table[LabelLine]):
    """A column without a role must keep one value, which is neither a time nor a direction."""

    def __init__(self, stream: TextIO, options: ColumnOptions, label_options: LabelOptions) -> None:
        self._label_options, self._sources = label_options, SourceChecker()
        # (column, value) of the entries and of the exits. The value is empty for numbers.
        self._passages = [
            (name, normalize_text(value).casefold())
            for column in (*label_options.in_columns, *label_options.out_columns)
            for name, _, value in [column.partition("=")]
        ]
        self._entry_count = len(label_options.in_columns)
        is_paired = bool(label_options.in_columns) == bool(label_options.out_columns)
        if not is_paired or len({bool(value) for _, value in self._passages}) > 1:
            raise ValueError("pass both --in-column and --out-column, as NAME or as NAME=VALUE")
        if label_options.is_cumulative and len(self._passages) > 2:
            raise ValueError("--cumulative needs one counter; export the doors' interval totals")
        self._has_directions = any(value for _, value in self._passages)
        # By the cells, except remarks, of an interval with passages or an event with an identifier.
        self._line_numbers: dict[str, int] = {}
        # Up to two distinct values of the columns that may identify a line.
        self._event_keys: set[tuple[str, ...]] = set()
        advice = f"For a column with the room's occupancy, pass --label-column; {_PASSAGE_ADVICE}"
        key_name = self._passages[0][0] if self._passages else options.label
        super().__init__(
            stream, options, [key_name], "Check --in-column" if self._passages else advice
        )

    @property
    def has_single_passages(self) -> bool:
        """Whether each line is one person."""
        return self._has_directions and not self._count_indices

    @property
    def other_names(self) -> list[str]:
        """The names of the columns of `LabelLine.other_cells`."""
        return [cell for i, cell in enumerate(self.header.cells) if i not in self._line_indices]

    def _assign_roles(self, pool: ColumnPool) -> None:
        self._take_count_columns(pool)
        self._take_time_columns(pool)
        pool.take_columns(names.is_remark_name)
        self._remark_indices = {
            index for index, cell in enumerate(self.header.cells) if names.is_remark_name(cell)
        }
        if not self._passages:
            pool.take_columns(_is_passage_name)
        self._other_columns = [
            (index, names.is_identifier_name(cell) and not names.is_source_name(cell))
            for index in pool.list_free()
            for cell in [self.header.cells[index]]
        ]
        for index, may_be_key in self._other_columns:
            name = self.header.names[index]
            if len(self._time_columns) == 1 and _DURATION_WORDS.intersection(
                names.split_name(name)
            ):
                raise AmbiguousInputError(
                    f"{name[:40]!r} may say how long a label holds. If so, add the column `end`; "
                    f"otherwise pass {names.format_option('--ignore-column', name)}"
                )
            if may_be_key:
                self._sources.forget_column(self.header.names[index])
        time_indices = [index for indices in self._time_columns for index in indices]
        self._value_indices = sorted({*self._count_indices, *time_indices})
        # The columns that cannot name a door, because each line may have another value.
        self._line_indices = {*self._value_indices, *(i for i, key in self._other_columns if key)}
        self._line_indices |= self._remark_indices
        self._text_indices = self._direction_indices
        is_time_last = len(self.header.names) - 1 in time_indices
        self._truncation_detector = TruncationDetector(is_file=True) if is_time_last else None

    def _take_count_columns(self, pool: ColumnPool) -> None:
        cells = self.header.cells
        indices = [
            pool.take_column(name, "--in-column" if index < self._entry_count else "--out-column")
            for index, (name, _) in enumerate(self._passages)
        ]
        if len({*zip(indices, (value for _, value in self._passages), strict=True)}) < len(indices):
            raise ValueError("--in-column and --out-column name the same passages twice")
        self._count_indices, self._direction_indices = indices, []
        if self._has_directions:
            self._direction_indices = indices
            name = self._label_options.amount_column
            self._count_indices = [pool.take_column(name, "--amount-column")] if name else []
        elif not indices:
            self._count_indices = [index := pool.take_column(self.options.label, "--label-column")]
            if _counts_passages(cells[index], cells):
                raise AmbiguousInputError(
                    f"{cells[index][:40]!r} counts passages, not occupancy; {_PASSAGE_ADVICE}"
                )

    def _take_time_columns(self, pool: ColumnPool) -> None:
        """Set `_time_columns`: for the time or the start and the end, its column and its date's."""
        options, label_options, cells = self.options, self._label_options, self.header.cells
        chosen = [
            [pool.take_column(name, option)] if name else []
            for name, option in [
                (options.time, "--time-column"),
                (label_options.end_column, "--end-column"),
                (options.date, "--date-column"),
            ]
        ]
        times, ends, dates = chosen
        is_end = bool(times) and not ends and _is_bound_name(cells[times[0]], _END_WORDS)
        is_start = bool(times) and _is_bound_name(cells[times[0]], _START_WORDS)
        has_time = any(names.is_time_name(cell) and not names.is_date_name(cell) for cell in cells)
        has_stops = (has_time or bool(times)) and not (is_start or is_end)

        def take_bounds(words: frozenset[str], is_date: bool) -> list[int]:
            return pool.take_columns(
                lambda cell: (
                    _is_bound_name(cell, words)
                    and (
                        "date" in names.split_name(cell)
                        and names.is_date_name(_remove_words(cell, words))
                    )
                    == is_date
                    and not (has_stops and _STOP_WORDS.issuperset(names.split_name(cell)))
                )
            )

        starts, start_dates = take_bounds(_START_WORDS, False), take_bounds(_START_WORDS, True)
        other_ends, end_dates = take_bounds(_END_WORDS, False), take_bounds(_END_WORDS, True)
        other_dates = pool.take_columns(names.is_date_name)
        other_times = pool.take_columns(names.is_time_name)
        if is_end:
            times, ends = starts, times
        elif times and not is_start and (starts or start_dates):
            # Another start and its end describe something else, such as a trip.
            other_ends, end_dates = [], []
        start = pool.select_candidate(times or starts + other_times, "time", "--time-column")
        end = pool.select_candidate(ends or other_ends, "end", "--end-column")
        start_dates = dates or start_dates or other_dates
        start_date = pool.select_candidate(start_dates, "date", "--date-column")
        end_date = pool.select_candidate(end_dates, "end's date", "--end-column")
        self.shares_date = end is not None and end_date is None and start_date is not None
        if (
            start is None
            and end is not None
            and not (start_dates and _is_bound_name(cells[start_dates[0]], _START_WORDS))
        ):
            bounds = [[end, start_date if end_date is None else end_date]]
        else:
            bounds = [[start, start_date], [end, start_date if self.shares_date else end_date]]
        self._time_columns = [[i for i in pair if i is not None] for pair in bounds]
        self._time_columns = list(filter(None, self._time_columns))
        if not self._time_columns:
            raise ValueError(
                "the header has neither `time` nor `start` and `end`; pass --time-column"
            )
        self.time_name = cells[self._time_columns[0][0]]
        self.has_date_column = len(self._time_columns[0]) > 1
        self.time_marks = self._find_time_marks()
        self._time_parsers = [
            TimeParser(
                self.header.names[indices[0]],
                options.time_format,
                options.time_zone,
                date_name="".join(self.header.names[index] for index in indices[1:]),
                is_explicit=bool(options.time),
            )
            for indices in self._time_columns
        ]

    def _find_time_marks(self) -> str | None:
        marks, words = self._label_options.time_marks, set(names.split_name(self.time_name))
        if len(self._time_columns) > 1 or marks:
            return None if len(self._time_columns) > 1 else marks
        if self._label_options.end_column or words & _END_WORDS - _STOP_WORDS:
            return "end"
        if words & _END_WORDS and _is_bound_name(self.time_name, _END_WORDS):
            raise AmbiguousInputError(
                f"{self.time_name[:40]!r} may be a moment or the end of an interval; pass "
                "--time-marks event or --time-marks end"
            )
        return "start" if words & _START_WORDS else None

    def _parse_row(self, record: Record) -> LabelLine:
        cells = self._split_row(record.text)
        times = [
            parser.parse_time(*[cells[index] for index in indices])
            for parser, indices in zip(self._time_parsers, self._time_columns, strict=True)
        ]
        clocks = [cells[indices[0]].strip() for indices in self._time_columns]
        hours = [_HALF_DAY_HOUR.search(clock) for clock in clocks]
        if any(hours) and any(map(_HALF_DAY.search, clocks)):
            raise AmbiguousInputError("only one of its times has AM or PM; add it to the other")
        for index, _ in self._other_columns if any(hours) else ():
            if _HALF_DAY.fullmatch(text := cells[index].strip()):
                raise AmbiguousInputError(
                    f"{format_cell(self.header.names[index], text)}; put it after the time, in "
                    "that cell, or pass --ignore-column if it is not part of the time"
                )
        if self._truncation_detector:
            self._truncation_detector.check_record(record, self.header.delimiter)
        for index, may_be_key in self._other_columns:
            self._check_other_cell(self.header.names[index], cells[index].strip(), may_be_key)
        counts, flags, error = [], [], ""
        for index in self._count_indices:
            counts.append(count := parse_number(text := cells[index], self.has_decimal_comma))
            if not math.isfinite(count) and (text.lstrip().startswith("#") or not is_missing(text)):
                error = format_cell(self.header.names[index], text)
        if self._has_directions:
            texts = [normalize_text(cells[index]).casefold() for index in self._direction_indices]
            flags = [text == value for text, (_, value) in zip(texts, self._passages, strict=True)]
            counts = [flag * (counts[0] if counts else 1.0) for flag in flags]
            if not any(flags):
                error = format_cell(self._passages[0][0], texts[0])
        elif self._passages and self.time_marks == "event" and any(n > 0 for n in counts):
            # An event leaves the other direction's cell empty.
            is_empty = (not cells[index].strip() for index in self._count_indices)
            counts = [0.0 if flag else count for flag, count in zip(is_empty, counts, strict=True)]
        if self._passages:
            # A negative number must not cancel that of another door.
            counts = [count if count >= 0 else math.nan for count in counts]
            counts = [sum(counts[: self._entry_count]), sum(counts[self._entry_count :])]
        # Overlapping exports repeat intervals, but a repeated hour may have equal lines too.
        is_interval = len(times) > 1 or self.time_marks in ("start", "end")
        # Two people may pass in one second, but not with one event's identifier.
        if len(self._event_keys) < 2:
            self._event_keys.add(
                tuple(cells[index] for index, is_key in self._other_columns if is_key)
            )
        is_unique = is_interval or len(self._event_keys) > 1
        if self._passages and is_unique and any(counts) and not times[0].fold_seconds:
            key = "\0".join(cell for i, cell in enumerate(cells) if i not in self._remark_indices)
            line_number = self._line_numbers.setdefault(key, record.line_number)
            if line_number != record.line_number:
                raise AmbiguousInputError(
                    f"it repeats line {line_number}. Delete it, or if it is another door's, add a "
                    "column that names the door"
                )
        others = (cell for index, cell in enumerate(cells) if index not in self._line_indices)
        hour = int(hours[0][1]) if hours[0] else None
        other_cells = tuple(others) if self._passages else ()
        return LabelLine(record.line_number, times, counts, error, other_cells, hour, tuple(flags))

    def _apply_filters(self, cells: list[str]) -> None:
        """A spreadsheet exports a merged cell's value in its first row only."""
        for index, value in self._filters:
            if value and not cells[index].strip():
                name = self.header.names[index][:40]
                raise ValueError(f"{name!r} is empty, but --where needs its value in each line")
        super()._apply_filters(cells)

    def _is_other_door(self, name: str) -> bool:
        """Whether `name` has a word of passages, or one of the columns that count them."""
        words = {word for other, _ in self._passages for word in names.split_name(other)}
        has_numbers = bool(self._passages) and not self._has_directions
        return has_numbers and not (words | _PASSAGE_WORDS).isdisjoint(names.split_name(name))

    def _check_other_cell(self, name: str, text: str, may_be_key: bool) -> None:
        if not may_be_key and _TIME_VALUE.match(text):
            option = names.format_option
            raise AmbiguousInputError(
                f"{format_cell(name, text)}, which is another time. If a label starts or ends "
                f"then, pass {option('--time-column', name)} or {option('--end-column', name)}; "
                f"otherwise pass {option('--ignore-column', name)}"
            )
        if not self._passages and text.casefold() in _PASSAGE_WORDS:
            raise AmbiguousInputError(
                f"{format_cell(name, text)}, so the lines may be passages and have no occupancy. "
                f"If so, pass {names.format_option('--in-column', name + '=in')} "
                f"{names.format_option('--out-column', name + '=out')} with this file's words; "
                f"otherwise pass {names.format_option('--ignore-column', name)}"
            )
        if self.has_single_passages and name in _AMOUNT_WORDS and parse_number(text) != 1:
            raise AmbiguousInputError(
                f"{format_cell(name, text)}. If that many people passed, pass --amount-column "
                f"{name}; if it is the room's count, pass --ignore-column {name}"
            )
        try:
            self._sources.check_cell(name, text, may_be_key)
        except AmbiguousInputError as error:
            if self._is_other_door(name):
                raise AmbiguousInputError(
                    f"{name[:40]!r} may count another door, and all doors of one room must count. "
                    "Repeat --in-column and --out-column for each door, and exclude only other "
                    "columns, with `--ignore-column`"
                ) from None
            advice = "All doors of one room must count"
            if not self._passages:
                advice = f"If it is a direction, the file has no occupancy; {_PASSAGE_ADVICE}"
            elif self.has_single_passages and text.isdecimal():
                option_text = names.format_option("--amount-column", name)
                advice = f"If that many people passed, pass {option_text}"
            raise AmbiguousInputError(f"{error}. {advice}") from None


def _remove_words(name: str, words: frozenset[str]) -> str:
    return " ".join(word for word in names.split_name(name) if word not in words | _INTERVAL_WORDS)


def _is_bound_name(name: str, words: frozenset[str]) -> bool:
    """Whether `name` is one of `words`, by itself or in the name of a time or a date."""
    has_word = not words.isdisjoint(names.split_name(name))
    return has_word and names.is_time_name(f"time {_remove_words(name, words)}")


def _is_passage_name(name: str) -> bool:
    words = set(names.split_name(name))
    return bool(words & _PASSAGE_WORDS) and words <= _PASSAGE_WORDS | _AMOUNT_WORDS | {"total"}


def _counts_passages(name: str, header_cells: list[str]) -> bool:
    """By itself, `people_in` may be the occupancy. Beside `people_out`, it is not."""
    words = names.split_name(name)
    stems = [
        _remove_words(cell, _PASSAGE_WORDS)
        for cell in header_cells
        if _PASSAGE_WORDS.intersection(names.split_name(cell))
    ]
    is_paired = (
        _PASSAGE_WORDS.intersection(words) and stems.count(_remove_words(name, _PASSAGE_WORDS)) > 1
    )
    return bool(is_paired) or (_is_passage_name(name) and words[1:] != ["in"])
