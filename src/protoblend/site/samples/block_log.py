"""The members of every block that was ever complete, and so may have been published.

The log survives evictions and resets. A sample that is in it joins no other block, and a block is
published only with all its members. Every linear combination of uploads therefore has whole
blocks, and none isolates a member. See journal/block-log.md.

A block is a run of entries, each with a member's key, its row number and the block's noise level.
"""

from collections import defaultdict
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from protoblend.protocol.limits import MIN_SAMPLE_COUNT
from protoblend.site.arrays import Booleans, Integers
from protoblend.site.samples.keys import Keys
from protoblend.site.samples.label_log import LABEL_MASK, LabelLog

BLOCK_SIZE = MIN_SAMPLE_COUNT
NO_BLOCK = -1
# Row numbers count the distinct rows of a block from 0, so the last one ends it. An entry with the
# next number stands alone, for a sample that may have been published in an unknown block.
LAST_ROW, WITHHELD_ROW = BLOCK_SIZE - 1, BLOCK_SIZE
_ROW_BITS = 2
_ROW_MASK = (1 << _ROW_BITS) - 1
# Noise levels. Versions up to 0.3.1 published blocks without noise, or with another after a reset.
NO_NOISE, NORMAL_NOISE, HIGH_NOISE = range(3)


class Memberships(NamedTuple):
    """For each sample. Without a block, the other fields have no meaning."""

    # The index of the block's first entry, or `NO_BLOCK`.
    blocks: Integers
    block_sizes: Integers
    row_numbers: Integers
    noise_levels: Integers

    def select(self, selection: Booleans) -> "Memberships":
        return Memberships(*(column[selection] for column in self))


def encode_entry(key: Keys, row_number: Keys, noise_level: Keys) -> Keys:
    return key | row_number | noise_level << _ROW_BITS


def find_memberships(log: LabelLog, keys: Integers) -> Memberships:
    (indices, codes), memberships = log.find_first_entries(keys), np.full((4, len(keys)), NO_BLOCK)
    if (is_found := indices >= 0).any():
        indices, codes = indices[is_found], codes[is_found]
        starts, stops = np.zeros_like(indices), np.full_like(indices, log.length)
        # By chunk, which bounds temporary memory. A block may span several.
        for chunk in log.chunks:
            bounds = np.r_[0, chunk.start + _list_bounds(chunk.to_array())[1:], log.length]
            positions = bounds.searchsorted(indices, "right")
            starts, stops = (
                starts.clip(min=bounds[positions - 1]),
                stops.clip(max=bounds[positions]),
            )
        memberships[:, is_found] = starts, stops - starts, codes & _ROW_MASK, codes >> _ROW_BITS
    return Memberships(*memberships)


def find_whole_blocks(memberships: Memberships, labels: Integers) -> Booleans:
    """Mark the samples whose block has all its members among them, with one label."""
    blocks, block_sizes, row_numbers, _ = memberships
    groups = blocks * (LABEL_MASK + 1) + labels
    _, group_indices, counts = np.unique(groups, return_inverse=True, return_counts=True)
    return np.asarray((counts[group_indices] == block_sizes) & (row_numbers != WITHHELD_ROW))


def find_diverse_blocks(blocks: Integers, digests: Integers) -> Booleans:
    """Mark the samples whose block has `BLOCK_SIZE` distinct rows, as it had with all columns."""
    ids, row_counts = np.unique(np.unique([blocks, digests], axis=1)[0], return_counts=True)
    return np.isin(blocks, ids[row_counts >= BLOCK_SIZE])


def join_blocks(log: LabelLog, samples: NDArray[np.void], keys: Integers) -> LabelLog:
    """Join the whole blocks that a removed column has left with too few distinct rows.

    `keys` are the `samples`' keys in `log`. A union of whole blocks splits none of them.
    """
    memberships = find_memberships(log, keys)
    is_joined = find_whole_blocks(memberships, samples["label"])
    is_joined &= ~find_diverse_blocks(memberships.blocks, samples["digest"])
    unions, entries = defaultdict[int, list[int]](list), list[int]()
    for block in np.unique(memberships.blocks[is_joined]):
        indices = np.flatnonzero(memberships.blocks == block).tolist()
        members = unions[samples["label"][indices[0]]]
        members += indices
        digests = samples["digest"][members]
        _, first_indices = np.unique(digests, return_index=True)
        if len(first_indices) >= BLOCK_SIZE:
            row_numbers = (digests != digests[0]).astype(np.int64)
            row_numbers[first_indices.max()] = LAST_ROW
            union = encode_entry(keys[members], row_numbers, np.full(len(members), NORMAL_NOISE))
            entries += union[np.argsort(row_numbers, kind="stable")].tolist()
            members.clear()
    old_entries, new_entries = log.to_array(), np.array(entries, np.int64)
    is_replaced = np.zeros(len(old_entries), bool)
    is_replaced[log.find_first_entries(new_entries & ~LABEL_MASK)[0]] = True
    return LabelLog().append_entries(np.append(old_entries[~is_replaced], new_entries))


def rename_members(log: LabelLog, new_keys: Mapping[int, int]) -> LabelLog:
    if not new_keys:
        return log
    entries = log.to_array()
    keys = entries & ~LABEL_MASK
    indices = np.flatnonzero(np.isin(keys, list(new_keys)))
    keys[indices] = [new_keys[key] for key in keys[indices].tolist()]
    return LabelLog().append_entries(keys | entries & LABEL_MASK)


def merge_block_logs(log: LabelLog, other: LabelLog) -> LabelLog:
    """Add the blocks of `other`. A member of `log` stays in its block, so its other one is void."""
    entries = other.to_array()
    is_new, bounds = log.find_first_entries(entries & ~LABEL_MASK)[0] < 0, _list_bounds(entries)
    if not is_new.any():
        return log
    has_new_member = np.logical_or.reduceat(is_new, bounds[:-1])
    return log.append_entries(entries[has_new_member.repeat(np.diff(bounds))])


def validate_entries(entries: Integers) -> None:
    """Raises `ValueError` unless `entries` are whole blocks."""
    bounds, row_numbers = _list_bounds(entries), entries & _ROW_MASK
    is_valid = bounds[-1] == len(entries) and all(
        np.array_equal(
            _count_rows(row_numbers == row_number, bounds) > 0,
            row_numbers[bounds[1:] - 1] == LAST_ROW,
        )
        for row_number in range(LAST_ROW)
    )
    if not is_valid or ((entries & LABEL_MASK) >> _ROW_BITS > HIGH_NOISE).any():
        raise ValueError("the samples have invalid blocks")


def _count_rows(is_selected: Booleans, bounds: Integers) -> Integers:
    return np.diff(np.flatnonzero(is_selected).searchsorted(bounds))


def _list_bounds(entries: Integers) -> Integers:
    return np.append(0, np.flatnonzero(entries & _ROW_MASK >= LAST_ROW) + 1)
