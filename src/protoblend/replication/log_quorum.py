"""What a majority of the aggregators confirm about the log, beyond etcd's commit. Feature level 4.

An entry is *witnessed* once a majority have each fsynced, outside etcd's files, that their own
member has logged it. Every later majority then includes a member that has the entry, because one
that has lost it does not start. See journal/bug-damaged-wal-tail.md.

An entry is *published* once a majority hold its index in memory. No node applies an unpublished
entry, except one that only adds receipts or does maintenance. So any majority can tell, without a
disk, whether a node lacks a close or a revocation.
See journal/bug-stalled-majority-serves-no-blend.md.
"""

import asyncio
import collections
import contextlib
import functools
from collections.abc import Awaitable, Callable

import msgspec

from protoblend.commit_log.etcd_log import EtcdLog, RaftPosition
from protoblend.commit_log.interface import LogPage
from protoblend.commit_log.voters import get_majority_size
from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.errors import ProblemError, UnavailableError
from protoblend.replication.node_client import NodeClient
from protoblend.replication.recent_entries import RecentEntries
from protoblend.runtime.tasks import spawn_task

_TIMEOUT_SECONDS = 5.0
_READ_TIMEOUT_SECONDS = 2.0
_RETRY_DELAY_SECONDS = 0.1
# Each call to a silent node holds a connection until the timeout.
_MAX_CALLS_IN_FLIGHT = 16


class PublishedLog(msgspec.Struct):
    # No lower than any index that the node has confirmed. None if a restart made it forget them.
    published_index: int | None
    page: LogPage | None


class LogQuorum:
    def __init__(
        self,
        own_address: NodeAddress,
        client: NodeClient,
        log: EtcdLog,
        list_aggregators: Callable[[], list[NodeAddress]],
        list_live_nodes: Callable[[], list[NodeAddress]],
        record_position: Callable[[RaftPosition], Awaitable[None]],
    ) -> None:
        """`record_position` makes this node a witness. See `WalWitness`."""
        self.recent_entries = RecentEntries()
        self.witnessed_index = self.published_index = 0
        self.has_read_log = False
        self.record_position = record_position
        self._own_address = own_address
        self._client = client
        self._log = log
        self._list_aggregators = list_aggregators
        self._list_live_nodes = list_live_nodes
        self._recorded_index = 0
        self._call_counts: collections.Counter[tuple[str, str]] = collections.Counter()

    async def witness_index(self, index: int) -> None:
        """Return once the committed entries up to `index` are witnessed."""
        if self.witnessed_index < index:
            position = await self._log.get_raft_position(index)
            record = functools.partial(self.record_position, position)
            await self._call_majority("witness-log", position, record)
            self.witnessed_index = max(self.witnessed_index, index)

    async def publish_index(self, index: int) -> None:
        """Return once the committed entries up to `index` are published."""
        await self._call_majority("publish-log", index, functools.partial(self.record_index, index))
        self.published_index = max(self.published_index, index)

    async def record_index(self, index: int) -> None:
        self._recorded_index = max(self._recorded_index, index)

    def record_linearizable_read(self, index: int) -> None:
        """The first one covers every index that an earlier process of this node had recorded."""
        if not self.has_read_log:
            self._recorded_index, self.has_read_log = max(self._recorded_index, index), True

    async def get_published_log(self, after_index: int) -> PublishedLog:
        index = self._recorded_index if self.has_read_log else None
        return PublishedLog(index, self.recent_entries.get_page(after_index))

    async def read_published_page(self, after_index: int) -> LogPage | None:
        """Return None if nothing above `after_index` was published before this call.

        Otherwise return committed entries that follow it, or raise `UnavailableError`.
        """
        names = {address.name for address in self._list_aggregators()}
        missing_count, page = get_majority_size(len(names)), None
        addresses = [self._own_address, *self._list_live_nodes()]
        if sum(address.name in names for address in addresses) >= missing_count:
            reads = [spawn_task(self._read_node(address, after_index)) for address in addresses]
            for read in asyncio.as_completed(reads):
                with contextlib.suppress(ProblemError):
                    name, answer = await read
                    page = page or answer.page
                    if name in names and answer.published_index is not None:
                        missing_count -= answer.published_index <= after_index
                    if not missing_count:
                        return None
        if page is None:
            raise UnavailableError(f"no majority of aggregators confirms log index {after_index}")
        return page

    async def _read_node(self, address: NodeAddress, after_index: int) -> tuple[str, PublishedLog]:
        if address.name == self._own_address.name:
            return address.name, await self.get_published_log(after_index)
        return address.name, await self._client.call(
            address, "read-published-log", after_index, PublishedLog, _READ_TIMEOUT_SECONDS
        )

    async def _call_majority(
        self, method: str, request: object, call_own_node: Callable[[], Awaitable[None]]
    ) -> None:
        """Repeat the call until a majority has answered. Raises `UnavailableError`."""
        confirming_names: set[str] = set()

        async def call_node(address: NodeAddress) -> None:
            key = method, address.name
            if self._call_counts[key] >= _MAX_CALLS_IN_FLIGHT:
                return
            self._call_counts[key] += 1
            try:
                if address.name == self._own_address.name:
                    await call_own_node()
                else:
                    await self._client.call(address, method, request, type(None), _TIMEOUT_SECONDS)
                confirming_names.add(address.name)
            finally:
                self._call_counts[key] -= 1

        async def retry_call(address: NodeAddress) -> None:
            while True:
                # A separate task, because a cancelled call would close its connection.
                await asyncio.wait([spawn_task(call_node(address))])
                if address.name in confirming_names:
                    return
                await asyncio.sleep(_RETRY_DELAY_SECONDS)

        addresses = self._list_aggregators()
        pending = {asyncio.create_task(retry_call(address)) for address in addresses}
        try:
            async with asyncio.timeout(_TIMEOUT_SECONDS):
                while len(confirming_names) < get_majority_size(len(addresses)):
                    _, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
        except TimeoutError:
            names = sorted({address.name for address in addresses} - confirming_names)
            raise UnavailableError(
                f"no majority of aggregators confirmed a commit at its peer_port within "
                f"{_TIMEOUT_SECONDS:g} s: not {', '.join(names)}"
            ) from None
        finally:
            for task in pending:
                task.cancel()
