"""Reads sites and their inventory tags from a CSV file as spreadsheets save it."""

import io
from pathlib import Path

from protoblend.admin.errors import AdminError
from protoblend.protocol.admin import Cohort
from protoblend.protocol.errors import ProblemError
from protoblend.protocol.identifiers import validate_identifier
from protoblend.protocol.limits import MAX_TAG_LENGTH
from protoblend.runtime.csv_records import RecordReader, normalize_name, parse_text

MAX_FILE_SIZE_BYTES = 256 << 20
_SUMMARY_LABELS = {"total", "total:", "totals", "subtotal", "sum"}
_UNKNOWN_COHORT = Cohort()
# The spellings of each column that is read.
_COLUMN_NAMES = [
    list(dict.fromkeys(name.replace("_", separator) for separator in ("_", " ", "-", "", " - ")))
    for name in ("site_id", "room_type", "hardware")
]


def read_sites(path: Path, *, keeps_tags: bool = True) -> dict[str, Cohort]:
    """Return the distinct sites in file order, each with its tags. Raises `AdminError`."""
    with path.open("rb") as file:
        content = file.read(MAX_FILE_SIZE_BYTES + 1)
    if len(content) > MAX_FILE_SIZE_BYTES:
        raise AdminError(f"{path} is larger than the limit of {MAX_FILE_SIZE_BYTES >> 20} MiB")
    # The encoding of the columns that are not read does not matter.
    text = content.decode("utf-8-sig", errors="replace")
    records = RecordReader(io.StringIO(text, newline=None))
    try:
        column_indices = _find_columns(records.find_header(_COLUMN_NAMES[0]))
    except ValueError as error:
        raise AdminError(f"{path}: {error}") from None
    sites: dict[str, Cohort] = {}
    for record in records:
        try:
            site_id, room_type, hardware = _select_cells(records, record.text, column_indices)
            if normalize_name(site_id) in _COLUMN_NAMES[0]:
                continue
            _validate_site_id(site_id)
            earlier = sites.setdefault(site_id, _UNKNOWN_COHORT)
            if not keeps_tags:
                continue
            sites[site_id] = Cohort(
                _merge_tags("room_type", earlier.room_type, room_type),
                _merge_tags("hardware", earlier.hardware, hardware),
            )
        except (ProblemError, ValueError) as error:
            raise AdminError(f"{path}, line {record.line_number}: {error}") from None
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


def _find_columns(header: list[str]) -> list[int | None]:
    """Return the index of each of `_COLUMN_NAMES`. Raises `ValueError` for a repeated one."""
    column_indices: list[int | None] = []
    for names in _COLUMN_NAMES:
        indices = [index for index, cell in enumerate(header) if normalize_name(cell) in names]
        if len(indices) > 1:
            raise ValueError(f"the header has more than one {names[0]} column")
        column_indices.append(indices[0] if indices else None)
    return column_indices


def _select_cells(records: RecordReader, text: str, column_indices: list[int | None]) -> list[str]:
    # A row of only the site id cannot have a value in the wrong column.
    if column_indices[0] == 0 and records.delimiter not in text and '"' not in text:
        return [text.strip(), "", ""]
    cells = records.split_row(text)
    return ["" if index is None else cells[index].strip() for index in column_indices]
