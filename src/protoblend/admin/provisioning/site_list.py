"""Reads sites and their settings from a CSV file as spreadsheets save it, and selects some."""

import collections
import difflib
import functools
import hashlib
import io
import itertools
import math
import re
from collections.abc import Iterator
from pathlib import Path

import msgspec

from protoblend.admin.errors import AdminError
from protoblend.csv_input.cells import is_missing, parse_text
from protoblend.csv_input.columns import ColumnOptions, ColumnPool
from protoblend.csv_input.headers import Header
from protoblend.csv_input.records import Record
from protoblend.csv_input.table import InvalidLine, Table
from protoblend.protocol.errors import ProblemError
from protoblend.protocol.identifiers import validate_identifier
from protoblend.protocol.limits import MAX_TAG_LENGTH
from protoblend.protocol.site_settings import SettingsChange
from protoblend.runtime.text import normalize_name

MAX_FILE_SIZE_BYTES = 256 << 20
_SUMMARY_LABELS = {"total", "total:", "totals", "subtotal", "sum"}
# An error value of a spreadsheet in any language, such as `#REF!` or `#NV`, or a dump's `\N`.
_ERROR_VALUE = re.compile(r"#¡?[^\W\d]\w*(/\w+[!?]?|[!?])|#NV|#NB|Err:\d+|\\N")
_NO_CHANGE = SettingsChange()
_SETTING_NAMES = "room_type", "hardware", "mode", "capacity"
# The spellings of each column that is read.
_COLUMN_NAMES = [
    list(dict.fromkeys(name.replace("_", separator) for separator in ("_", " ", "-", "", " - ")))
    for name in ("site_id", *_SETTING_NAMES)
]


class _SiteTable(Table[tuple[int, list[str]]]):
    """A row is its line number, and its cell for each of `_COLUMN_NAMES`."""

    allows_repeated_names = True

    def select_columns(self, ignored_columns: list[str]) -> None:
        """Raises `ValueError` for a column that is neither read nor ignored."""
        parts = (part for text in ignored_columns for part in (text, *text.split(",")))
        # `sites enroll` prints a token column.
        ignored_names = {"token", *map(normalize_name, parts)}
        for index, name in enumerate(self.header.names):
            if name in ignored_names and index in self._column_indices[1:]:
                self._column_indices[self._column_indices.index(index)] = None
            elif name not in ignored_names and index not in self._column_indices:
                cell = self.header.cells[index]
                raise ValueError(
                    f"column {cell!r} is unknown; expected site_id, {', '.join(_SETTING_NAMES)}. "
                    f"Rename it, or pass --ignore-column {cell!r}"
                )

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


def collect_sites(
    site_ids: list[str] | None, path: Path | None, ignored_columns: list[str] | None = None
) -> dict[str, SettingsChange]:
    """Return the sites of a command's arguments and of its file. See `read_sites`."""
    sites = dict.fromkeys(site_ids or [], _NO_CHANGE)
    sites |= read_sites(path, ignored_columns) if path else {}
    if not sites:
        raise AdminError("no site was given; pass SITE_ID arguments or --file SITES.csv")
    return sites


def select_share(site_ids: list[str], percent: float) -> list[str]:
    """Return `percent` of the sites, rounded up. A hash ranks them, so larger shares nest."""
    if percent >= 100:
        return site_ids
    ranked = sorted(site_ids, key=compute_rank)
    return sorted(ranked[: math.ceil(round(len(ranked) * percent / 100, 6))])


def compute_rank(site_id: str) -> bytes:
    return hashlib.sha256(site_id.encode()).digest()


def find_unknown_room_types(
    names: list[str], known_names: list[str], max_count: int
) -> list[tuple[str, str]]:
    """Return each of `names` that no other site has, with the nearest one that a site has.

    `names` has an entry for each site of a change. A new name counts as known to the rarer names
    of the same change, so a fleet's first file is checked too.
    """
    counts = collections.Counter(map(normalize_name, names))
    spellings = {normalize_name(name): name for name in (*dict.fromkeys(names), *known_names)}
    known = set(map(normalize_name, known_names))
    results = []
    for name in itertools.islice(
        (x for x in sorted(counts, key=counts.__getitem__) if x not in known), max_count
    ):
        others = sorted(known | {other for other in counts if counts[other] > counts[name]})
        # A new type of several sites is likely intended, unless it resembles a known one.
        cutoff = 0 if counts[name] == 1 or len(counts) == 1 else 0.75
        matches = difflib.get_close_matches(name, others, 1, cutoff)
        results += [(spellings[name], spellings[match]) for match in matches]
    return results


def read_sites(path: Path, ignored_columns: list[str] | None = None) -> dict[str, SettingsChange]:
    """Return the distinct sites in file order. Raises `AdminError`.

    With `ignored_columns`, each site has the settings of its rows, and any other column is refused.
    """
    with path.open("rb") as file:
        content = file.read(MAX_FILE_SIZE_BYTES + 1)
    if len(content) > MAX_FILE_SIZE_BYTES:
        raise AdminError(f"{path} is larger than the limit of {MAX_FILE_SIZE_BYTES >> 20} MiB")
    # The encoding of the columns that are not read does not matter.
    text = content.decode("utf-8-sig", errors="replace")
    sites: dict[str, SettingsChange] = {}
    merge_row = functools.cache(_merge_row)
    for line_number, (site_id, *cells) in _read_rows(path, text, ignored_columns):
        try:
            _validate_site_id(site_id)
            earlier = sites.get(site_id, _NO_CHANGE)
            sites[site_id] = earlier if ignored_columns is None else merge_row(earlier, *cells)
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


def _merge_row(earlier: SettingsChange, *cells: str) -> SettingsChange:
    """Raises `ValueError`."""
    room_type, hardware, mode, capacity = (
        _merge_tags(name, str(getattr(earlier, name) or ""), cell)
        for name, cell in zip(_SETTING_NAMES, cells, strict=True)
    )
    fields = {"mode": mode.lower() or None, "capacity": capacity or None}
    try:
        change = msgspec.convert(fields, SettingsChange, strict=False)
    except msgspec.ValidationError:
        raise ValueError(
            f"mode is {mode!r} and capacity is {capacity!r}; expected sharing or shadow, and an "
            "integer of 1 or more, or empty cells"
        ) from None
    return msgspec.structs.replace(change, room_type=room_type, hardware=hardware)


def _merge_tags(column_name: str, earlier_tag: str, tag: str) -> str:
    """Return the tag of a site that may have an earlier row. Raises `ValueError`."""
    tag = "" if is_missing(tag) else parse_text(column_name, tag)
    if _ERROR_VALUE.fullmatch(tag):
        raise ValueError(f"{column_name} is the error value {tag!r}; correct or empty the cell")
    if len(tag) > MAX_TAG_LENGTH:
        raise ValueError(f"{column_name} has {len(tag)} characters; the limit is {MAX_TAG_LENGTH}")
    if earlier_tag and tag and earlier_tag != tag:
        raise ValueError(
            f"{column_name} is {tag!r}, but {earlier_tag!r} in this site's earlier row"
        )
    return tag or earlier_tag


def _read_rows(
    path: Path, text: str, ignored_columns: list[str] | None
) -> Iterator[tuple[int, list[str]]]:
    stream = io.StringIO(text, newline=None)
    try:
        table = _SiteTable(stream, ColumnOptions(), _COLUMN_NAMES[0], "Add a header row")
        if ignored_columns is not None:
            table.select_columns(ignored_columns)
        for row in table.read_lines():
            if isinstance(row, InvalidLine):
                raise ValueError(row.message)
            yield row
    except ValueError as error:
        raise AdminError(f"{path}: {error}") from None
