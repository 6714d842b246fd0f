"""Reads site identifiers from a CSV file as spreadsheets save it."""

import csv
import io
import re
from collections.abc import Iterator
from pathlib import Path

from protoblend.admin.errors import AdminError
from protoblend.protocol.errors import ProblemError
from protoblend.protocol.identifiers import validate_identifier

MAX_FILE_SIZE_BYTES = 256 << 20
# Titles and notes may precede the header.
_MAX_HEADER_LINE = 50
_DELIMITERS = ",;\t|"
_SUMMARY_LABELS = {"total", "total:", "totals", "subtotal", "sum"}
_COLUMN_NAME = re.compile(r"\s*site[\s_-]*id\s*", re.IGNORECASE)


def read_site_ids(path: Path) -> list[str]:
    """Return the distinct values of the `site_id` column in file order. Raises `AdminError`."""
    with path.open("rb") as file:
        content = file.read(MAX_FILE_SIZE_BYTES + 1)
    if len(content) > MAX_FILE_SIZE_BYTES:
        raise AdminError(f"{path} is larger than the limit of {MAX_FILE_SIZE_BYTES >> 20} MiB")
    # Identifiers are ASCII, so the encoding of the other columns does not matter.
    text = content.decode("utf-8-sig", errors="replace")
    site_ids: dict[str, None] = {}
    for line_number, site_id in _read_column(path, text):
        try:
            validate_identifier("site_id", site_id)
        except ProblemError as error:
            raise AdminError(f"{path}, line {line_number}: {error.detail}") from None
        if site_id.lower() in _SUMMARY_LABELS:
            raise AdminError(
                f"{path}, line {line_number}: {site_id!r} looks like a summary row; delete it or, "
                "if it is a site, pass it as an argument"
            )
        site_ids[site_id] = None
    if not site_ids:
        raise AdminError(f"{path} has no site under its site_id header")
    return list(site_ids)


def _read_column(path: Path, text: str) -> Iterator[tuple[int, str]]:
    header_line, delimiter, column_index = _find_header(path, text)
    lines = io.StringIO(text, newline="")
    for _ in range(header_line):
        next(lines)
    # Without `strict`, an unclosed quote would swallow the remaining rows.
    reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True, strict=True)
    try:
        for row in reader:
            value = row[column_index].strip() if column_index < len(row) else ""
            if any(cell.strip() for cell in row) and not _COLUMN_NAME.fullmatch(value):
                yield header_line + reader.line_num, value
    except csv.Error as error:
        raise AdminError(f"{path}, line {header_line + reader.line_num}: {error}") from None


def _find_header(path: Path, text: str) -> tuple[int, str, int]:
    """Return the header's line number, the delimiter and the index of the site_id column."""
    lines = io.StringIO(text, newline="")
    for line_number in range(1, _MAX_HEADER_LINE + 1):
        line = lines.readline()[: csv.field_size_limit()]
        for delimiter in _DELIMITERS:
            cells = next(csv.reader([line], delimiter=delimiter, skipinitialspace=True))
            indexes = [index for index, cell in enumerate(cells) if _COLUMN_NAME.fullmatch(cell)]
            if len(indexes) > 1:
                raise AdminError(f"{path}, line {line_number}: more than one site_id column")
            if indexes:
                return line_number, delimiter, indexes[0]
    raise AdminError(
        f"{path} has no site_id column in its first {_MAX_HEADER_LINE} lines; expected a header "
        "row in a file saved as CSV UTF-8"
    )
