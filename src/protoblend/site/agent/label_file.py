"""Reads labels from a CSV file of `time,label` or of `start,end,label`."""

import itertools
import logging
import re
from datetime import UTC, timedelta, tzinfo
from typing import NamedTuple, TextIO

import msgspec
import numpy as np

from protoblend.runtime.csv_records import RecordReader, normalize_name, split_cells
from protoblend.site.agent.cells import parse_label
from protoblend.site.agent.columns import (
    ColumnOptions,
    Header,
    is_date_name,
    is_time_name,
    select_time_columns,
    split_name,
)
from protoblend.site.agent.repeated_hours import convert_to_wall_clock, resolve_repeated_times
from protoblend.site.agent.times import (
    RANGE_REASON,
    TimeParser,
    find_misplaced_times,
    find_partial_times,
    format_time,
)
from protoblend.site.agent.truncation import TruncationDetector
from protoblend.site.labels import NO_LABEL, LabelPeriods, PeriodError, create_periods

# A label every 10 s for 7 days fits. The agent holds all of them in memory.
MAX_LABEL_COUNT = 65_536
# A room may be empty for a week. A longer period, or a day with one count, has a wrong date.
_MAX_EMPTY_SECONDS, _MAX_OCCUPIED_SECONDS = 7 * 86400, 86400
_START_WORDS, _END_WORDS = {"start", "from", "begin"}, {"end", "to", "until", "stop"}
# Beside a time column, these may name a bus's stops. Their first values tell.
_STOP_NAMES, _STOP_ROW_COUNT = {"stop", "from", "to", "from stop", "to stop"}, 100
_TIME_VALUE = re.compile(r"\b\d\d?:\d\d\b|^[12]\d{9}|\d[-/.]\w+[-/.]\d|^\d+[.,]\d\d")
_SITE_NAMES = {"site", "site id", "siteid", "room", "room id", "location", "zone"}

_logger = logging.getLogger("protoblend.site")


class LabelFile(NamedTuple):
    labels: LabelPeriods
    # Whether a time has no offset, so that the time zone decided it.
    has_used_time_zone: bool
    has_local_time: bool


def read_label_file(
    stream: TextIO,
    options: ColumnOptions,
    max_hold_seconds: float,
    time_zone: tzinfo = UTC,
    row_time_zone: tzinfo | None = None,
) -> LabelFile:
    """Raises `ValueError` for any invalid row: without it, the previous label would hold on.

    `row_time_zone` is the true zone of a sensor's times, which the agent has recorded as UTC.
    """
    records = RecordReader(stream, isolates_rows=True)
    header_cells = records.find_header([normalize_name(options.label)], "pass --label-column")
    header = Header(header_cells, options)
    time_columns = _find_time_columns(header, header_cells, options, records)
    parsers = [
        TimeParser(
            header.names[indices[-1]],
            options.time_format,
            time_zone,
            is_file=True,
            is_explicit=bool(options.time),
            date_name=header.names[indices[0]],
            refuses_ranges=False,
            shares_date=indices != header.time_indices,
        )
        for indices in time_columns
    ]
    first_rows = (split_cells(record.text, records.delimiter) for record in records.peek_records())
    parsers[0].inspect_rows(first_rows, time_columns[0])
    sites = {i: "" for i, x in enumerate(header_cells) if " ".join(split_name(x)) in _SITE_NAMES}
    line_numbers, labels, times, fold_seconds = list[int](), [], [], []
    is_date = list[bool]()
    # The rows whose label is a spreadsheet's error value, such as `#N/A`.
    error_indices = list[int]()
    # For each offset, the first line that has it, and that line's time.
    offset_lines: dict[timedelta | None, tuple[int, str]] = {}
    last_index = len(header.names) - 1
    detector = TruncationDetector(records.delimiter, "time", is_file=True)
    for record in records:
        line_number, text, _ = record
        if header.is_comment(text, records.delimiter):
            continue
        if len(line_numbers) == MAX_LABEL_COUNT:
            raise ValueError(f"it has more than {MAX_LABEL_COUNT:,} rows; split it")
        try:
            cells = [cell.strip() for cell in records.split_row(text)]
            if list(map(normalize_name, cells)) == header.names:
                continue
            for index, site in sites.items():
                sites[index] = site or cells[index]
                if cells[index] not in ("", sites[index]):
                    raise ValueError(
                        f"{header.names[index]} is {cells[index][:40]!r}, but {site[:40]!r} in "
                        "earlier rows; keep only the rows of this site"
                    )
            if any(last_index in indices for indices in time_columns):
                detector.check_record(record)
            labels.append(parse_label(cells[header.label_index], records.delimiter))
            if cells[header.label_index].startswith("#"):
                error_indices.append(len(line_numbers))
            times.append(
                [p.parse_cells(cells, i) for p, i in zip(parsers, time_columns, strict=True)]
            )
            fold_seconds.append([parser.fold_seconds for parser in parsers])
        except ValueError as error:
            raise ValueError(f"line {line_number}: {error}") from None
        line_numbers.append(line_number)
        is_date.append(len(parsers) == 1 and parsers[0].is_date)
        time_text = " ".join(cells[index] for index in time_columns[0])
        offset_lines.setdefault(parsers[0].ranges.last_offset, (line_number, time_text))
    for offset, (line_number, time_text) in offset_lines.items():
        if len(parsers) == 1 and offset not in parsers[0].ranges.confirmed_offsets:
            raise ValueError(f"line {line_number}: {time_text[:40]!r} {RANGE_REASON}")
    if not labels:
        raise ValueError("it has no row under its header")
    if len(parsers) == 1 and parsers[0].has_only_dates:
        name = header.names[time_columns[0][-1]]
        raise ValueError(
            f"line {line_numbers[0]}: {name[:40]} has no time of day; pass --time-column"
        )
    try:
        starts, *ends = resolve_repeated_times(np.array(times), np.array(fold_seconds)).T
        for index, seconds in enumerate(ends[0] - starts if ends else ()):
            limit_seconds = _MAX_OCCUPIED_SECONDS if labels[index] else _MAX_EMPTY_SECONDS
            if seconds > limit_seconds:
                raise PeriodError(index, f"the period is longer than {limit_seconds // 3600} hours")
        for index in np.flatnonzero(find_misplaced_times(starts)).tolist():
            raise PeriodError(index, f"{format_time(starts[index])} is far from the adjacent rows")
        is_partial = find_partial_times(starts, np.array(is_date), max_hold_seconds)
        for index in np.flatnonzero(is_partial).tolist():
            raise PeriodError(index, "its time lacks the date or the time of day of the other rows")
        periods = create_periods(
            starts, np.array(labels, np.float64), ends[0] if ends else None, max_hold_seconds
        )
    except PeriodError as error:
        raise ValueError(f"line {line_numbers[error.index]}: {error.reason}") from None
    if error_indices:
        _logger.warning(
            "line %d: label is a spreadsheet's error value; such lines (%d) give no label",
            line_numbers[error_indices[0]],
            len(error_indices),
        )
        is_unknown = np.isin([start for start, _ in periods.periods], starts[error_indices])
        indices = np.flatnonzero(is_unknown & np.equal(periods.labels, NO_LABEL)).tolist()
        periods = msgspec.structs.replace(periods, unknown_indices=indices)
    if row_time_zone:
        wall_clock_periods = convert_to_wall_clock(periods.periods, row_time_zone)
        periods = msgspec.structs.replace(periods, periods=wall_clock_periods)
    return LabelFile(
        periods,
        any(parser.has_used_time_zone for parser in parsers),
        any(parser.has_local_time for parser in parsers),
    )


def _find_time_columns(
    header: Header, cells: list[str], options: ColumnOptions, records: RecordReader
) -> list[list[int]]:
    """Return the columns that make up the time, or those of the start and those of the end."""
    time_indices = header.time_indices
    date_indices = [index for index in time_indices if is_date_name(cells[index])]
    has_time_column = time_indices != date_indices

    def is_stop_column(index: int) -> bool:
        if not has_time_column or " ".join(split_name(cells[index])) not in _STOP_NAMES:
            return False
        first_records = itertools.islice(records.peek_records(), _STOP_ROW_COUNT)
        rows = (split_cells(record.text, records.delimiter) for record in first_records)
        return not any(_TIME_VALUE.search(row[index].strip()) for row in rows if index < len(row))

    def find_columns(words: set[str]) -> list[int]:
        indices = []
        for index, cell in enumerate(cells):
            others = [word for word in split_name(cell) if word not in words]
            if others != split_name(cell) and is_time_name(" ".join(["time", *others])):
                indices.append(index)
        return list(itertools.filterfalse(is_stop_column, indices))

    start_indices, end_indices = find_columns(_START_WORDS), find_columns(_END_WORDS)
    if options.time and time_indices[-1] not in start_indices:
        # Another start and its end describe something else, such as a trip.
        if time_indices[-1] in end_indices:
            dates = [i for i in end_indices if is_date_name(cells[i]) and i not in time_indices]
            return [[*dates, *time_indices[:-1]][:1] + time_indices[-1:]]
        end_indices = [] if start_indices else end_indices
        start_indices = time_indices
    elif start_indices:
        if (
            has_time_column
            and not end_indices
            and not options.time
            and not all(is_date_name(cells[index]) for index in start_indices)
        ):
            names = header.names[start_indices[-1]][:40], header.time_names[-1][:40]
            raise ValueError(f"{names[0]!r} or {names[1]!r} may be the time; pass --time-column")
        indices = time_indices[-1:] if options.time else []
        indices += start_indices + (date_indices if end_indices or options.time else time_indices)
        start_indices = select_time_columns(cells, indices)
    elif not (start_indices := time_indices):
        raise ValueError("the header has neither `time` nor `start` and `end`; pass --time-column")
    if not end_indices:
        return [start_indices]
    return [start_indices, select_time_columns(cells, end_indices + start_indices[:-1])]
