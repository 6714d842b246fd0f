"""Decides which entries of the log take effect, whatever etcd answers. No I/O or clock.

Every node has a `CommitRecord`, and requests and answers are the same `RecordMessage`.

- An aggregator *votes* for an entry by fsyncing it. It replaces a vote only by a confirmed entry,
  or by the winner of a tie. So at most one entry at an index ever has a majority.
- An entry is *confirmed* once a majority of the voters before it have voted for it.
- An entry is *published* once a majority have voted for it and know that it is confirmed. An entry
  on which a blend or a token can depend takes effect only then. So a majority that cannot write
  can still tell a node that it lacks no such entry.

See journal/commit-record.md.
"""

import bisect
import collections
import enum
from collections.abc import Callable, Collection, Iterable, Mapping

import msgspec

from protoblend.control.log.interface import Checkpoint
from protoblend.control.log.record.chain import EMPTY_ENTRY, NULL_POSITION, Chain, Frame, Position
from protoblend.replication.voters import get_majority_size

MAX_MESSAGE_SIZE_BYTES = 4 << 20


class EntryKind(enum.IntEnum):
    # Takes effect once it is confirmed.
    PLAIN = 0
    # Takes effect once it is published.
    PUBLISHED = 1
    # The same, and it may change who votes for the entries after it.
    RECONFIGURATION = 2


class RecordMessage(msgspec.Struct, frozen=True, kw_only=True):
    """A part of the sender's chain, and the sender's indexes in that chain."""

    # None if the sender does not vote.
    disk_id: str | None
    start: Position
    entries: list[bytes]
    durable_index: int
    confirmed_index: int
    published_index: int
    # The sender has counted toward the confirmation of no later entry.
    max_vote_index: int
    # The sender has counted toward the publication of no later entry that needs one.
    max_publication_index: int
    # The sender's newest, in an answer that lacks requested entries. 0.4.0 omits and ignores it.
    checkpoint: Checkpoint | None = None


class CommitRecord:
    def __init__(self, classify_entry: Callable[[bytes], EntryKind]) -> None:
        # The identifier under which this node votes, while the guard trusts its disk.
        self.disk_id: str | None = None
        self._classify_entry = classify_entry
        self.replace_chain(Chain(NULL_POSITION))

    def replace_chain(
        self,
        chain: Chain,
        durable_index: int = -1,
        confirmed_index: int = 0,
        published_index: int = 0,
    ) -> None:
        """Start again from `chain`. This node may have voted for all of its entries."""
        self.chain = chain
        # Invariant: applied_index <= published_index <= confirmed_index <= chain.last_index.
        self.confirmed_index = max(confirmed_index, chain.base_index)
        self.published_index = max(published_index, chain.base_index)
        self.applied_index = chain.base_index
        # The chain is fsynced up to here. Below `chain.base_index`, the files must start again.
        self.durable_index = durable_index
        # The disks that vote for the entry after `applied_index`. Empty without a state.
        self.voters: Collection[str] = ()
        self._loaded_index = chain.last_index
        # By disk, the highest index of this chain that it has voted for, and counts to publish.
        self._vote_indexes: dict[str, int] = {}
        self._publication_indexes: dict[str, int] = {}
        # By disk, the index and the entry of a vote that differs from this chain.
        self._rival_votes: dict[str, tuple[int, bytes]] = {}
        # Ascending: the entries that need a publication, and the reconfigurations among them.
        self._publication_queue: list[int] = []
        self._reconfigurations: list[int] = []
        for index in range(chain.base_index + 1, chain.last_index + 1):
            self._register_entry(index)

    def set_applied(self, position: Position, voters: Collection[str]) -> None:
        """Declare the node's state, which is at or above `chain.base_index`."""
        if not self.chain.contains_position(position):
            self.replace_chain(Chain(position))
        self.applied_index, self.voters = position.log_index, voters
        self.confirmed_index = max(self.confirmed_index, position.log_index)
        self.published_index = max(self.published_index, position.log_index)
        self._count_votes()

    def set_durable(self, position: Position) -> None:
        """Declare that the files end at `position`, which may have been replaced meanwhile."""
        if self.chain.contains_position(position):
            self.durable_index = position.log_index
            self._count_votes()

    def propose_entries(self, after_index: int, entries: Iterable[bytes]) -> None:
        """Add those of `entries` that continue the chain. Any proposal is safe."""
        for index, entry in enumerate(entries, after_index + 1):
            if index == self.chain.last_index + 1:
                self._append_entry(entry)

    def delete_entries(self, last_index: int) -> None:
        """Free the memory of the applied entries up to `last_index`."""
        self.chain.move_base(min(last_index, self.applied_index))
        for indexes in (self._publication_queue, self._reconfigurations):
            del indexes[: bisect.bisect(indexes, self.chain.base_index)]

    def get_visible_index(self) -> int:
        """Return the index up to which the entries may take effect."""
        index = _find_next(self._publication_queue, self.published_index)
        return self.confirmed_index if index is None else min(index - 1, self.confirmed_index)

    def find_reconfiguration(self) -> int | None:
        """Return the index of the first entry after which `voters` may be outdated."""
        return _find_next(self._reconfigurations, self.applied_index)

    def get_max_vote_index(self) -> int:
        return max(self.durable_index, self._loaded_index, self.confirmed_index)

    def get_max_publication_index(self) -> int:
        index = max(self._get_publication_index(), self._loaded_index)
        count = bisect.bisect(self._publication_queue, index)
        return self._publication_queue[count - 1] if count else self.chain.base_index

    def needs_frame(self, stored_published_index: int) -> bool:
        """Return whether the files lack an entry, or the publication of a reconfiguration.

        After a restart, only the earlier voters could publish that entry again.
        """
        index = _find_next(self._reconfigurations, stored_published_index)
        is_published = index is not None and index <= self.published_index
        return is_published or self.durable_index < self.chain.last_index

    def create_frame(self, *, is_base: bool = False) -> Frame:
        """Return what the files lack, or with `is_base` the whole chain."""
        index = self.chain.base_index if is_base else self.durable_index
        return Frame(
            self.chain.get_position(index),
            self.chain.list_entries(index),
            self.confirmed_index,
            self.published_index,
            is_base,
        )

    def create_message(self, after_index: int) -> RecordMessage:
        after_index = max(after_index, self.chain.base_index)
        return RecordMessage(
            disk_id=self.disk_id,
            start=self.chain.get_position(after_index),
            entries=self.chain.list_entries(after_index, MAX_MESSAGE_SIZE_BYTES),
            durable_index=self.durable_index,
            confirmed_index=self.confirmed_index,
            published_index=self.published_index,
            max_vote_index=self.get_max_vote_index(),
            max_publication_index=self.get_max_publication_index(),
        )

    def create_answer(self, request: RecordMessage, common: Position | None) -> RecordMessage:
        """`common` is the result of `merge_message(request)`, which may be outdated."""
        if common and self.chain.contains_position(common):
            return self.create_message(common.log_index)
        return self.create_message(min(request.start.log_index, self.confirmed_index))

    def merge_message(self, message: RecordMessage) -> Position | None:
        """Return the last position that both chains have now, or None if none is known."""
        if not self.chain.contains_position(message.start):
            return None
        common_index = message.start.log_index
        for index, entry in enumerate(message.entries, common_index + 1):
            if index <= self.chain.last_index and self.chain.get_entry(index) != entry:
                if not self._should_replace(index, entry, message):
                    break
                self._delete_after(common_index)
            if index > self.chain.last_index:
                self._append_entry(entry)
            common_index = index
        confirmed_index = min(common_index, message.confirmed_index)
        self.confirmed_index = max(self.confirmed_index, confirmed_index)
        self.published_index = max(self.published_index, min(common_index, message.published_index))
        if disk_id := message.disk_id:
            vote_index = min(common_index, message.durable_index)
            _raise_index(self._vote_indexes, disk_id, vote_index)
            _raise_index(self._publication_indexes, disk_id, min(vote_index, confirmed_index))
        self._count_votes()
        return self.chain.get_position(common_index)

    def needs_checkpoint(self, answer: RecordMessage) -> bool:
        """Return whether the sender has deleted the entries that this chain lacks."""
        is_later = self.confirmed_index < answer.start.log_index <= answer.published_index
        return is_later and not self.chain.contains_position(answer.start)

    def is_contradicted_by(self, message: RecordMessage) -> bool:
        """Return whether the sender has confirmed another history, as after a lost vote."""
        index = message.start.log_index
        if not self.chain.base_index <= index <= min(self.confirmed_index, message.confirmed_index):
            return False
        return message.start not in (NULL_POSITION, self.chain.get_position(index))

    def _should_replace(self, index: int, entry: bytes, message: RecordMessage) -> bool:
        """The sender of `message` has `entry` at `index`, and this chain has another one."""
        if index <= self.confirmed_index:
            return False
        if index <= message.confirmed_index:
            return True
        if message.disk_id and index <= message.durable_index:
            self._rival_votes[message.disk_id] = index, entry
        return index == self.confirmed_index + 1 and entry == self._find_tie_winner(index)

    def _find_tie_winner(self, index: int) -> bytes | None:
        """Return the lowest entry, if every voter has voted at `index` and none has a majority."""
        if not self.voters or index > self._get_countable_index():
            return None
        entries = []
        for disk_id in self.voters:
            rival_index, rival_entry = self._rival_votes.get(disk_id, (0, EMPTY_ENTRY))
            if disk_id == self.disk_id or self._vote_indexes.get(disk_id, 0) >= index:
                entries.append(self.chain.get_entry(index))
            elif rival_index == index:
                entries.append(rival_entry)
            else:
                return None
        is_tie = max(collections.Counter(entries).values()) < get_majority_size(len(entries))
        return min(entries) if is_tie else None

    def _count_votes(self) -> None:
        if not self.voters:
            return
        last_index = self._get_countable_index()
        index = self._get_majority_index(self._vote_indexes, self.durable_index)
        self.confirmed_index = max(self.confirmed_index, min(index, last_index))
        index = self._get_majority_index(self._publication_indexes, self._get_publication_index())
        self.published_index = max(self.published_index, min(index, last_index))

    def _get_countable_index(self) -> int:
        """Return the last index for which `voters` are known to be the voters."""
        return self.find_reconfiguration() or self.chain.last_index

    def _get_publication_index(self) -> int:
        """It needs the vote, because a restarted node knows only its files."""
        return min(self.confirmed_index, self.durable_index)

    def _get_majority_index(self, indexes: Mapping[str, int], own_index: int) -> int:
        values = (
            own_index if disk == self.disk_id else indexes.get(disk, 0) for disk in self.voters
        )
        return sorted(values)[-get_majority_size(len(self.voters))]

    def _append_entry(self, entry: bytes) -> None:
        self.chain.append_entry(entry)
        self._register_entry(self.chain.last_index)

    def _register_entry(self, index: int) -> None:
        entry = self.chain.get_entry(index)
        kind = EntryKind.PLAIN if entry == EMPTY_ENTRY else self._classify_entry(entry)
        if kind >= EntryKind.PUBLISHED:
            self._publication_queue.append(index)
        if kind is EntryKind.RECONFIGURATION:
            self._reconfigurations.append(index)

    def _delete_after(self, index: int) -> None:
        self.chain.delete_after(index)
        self.durable_index = min(self.durable_index, index)
        self._loaded_index = min(self._loaded_index, index)
        self._vote_indexes = {disk: min(value, index) for disk, value in self._vote_indexes.items()}
        self._rival_votes.clear()
        for indexes in (self._publication_queue, self._reconfigurations):
            del indexes[bisect.bisect(indexes, index) :]


class RecordRead:
    """A linearizable read. Pass it only the answers to requests that were sent after its start."""

    def __init__(self, record: CommitRecord, *, is_published_only: bool = False) -> None:
        """With `is_published_only`, the read may miss plain entries, and needs no write."""
        self._record = record
        self._is_published_only = is_published_only
        # By disk, an index above which it had counted for nothing when the read started.
        self._bounds: dict[str, int] = {}
        self._contradicting_ids: set[str] = set()

    def add_answer(self, answer: RecordMessage) -> None:
        if answer.disk_id and self._record.is_contradicted_by(answer):
            self._contradicting_ids.add(answer.disk_id)
        elif answer.disk_id:
            self._add_bound(answer.disk_id, answer.max_vote_index, answer.max_publication_index)

    def is_contradicted(self) -> bool:
        """Return whether a majority has confirmed another history than this node's."""
        return self._has_majority(self._contradicting_ids)

    def is_complete(self) -> bool:
        """Return whether everything that had taken effect at the start is visible."""
        record = self._record
        if record.disk_id:
            indexes = record.get_max_vote_index(), record.get_max_publication_index()
            self._add_bound(record.disk_id, *indexes)
        index = record.get_visible_index()
        if index >= (record.find_reconfiguration() or index + 1):
            return False
        return self._has_majority({disk for disk, bound in self._bounds.items() if bound <= index})

    def _add_bound(self, disk_id: str, vote_index: int, publication_index: int) -> None:
        index = publication_index if self._is_published_only else vote_index
        self._bounds[disk_id] = min(index, self._bounds.get(disk_id, index))

    def _has_majority(self, disk_ids: set[str]) -> bool:
        voters = self._record.voters
        return len(disk_ids.intersection(voters)) >= get_majority_size(len(voters))


def _raise_index(indexes: dict[str, int], disk_id: str, index: int) -> None:
    indexes[disk_id] = max(indexes.get(disk_id, 0), index)


def _find_next(indexes: list[int], after_index: int) -> int | None:
    count = bisect.bisect(indexes, after_index)
    return indexes[count] if count < len(indexes) else None
