"""Reads sites and their inventory tags from a CSV file as spreadsheets save it."""

import csv
import io
import re
import unicodedata
from collections.abc import Iterator
from pathlib import Path

from protoblend.admin.errors import AdminError
from protoblend.protocol.admin import Cohort
from protoblend.protocol.errors import ProblemError
from protoblend.protocol.identifiers import validate_identifier
from protoblend.protocol.limits import MAX_TAG_LENGTH

MAX_FILE_SIZE_BYTES = 256 << 20
# Titles and notes may precede the header.
_MAX_HEADER_LINE = 50
_DELIMITERS = ",;\t|"
_SUMMARY_LABELS = {"total", "total:", "totals", "subtotal", "sum"}
_UNKNOWN_COHORT = Cohort()
_WORD_SEPARATOR = r"[\s_-]*"
_COLUMN_NAMES = ("site_id", "room_type", "hardware")
_COLUMN_PATTERNS = [
    re.compile(rf"\s*{name.replace('_', _WORD_SEPARATOR)}\s*", re.IGNORECASE)
    for name in _COLUMN_NAMES
]


def read_sites(path: Path, *, keeps_tags: bool = True) -> dict[str, Cohort]:
    """Return the distinct sites in file order, each with its tags. Raises `AdminError`."""
    with path.open("rb") as file:
        content = file.read(MAX_FILE_SIZE_BYTES + 1)
    if len(content) > MAX_FILE_SIZE_BYTES:
        raise AdminError(f"{path} is larger than the limit of {MAX_FILE_SIZE_BYTES >> 20} MiB")
    # The encoding of the columns that are not read does not matter.
    text = content.decode("utf-8-sig", errors="replace")
    sites: dict[str, Cohort] = {}
    for line_number, (site_id, room_type, hardware) in _read_rows(path, text):
        try:
            _validate_site_id(site_id)
            earlier = sites.setdefault(site_id, _UNKNOWN_COHORT)
            if not keeps_tags:
                continue
            sites[site_id] = Cohort(
                _merge_tags("room_type", earlier.room_type, room_type),
                _merge_tags("hardware", earlier.hardware, hardware),
            )
        except (ProblemError, ValueError) as error:
            raise AdminError(f"{path}, line {line_number}: {error}") from None
    if not sites:
        raise AdminError(f"{path} has no site under its site_id header")
    return sites


def _validate_site_id(site_id: str) -> None:
    validate_identifier("site_id", site_id)
    if site_id.lower() in _SUMMARY_LABELS:
        raise ValueError(
            f"{site_id!r} looks like a summary row; delete it or, if it is a site, pass it as an "
            "argument"
        )


def _merge_tags(column_name: str, earlier_tag: str, tag: str) -> str:
    """Return the tag of a site that may have an earlier row. Raises `ValueError`."""
    tag = unicodedata.normalize("NFC", tag)
    if len(tag) > MAX_TAG_LENGTH:
        raise ValueError(f"{column_name} has {len(tag)} characters; the limit is {MAX_TAG_LENGTH}")
    if "\N{REPLACEMENT CHARACTER}" in tag:
        raise ValueError(f"{column_name} {tag!r} is not UTF-8; save the file as CSV UTF-8")
    if earlier_tag and tag and earlier_tag != tag:
        raise ValueError(
            f"{column_name} is {tag!r}, but {earlier_tag!r} in this site's earlier row"
        )
    return tag or earlier_tag


def _read_rows(path: Path, text: str) -> Iterator[tuple[int, list[str]]]:
    """Yield each row's line number and its values for `_COLUMN_NAMES`."""
    header_line, delimiter, column_indexes = _find_header(path, text)
    lines = io.StringIO(text, newline="")
    for _ in range(header_line):
        next(lines)
    # Without `strict`, an unclosed quote would swallow the remaining rows.
    reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True, strict=True)
    try:
        for row in reader:
            values = [
                row[index].strip() if index is not None and index < len(row) else ""
                for index in column_indexes
            ]
            if any(map(str.strip, row)) and not _COLUMN_PATTERNS[0].fullmatch(values[0]):
                yield header_line + reader.line_num, values
    except csv.Error as error:
        raise AdminError(f"{path}, line {header_line + reader.line_num}: {error}") from None


def _find_header(path: Path, text: str) -> tuple[int, str, list[int | None]]:
    """Return the header's line number, the delimiter and the index of each of `_COLUMN_NAMES`."""
    lines = io.StringIO(text, newline="")
    for line_number in range(1, _MAX_HEADER_LINE + 1):
        line = lines.readline()[: csv.field_size_limit()]
        for delimiter in _DELIMITERS:
            cells = next(csv.reader([line], delimiter=delimiter, skipinitialspace=True))
            matches = [
                [index for index, cell in enumerate(cells) if pattern.fullmatch(cell)]
                for pattern in _COLUMN_PATTERNS
            ]
            if not matches[0]:
                continue
            for name, indexes in zip(_COLUMN_NAMES, matches, strict=True):
                if len(indexes) > 1:
                    raise AdminError(f"{path}, line {line_number}: more than one {name} column")
            return line_number, delimiter, [indexes[0] if indexes else None for indexes in matches]
    raise AdminError(
        f"{path} has no site_id column in its first {_MAX_HEADER_LINE} lines; expected a header "
        "row in a file saved as CSV UTF-8"
    )
