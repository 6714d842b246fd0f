"""The commit log of a cluster: etcd proposes the order, and the commit record confirms it.

An append is one etcd transaction and one round trip to the aggregators, each of which makes one
fsync for all the entries that it has received meanwhile. A read is one such round trip, without
etcd. Both wait for the fastest majority only, and this node's own disk is just one of its votes.
"""

import asyncio
import collections
import math
import sys
import time
from collections.abc import Awaitable, Callable
from typing import NoReturn

import msgspec

from protoblend.control.consensus.level_4 import Level4Log
from protoblend.control.etcd.log import EtcdLog
from protoblend.control.log.interface import Checkpoint, CompactedError, LogPage
from protoblend.control.log.record.chain import EMPTY_ENTRY, NULL_POSITION, Chain
from protoblend.control.log.record.entries import (
    classify_entry,
    get_state_position,
    list_voter_disks,
    uses_record,
)
from protoblend.control.log.record.rules import CommitRecord, RecordMessage, RecordRead
from protoblend.control.state.machine import ClusterState
from protoblend.errors import ExpectedError
from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.errors import UnavailableError
from protoblend.replication.node_client import NodeClient
from protoblend.runtime.tasks import Signal, sleep_coarsely, spawn_task

_TIMEOUT_SECONDS = 5.0
_READ_ONLY_TIMEOUT_SECONDS = 2.0
# Shorter than the caller's timeout, so that a stalled disk costs no connection.
_FLUSH_TIMEOUT_SECONDS = 4.0
_RETRY_DELAY_SECONDS = 0.1
# For this long, another aggregator may still supply the entries that one has deleted.
_COMPACTION_DELAY_SECONDS = 0.25
_ETCD_POLL_INTERVAL_SECONDS = 0.5
# Each call to a silent node holds a connection until the timeout.
_MAX_CALLS_IN_FLIGHT = 16
# A node that reaches etcd but no majority of records can neither apply nor delete its entries.
_MAX_UNCONFIRMED_COUNT = 1000


class ContradictionError(ExpectedError):
    """A majority has confirmed another history, so a disk has lost its votes without a trace."""


class RecordRequest(msgspec.Struct, frozen=True):
    message: RecordMessage
    # Whether the answer should wait until the receiver has voted for the entries.
    awaits_vote: bool


class _Exchange:
    """The state of one append or read."""

    def __init__(self, read: RecordRead, min_index: int, *, awaits_votes: bool = True) -> None:
        self.read = read
        # If false, no answer waits for an fsync.
        self.awaits_votes = awaits_votes
        # The result must include the entry at this index.
        self.min_index = min_index
        self.start_time = time.monotonic()
        self.answers: dict[str, RecordMessage] = {}


class RecordLog:
    """A `CommitLog`. Its reader calls `set_state` before each call and after each page."""

    def __init__(
        self,
        own_address: NodeAddress,
        client: NodeClient,
        etcd_log: EtcdLog,
        list_aggregators: Callable[[], list[NodeAddress]],
    ) -> None:
        self.record = CommitRecord(classify_entry)
        # Notified after each change of `record`.
        self.signal = Signal()
        self.etcd_log = etcd_log
        self.level_4 = Level4Log(own_address.name, client, etcd_log, list_aggregators)
        # Whether the record decides the entries after the reader's state.
        self.is_active = False
        # The number of entries that etcd has placed where the record has another one, plus
        # the number of contradictions.
        self.conflict_count = 0
        # The checkpoint that a voter named at the last `CompactedError` of a read.
        self.offered_checkpoint: Checkpoint | None = None
        # Why the reader's state is void. The reader sets it to None once it has discarded it.
        self.contradiction: str | None = None
        self._own_address = own_address
        self._client = client
        self._list_aggregators = list_aggregators
        self._state: ClusterState | None = None
        # Why the last poll of etcd failed, and the monotonic time of the last call that did not.
        self._etcd_failure: str | None = "this node has not reached etcd yet"
        self._etcd_time = -math.inf
        # Reads include the entries up to here, whose writers may have failed to confirm them.
        self._polled_index = 0
        self._call_counts: collections.Counter[tuple[str, bool]] = collections.Counter()

    def set_state(self, index: int, state: ClusterState) -> None:
        """Declare that the reader has applied the entries up to `index` to `state`.

        Raises `ContradictionError` while that state is void, whichever call has found that.
        """
        if self.contradiction is not None:
            raise ContradictionError(self.contradiction)
        self._state, record = state, self.record
        self.is_active = uses_record(state) and index >= record.chain.base_index
        is_worker = self._own_address.role == "worker"
        expired_index = index if is_worker else min(state.checkpoint_digests)
        self.level_4.set_applied(index, state.feature_level, expired_index)
        if self.is_active:
            record.set_applied(get_state_position(state, index), list_voter_disks(state))
            record.delete_entries(expired_index)
            self.signal.notify()

    async def append(self, entry: bytes, after_index: int) -> LogPage:
        if not self._uses_record():
            return await self._confirm_level_4(
                after_index, self.etcd_log.append(entry, after_index)
            )
        start_index = self.record.chain.last_index
        page = await self.etcd_log.append(entry, start_index)
        head_index = page.head_index
        self._propose_page(start_index, page)
        while (start_index := page.last_index) < head_index:
            self._propose_page(start_index, page := await self.etcd_log.read(start_index))
        page = await self._exchange(
            _Exchange(RecordRead(self.record), head_index), awaits_head=False
        )
        if page.last_index < head_index:
            self._polled_index = max(self._polled_index, head_index)
        return page

    async def read(self, after_index: int) -> LogPage:
        if not self._uses_record():
            call = self.etcd_log.read(after_index)
            return await self._confirm_level_4(after_index, call, is_linearizable=False)
        return await self.read_linearizable(after_index)

    async def read_linearizable(self, after_index: int) -> LogPage:
        """This fails while etcd does, so that nothing waits for an append then."""
        if not self._uses_record():
            return await self._confirm_level_4(
                after_index, self.etcd_log.read_linearizable(after_index)
            )
        if self._etcd_failure is not None:
            raise UnavailableError(self._etcd_failure)
        return await self._exchange(_Exchange(RecordRead(self.record), self._polled_index))

    async def read_without_writes(self, after_index: int, *, is_published_only: bool) -> LogPage:
        """Like `read_linearizable`, but it needs no etcd and waits for no proposed entry.

        It fails if a silent aggregator's vote may have confirmed an entry. With
        `is_published_only`, it may miss plain entries, and any majority suffices.
        """
        if self._uses_record():
            read = RecordRead(self.record, is_published_only=is_published_only)
            return await self._exchange(_Exchange(read, 0, awaits_votes=False))
        if not is_published_only:
            raise UnavailableError("below feature level 5, only etcd has the newest receipts")
        return await self.level_4.read_published(after_index)

    async def list_writers(self) -> set[str]:
        return await self.etcd_log.list_writers()

    async def get_checkpoint(self) -> Checkpoint | None:
        """With the record, an older checkpoint only costs time, so one member's is enough."""
        checkpoint = await self.etcd_log.get_checkpoint(is_linearizable=not self.is_active)
        self._etcd_failure = None
        return checkpoint

    async def set_checkpoint(self, checkpoint: Checkpoint) -> None:
        await self.etcd_log.set_checkpoint(checkpoint)

    async def compact(self, index: int) -> None:
        await self.etcd_log.compact(index)

    async def poll_etcd(self) -> None:
        """Propose the entries that no writer has, and wait until the next poll is due."""
        start_index = self.record.chain.last_index
        if start_index - self.record.confirmed_index >= _MAX_UNCONFIRMED_COUNT:
            # Reads must be attempted, because only they confirm these entries.
            self._etcd_failure = None
        elif (
            self.is_active and time.monotonic() > self._etcd_time + _ETCD_POLL_INTERVAL_SECONDS / 2
        ):
            try:
                self._propose_page(start_index, page := await self.etcd_log.read(start_index))
                self._polled_index = max(self._polled_index, page.last_index)
                if page.last_index < page.head_index:
                    self._etcd_time = -math.inf
                    return
            except CompactedError:
                self._etcd_failure = None
            except UnavailableError as error:
                self._etcd_failure = error.detail
        is_urgent = self._etcd_failure is not None
        await sleep_coarsely(_RETRY_DELAY_SECONDS if is_urgent else _ETCD_POLL_INTERVAL_SECONDS)

    async def answer_request(self, request: RecordRequest) -> RecordMessage:
        record, deadline = self.record, time.monotonic() + _FLUSH_TIMEOUT_SECONDS
        common = record.merge_message(request.message)
        self.signal.notify()
        while common and request.awaits_vote and record.disk_id and time.monotonic() < deadline:
            if record.durable_index >= min(common.log_index, record.chain.last_index):
                break
            await self.signal.wait(deadline - time.monotonic())
        answer = record.create_answer(request.message, common)
        if self._state is None or answer.start.log_index <= request.message.confirmed_index:
            return answer
        checkpoint = Checkpoint(*max(self._state.checkpoint_digests.items()))
        return msgspec.structs.replace(answer, checkpoint=checkpoint)

    def _uses_record(self) -> bool:
        assert self._state is not None
        if uses_record(self._state) and not self.is_active:
            raise CompactedError
        return self.is_active

    async def _confirm_level_4(
        self, after_index: int, call: Awaitable[LogPage], *, is_linearizable: bool = True
    ) -> LogPage:
        page = await self.level_4.confirm_page(after_index, call, is_linearizable=is_linearizable)
        self._etcd_failure = None
        return page

    def _propose_page(self, after_index: int, page: LogPage) -> None:
        indexes, chain = range(after_index + 1, page.last_index + 1), self.record.chain
        self.record.propose_entries(
            after_index, (page.entries.get(i, EMPTY_ENTRY) for i in indexes)
        )
        self.conflict_count += sum(
            chain.base_index < index <= chain.last_index and chain.get_entry(index) != entry
            for index, entry in page.entries.items()
        )
        self._etcd_failure, self._etcd_time = None, time.monotonic()
        self.signal.notify()

    async def _exchange(self, exchange: _Exchange, *, awaits_head: bool = True) -> LogPage:
        """Call the aggregators until there is a page to apply."""
        timeout_seconds = _TIMEOUT_SECONDS if exchange.awaits_votes else _READ_ONLY_TIMEOUT_SECONDS
        calls = [
            asyncio.create_task(self._call_repeatedly(address, exchange))
            for address in self._list_addresses()
        ]
        try:
            while (page := self._get_page(exchange, awaits_head)) is None:
                if time.monotonic() > exchange.start_time + timeout_seconds:
                    raise self._create_timeout_error(exchange, timeout_seconds)
                await self.signal.wait(_COMPACTION_DELAY_SECONDS)
        finally:
            for call in calls:
                call.cancel()
        return page

    def _list_addresses(self) -> list[NodeAddress]:
        """The newest aggregators have entries, but only the state's voters count for a read."""
        assert self._state is not None
        voters = (voter.address for voter in self._state.membership.voters.values())
        addresses = {address.name: address for address in (*voters, *self._list_aggregators())}
        return [address for name, address in addresses.items() if name != self._own_address.name]

    def _get_page(self, exchange: _Exchange, awaits_head: bool) -> LogPage | None:
        record, chain, answers = self.record, self.record.chain, exchange.answers.values()
        if exchange.read.is_contradicted():
            index = record.confirmed_index
            record.replace_chain(Chain(NULL_POSITION))
            self.is_active = False
            self.conflict_count += 1
            self.contradiction = f"a majority has other entries up to log index {index}"
            raise ContradictionError(self.contradiction)
        if not record.voters:
            raise UnavailableError("this node has loaded its commit record again")
        last_index = record.get_visible_index()
        has_min_index = last_index >= min(exchange.min_index, chain.last_index)
        is_complete = has_min_index and exchange.read.is_complete()
        # The reader must apply a reconfiguration first, and should not wait for a long catch-up.
        is_blocked = last_index >= (record.find_reconfiguration() or math.inf)
        is_behind = any(answer.confirmed_index > chain.last_index for answer in answers)
        is_useful = is_blocked or (is_behind and last_index > record.applied_index)
        if is_complete or is_useful or (has_min_index and not awaits_head):
            indexes = range(record.applied_index + 1, last_index + 1)
            entries = {index: entry for index in indexes if (entry := chain.get_entry(index))}
            return LogPage(entries, last_index, last_index + (not is_complete))
        is_compacted = any(map(record.needs_checkpoint, answers))
        if is_compacted and time.monotonic() > exchange.start_time + _COMPACTION_DELAY_SECONDS:
            checkpoints = (item.checkpoint for item in answers if item.disk_id in record.voters)
            self.offered_checkpoint = max(filter(None, checkpoints), default=None)
            raise CompactedError
        return None

    async def _call_repeatedly(self, address: NodeAddress, exchange: _Exchange) -> NoReturn:
        """Call again as soon as a request would differ, and otherwise after a delay."""
        record, start_index, is_repeated = self.record, sys.maxsize, False

        def get_progress() -> object:
            index = record.confirmed_index
            return min(start_index, index), index, record.chain.last_index

        while True:
            progress = get_progress()
            message = record.create_message(min(start_index, record.confirmed_index))
            needs_vote = is_repeated or exchange.min_index > record.get_visible_index()
            request = RecordRequest(message, needs_vote and exchange.awaits_votes)
            # A separate task, because a cancelled call would close its connection.
            await asyncio.wait([call := spawn_task(self._call_node(address, request, exchange))])
            deadline, is_repeated = time.monotonic() + _RETRY_DELAY_SECONDS, True
            if call.exception() is not None:
                await asyncio.sleep(_RETRY_DELAY_SECONDS)
                continue
            start_index = call.result()
            while progress == get_progress() and time.monotonic() < deadline:
                await self.signal.wait(_RETRY_DELAY_SECONDS)

    async def _call_node(
        self, address: NodeAddress, request: RecordRequest, exchange: _Exchange
    ) -> int:
        """Return the index after which that node needs entries."""
        # Calls that wait for a stalled disk must not keep out those that need none.
        key = address.name, request.awaits_vote
        if self._call_counts[key] >= _MAX_CALLS_IN_FLIGHT:
            raise UnavailableError(f"{_MAX_CALLS_IN_FLIGHT} calls to {address.name} are in flight")
        self._call_counts[key] += 1
        try:
            answer = await self._client.call(
                address, "exchange-record", request, RecordMessage, _TIMEOUT_SECONDS
            )
        finally:
            self._call_counts[key] -= 1
        common = self.record.merge_message(answer)
        exchange.read.add_answer(answer)
        exchange.answers[address.name] = answer
        self.signal.notify()
        return (common or answer.start).log_index

    def _create_timeout_error(self, exchange: _Exchange, seconds: float) -> UnavailableError:
        assert self._state is not None
        record = self.record
        index = min(record.confirmed_index + 1, record.chain.last_index)
        answers = exchange.answers | {self._own_address.name: record.create_message(index)}
        names = [
            name
            for name, voter in sorted(self._state.membership.voters.items())
            if not (answer := answers.get(name))
            or answer.disk_id != voter.disk_id
            or answer.durable_index < index
        ]
        return UnavailableError(
            f"no majority of aggregators confirmed the commit log at its peer_port within "
            f"{seconds:g} s: not {', '.join(names) or 'the same entries'}"
        )
