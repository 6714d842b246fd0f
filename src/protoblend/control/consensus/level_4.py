"""The commit log below feature level 5, while nodes of 0.3.1 may run. etcd's commit is final there.

Such a node sends no receipt before a majority has answered `witness-log`. While etcd is down, it
serves blends once a majority of nodes like itself know of no later close or revocation. So this
node tells them of such an entry before it applies one, and never confirms that they lack none.
"""

import asyncio
import contextlib

import msgspec

from protoblend.control.log.interface import LogPage
from protoblend.control.log.record.entries import classify_entry
from protoblend.control.log.record.rules import EntryKind
from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.errors import ProblemError, UnavailableError
from protoblend.replication.node_client import NodeClient
from protoblend.replication.voters import get_majority_size
from protoblend.runtime.tasks import spawn_task

_TIMEOUT_SECONDS = 5.0


class LogProgress(msgspec.Struct, frozen=True):
    node_name: str
    term: int
    recorded_index: int
    held_index: int
    witnessed_index: int
    published_index: int


class WitnessRequest(msgspec.Struct, frozen=True):
    index: int
    position: object
    publishing_index: int
    progress: LogProgress


async def answer_witness_request(node_name: str, request: WitnessRequest) -> LogProgress:
    term = request.progress.term
    return LogProgress(node_name, term, request.index, request.publishing_index, 0, 0)


async def confirm_page(
    page: LogPage, client: NodeClient, own_address: NodeAddress, aggregators: list[NodeAddress]
) -> LogPage:
    """Return the part of etcd's `page` that may be applied. Raises `UnavailableError`."""
    entries, last_index, needs_publishing = {}, page.last_index, False
    for index, entry in page.entries.items():
        entries[index], kind = entry, classify_entry(entry)
        needs_publishing |= kind is not EntryKind.PLAIN
        # The commit record may decide the entries after this one.
        if kind is EntryKind.RECONFIGURATION:
            last_index = index
            break
    if needs_publishing:
        await _publish_index(last_index, client, own_address.name, aggregators)
    return LogPage(entries, last_index, page.head_index)


async def _publish_index(
    index: int, client: NodeClient, own_name: str, aggregators: list[NodeAddress]
) -> None:
    request = WitnessRequest(index, None, index, LogProgress(own_name, 0, 0, index, index, 0))

    async def call_node(address: NodeAddress) -> None:
        if address.name != own_name:
            await client.call(address, "witness-log", request, LogProgress, _TIMEOUT_SECONDS)

    missing_count = get_majority_size(len(aggregators))
    for call in asyncio.as_completed([spawn_task(call_node(node)) for node in aggregators]):
        with contextlib.suppress(ProblemError):
            await call
            if not (missing_count := missing_count - 1):
                return
    raise UnavailableError("no majority of aggregators confirmed a commit at its peer_port")
