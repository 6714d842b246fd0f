"""The key that identifies a sample. See journal/sample-keys.md.

The key is the caller's identifier, or else the row's time and values, or else its values alone. A
row that is not coarse has too many digits to recur, so its key leaves out the time.
"""

import hashlib
import struct
from collections.abc import Iterable, Sequence
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from protoblend.site.arrays import Booleans, Floats, Integers
from protoblend.site.samples.label_log import LABEL_MASK

SampleIds = Sequence[str | int] | NDArray[np.integer] | NDArray[np.str_]
Keys = TypeVar("Keys", int, Integers)

# By number of decimals: a row with up to this many features is coarse.
_MAX_COARSE_FEATURE_COUNTS = (32, 8, 3, 2)
# Larger values have few decimals only because they are float32.
_MAX_COARSE_VALUE = 1e5
# A coarse row with this many features is wide: it seldom equals another by chance.
MIN_WIDE_FEATURE_COUNT = 6
# The bits of a coarse row's key that depend on its time. The others are those of its digest.
WIDE_TIME_MASK, NARROW_TIME_MASK = (1 << 32) - 1, (1 << 40) - 1
# That of wide rows in version 0.3.1, whose keys remain in the log.
_RELEASED_TIME_MASK = (1 << 24) - 1


def compute_digests(rows: NDArray[np.float32]) -> Integers:
    """Return a hash of each row's exact values, which is also its key if it has no time."""
    return _hash_contents(_encode_rows(rows))


def compute_keys(rows: NDArray[np.float32], times: Floats, digests: Integers) -> Integers:
    """Return the keys of `rows` without identifiers. A time may be NaN."""
    indices = np.flatnonzero(find_coarse_rows(rows) & ~np.isnan(times))
    pairs = zip(_encode_rows(rows[indices]), times[indices].tolist(), strict=True)
    timed = _hash_contents(content + struct.pack("<d", seconds) for content, seconds in pairs)
    mask = WIDE_TIME_MASK if rows.shape[1] >= MIN_WIDE_FEATURE_COUNT else NARROW_TIME_MASK
    keys = digests.copy()
    keys[indices] = digests[indices] & ~mask | timed & mask
    return keys


def hash_ids(ids: SampleIds, row_count: int) -> Integers:
    """Return the keys of the caller's identifiers. Raises `ValueError`."""
    if isinstance(ids, str) or len(ids) != row_count:
        raise ValueError(f"ids must be {row_count} strings or integers, one for each row")
    for index, value in enumerate(ids):
        if not isinstance(value, str | int | np.integer):
            raise ValueError(f"ids[{index}] is {value!r}; expected a string or an integer")
    contents = (str(value).encode(errors="surrogatepass") for value in ids)
    return _hash_contents(contents, domain=b"sample id")


def compute_member_keys(keys: Keys, digests: Keys) -> Keys:
    """Return the keys in the log of blocks. After a reset, an identifier may name another row."""
    member_keys: Keys = keys ^ digests * ((keys ^ digests) & ~NARROW_TIME_MASK != 0)
    return member_keys


def compute_released_keys(keys: Integers, digests: Integers) -> Integers:
    """Return the keys that version 0.3.1 gave wide coarse rows."""
    return digests & ~_RELEASED_TIME_MASK | keys & _RELEASED_TIME_MASK


def find_coarse_rows(rows: NDArray[np.float32]) -> Booleans:
    """Mark the rows with so few digits that two measurements can be equal."""
    decimal_count = sum(rows.shape[1] <= count for count in _MAX_COARSE_FEATURE_COUNTS) - 1
    if decimal_count < 0:
        return np.zeros(len(rows), bool)
    is_rounded = rows.astype(np.float64).round(decimal_count).astype(np.float32) == rows
    return np.asarray((is_rounded & (np.abs(rows) < _MAX_COARSE_VALUE)).all(axis=1))


def _encode_rows(rows: NDArray[np.float32]) -> Iterable[bytes]:
    # Adding zero turns -0.0 into 0.0.
    return (row.tobytes() for row in rows + np.float32(0))


def _hash_contents(contents: Iterable[bytes], domain: bytes = b"") -> Integers:
    hashes = (hashlib.blake2b(item, digest_size=8, person=domain).digest() for item in contents)
    return np.asarray(np.frombuffer(b"".join(hashes), "<i8") & ~LABEL_MASK)
