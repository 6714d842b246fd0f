"""What a majority of the aggregators confirm about the log, beyond etcd's commit. Feature level 4.

An entry is *witnessed* once a majority have each fsynced, outside etcd's files, that their own
member has logged it. Every later majority then includes a member that has the entry, because one
that has lost it does not start. See journal/bug-damaged-wal-tail.md.

An entry is *published* once a majority hold in memory that it is witnessed. No node applies an
unpublished entry, except one that only adds receipts or does maintenance. So any majority can tell,
without a disk, whether a node lacks a close or a revocation.
See journal/bug-stalled-majority-serves-no-blend.md.

Each request and answer carries its sender's `LogProgress`, so three aggregators take both steps in
one round trip. See journal/bug-revocation-without-witnesses.md.
"""

import asyncio
import collections
import contextlib
from collections.abc import Awaitable, Callable

import msgspec

from protoblend.commit_log.etcd_log import CommitPosition, EtcdLog
from protoblend.commit_log.interface import LogPage
from protoblend.commit_log.voters import get_majority_size
from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.errors import ProblemError, UnavailableError
from protoblend.replication.node_client import NodeClient
from protoblend.replication.recent_entries import RecentEntries
from protoblend.runtime.tasks import Signal, spawn_task

_TIMEOUT_SECONDS = 5.0
_READ_TIMEOUT_SECONDS = 2.0
_RETRY_DELAY_SECONDS = 0.1
_RELAY_DELAY_SECONDS = 0.25
# Each call to a silent node holds a connection until the timeout.
_MAX_CALLS_IN_FLIGHT = 16


class LogProgress(msgspec.Struct, frozen=True):
    node_name: str
    # The indexes are those of this Raft term. See `Continuity`.
    term: int
    # This node's disk is a witness up to here.
    recorded_index: int
    # This node counts toward the majority that publishes the entries up to here.
    held_index: int
    # What this node knows of majorities.
    witnessed_index: int
    published_index: int


class WitnessRequest(msgspec.Struct, frozen=True):
    index: int
    # None if `index` is witnessed.
    position: CommitPosition | None
    # The last entry to publish once it is witnessed, or 0.
    publishing_index: int
    progress: LogProgress
    # Whether the receiver should call the aggregators, because it may reach others.
    is_relayed: bool = False


class PublishedLog(msgspec.Struct):
    # No lower than any `held_index` that the node has sent. None if a restart made it forget them.
    published_index: int | None
    page: LogPage | None
    progress: LogProgress


class LogQuorum:
    def __init__(
        self,
        own_address: NodeAddress,
        client: NodeClient,
        log: EtcdLog,
        list_aggregators: Callable[[], list[NodeAddress]],
        list_live_nodes: Callable[[], list[NodeAddress]],
        record_position: Callable[[CommitPosition], Awaitable[None]],
    ) -> None:
        """`record_position` makes this node a witness. See `WalWitness`."""
        self.recent_entries = RecentEntries()
        self.witnessed_index = self.published_index = 0
        self.has_read_log = False
        self._record_position = record_position
        self._own_address = own_address
        self._client = client
        self._log = log
        self._continuity = log.continuity
        self._list_aggregators = list_aggregators
        self._list_live_nodes = list_live_nodes
        # A record from another term may be of an undone entry, so each term counts its own.
        self._recorded_term = 0
        self._recorded_indexes: collections.Counter[str] = collections.Counter()
        self._held_indexes: collections.Counter[str] = collections.Counter()
        # The highest index that any node has asked to publish, and that of the first read.
        self._publishing_index = self._first_read_index = 0
        self._progress_signal = Signal()
        self._publications: dict[int, asyncio.Task[None]] = {}
        self._call_counts: collections.Counter[tuple[str, bool]] = collections.Counter()

    def is_witnessed(self, index: int) -> bool:
        return self._continuity.suspect_index < index <= self.witnessed_index

    def is_published(self, index: int) -> bool:
        return self._continuity.suspect_index < index <= self.published_index

    async def witness_index(self, index: int) -> None:
        """Return once the committed entries up to `index` are witnessed."""
        await self._call_aggregators(index, publishing_index=0)

    async def publish_index(self, index: int, last_index: int) -> None:
        """Return once `index` is published. The same calls may publish up to `last_index`."""
        if index not in self._publications:
            task = spawn_task(self._call_aggregators(index, last_index))
            task.add_done_callback(lambda _: self._publications.pop(index))
            self._publications[index] = task
        await asyncio.shield(self._publications[index])

    async def answer_request(self, request: WitnessRequest) -> LogProgress:
        """Answer once `request.index` is witnessed, or this node is one of its witnesses."""
        self._publishing_index = max(self._publishing_index, request.publishing_index)
        await self._continuity.verify_term(term := request.progress.term)
        self._merge_progress(request.progress)
        if (position := request.position) and self.witnessed_index < request.index:
            if request.is_relayed:
                await self._call_aggregators(request.index, publishing_index=0, may_relay=False)
            else:
                await self._record_position(position)
                name = self._own_address.name
                self._merge_progress(LogProgress(name, term, position.log_index, 0, 0, 0))
        return self._get_progress()

    def record_linearizable_read(self, index: int) -> None:
        """The first one covers every index that an earlier process of this node had held."""
        if not self.has_read_log:
            self._first_read_index, self.has_read_log = index, True

    async def get_published_log(self, after_index: int) -> PublishedLog:
        progress, page = self._get_progress(), self.recent_entries.get_page(after_index)
        index = max(progress.held_index, self._first_read_index) if self.has_read_log else None
        # `progress` has the verified term, in which such a page may hold an undone entry.
        is_suspect = after_index <= self._continuity.suspect_index
        return PublishedLog(index, None if is_suspect else page, progress)

    async def read_published_page(self, after_index: int) -> LogPage | None:
        """Return None if nothing above `after_index` was published before this call.

        Otherwise return committed entries that follow it, or raise `UnavailableError`.
        """
        if after_index <= self._continuity.suspect_index:
            raise UnavailableError(f"this node needs a checkpoint after log index {after_index}")
        names = {address.name for address in self._list_aggregators()}
        missing_count, page, last_index = get_majority_size(len(names)), None, after_index
        addresses = [self._own_address, *self._list_live_nodes()]
        if sum(address.name in names for address in addresses) >= missing_count:
            reads = [spawn_task(self._read_node(address, after_index)) for address in addresses]
            for read in asyncio.as_completed(reads):
                with contextlib.suppress(ProblemError):
                    name, answer = await read
                    self._merge_progress(answer.progress)
                    if answer.page and answer.page.last_index > after_index:
                        page = page or answer.page
                    last_index = max(last_index, answer.published_index or 0)
                    if name in names and answer.published_index is not None:
                        missing_count -= answer.published_index <= after_index
                    if not missing_count:
                        return None
        if page is None or last_index == after_index:
            raise UnavailableError(f"no majority of aggregators confirms log index {after_index}")
        # A later close or change may be unable to find witnesses.
        return _cut_page(page, last_index)

    async def _read_node(self, address: NodeAddress, after_index: int) -> tuple[str, PublishedLog]:
        if address.name == self._own_address.name:
            return address.name, await self.get_published_log(after_index)
        overlap_index = max(self.recent_entries.get_overlap_index(), self.witnessed_index)
        start_index = min(after_index, overlap_index)
        answer = await self._client.call(
            address, "read-published-log", start_index, PublishedLog, _READ_TIMEOUT_SECONDS
        )
        # etcd cannot be asked whether a later term has kept this node's newest entry.
        is_later = answer.progress.term > self._continuity.term
        if is_later and not self.recent_entries.is_continued_by(overlap_index, answer.page):
            raise UnavailableError(f"{address.name} lacks the entries after {overlap_index}")
        if answer.progress.term < self._continuity.term and answer.page:
            answer.page = _cut_page(answer.page, answer.progress.witnessed_index)
        return address.name, answer

    def _get_progress(self) -> LogProgress:
        name, term = self._own_address.name, self._continuity.term
        own_indexes = self._get_recorded_indexes()[name], self._held_indexes[name]
        return LogProgress(name, term, *own_indexes, self.witnessed_index, self.published_index)

    def _get_recorded_indexes(self) -> collections.Counter[str]:
        if self._recorded_term != self._continuity.term:
            self._recorded_term = self._continuity.term
            self._recorded_indexes.clear()
        return self._recorded_indexes

    def _merge_progress(self, progress: LogProgress) -> None:
        recorded, held, name = self._get_recorded_indexes(), self._held_indexes, progress.node_name
        names = [address.name for address in self._list_aggregators()]
        if progress.term == self._continuity.term:
            recorded[name] = max(recorded[name], progress.recorded_index)
        self.witnessed_index = max(
            self.witnessed_index, progress.witnessed_index, _get_majority_index(recorded, names)
        )
        held[name] = max(held[name], progress.held_index)
        held[self._own_address.name] = min(self._publishing_index, self.witnessed_index)
        self.published_index = max(
            self.published_index, progress.published_index, _get_majority_index(held, names)
        )
        self._progress_signal.notify()

    async def _call_aggregators(
        self, index: int, publishing_index: int, *, may_relay: bool = True
    ) -> None:
        """Call them until `index` is witnessed or, with `publishing_index`, published.

        Raises `UnavailableError`.
        """
        is_complete = self.is_published if publishing_index else self.is_witnessed
        calls: list[asyncio.Task[None]] = []
        position = sent_term = sent_step = None
        try:
            async with asyncio.timeout(_TIMEOUT_SECONDS):
                while not is_complete(index):
                    if sent_term != (term := self._continuity.term):
                        sent_term, sent_step = term, None
                        if self.witnessed_index < index:
                            position = await self._log.get_commit_position(index)
                        continue
                    progress = self._get_progress()
                    step = progress.recorded_index >= index, progress.witnessed_index >= index
                    if sent_step is None or (publishing_index and step != sent_step):
                        position = position if self.witnessed_index < index else None
                        request = WitnessRequest(index, position, publishing_index, progress)
                        calls += [
                            asyncio.create_task(self._retry_call(address, request, may_relay))
                            for address in self._list_aggregators()
                        ]
                        sent_step = step
                    await self._progress_signal.wait(_TIMEOUT_SECONDS)
        except TimeoutError:
            indexes = self._recorded_indexes if self.witnessed_index < index else self._held_indexes
            names = sorted(
                node.name for node in self._list_aggregators() if indexes[node.name] < index
            )
            raise UnavailableError(
                f"no majority of aggregators confirmed a commit at its peer_port within "
                f"{_TIMEOUT_SECONDS:g} s: not {', '.join(names)}"
            ) from None
        finally:
            for call in calls:
                call.cancel()
        if publishing_index:
            # This spares the others a round trip when they read the entry.
            request = WitnessRequest(index, None, publishing_index, self._get_progress())
            for address in self._list_aggregators():
                spawn_task(self._call_node(address, request))

    async def _retry_call(
        self, address: NodeAddress, request: WitnessRequest, may_relay: bool
    ) -> None:
        while True:
            # A separate task, because a cancelled call would close its connection.
            await asyncio.wait([call := spawn_task(self._call_node(address, request))])
            if call.exception() is not None:
                await asyncio.sleep(_RETRY_DELAY_SECONDS)
            elif may_relay and request.position and address.name != self._own_address.name:
                await asyncio.sleep(_RELAY_DELAY_SECONDS)
                request, may_relay = msgspec.structs.replace(request, is_relayed=True), False
            else:
                return

    async def _call_node(self, address: NodeAddress, request: WitnessRequest) -> None:
        # Calls that wait for a stalled disk must not keep out those that need none.
        key = address.name, request.position is None
        if self._call_counts[key] >= _MAX_CALLS_IN_FLIGHT:
            raise UnavailableError(f"{_MAX_CALLS_IN_FLIGHT} calls to {address.name} are in flight")
        self._call_counts[key] += 1
        try:
            if address.name == self._own_address.name:
                await self.answer_request(request)
            else:
                progress = await self._client.call(
                    address, "witness-log", request, LogProgress, _TIMEOUT_SECONDS
                )
                await self._continuity.verify_term(progress.term)
                self._merge_progress(progress)
        finally:
            self._call_counts[key] -= 1


def _cut_page(page: LogPage, last_index: int) -> LogPage:
    entries = {index: entry for index, entry in page.entries.items() if index <= last_index}
    return LogPage(entries, min(last_index, page.last_index), page.head_index)


def _get_majority_index(indexes: collections.Counter[str], names: list[str]) -> int:
    """Return the highest index that a majority of `names` have reached."""
    return sorted(indexes[name] for name in names)[-get_majority_size(len(names))]
