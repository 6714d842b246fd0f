"""How room types compare, and the small integers by which a withdrawal selects the blends to void.

Two room types that share a bucket only void each other's blends. See journal/withdrawals.md.
"""

import functools
import re
import string
import stringprep
import unicodedata
import zlib

NO_ROOM_TYPE = 0
# Above every bucket of a single room type.
ALL_ROOM_TYPES = 256
_ASCII_PUNCTUATION = re.compile(rb"[^a-z0-9\x80-\xff]")
ASCII_NORMALIZATION = str.maketrans(
    string.ascii_uppercase + string.punctuation + string.whitespace + "\N{NO-BREAK SPACE}",
    string.ascii_lowercase + " " * (len(string.punctuation + string.whitespace) + 1),
)


@functools.lru_cache(1024)
def compute_room_type_bucket(name: str | None) -> int:
    """Return a bucket from 1 to 255, or `NO_ROOM_TYPE`. It is part of algorithm version 5."""
    if name is None:
        return NO_ROOM_TYPE
    return 1 + zlib.crc32(_ASCII_PUNCTUATION.sub(b"", name.encode().lower())) % (ALL_ROOM_TYPES - 1)


@functools.lru_cache(4096)
def normalize_name(name: str) -> str:
    """Return `name` without case, spaces and punctuation, except between two numbers.

    It is part of algorithm version 4 and later, so it uses only the fixed tables of Unicode 3.2.
    """
    tables = unicodedata.ucd_3_2_0
    folded = "".join(map(_fold_case, tables.normalize("NFKC", name))).translate(ASCII_NORMALIZATION)
    words = "".join(" " if tables.category(item)[0] in "PZ" else item for item in folded).split()
    return re.sub(r"(?<![0-9]) | (?![0-9])", "", " ".join(words))


def _fold_case(character: str) -> str:
    """`map_table_b3` uses the current tables, so a mapping with a later character is ignored."""
    folded = stringprep.map_table_b3(character)
    return character if any(map(stringprep.in_table_a1, character + folded)) else folded
