"""Room types as small integers, by which a withdrawal selects the blends to void.

Two room types that share a bucket only void each other's blends. See journal/withdrawals.md.
"""

import functools
import re
import zlib

NO_ROOM_TYPE = 0
# Above every bucket of a single room type.
ALL_ROOM_TYPES = 256
_ASCII_PUNCTUATION = re.compile(rb"[^a-z0-9\x80-\xff]")


@functools.lru_cache(1024)
def compute_room_type_bucket(name: str | None) -> int:
    """Return a bucket from 1 to 255, or `NO_ROOM_TYPE`. It is part of algorithm version 5."""
    if name is None:
        return NO_ROOM_TYPE
    return 1 + zlib.crc32(_ASCII_PUNCTUATION.sub(b"", name.encode().lower())) % (ALL_ROOM_TYPES - 1)
