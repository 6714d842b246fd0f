"""Reads labels from a CSV file of `time,label` or of `start,end,label`."""

from datetime import UTC, tzinfo
from typing import NamedTuple, TextIO

import numpy as np

from protoblend.runtime.csv_records import RecordReader, normalize_name
from protoblend.site.agent.cells import parse_label
from protoblend.site.agent.columns import ColumnOptions, Header, is_time_name, split_name
from protoblend.site.agent.times import (
    TimeParser,
    convert_to_wall_clock,
    find_misplaced_times,
    format_time,
)
from protoblend.site.agent.truncation import TruncationDetector
from protoblend.site.labels import LabelPeriods, PeriodError, create_periods

# A label every 10 s for 7 days fits. The agent holds all of them in memory.
MAX_LABEL_COUNT = 65_536
# A room may be empty for a week. A longer period, or a day with one count, has a wrong date.
_MAX_EMPTY_SECONDS, _MAX_OCCUPIED_SECONDS = 7 * 86400, 86400
_START_WORDS, _END_WORDS = {"start", "from", "begin"}, {"end", "to", "until", "stop"}
_SITE_NAMES = {"site", "site id", "siteid", "room", "room id", "location", "zone"}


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
    time_columns = _find_time_columns(header, header_cells)
    parsers = [
        TimeParser(header.names[indices[-1]], options.time_format, time_zone, is_file=True)
        for indices in time_columns
    ]
    sites = {i: "" for i, x in enumerate(header_cells) if " ".join(split_name(x)) in _SITE_NAMES}
    line_numbers, labels, times = list[int](), [], []
    last_index = len(header.names) - 1
    is_label_last = last_index == header.label_index
    detector = TruncationDetector(records.delimiter, is_label=is_label_last, is_file=True)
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
            if is_label_last or any(last_index in indices for indices in time_columns):
                detector.check_record(record)
            labels.append(parse_label(cells[header.label_index], records.delimiter))
            texts = (" ".join(cells[index] for index in indices) for indices in time_columns)
            times.append(list(map(TimeParser.parse_time, parsers, texts)))
            if row_time_zone:
                times[-1] = [convert_to_wall_clock(time, row_time_zone) for time in times[-1]]
            limit_seconds = _MAX_OCCUPIED_SECONDS if labels[-1] else _MAX_EMPTY_SECONDS
            if times[-1][-1] - times[-1][0] > limit_seconds:
                raise ValueError(f"the period is longer than {limit_seconds // 3600} hours")
        except ValueError as error:
            raise ValueError(f"line {line_number}: {error}") from None
        line_numbers.append(line_number)
    if not labels:
        raise ValueError("it has no row under its header")
    starts, *ends = np.transpose(times)
    try:
        for index in np.flatnonzero(find_misplaced_times(starts)).tolist():
            raise PeriodError(index, f"{format_time(starts[index])} is far from the adjacent rows")
        periods = create_periods(
            starts, np.array(labels, np.float64), ends[0] if ends else None, max_hold_seconds
        )
    except PeriodError as error:
        raise ValueError(f"line {line_numbers[error.index]}: {error.reason}") from None
    return LabelFile(
        periods,
        any(parser.has_used_time_zone for parser in parsers),
        any(parser.has_local_time for parser in parsers),
    )


def _find_time_columns(header: Header, cells: list[str]) -> list[list[int]]:
    """Return the columns that make up the time, or those of the start and those of the end."""

    def find_columns(words: set[str]) -> list[int]:
        indices = []
        for index, cell in enumerate(cells):
            others = [word for word in split_name(cell) if word not in words]
            if others != split_name(cell) and is_time_name(" ".join(["time", *others])):
                indices.append(index)
        has_date_column = len(indices) == 1 and "date" in header.names
        return [header.names.index("date"), *indices] if has_date_column else indices

    start_indices, end_indices = find_columns(_START_WORDS), find_columns(_END_WORDS)
    if not (start_indices := start_indices or header.time_indices):
        raise ValueError("the header has neither `time` nor `start` and `end`; pass --time-column")
    return [start_indices, end_indices] if end_indices else [start_indices]
