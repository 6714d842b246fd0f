"""The commit log below feature level 5, in the protocol of release 0.3.1, whose nodes may run.

Those nodes apply whatever etcd returns, so etcd itself must keep every acknowledged entry.

- An entry is *witnessed* once a majority have each fsynced, outside etcd's files, that their member
  has logged it. A member that then loses it does not start.
- An entry is *published* once a majority hold in memory that it is witnessed. So a majority that
  cannot write can still tell a node that it lacks no close and no revocation.

This node applies only witnessed entries. See journal/commit-record.md.
"""

import asyncio
import collections
import contextlib
from collections.abc import Awaitable, Callable

import msgspec

from protoblend.control.etcd.log import EtcdLog
from protoblend.control.log.interface import LogPage
from protoblend.control.log.record.chain import EMPTY_ENTRY, Chain, Position
from protoblend.control.log.record.entries import classify_entry
from protoblend.control.log.record.rules import MAX_MESSAGE_SIZE_BYTES, EntryKind
from protoblend.control.state.commands import FEATURE_LEVEL_0_3_1
from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.errors import ProblemError, UnavailableError
from protoblend.replication.node_client import NodeClient
from protoblend.replication.voters import get_majority_size
from protoblend.runtime.tasks import spawn_task

_TIMEOUT_SECONDS = 5.0
_READ_TIMEOUT_SECONDS = 2.0
_RETRY_DELAY_SECONDS = 0.1
# Each call to a silent node holds a connection until the timeout.
_MAX_CALLS_IN_FLIGHT = 16


class LogProgress(msgspec.Struct, frozen=True):
    node_name: str
    # The highest Raft term that the node knows.
    term: int
    # In that term, the node's disk has become a witness up to here.
    recorded_index: int
    # The node counts toward the publication of the entries up to here.
    held_index: int
    witnessed_index: int
    published_index: int


class WitnessRequest(msgspec.Struct, frozen=True):
    index: int
    # A revision from `index` on, with its Raft term and Raft index. None if `index` is witnessed.
    position: tuple[int, tuple[int, int]] | None
    # The last entry to publish once it is witnessed, or 0.
    publishing_index: int
    progress: LogProgress
    # Whether the receiver should call the aggregators, because it may reach others.
    is_relayed: bool = False


class PublishedLog(msgspec.Struct):
    # No lower than any `held_index` that the node has sent. None if a restart has erased them.
    published_index: int | None
    page: LogPage | None
    progress: LogProgress


class Level4Log:
    def __init__(
        self,
        own_name: str,
        client: NodeClient,
        etcd_log: EtcdLog,
        list_aggregators: Callable[[], list[NodeAddress]],
    ) -> None:
        # On an aggregator: makes its disk a witness up to a log index, and returns the Raft term.
        self.record_index: Callable[[int], Awaitable[int]] | None = None
        # The newest confirmed entries. Nodes of 0.3.1 have no digests, so these are never compared.
        self.chain = _create_chain(0)
        self._own_name = own_name
        self._client = client
        self._feature_level = FEATURE_LEVEL_0_3_1
        self._etcd_log = etcd_log
        self._list_aggregators = list_aggregators
        self._term = self._publishing_index = self._witnessed_index = self._published_index = 0
        # The head of the first linearizable read, which covers what an earlier process had held.
        self._first_head_index: int | None = None
        self._call_counts: collections.Counter[tuple[str, bool]] = collections.Counter()

    def set_applied(self, index: int, feature_level: int, expired_index: int) -> None:
        """Declare this node's state, and free the entries up to `expired_index`."""
        self._feature_level = feature_level
        self._witnessed_index = max(self._witnessed_index, index)
        self._published_index = max(self._published_index, index)
        if index > self.chain.last_index:
            self.chain = _create_chain(index)
        self.chain.move_base(min(index, expired_index))

    async def confirm_page(
        self, after_index: int, call: Awaitable[LogPage], *, is_linearizable: bool
    ) -> LogPage:
        """Return the entries of etcd's page that may be applied. Raises `UnavailableError`."""
        witnessed_index, page = self._witnessed_index, await call
        if is_linearizable and self._first_head_index is None:
            self._first_head_index = page.head_index
        last_index = _find_last_index(page)
        # Release 0.3.0 has no witnesses, and this node acknowledges nothing beside it.
        if self._feature_level < FEATURE_LEVEL_0_3_1:
            self._merge_progress(LogProgress(self._own_name, 0, 0, 0, last_index, last_index))
        elif last_index > witnessed_index:
            await self._witness_index(last_index)
            # etcd may have replaced an entry before it was witnessed.
            reread = await self._etcd_log.read_linearizable(after_index)
            page = _cut_page(reread, last_index)._replace(head_index=page.head_index)
        return await self._publish_page(after_index, page)

    async def read_published(self, after_index: int) -> LogPage:
        """Like `RecordLog.read_without_writes` with `is_published_only`."""

        async def read_node(address: NodeAddress) -> PublishedLog:
            if address.name == self._own_name:
                return await self.answer_read(after_index)
            return await self._client.call(
                address, "read-published-log", after_index, PublishedLog, _READ_TIMEOUT_SECONDS
            )

        aggregators = self._list_aggregators()
        missing_count, next_page = get_majority_size(len(aggregators)), None
        for read in asyncio.as_completed([spawn_task(read_node(node)) for node in aggregators]):
            with contextlib.suppress(ProblemError):
                answer = await read
                self._merge_progress(answer.progress)
                if answer.page and answer.progress.witnessed_index > after_index:
                    next_page = _cut_page(answer.page, answer.progress.witnessed_index)
                if answer.published_index is not None and answer.published_index <= after_index:
                    missing_count -= 1
                if not missing_count:
                    return LogPage({}, after_index, after_index)
        if next_page is None:
            raise UnavailableError(f"no majority of aggregators confirms log index {after_index}")
        page = await self._publish_page(after_index, next_page)
        return page._replace(head_index=page.last_index + 1)

    async def answer_read(self, after_index: int) -> PublishedLog:
        progress, index, page = self._get_progress(), self._first_head_index, None
        if self.chain.base_index <= after_index < self.chain.last_index:
            entries = self.chain.list_entries(after_index, MAX_MESSAGE_SIZE_BYTES)
            items = {key: entry for key, entry in enumerate(entries, after_index + 1) if entry}
            page = LogPage(items, after_index + len(entries), self.chain.last_index)
        return PublishedLog(
            None if index is None else max(index, progress.held_index), page, progress
        )

    async def answer_request(self, request: WitnessRequest) -> LogProgress:
        """Answer once `request.index` is witnessed, or this node is one of its witnesses."""
        self._publishing_index = max(self._publishing_index, request.publishing_index)
        self._merge_progress(request.progress)
        if request.position and self._witnessed_index < request.index:
            if request.is_relayed:
                await self._witness_index(request.index)
            elif self.record_index is not None:
                term = await self.record_index(request.index)
                self._term = max(self._term, term)
                return self._get_progress(request.index if term == self._term else 0)
        return self._get_progress()

    def _get_progress(self, recorded_index: int = 0) -> LogProgress:
        held_index = min(self._publishing_index, self._witnessed_index)
        indexes = recorded_index, held_index, self._witnessed_index, self._published_index
        return LogProgress(self._own_name, self._term, *indexes)

    def _merge_progress(self, progress: LogProgress) -> None:
        self._term = max(self._term, progress.term)
        self._witnessed_index = max(self._witnessed_index, progress.witnessed_index)
        self._published_index = max(self._published_index, progress.published_index)

    async def _witness_index(self, index: int) -> None:
        while self._witnessed_index < index:
            await self._collect_witnesses(index)

    async def _collect_witnesses(self, index: int) -> None:
        """Witnesses of different Raft terms may hold different entries, so they do not add up."""
        revision, term, raft_index = await self._etcd_log.get_raft_position(index, self._term)
        self._term = max(self._term, term)
        if await self._call_majority(
            WitnessRequest(index, (revision, (term, raft_index)), 0, self._get_progress()),
            lambda answer: answer.term == term and answer.recorded_index >= index,
            lambda: self._witnessed_index >= index or self._term > term,
        ):
            self._witnessed_index = max(self._witnessed_index, index)

    async def _publish_page(self, after_index: int, page: LogPage) -> LogPage:
        """`page` must be witnessed. Return the part of it that may be applied."""
        page = _cut_page(page, _find_last_index(page))
        kinds = ((key, classify_entry(entry)) for key, entry in page.entries.items())
        index = max((key for key, kind in kinds if kind is not EntryKind.PLAIN), default=0)
        if self._published_index < index:
            await self._call_majority(
                WitnessRequest(index, None, index, self._get_progress()),
                lambda answer: answer.held_index >= index,
                lambda: self._published_index >= index,
            )
            self._published_index = max(self._published_index, index)
        if after_index <= self.chain.last_index:
            for key in range(self.chain.last_index + 1, page.last_index + 1):
                self.chain.append_entry(page.entries.get(key, EMPTY_ENTRY))
        return page

    async def _call_majority(
        self,
        request: WitnessRequest,
        is_vote: Callable[[LogProgress], bool],
        is_obsolete: Callable[[], bool],
    ) -> bool:
        """Return True after a majority's votes, or False once the request `is_obsolete`."""

        async def wait_for_vote(address: NodeAddress) -> bool:
            while not is_obsolete():
                # A separate task, because a cancelled call would close its connection.
                await asyncio.wait([call := spawn_task(self._call_node(address, request))])
                if call.exception() is None and is_vote(call.result()):
                    return True
                if not is_obsolete():
                    await asyncio.sleep(_RETRY_DELAY_SECONDS)
            return False

        calls = [asyncio.create_task(wait_for_vote(node)) for node in self._list_aggregators()]
        try:
            async with asyncio.timeout(_TIMEOUT_SECONDS):
                votes = asyncio.as_completed(calls)
                for _ in range(get_majority_size(len(calls))):
                    if not await next(votes):
                        return False
        except TimeoutError:
            raise UnavailableError(
                f"no majority of aggregators confirmed log index {request.index} at its peer_port "
                f"within {_TIMEOUT_SECONDS:g} s"
            ) from None
        finally:
            for call in calls:
                call.cancel()
        return True

    async def _call_node(self, address: NodeAddress, request: WitnessRequest) -> LogProgress:
        if address.name == self._own_name:
            return await self.answer_request(request)
        # Calls that wait for a stalled disk must not keep out those that need none.
        key = address.name, request.position is None
        if self._call_counts[key] >= _MAX_CALLS_IN_FLIGHT:
            raise UnavailableError(f"{_MAX_CALLS_IN_FLIGHT} calls to {address.name} are in flight")
        self._call_counts[key] += 1
        try:
            answer = await self._client.call(
                address, "witness-log", request, LogProgress, _TIMEOUT_SECONDS
            )
        finally:
            self._call_counts[key] -= 1
        self._merge_progress(answer)
        return answer


def _create_chain(index: int) -> Chain:
    return Chain(Position(index, b"level 4"))


def _find_last_index(page: LogPage) -> int:
    """The commit record may decide the entries after a reconfiguration."""
    for index, entry in page.entries.items():
        if classify_entry(entry) is EntryKind.RECONFIGURATION:
            return index
    return page.last_index


def _cut_page(page: LogPage, last_index: int) -> LogPage:
    entries = {index: entry for index, entry in page.entries.items() if index <= last_index}
    return LogPage(entries, min(last_index, page.last_index), page.head_index)
