"""The commit log: a durable, totally ordered list of opaque entries.

Indexes rise, with gaps. Every method raises `UnavailableError` when it cannot reach a quorum.
"""

from typing import NamedTuple, Protocol

from protoblend.errors import ExpectedError


class LogPage(NamedTuple):
    """The entries up to `last_index`, by ascending index. More follow up to `head_index`."""

    entries: dict[int, bytes]
    last_index: int
    head_index: int


class Checkpoint(NamedTuple):
    """The digest of the encoded state after the entries up to `index`."""

    log_index: int
    digest: bytes


class CompactedError(ExpectedError):
    """The requested entries are deleted. The reader must load the checkpoint."""


class CommitLog(Protocol):
    async def append(self, entry: bytes, after_index: int) -> LogPage:
        """Commit `entry` at least once, then read as `read_linearizable` does.

        After an error the entry may still be committed, at any time.
        """

    async def read(self, after_index: int) -> LogPage:
        """Return committed entries above `after_index`. `head_index` may be stale."""

    async def read_linearizable(self, after_index: int) -> LogPage:
        """Like `read`, but `head_index` covers every entry committed before this call."""

    async def list_writers(self) -> set[str]:
        """Return the names of the other nodes that have ever appended, and possibly this one's."""

    async def get_checkpoint(self) -> Checkpoint | None:
        """Return the newest checkpoint, or None if the cluster is not initialized."""

    async def set_checkpoint(self, checkpoint: Checkpoint) -> None:
        """Store `checkpoint`, unless one with the same or a higher index exists."""

    async def compact(self, index: int) -> None:
        """Delete the entries below `index`."""
