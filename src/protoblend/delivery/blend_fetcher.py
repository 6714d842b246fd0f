"""Fetches stored blends from other nodes, with one call in flight to each.

A call for each blend would open a TLS connection for each site that asks at the same time.
"""

import asyncio
from typing import NamedTuple

import msgspec

from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.blends import Blend
from protoblend.protocol.errors import ProblemError, UnavailableError
from protoblend.replication.node_client import NodeClient
from protoblend.runtime.tasks import spawn_task

_TIMEOUT_SECONDS = 0.5
_TIMEOUT_SECONDS_PER_BLEND = 0.005
_MAX_BLENDS_PER_CALL = 512


class BlendKey(msgspec.Struct, frozen=True):
    round: int
    site_id: str


class _Request(NamedTuple):
    key: BlendKey
    blend: asyncio.Future[Blend | None]


class BlendFetcher:
    def __init__(self, client: NodeClient) -> None:
        self._client = client
        # A node has a queue for as long as a task drains it.
        self._queues: dict[NodeAddress, list[_Request]] = {}

    def request_blend(self, key: BlendKey, address: NodeAddress) -> asyncio.Future[Blend | None]:
        """The result is None if the node is unresponsive or does not hold the blend."""
        request = _Request(key, asyncio.get_running_loop().create_future())
        if address not in self._queues:
            spawn_task(self._drain_queue(address))
        self._queues.setdefault(address, []).append(request)
        return request.blend

    async def fetch_blend(self, key: BlendKey, address: NodeAddress) -> Blend:
        """Raises `UnavailableError`."""
        if (blend := await self.request_blend(key, address)) is None:
            raise UnavailableError(f"node {address.name} did not supply the blend")
        return blend

    async def _drain_queue(self, address: NodeAddress) -> None:
        queue = self._queues[address]
        try:
            while keys := [request.key for request in queue[:_MAX_BLENDS_PER_CALL]]:
                timeout_seconds = _TIMEOUT_SECONDS + _TIMEOUT_SECONDS_PER_BLEND * len(keys)
                try:
                    blends = await self._client.call(
                        address, "read-blends", keys, list[Blend | None], timeout_seconds
                    )
                except ProblemError:
                    blends = [None] * len(queue)
                for request, blend in zip(queue, blends, strict=False):
                    if not request.blend.done():
                        request.blend.set_result(blend)
                del queue[: len(blends)]
        finally:
            # The queue is empty, unless an unexpected error has ended the loop.
            for request in self._queues.pop(address):
                if not request.blend.done():
                    request.blend.set_result(None)
