"""Decides whether two labelled rows are one measurement.

Equal rows are, unless they are coarse: they have so few digits that two measurements can be equal
by chance. Their times then decide. See journal/sample-identity.md.
"""

import hashlib
import struct

import numpy as np
from numpy.typing import NDArray

from protoblend.site.model.arrays import Booleans, Floats, Integers
from protoblend.site.model.digests import LABEL_MASK, DigestLog

# By number of decimals: a row with up to this many features is coarse.
_MAX_COARSE_FEATURE_COUNTS = (32, 8, 3, 2)
# Larger values have few decimals only because they are float32.
_MAX_COARSE_VALUE = 1e5
# A coarse row with this many features is wide: it seldom equals another by chance.
_MIN_WIDE_FEATURE_COUNT = 6
# The low bits of a coarse row's digest that depend on its time, or hold its label.
_WIDE_TIME_MASK, _NARROW_TIME_MASK = (1 << 24) - 1, (1 << 40) - 1
# After this many consecutive equal rows, the sensor is stuck.
_MAX_WIDE_RUN_LENGTH, _MAX_NARROW_RUN_LENGTH = 3, 30
# A repeat's digest has one of these instead of label 0 or another, so it is in no block of the log.
EMPTY_REPEAT_LABEL, OCCUPIED_REPEAT_LABEL = 29, 30


def hash_rows(rows: NDArray[np.float32], times: Floats | None = None) -> Integers:
    """Return digests whose label bits are 0. A coarse row's time changes only the low bits."""
    contents = encode_rows(rows)
    hashes = _hash_contents(contents)
    if times is not None:
        indices, mask = np.flatnonzero(find_coarse_rows(rows) & ~np.isnan(times)), _get_mask(rows)
        timed = _hash_contents([contents[i] + struct.pack("<d", times[i]) for i in indices])
        hashes[indices] = hashes[indices] & ~mask | timed & mask
    return hashes


def clear_time_bits(digests: Integers, rows: NDArray[np.float32]) -> Integers:
    """Return the bits that depend only on the values of coarse rows as wide as `rows`."""
    return np.asarray(digests & ~_get_mask(rows))


def encode_rows(rows: NDArray[np.float32]) -> list[bytes]:
    # Adding zero turns -0.0 into 0.0.
    return [row.tobytes() for row in rows + np.float32(0)]


def find_coarse_rows(rows: NDArray[np.float32]) -> Booleans:
    decimal_count = sum(rows.shape[1] <= count for count in _MAX_COARSE_FEATURE_COUNTS) - 1
    if decimal_count < 0:
        return np.zeros(len(rows), bool)
    is_rounded = rows.astype(np.float64).round(decimal_count).astype(np.float32) == rows
    return np.asarray((is_rounded & (np.abs(rows) < _MAX_COARSE_VALUE)).all(axis=1))


def find_logged_rows(
    log: DigestLog, rows: NDArray[np.float32], times: Floats, hashes: Integers
) -> Booleans:
    """Mark the rows that `log` has. A wide one may lack its time, here or in `log`."""

    def find_hashes(values: Integers, mask: int) -> Booleans:
        return np.isin(values & ~mask, log.find_same_rows(values, mask) & ~mask)

    is_logged = find_hashes(hashes, LABEL_MASK)
    if _is_wide(rows) and (is_coarse := find_coarse_rows(rows)).any():
        is_logged[is_coarse] |= find_hashes(hash_rows(rows[is_coarse]), LABEL_MASK)
        is_untimed = is_coarse & np.isnan(times)
        is_logged[is_untimed] |= find_hashes(hashes[is_untimed], _WIDE_TIME_MASK)
    return is_logged


def find_repeated_rows(log: DigestLog, rows: NDArray[np.float32], hashes: Integers) -> Booleans:
    """Mark the new coarse rows whose values occurred before, here or in `log`."""
    if not (is_coarse := find_coarse_rows(rows)).any():
        return is_coarse
    mask = _get_mask(rows)
    is_first = mark_first_occurrences(hashes & ~mask, hashes[:0])
    return is_coarse & (~is_first | log.contains_rows(hashes, mask))


def mark_first_occurrences(values: Integers, earlier_values: Integers) -> Booleans:
    is_first = np.zeros(len(earlier_values) + len(values), bool)
    is_first[np.unique(np.concatenate([earlier_values, values]), return_index=True)[1]] = True
    return is_first[len(earlier_values) :]


def find_stuck_rows(log: DigestLog, rows: NDArray[np.float32], digests: Integers) -> Booleans:
    """Mark the new rows that extend too long a run of equal ones, which may start in `log`.

    An empty room may give a constant row, so a run's rows with label 0 have their own limit.
    """
    if not (is_coarse := find_coarse_rows(rows)).any():
        return is_coarse
    max_length = _MAX_WIDE_RUN_LENGTH if _is_wide(rows) else _MAX_NARROW_RUN_LENGTH
    digests = np.append(_read_last_run(log, digests[0], _get_mask(rows)), digests)
    values, indices = digests & ~_get_mask(rows), np.arange(len(digests))
    starts = np.maximum.accumulate(np.where(values != np.roll(values, 1), indices, 0))
    is_empty = np.isin(digests & LABEL_MASK, (0, EMPTY_REPEAT_LABEL))
    empty_counts: Integers = np.cumsum(is_empty) - is_empty
    offsets = np.where(is_empty, empty_counts - empty_counts[starts], indices - starts)
    return np.asarray(is_coarse & (offsets >= max_length)[-len(rows) :])


def match_times(
    row: NDArray[np.float32], seconds: float, sample_times: Floats, latest_time: float
) -> Booleans:
    """Mark which samples with the values of the coarse `row` may be its measurement.

    A time after `latest_time`, that of the newest sample, is a new one rather than a rounded one.
    """
    if np.isnan(seconds):
        return np.ones(len(sample_times), bool)
    if (is_exact := np.asarray(sample_times == seconds)).any():
        return is_exact
    is_match = np.isnan(sample_times)
    if _is_wide(row) and seconds <= latest_time:
        resolution_seconds = next((unit for unit in (60, 1) if seconds % unit == 0), 1e-3)
        is_match |= np.abs(sample_times - seconds) < resolution_seconds
    return np.asarray(is_match)


def _read_last_run(log: DigestLog, digest: int, mask: int) -> Integers:
    """Return a suffix of `log` that covers its trailing run of `digest`, ignoring `mask`."""
    count = 1
    while True:
        digests = log.get_last_digests(count)
        if count >= log.length or ((digests ^ digest) & ~mask).any():
            return digests
        count *= 8


def _is_wide(rows: NDArray[np.float32]) -> bool:
    return bool(rows.shape[-1] >= _MIN_WIDE_FEATURE_COUNT)


def _get_mask(rows: NDArray[np.float32]) -> int:
    return _WIDE_TIME_MASK if _is_wide(rows) else _NARROW_TIME_MASK


def _hash_contents(contents: list[bytes]) -> Integers:
    hashes = b"".join(hashlib.blake2b(content, digest_size=8).digest() for content in contents)
    return np.asarray(np.frombuffer(hashes, "<i8") & ~LABEL_MASK)
