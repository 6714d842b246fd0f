"""Calls every other live node, and ignores those that do not answer."""

import asyncio
import contextlib
from collections.abc import Callable
from typing import NamedTuple, TypeVar

from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.errors import ProblemError
from protoblend.replication.node_client import NodeClient

_Response = TypeVar("_Response")


class LiveNodes(NamedTuple):
    client: NodeClient
    list_addresses: Callable[[], list[NodeAddress]]

    async def call_all(
        self, method: str, request: object, response_type: type[_Response], timeout_seconds: float
    ) -> dict[str, _Response]:
        """Return the response of each node that answers within `timeout_seconds`, by name."""
        responses = {}

        async def call_node(address: NodeAddress) -> None:
            with contextlib.suppress(ProblemError):
                responses[address.name] = await self.client.call(
                    address, method, request, response_type, timeout_seconds
                )

        await asyncio.gather(*map(call_node, self.list_addresses()))
        return responses
