"""Tells the other nodes of a new log entry, so that they need not poll often."""

import asyncio
import contextlib
from collections.abc import Callable

from protoblend.control.consensus.follower import STALE_AFTER_SECONDS
from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.errors import ProblemError
from protoblend.replication.node_client import NodeClient


async def announce_index(
    client: NodeClient, list_live_nodes: Callable[[], list[NodeAddress]], index: int
) -> None:
    """Return when each live node has applied the log up to `index`, or has failed to answer."""

    async def call_node(address: NodeAddress) -> None:
        with contextlib.suppress(ProblemError):
            await client.call(address, "apply-log", index, int, STALE_AFTER_SECONDS)

    await asyncio.gather(*map(call_node, list_live_nodes()))
