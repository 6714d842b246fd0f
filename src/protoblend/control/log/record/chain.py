"""A sequence of log entries with a running digest. No I/O."""

import hashlib
import math
from typing import NamedTuple

import msgspec

# Stands for an index without a command, such as an etcd revision that wrote the checkpoint's key.
EMPTY_ENTRY = b""


class Position(NamedTuple):
    """Two chains that contain one position have the same entries up to it."""

    log_index: int
    digest: bytes


# The base of a node that has not loaded a state. No other position has an empty digest.
NULL_POSITION = Position(0, b"")


def extend_digest(digest: bytes, index: int, entry: bytes) -> bytes:
    """Return the running digest after `entry`, given the `digest` before it."""
    if entry == EMPTY_ENTRY:
        return digest
    hasher = hashlib.sha256(digest + index.to_bytes(8))
    hasher.update(entry)
    return hasher.digest()


class Chain:
    """Has one entry for each index above `base_index`, up to `last_index`."""

    def __init__(self, base: Position) -> None:
        self.base_index = base.log_index
        self._entries: list[bytes] = []
        # One longer than `_entries`, because the first is that of the base.
        self._digests = [base.digest]

    @property
    def last_index(self) -> int:
        return self.base_index + len(self._entries)

    def get_position(self, index: int) -> Position:
        assert self.base_index <= index
        return Position(index, self._digests[index - self.base_index])

    def get_entry(self, index: int) -> bytes:
        assert self.base_index < index
        return self._entries[index - self.base_index - 1]

    def contains_position(self, position: Position) -> bool:
        index = position.log_index
        return self.base_index <= index <= self.last_index and self.get_position(index) == position

    def list_entries(self, after_index: int, max_size_bytes: float = math.inf) -> list[bytes]:
        """Return the entries above `after_index`. Only the last may exceed `max_size_bytes`."""
        entries, size_bytes = [], 0
        for index in range(after_index + 1, self.last_index + 1):
            entries.append(self.get_entry(index))
            if (size_bytes := size_bytes + len(entries[-1])) >= max_size_bytes:
                break
        return entries

    def append_entry(self, entry: bytes) -> None:
        self._digests.append(extend_digest(self._digests[-1], self.last_index + 1, entry))
        self._entries.append(entry)

    def delete_after(self, index: int) -> None:
        del self._entries[index - self.base_index :]
        del self._digests[index - self.base_index + 1 :]

    def move_base(self, index: int) -> None:
        """Delete the entries up to `index`."""
        if (count := index - self.base_index) > 0:
            del self._entries[:count], self._digests[:count]
            self.base_index = index


class Frame(msgspec.Struct, frozen=True, array_like=True):
    """The stored change of a chain: it replaces the entries after `start` by `entries`."""

    start: Position
    entries: list[bytes]
    confirmed_index: int
    published_index: int
    # Whether a checkpoint on this disk is at `start` or later, so no earlier frame is needed.
    is_base: bool = False


def apply_frame(chain: Chain, frame: Frame) -> Chain:
    """Return the changed chain. Raises `ValueError` if a frame before this one is missing."""
    start_index = frame.start.log_index
    if chain.contains_position(frame.start):
        chain.delete_after(start_index)
    elif frame.is_base or chain.contains_position(NULL_POSITION) or start_index < chain.base_index:
        # In the last two cases, the entries before the frame were in files that have expired.
        chain = Chain(frame.start)
    else:
        raise ValueError(f"the commit record lacks the entry at index {start_index}")
    for entry in frame.entries:
        chain.append_entry(entry)
    return chain
