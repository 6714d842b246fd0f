"""Finds the headers in a sensor's output.

A sensor that is killed within a line continues that line with its header when it restarts. So a
header is aligned with the end of its line, and the rows under it give its number of columns.
"""

import itertools
import logging
import re
from collections.abc import Collection, Sequence
from typing import NamedTuple

from protoblend.runtime.csv_records import DELIMITERS, RecordReader, normalize_name, split_cells
from protoblend.site.agent.cells import has_comment_marker, is_missing, is_number
from protoblend.site.agent.columns import ColumnOptions, Header

# After this many lines of numbers, or lines of any kind on a pipe, the input has no header.
_MAX_ROWS_BEFORE_HEADER, _MAX_LINES_BEFORE_HEADER = 20, 1000
_MAX_LOOKAHEAD_RECORD_COUNT = 16
# A name or a value in any text format, such as JSON or columns that spaces separate.
_TOKEN = re.compile(r"""[^\s,;|:="'()\[\]{}]+""")
_NAME = re.compile(r"[^\W\d][\w .-]*")
_VALUE_PREFIX = re.compile(r"\s*[-+]?\d[-+\d.:]*")

_logger = logging.getLogger("protoblend.site")


class HeaderLine(NamedTuple):
    cells: list[str]
    delimiter: str
    # Whether the start of another line precedes `cells`.
    is_torn: bool


def find_first_header(records: RecordReader, options: ColumnOptions, *, is_file: bool) -> Header:
    """Skip to the first header, and set it in `records`. Raises `ValueError` if there is none."""
    # NumPy's `savetxt` writes the header as a comment. A comment counts only if rows follow.
    header_cells: list[str] | None = None
    first_text, row_count, other_format_count = None, 0, 0
    max_other_format_count = _MAX_LINES_BEFORE_HEADER if is_file else _MAX_ROWS_BEFORE_HEADER
    for line_count, record in enumerate(records, 1):
        text, is_comment = record.text.lstrip("# "), has_comment_marker(record.text)
        cells = split_cells(text, max(DELIMITERS, key=text.count))
        number_count = sum(map(is_number, cells)) if len(cells) > 1 else 0
        if len(cells) > 1 and (
            names := records.match_header(text, [normalize_name(options.label)])
        ):
            header_cells = names
            if not is_comment:
                break
        elif header_cells and number_count and not is_comment:
            records.unread_records([record])
            break
        elif number_count > len(cells) / 2 and not is_comment:
            _logger.warning("skipped line %d, which precedes the header", record.line_number)
            row_count += 1
        elif not is_comment and _is_other_format_row(text, options.label):
            if other_format_count < _MAX_ROWS_BEFORE_HEADER:
                _logger.warning("skipped line %d, which is no CSV header", record.line_number)
            other_format_count += 1
        else:
            other_format_count = 0
            first_text = text if len(cells) > 1 and not row_count else first_text
            if line_count == _MAX_ROWS_BEFORE_HEADER and not is_file:
                _logger.warning("waiting for a header that names the column %r", options.label)
        if (
            row_count == _MAX_ROWS_BEFORE_HEADER
            or other_format_count == max_other_format_count
            or (line_count == _MAX_LINES_BEFORE_HEADER and not is_file)
        ):
            break
    if header_cells:
        if _VALUE_PREFIX.fullmatch(header_cells[0]) and header_cells[0].strip() not in ("0", "1"):
            offset = _find_offset(records, header_cells, records.delimiter, 0)
            if offset > 0:
                first_cell, *other_cells = header_cells[offset:]
                header_cells = [first_cell.lstrip("-+.:0123456789# "), *other_cells]
        records.set_header(header_cells)
        return Header(header_cells, options)
    found = f"; the last line of names was {first_text.strip()[:80]!r}" if first_text else ""
    raise records.create_header_error(
        f"the input has no header that names the column {options.label!r} and the features, "
        f"separated by commas, semicolons, tabs or `|`{found}. If the label column has another "
        "name, pass --label-column"
    )


def match_later_header(
    records: RecordReader, text: str, names: Sequence[str], used_names: Collection[str]
) -> HeaderLine | None:
    """Return the header that the record `text` ends with, if it has one of `used_names`.

    `names` are those of the current header. If they differ, this waits for the next row.
    """
    for delimiter in sorted(DELIMITERS, key=text.count, reverse=True):
        cells = split_cells(text, delimiter)
        if not set(map(normalize_name, cells)).isdisjoint(used_names):
            break
    else:
        return None
    line_names = list(map(normalize_name, cells))
    if line_names == names:
        return HeaderLine(cells, delimiter, is_torn=False)
    has_values = any(map(_VALUE_PREFIX.match, set(line_names).difference(names)))
    expected_offset = max(len(cells) - len(names), 0) if has_values else 0
    if (offset := _find_offset(records, cells, delimiter, expected_offset)) < 0:
        return None
    cells, first_name = cells[offset:], line_names[offset].rstrip('"')
    missing_names = set(names).difference(line_names[offset:], [""])
    name = max(filter(first_name.endswith, missing_names), key=len, default=None)
    # `uptime` is another column than `time`, unlike `18time`.
    if name and (offset or not _NAME.fullmatch(first_name.removesuffix(name))):
        return HeaderLine([name, *cells[1:]], delimiter, is_torn=True)
    return HeaderLine(cells, delimiter, is_torn=offset > 0)


def _find_offset(
    records: RecordReader, cells: Sequence[str], delimiter: str, expected_offset: int
) -> int:
    """Return how many more `cells` there are than the next rows have.

    One row confirms `expected_offset`. Another offset takes two, because one may be garbled.
    """
    named_count = max(index for index, cell in enumerate(cells) if cell.strip()) + 1
    offsets = list[int]()
    for record in itertools.islice(records.peek_records(), _MAX_LOOKAHEAD_RECORD_COUNT):
        row = split_cells(record.text, delimiter)
        if not has_comment_marker(record.text) and any(map(is_number, row)):
            offset = 0 if len(row) == named_count else len(cells) - len(row)
            if offset == expected_offset or offset in offsets:
                return offset
            offsets.append(offset)
    return offsets[0] if len(offsets) == 1 else expected_offset


def _is_other_format_row(text: str, label_name: str) -> bool:
    """Whether `text` is a JSON object with a label, or has only values, unlike `gain 3: 1.03`."""
    tokens = _TOKEN.findall(text)
    if text.startswith("{"):
        return any(
            name == label_name and (is_number(value) or is_missing(value))
            for name, value in itertools.pairwise(tokens)
        )
    has_name = any(_NAME.match(token) and not is_missing(token) for token in tokens)
    return any(map(is_number, tokens)) and not has_name
