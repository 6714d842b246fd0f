"""Recognizes a header from its own text and the current header. No other line has a say.

A sensor that is killed within a line continues that line with its header when it restarts. Such a
header is torn: the start of a row precedes its first name.
"""

import itertools
import re
from collections.abc import Collection, Iterator, Sequence
from typing import NamedTuple

from protoblend.csv_input.cells import is_missing, parse_number
from protoblend.csv_input.names import is_identifier_name
from protoblend.csv_input.records import DELIMITERS, split_cells
from protoblend.runtime.text import normalize_name

# The start of a number or a time, or the introduction of a comment.
_TORN_PREFIX = re.compile(r"[-+]?(\d[-+\d.,:/ etz]*)?|.*[:#] ")
_MAX_TORN_PREFIX_LENGTH = 40
_MIN_UNIX_SECONDS = 1e9
_ANY_DELIMITER = re.compile(f"[{DELIMITERS}]")
_NUMBER = re.compile(r"[-+]?\d+([.,]\d+)?")
_WORD = re.compile(r"(?!inf$)[^\W\d][\w .()\[\]/%+-]*")


class Header(NamedTuple):
    # As written, without trailing empty cells. An empty one is `unnamed column N`.
    cells: list[str]
    # The same without differences of case and spacing.
    names: list[str]
    delimiter: str
    # Includes trailing empty cells.
    padded_width: int
    # NumPy's `savetxt` writes its header as a comment.
    is_comment: bool


def parse_headers(text: str, known_names: Collection[str]) -> Iterator[Header]:
    """Yield `text` as a header for each delimiter, without a torn row before a known name."""
    is_comment = text.startswith("#") and text[1:2] not in DELIMITERS
    text = (text.lstrip("# ") if is_comment else text).replace("\0", "")
    for delimiter in sorted(filter(text.count, DELIMITERS), key=text.count, reverse=True) or ",":
        cells = _remove_torn_row(split_cells(text, delimiter), known_names)
        padded_width = len(cells)
        while cells and not normalize_name(cells[-1]):
            cells.pop()
        cells = [cell.strip() or f"unnamed column {n}" for n, cell in enumerate(cells, 1)]
        yield Header(cells, list(map(normalize_name, cells)), delimiter, padded_width, is_comment)


def match_header(text: str, current: Header, used_names: Collection[str]) -> Header | None:
    """Return the header that `text` is or ends with, if it has the columns of `current`.

    Only unused columns may be absent, and only identifiers may be new.
    """
    for header in parse_headers(text, current.names):
        names, width = header.names, len(current.names)
        if names == current.names and header.is_comment and not current.is_comment:
            return current
        new_names = set(names).difference(current.names)
        if (
            header.is_comment == current.is_comment
            and len(set(names)) == len(names)
            and set(used_names) <= set(names)
            and all(map(_is_new_identifier, new_names))
        ):
            return header
        # The row was torn after a delimiter, unless all of the cells before are new names.
        is_torn = not all(name in new_names and _is_word(name) for name in names[:-width])
        if names[-width:] == current.names and header.delimiter == current.delimiter and is_torn:
            return current._replace(padded_width=width + header.padded_width - len(names))
    return None


def may_be_header(text: str, current: Header, value_indices: Sequence[int]) -> bool:
    """Whether `text`, which is no valid row, may name other columns than `current`.

    `value_indices` are the columns in which a row has a number or a time. A torn row may precede
    the first name, and leave a quote open.
    """
    width, text = len(current.names), text.replace('"', "")
    cells = [normalize_name(cell) for cell in _ANY_DELIMITER.split(text)]
    known_names = set(filter(_is_word, current.names))
    endings = tuple(known_names.intersection(current.names[index] for index in value_indices))
    words = (cell for cell in cells if not (is_missing(cell) or _NUMBER.fullmatch(cell)))
    known_count = sum(word in known_names or word.endswith(endings) for word in words)
    if known_count and (len(cells) >= width or known_count > max(1, len(known_names) / 2)):
        return True
    # Under any other header, rows are invalid unless they have this delimiter and width.
    cells = [normalize_name(cell.rpartition("#")[2]) for cell in text.split(current.delimiter)]
    if len(cells) < width:
        return False
    while len(cells) > width and not cells[-1]:
        cells.pop()
    first_cell = cells[-width].rpartition(": ")[2]
    first_name = first_cell.lstrip("-+.,:0123456789 ")
    # Of a torn cell, only a word at its end is evidence.
    cells[-width] = (
        first_name if _is_word(first_name) else first_cell * bool(_NUMBER.fullmatch(first_cell))
    )
    cells = [cell for index in value_indices if (cell := cells[index - width])]
    numbers = sorted(parse_number(cell, True) for cell in cells if _NUMBER.fullmatch(cell))
    word_count = sum(map(_is_word, cells))
    if not word_count or not word_count + len(numbers) == len(set(cells)) == len(cells):
        return False
    # A line with a Unix time is a garbled row. So is one word among numbers, unless it is a comment
    # or the numbers may be names.
    has_numeric_names = any(map(_NUMBER.fullmatch, current.names))
    if numbers and numbers[-1] >= _MIN_UNIX_SECONDS and not has_numeric_names:
        return False
    steps = {round(later - earlier, 6) for earlier, later in itertools.pairwise(numbers)}
    has_even_steps = len(numbers) > 2 and len(steps) == 1
    return word_count > 1 or "#" in text or has_numeric_names or has_even_steps


def names_columns(text: str, current: Header, label_index: int) -> bool:
    """Whether cells of `text` end with the label's name, or are most of the names of `current`."""
    cells = set(map(normalize_name, _ANY_DELIMITER.split(text.replace('"', ""))))
    has_label = any(cell.endswith(current.names[label_index]) for cell in cells)
    return has_label or len(cells.intersection(current.names)) > len(current.names) / 2


def is_log_line(text: str, current: Header) -> bool:
    """Whether `text` is prose, or has words before the cells that could be a header's."""
    text = text.lstrip("# ").rstrip(f"{current.delimiter}\r\n")
    cells = [cell.strip() for cell in text.split(current.delimiter)]
    is_prose = ": " in text or (f"{current.delimiter} " in text and any(" " in x for x in cells))
    return is_prose or any(map(_is_word, cells[: -len(current.names)]))


def _is_word(name: str) -> bool:
    return bool(_WORD.fullmatch(name)) and not is_missing(name) and "unnamed column" not in name


def _is_new_identifier(name: str) -> bool:
    """Unlike `the columns are seq`."""
    return _is_word(name) and name.count(" ") < 2 and is_identifier_name(name)


def _remove_torn_row(cells: list[str], known_names: Collection[str]) -> list[str]:
    """Return `cells` from the one that is a value followed by a name that is otherwise absent."""
    names = [normalize_name(cell.replace('"', "")) for cell in cells]
    known_names = set(known_names)
    absent_names = {name for name in known_names.difference(names) if not name[:1].isdecimal()}
    for index, name in enumerate(names):
        if name in known_names or _NUMBER.fullmatch(name):
            continue
        for length in range(min(len(name), _MAX_TORN_PREFIX_LENGTH)):
            if name[length:] in absent_names and _TORN_PREFIX.fullmatch(name, 0, length):
                return [name[length:], *cells[index + 1 :]]
    return cells
