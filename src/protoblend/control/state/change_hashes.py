"""The `change_id` of every change that took effect in the last 30 days. Feature level 6.

See journal/change-identifiers.md.
"""

import hashlib

import msgspec

from protoblend.control.state.outcomes import DAY_SECONDS

# The first and the last day are partial, and a round's deadline may be a day ahead.
_MAX_DAY_COUNT = 32
_HASH_SIZE_BYTES = 8


class ChangeHashes(msgspec.Struct):
    # The concatenated hashes of each UTC day that had a change. Days are bounded by count and not
    # by age, so that a wrong clock deletes nothing.
    by_day: dict[int, bytes] = {}

    def __contains__(self, change_id: str) -> bool:
        """A false match has a probability of 2**-64 at each offset."""
        change_hash = _compute_hash(change_id)
        return any(change_hash in hashes for hashes in self.by_day.values())

    def add_change(self, change_id: str, unix_time: float) -> None:
        day = max([int(unix_time // DAY_SECONDS), *self.by_day])
        self.by_day[day] = self.by_day.get(day, b"") + _compute_hash(change_id)
        self.by_day = dict(sorted(self.by_day.items())[-_MAX_DAY_COUNT:])

    def compute_union(self, other: "ChangeHashes") -> "ChangeHashes":
        by_day = {}
        for day in sorted({*self.by_day, *other.by_day}):
            content = self.by_day.get(day, b"") + other.by_day.get(day, b"")
            offsets = range(0, len(content), _HASH_SIZE_BYTES)
            by_day[day] = b"".join(sorted({content[i : i + _HASH_SIZE_BYTES] for i in offsets}))
        return ChangeHashes(by_day)


def _compute_hash(change_id: str) -> bytes:
    return hashlib.sha256(change_id.encode()).digest()[:_HASH_SIZE_BYTES]
