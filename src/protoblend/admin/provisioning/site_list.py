"""Reads sites and their inventory tags from a CSV file as spreadsheets save it."""

import io
from collections.abc import Iterator
from pathlib import Path

from protoblend.admin.errors import AdminError
from protoblend.csv_input.cells import parse_text
from protoblend.csv_input.columns import ColumnOptions, ColumnPool
from protoblend.csv_input.headers import Header
from protoblend.csv_input.records import Record
from protoblend.csv_input.table import InvalidLine, Table
from protoblend.protocol.admin import Cohort
from protoblend.protocol.errors import ProblemError
from protoblend.protocol.identifiers import validate_identifier
from protoblend.protocol.limits import MAX_TAG_LENGTH
from protoblend.runtime.text import normalize_name

MAX_FILE_SIZE_BYTES = 256 << 20
_SUMMARY_LABELS = {"total", "total:", "totals", "subtotal", "sum"}
_UNKNOWN_COHORT = Cohort()
# The spellings of each column that is read.
_COLUMN_NAMES = [
    list(dict.fromkeys(name.replace("_", separator) for separator in ("_", " ", "-", "", " - ")))
    for name in ("site_id", "room_type", "hardware")
]


class _SiteTable(Table[tuple[int, list[str]]]):
    """A row is its line number, and its cell for each of `_COLUMN_NAMES`."""

    allows_repeated_names = True

    def _is_first_header(self, header: Header) -> bool:
        return True

    def _assign_roles(self, pool: ColumnPool) -> None:
        self._column_indices: list[int | None] = []
        for names in _COLUMN_NAMES:
            indices = [index for index, name in enumerate(self.header.names) if name in names]
            if len(indices) > 1:
                raise ValueError(f"the header has more than one {names[0]} column")
            self._column_indices.append(indices[0] if indices else None)
        self._text_indices = [index for index in self._column_indices if index is not None]

    def _is_comment(self, text: str) -> bool:
        """A site that was left out silently would lack its token."""
        return False

    def _parse_row(self, record: Record) -> tuple[int, list[str]]:
        # A row of only the site id cannot have a value in the wrong column.
        text, delimiter = record.text, self.header.delimiter
        is_short = self._column_indices[0] == 0 and delimiter not in text and '"' not in text
        cells = [text] + len(self.header.names) * [""] if is_short else self._split_row(text)
        if "id" in text.casefold() and any(normalize_name(x) in _COLUMN_NAMES[0] for x in cells):
            raise ValueError("it is a header with other columns than the first one")
        indices = self._column_indices
        return record.line_number, ["" if i is None else cells[i].strip() for i in indices]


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
    tag = parse_text(column_name, tag)
    if len(tag) > MAX_TAG_LENGTH:
        raise ValueError(f"{column_name} has {len(tag)} characters; the limit is {MAX_TAG_LENGTH}")
    if earlier_tag and tag and earlier_tag != tag:
        raise ValueError(
            f"{column_name} is {tag!r}, but {earlier_tag!r} in this site's earlier row"
        )
    return tag or earlier_tag


def _read_rows(path: Path, text: str) -> Iterator[tuple[int, list[str]]]:
    stream = io.StringIO(text, newline=None)
    try:
        table = _SiteTable(stream, ColumnOptions(), _COLUMN_NAMES[0], "Add a header row")
        for row in table.read_lines():
            if isinstance(row, InvalidLine):
                raise ValueError(row.message)
            yield row
    except ValueError as error:
        raise AdminError(f"{path}: {error}") from None
