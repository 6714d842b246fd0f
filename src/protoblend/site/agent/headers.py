"""Finds the headers in a sensor's output.

A sensor that is killed within a line continues that line with its header when it restarts. So a
header is aligned with the end of its line, and the rows under it give its number of columns and
confirm its delimiter.
"""

import itertools
import logging
import re
from collections.abc import Sequence
from typing import NamedTuple

from protoblend.runtime.csv_records import DELIMITERS, RecordReader, normalize_name, split_cells
from protoblend.site.agent.cells import has_comment_marker, is_missing, is_number
from protoblend.site.agent.columns import ColumnOptions, Header, is_time_name

# After this many lines of numbers, or lines of any kind on a pipe, the input has no header.
_MAX_ROWS_BEFORE_HEADER, _MAX_LINES_BEFORE_HEADER = 20, 1000
_MAX_LOOKAHEAD_RECORD_COUNT = 16
# A name or a value in any text format, such as JSON or columns that spaces separate.
_TOKEN = re.compile(r"""[^\s,;|:="'()\[\]{}]+""")
_NAME = re.compile(r"[^\W\d][\w .-]*")
_VALUE_PREFIX = re.compile(r"\s*[-+]?\d[-+\d.:]*")
# A decimal number, a date or a time. An integer may be a feature's name.
_NON_INTEGER_VALUE = re.compile(r"[-+]?\d+[-.:/]\d[-+\d.:/ etz]*")

_logger = logging.getLogger("protoblend.site")


class HeaderLine(NamedTuple):
    cells: list[str]
    delimiter: str
    # Whether the start of another line precedes `cells`.
    is_torn: bool


def find_first_header(
    records: RecordReader, options: ColumnOptions, *, is_file: bool
) -> tuple[Header, bool]:
    """Skip to the first header, and set it in `records`. Raises `ValueError` if there is none.

    Returns the header, and whether it is a comment.
    """
    # NumPy's `savetxt` writes the header as a comment. A comment counts only if rows follow.
    header_cells: list[str] | None = None
    is_comment_header = False
    first_text, row_count, other_format_count = None, 0, 0
    max_other_format_count = _MAX_LINES_BEFORE_HEADER if is_file else _MAX_ROWS_BEFORE_HEADER
    for line_count, record in enumerate(records, 1):
        text, is_comment = record.text.lstrip("# "), has_comment_marker(record.text)
        cells = split_cells(text, max(DELIMITERS, key=text.count))
        number_count = sum(map(is_number, cells)) if len(cells) > 1 else 0
        if len(cells) > 1 and (
            names := records.match_header(text, [normalize_name(options.label)])
        ):
            header_cells, is_comment_header = names, is_comment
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
            if offset and offset > 0:
                first_cell, *other_cells = header_cells[offset:]
                header_cells = [first_cell.lstrip("-+.:0123456789# "), *other_cells]
        records.set_header(header_cells)
        return Header(header_cells, options), is_comment_header
    found = f"; the last line of names was {first_text.strip()[:80]!r}" if first_text else ""
    raise records.create_header_error(
        f"the input has no header that names the column {options.label!r} and the features, "
        f"separated by commas, semicolons, tabs or `|`{found}. If the label column has another "
        "name, pass --label-column"
    )


def match_later_header(
    records: RecordReader, text: str, header: Header, features: Sequence[str], *, is_comment: bool
) -> HeaderLine | None:
    """Return the header that the record `text` ends with, if it resembles the current `header`.

    If their names differ, this waits for the next row.
    """
    names = header.names
    if not (delimiter := _find_header_delimiter(text, header)):
        return None
    cells = split_cells(text, delimiter)
    line_names = list(map(normalize_name, cells))
    if line_names == names and delimiter == records.delimiter:
        return HeaderLine(cells, delimiter, is_torn=False)
    has_values = any(map(_VALUE_PREFIX.match, set(line_names).difference(names)))
    expected_offset = max(len(cells) - len(names), 0) if has_values else 0
    # A setting such as `channel,6` is too short for the label and the features.
    min_width = len(features) + 1 if set(features).issubset(line_names) else 0
    offset = _find_offset(
        records, cells, delimiter, expected_offset, header, min_width, is_comment=is_comment
    )
    if offset is None or offset < 0 or _has_only_label_suffix(line_names, offset, header):
        return None
    # A commented header starts after its own marker, whatever precedes that.
    has_marker = "# " in cells[offset] and "#" not in "".join(names)
    if has_marker:
        cells[offset] = cells[offset].rpartition("# ")[2]
        line_names[offset] = normalize_name(cells[offset])
    if not offset and _is_row_with_invalid_label(line_names, header):
        return None
    line = HeaderLine(cells[offset:], delimiter, is_torn=offset > 0 or has_marker)
    first_name = line_names[offset].rstrip('"')
    missing_names = set(names).difference(line_names[offset:], [""])
    name = max(filter(first_name.endswith, missing_names), key=len, default=None)
    # `10` is no torn `0` if it is the line's only column of that name.
    if name and (first_name not in names or first_name in line_names[offset + 1 :]):
        prefix = first_name.removesuffix(name)
        # A comment such as `columns: a, b` or `The columns are a, b` may list them in any order.
        if is_comment and (": " in prefix or prefix.endswith(" ")) and not is_time_name(first_name):
            return None
        # `uptime` is another column than `time`, unlike `18time`.
        if offset or not _NAME.fullmatch(prefix):
            line = HeaderLine([name, *line.cells[1:]], delimiter, is_torn=True)
            missing_names.remove(name)
    # In `time, label, a, in this order`, the surplus cells are at the end.
    has_suffix = (
        offset < len(names) - 1
        and line_names[: len(names) - 1] == names[:-1]
        and names[0] in missing_names
    )
    is_partial_list = is_comment and missing_names and not has_marker
    return None if offset and (has_suffix or is_partial_list) else line


def has_other_features(
    line: HeaderLine, header: Header, feature_indices: Sequence[int], *, is_comment: bool
) -> bool:
    """Whether `line` is a header whose rows cannot be read by the indices of `header`.

    False for a note or an invalid row in which some cells equal column names.
    """
    names = list(map(normalize_name, line.cells))
    label_name = header.names[header.label_index]
    # A torn word may precede the label's name.
    if label_name not in names and names[0].endswith(label_name) and " " not in names[0]:
        names[0] = label_name
    new_names, text_names = set(names).difference(header.names), _find_text_names(names, header)
    if is_comment and any(" " in name for name in new_names):
        return False
    if any(map(_is_value, new_names)):
        # Features may have numbers as names, but a row may also have the remark `label`.
        if label_name not in text_names:
            return False
        numeric_indices = [index for index in feature_indices if is_number(header.names[index])]
        has_time = any(_is_value(names[i]) for i in header.time_indices if i < len(names))
        is_remark = names.index(label_name) not in (header.label_index, *numeric_indices)
        if len(text_names) == 1 and (has_time or is_remark):
            return False
    elif label_name not in text_names and not _has_most_names(names, header):
        return False
    if len(names) != len(header.names):
        return True
    # A spreadsheet pads a note. Under a padded header, rows lack these features and are invalid.
    # Only column 0 has values without a name: the index that pandas writes.
    if any(index and not names[index] for index in feature_indices):
        return False
    return any(
        names[index] != header.names[index] and "\N{REPLACEMENT CHARACTER}" not in names[index]
        for index in feature_indices
    )


def _find_header_delimiter(text: str, header: Header) -> str | None:
    """Return the delimiter with which `text` names the label or most columns of `header`."""
    label_name, name_counts = header.names[header.label_index], {}
    for delimiter in sorted(filter(text.count, DELIMITERS), key=text.count, reverse=True):
        names = list(map(normalize_name, split_cells(text, delimiter)))
        has_label = any(name.rstrip('"').endswith(label_name) for name in names)
        if len(names) > 1 and (has_label or _has_most_names(names, header)):
            name_counts[delimiter] = len(set(names).intersection(header.names))
    return max(name_counts, key=name_counts.__getitem__, default=None)


def _is_row_with_invalid_label(names: Sequence[str], header: Header) -> bool:
    """Whether `names` are a row's values after a first cell such as `3 people` or `no_people`.

    False for `12people`, which is a torn value and the label's name.
    """
    prefix = names[0].removesuffix(header.names[header.label_index])
    has_names = _find_text_names(names, header) or _has_most_names(names, header)
    is_row = len(names) <= len(header.names) and any(map(_is_value, names))
    return is_row and not (has_names or _VALUE_PREFIX.fullmatch(prefix))


def _has_only_label_suffix(names: Sequence[str], offset: int, header: Header) -> bool:
    """Whether `names` resemble `header` only as `lobby,NA,NA` resembles `y,a,b`.

    The cells after `offset` must then include one that no header has.
    """
    if _find_text_names(names, header) or _has_most_names(names, header):
        return False
    new_names = [name for name in names[offset + 1 :] if name and name not in header.names]
    if len(set(new_names)) < len(new_names) or any(map(is_missing, new_names)):
        return True
    # Features may be named by their frequencies, such as `2412.5`.
    has_value_names = any(map(_NON_INTEGER_VALUE.fullmatch, header.names))
    return not has_value_names and any(map(_NON_INTEGER_VALUE.fullmatch, new_names))


def _is_value(text: str) -> bool:
    return is_number(text) or _VALUE_PREFIX.fullmatch(text) is not None


def _find_text_names(names: Sequence[str], header: Header) -> set[str]:
    """Return the `names` that `header` has, except numbers, which any row may contain."""
    return {name for name in set(names).intersection(header.names) if name and not is_number(name)}


def _has_most_names(names: Sequence[str], header: Header) -> bool:
    """Whether `names` include more than half of those of `header`.

    A row may contain numeric names, so those alone must be complete, beside a label of text.
    """
    header_names, last_names = set(header.names) - {""}, names[-len(header.names) :]
    if _find_text_names(names, header):
        return 2 * len(header_names.intersection(names)) > len(header_names)
    if len(last_names) < len(header.names) or len(header_names.difference(last_names)) > 1:
        return False
    label_cell = last_names[header.label_index]
    return not (_is_value(label_cell) or is_missing(label_cell))


def _find_offset(
    records: RecordReader,
    cells: Sequence[str],
    delimiter: str,
    expected_offset: int,
    header: Header | None = None,
    min_width: int = 0,
    *,
    is_comment: bool = False,
    skips_short_rows: bool = True,
) -> int | None:
    """Return how many more `cells` there are than in the next rows of at least `min_width` cells.

    One row confirms `expected_offset`. Another offset takes two, because one may be garbled.
    Returns None if the rows keep the delimiter of the current `header` instead of `delimiter`, or
    if no row confirms the other delimiter or column count of a comment.
    """
    named_count = max(index for index, cell in enumerate(cells) if cell.strip()) + 1
    column_counts = (len(header.names), header.named_column_count) if header else ()
    offsets, short_row_count = list[int](), 0
    # Only a row confirms a comment, and a sensor's settings or log lines may precede that row.
    max_record_count = _MAX_LINES_BEFORE_HEADER if is_comment else _MAX_LOOKAHEAD_RECORD_COUNT
    for record in itertools.islice(records.peek_records(), max_record_count):
        row_delimiter = _select_delimiter(record.text, [delimiter, records.delimiter])
        row = split_cells(record.text, row_delimiter)
        fits_header = row_delimiter == records.delimiter and len(row) in column_counts
        # A row such as `#4 bus,1,2` may end a comment's lookahead, but cuts none of its cells.
        may_be_row = is_comment and fits_header and len(cells) <= len(row)
        is_skipped = has_comment_marker(record.text) and not (
            may_be_row and header and not header.is_comment(record.text, delimiter)
        )
        if is_skipped or len(row) < min_width:
            continue
        # With numbers as names, a list of the columns also has numbers.
        is_name_list = header and header.names[header.label_index] in map(normalize_name, row)
        if not any(map(is_number, row)) or (is_name_list and row_delimiter != delimiter):
            continue
        # A torn row adds at most half of `cells`, so `channel,6` is a setting if wider rows follow.
        if skips_short_rows and not fits_header and 2 * len(row) <= named_count:
            if (short_row_count := short_row_count + 1) == _MAX_LOOKAHEAD_RECORD_COUNT:
                break
        elif row_delimiter == delimiter:
            # The current header may return with a trailing delimiter that its rows lack.
            is_unpadded = (
                header
                and header.named_column_count == len(row) < len(header.names)
                and list(map(normalize_name, cells[1 - len(header.names) :])) == header.names[1:]
                and len(cells) >= len(header.names)
            )
            width = named_count if is_unpadded or len(row) == named_count else len(cells)
            offset = width - len(row)
            if offset == expected_offset or offset in offsets or (is_comment and fits_header):
                return offset
            offsets.append(offset)
        elif fits_header:
            return None
    if header and short_row_count and not offsets:
        arguments = records, cells, delimiter, expected_offset, header, min_width
        return _find_offset(*arguments, is_comment=is_comment, skips_short_rows=False)
    if is_comment and not offsets:
        return 0 if delimiter == records.delimiter and len(cells) in column_counts else None
    return offsets[0] if len(offsets) == 1 else expected_offset


def _select_delimiter(text: str, delimiters: Sequence[str]) -> str:
    """Return the one of `delimiters` that splits the row `text` into the most values."""

    def count_values(delimiter: str) -> tuple[int, bool]:
        cells = split_cells(text, delimiter)
        value_count = sum(is_number(cell) or is_missing(cell) for cell in cells)
        # A comma may be a decimal comma, so it loses a tie.
        return value_count if len(cells) > 1 else 0, delimiter != ","

    return max(delimiters, key=count_values)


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
