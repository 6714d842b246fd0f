"""Sends records and references to the aggregators, and counts their disks' acknowledgements."""

import asyncio
import collections
import contextlib
import time
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from typing import Any

from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError
from protoblend.replication.disk import StoreRequest, StoreResponse
from protoblend.replication.voters import Membership, Voter
from protoblend.replication.write_timeouts import WriteTimeouts
from protoblend.runtime.tasks import spawn_task
from protoblend.storage.uploads import PayloadReference

# Once a quorum has answered a write, the other nodes get this long to confirm its references.
_CONFIRMATION_TIMEOUT_SECONDS = 0.1
# A node that falls further behind is skipped, and repairs itself later.
_MAX_WRITES_IN_FLIGHT_PER_NODE = 32
# So is a node whose write has outlasted its quorum by this long. The repair would otherwise fetch
# uploads that are still queued on the link, which makes the link slower yet.
_MAX_LAG_SECONDS = 1.0
# Each write to a silent node opens a connection and holds it until the timeout.
_MAX_WRITES_IN_FLIGHT_PER_SILENT_NODE = 4
# Fewer references are cheaper to read on every disk than to send apart from the records.
_MIN_SELECTIVE_REFERENCE_COUNT = 32
# After this many confirmations by one quorum, all nodes compete again.
_MAX_SELECTIVE_COUNT = 15
_SELECTIVE_TIMEOUT_SECONDS = 0.25
# After that quorum was late or lacked a payload, every node is asked for this long.
_SELECTIVE_BACKOFF_SECONDS = 1.0

# The references that no quorum has confirmed, each with the disks that have or may have.
Unconfirmed = dict[PayloadReference, set[str]]
# Gets the monotonic time at which a write has reached its quorum, or has failed.
_EndTime = asyncio.Future[float]
# Those in flight to one node.
_Writes = dict[_EndTime, asyncio.Task[Any] | None]


class QuorumWriter:
    def __init__(
        self,
        node_name: str,
        store_locally: Callable[[StoreRequest], Coroutine[Any, Any, StoreResponse]],
        send_request: Callable[[NodeAddress, StoreRequest], Awaitable[StoreResponse]],
    ) -> None:
        self._node_name = node_name
        self._store_locally = store_locally
        self._send_request = send_request
        self._timeouts = WriteTimeouts()
        self._writes = collections.defaultdict[str, _Writes](dict)
        # The next `_selective_count` confirmations after `_selective_time` ask only these disks.
        self._fast_disk_ids: set[str] = set()
        self._selective_count, self._selective_time = 0, 0.0

    async def write(
        self, request: StoreRequest, membership: Membership, live_names: list[str]
    ) -> Unconfirmed:
        """Return once a quorum of `membership` has the records. Raises `ProblemError`."""
        if len(request.references) < _MIN_SELECTIVE_REFERENCE_COUNT:
            return await self._call_nodes(request, membership.all_voters, membership, live_names)
        steps = [self._confirm_references(request, membership, live_names)]
        if request.records:
            write = StoreRequest(request.key, request.records)
            steps.append(self._call_nodes(write, membership.all_voters, membership, live_names))
        return (await asyncio.gather(*map(spawn_task, steps)))[0]

    async def _confirm_references(
        self, request: StoreRequest, membership: Membership, live_names: list[str]
    ) -> Unconfirmed:
        """Ask only the fastest quorum, and every node if that leaves a reference unconfirmed."""
        request, voters = StoreRequest(request.key, {}, request.references), membership.all_voters
        if self._selective_count and time.monotonic() > self._selective_time:
            self._selective_count -= 1
            fast_voters = {n: v for n, v in voters.items() if v.disk_id in self._fast_disk_ids}
            with contextlib.suppress(ProblemError, TimeoutError):
                async with asyncio.timeout(_SELECTIVE_TIMEOUT_SECONDS):
                    if not await self._call_nodes(request, fast_voters, membership, live_names):
                        return {}
            self._selective_count = 0
            self._selective_time = time.monotonic() + _SELECTIVE_BACKOFF_SECONDS
        disk_ids: set[str] = set()
        unconfirmed = await self._call_nodes(request, voters, membership, live_names, disk_ids)
        self._fast_disk_ids, self._selective_count = disk_ids, _MAX_SELECTIVE_COUNT
        return unconfirmed

    async def _call_nodes(
        self,
        request: StoreRequest,
        voters: dict[str, Voter],
        membership: Membership,
        live_names: list[str],
        disk_ids: set[str] | None = None,
    ) -> Unconfirmed:
        """`disk_ids` gets the disks that have answered. A worker caches the records too."""
        end_time = _EndTime()
        pending = {
            spawn_task(self._send_records(voter.address, request, name in live_names, end_time))
            for name, voter in voters.items()
            if name != self._node_name
        }
        if request.records or self._node_name in voters:
            pending.add(spawn_task(self._store_locally(request)))
        disk_ids = set() if disk_ids is None else disk_ids
        failures: list[ProblemError] = []
        # These have not read the payloads, so their denials show no loss.
        unverified_ids: set[str] = set()
        denials: dict[PayloadReference, set[str]] = collections.defaultdict(set)
        unconfirmed: dict[PayloadReference, set[str]] = {}
        with contextlib.suppress(TimeoutError):
            async with self._timeouts.limit_write():
                while pending and (unconfirmed or not membership.has_quorum(disk_ids)):
                    has_quorum = membership.has_quorum(disk_ids)
                    done, pending = await asyncio.wait(
                        pending,
                        timeout=_CONFIRMATION_TIMEOUT_SECONDS if has_quorum else None,
                        return_when=asyncio.FIRST_COMPLETED,
                    )
                    if not done:
                        break
                    for response in _collect_responses(done, failures):
                        disk_ids.add(response.disk_id or "")
                        if not response.is_verified:
                            unverified_ids.add(response.disk_id or "")
                        absent = response.absent_references
                        for reference in absent if response.is_verified else request.references:
                            denials[reference].add(response.disk_id or "")
                    unconfirmed = {
                        reference: (disk_ids - denying_ids) | unverified_ids
                        for reference, denying_ids in denials.items()
                        if not membership.has_quorum(disk_ids - denying_ids)
                    }
        end_time.set_result(time.monotonic())
        if not membership.has_quorum(disk_ids):
            is_full = any(failure.code is ErrorCode.DISK_FULL for failure in failures)
            causes = "; ".join(failure.detail for failure in failures) or "timeout"
            raise ProblemError(
                ErrorCode.DISK_FULL if is_full else ErrorCode.UNAVAILABLE,
                f"a majority of aggregators did not store the data ({causes})",
            )
        return unconfirmed

    async def _send_records(
        self, address: NodeAddress, request: StoreRequest, is_live: bool, end_time: _EndTime
    ) -> StoreResponse:
        """A lagging node gets `request` once it has caught up, if the quorum still needs it."""
        limit = _MAX_WRITES_IN_FLIGHT_PER_NODE if is_live else _MAX_WRITES_IN_FLIGHT_PER_SILENT_NODE
        writes, is_deferred = self._writes[address.name], False
        while not end_time.done() and (late_write := _find_late_write(writes)):
            is_deferred = True
            await asyncio.wait([late_write, end_time], return_when=asyncio.FIRST_COMPLETED)
        if len(writes) >= limit or (is_deferred and end_time.done()):
            raise UnavailableError(f"node {address.name} is behind on writes")
        writes[end_time] = asyncio.current_task()
        try:
            return await self._send_request(address, request)
        finally:
            del writes[end_time]


def _find_late_write(writes: _Writes) -> asyncio.Task[Any] | None:
    late_time = time.monotonic() - _MAX_LAG_SECONDS
    return next(
        (task for end, task in writes.items() if end.done() and end.result() < late_time), None
    )


def _collect_responses(
    tasks: Iterable[asyncio.Task[StoreResponse]], failures: list[ProblemError]
) -> list[StoreResponse]:
    """Return the results of the finished `tasks`, and append their errors to `failures`."""
    responses = []
    for task in tasks:
        # Raising the error here would keep the caller's records in a reference cycle.
        if isinstance(error := task.exception(), ProblemError):
            failures.append(error)
        else:
            responses.append(task.result())
    return responses
