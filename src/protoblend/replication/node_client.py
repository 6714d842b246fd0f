"""Calls to other nodes: MessagePack over mutual TLS, version 1."""

from typing import TypeVar

import msgspec

from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError, decode_problem
from protoblend.replication.http_client import HttpClient

_Response = TypeVar("_Response")


def format_node_path(cluster_id: str, method: str) -> str:
    """The path names the cluster, so a node of another cluster answers 404."""
    return f"/peer/1/{cluster_id}/{method}"


class NodeClient:
    def __init__(self, client: HttpClient, cluster_id: str) -> None:
        self._client = client
        self._cluster_id = cluster_id

    async def call(
        self,
        address: NodeAddress,
        method: str,
        request: object,
        response_type: type[_Response],
        timeout_seconds: float,
    ) -> _Response:
        """Send `request`, which is a message or its encoding. Raises `ProblemError`."""
        url = address.format_url(address.peer_port) + format_node_path(self._cluster_id, method)
        body = request if isinstance(request, bytes) else msgspec.msgpack.encode(request)
        try:
            status, content = await self._client.send_request(url, body, timeout_seconds)
            if status == 200:
                return msgspec.msgpack.decode(content, type=response_type)
        except UnavailableError as error:
            raise UnavailableError(f"node {address.name}: {error.detail}") from None
        except msgspec.DecodeError as error:
            raise UnavailableError(f"node {address.name}: {type(error).__name__}") from None
        if (problem := decode_problem(content)) is None:
            raise UnavailableError(f"node {address.name}: HTTP {status}")
        if problem.code == ErrorCode.DISK_FULL:
            raise ProblemError(ErrorCode.DISK_FULL, problem.detail)
        raise UnavailableError(f"node {address.name}: {problem.detail}")
