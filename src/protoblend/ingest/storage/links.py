"""Connections between storage processes: `RpcChannel` over mutual TLS, from feature level 5 on.

They use `peer_port`. A preamble precedes the handshake, by which the state process recognizes the
connection and passes its socket to the storage process.
"""

import asyncio
import collections
import contextlib
import functools
import socket
from collections.abc import Awaitable, Callable

import msgspec

from protoblend.config.tls import NodeTls
from protoblend.protocol.admin import NodeAddress
from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError
from protoblend.replication.disk import StoreRequest, StoreResponse
from protoblend.replication.http_client import Endpoint, HttpClient
from protoblend.replication.write_timeouts import WRITE_TIMEOUT_SECONDS, WriteTimeouts
from protoblend.runtime.tasks import spawn_task
from protoblend.runtime.tls import start_tls_server
from protoblend.serving.ipc.rpc import RpcChannel

# The version of the link's messages. A TLS connection starts with 0x16.
PREAMBLE = b"\x01"
_KEEPALIVE_SECONDS = 60


class LinkRequest(msgspec.Struct, array_like=True):
    """Answered by `StoreResponse`."""

    cluster_id: str
    request: StoreRequest


def divert_link(handover: socket.socket, connection: socket.socket) -> bool:
    """In the state process: return whether `connection` is a link, which `handover` then gets."""
    with contextlib.suppress(BlockingIOError):
        if connection.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT) == PREAMBLE:
            with connection, contextlib.suppress(OSError):
                socket.send_fds(handover, [connection.recv(1)], [connection.fileno()])
            return True
    return False


class LinkServer:
    def __init__(
        self,
        cluster_id: str,
        tls: NodeTls,
        store_records: Callable[[StoreRequest], Awaitable[StoreResponse]],
    ) -> None:
        self._cluster_id = cluster_id
        self._tls = tls
        self._store_records = store_records

    async def serve_connection(self, connection: socket.socket) -> None:
        async def answer_request(message: LinkRequest) -> StoreResponse:
            # For each request, so that a rotation also ends open connections.
            if not self._tls.accepts_certificate(channel.get_peer_certificate()):
                channel.close()
                raise UnavailableError("the caller's certificate has been replaced")
            if message.cluster_id != self._cluster_id or message.request.key.kind != "uploads":
                raise UnavailableError(f"this link takes only uploads of {self._cluster_id}")
            return await self._store_records(message.request)

        # Ends the connection of a machine that has disappeared.
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, _KEEPALIVE_SECONDS)
        channel = RpcChannel("the caller", LinkRequest, answer_request)
        await start_tls_server(connection, lambda: channel, self._tls.node_server)


class LinkClient:
    """Keeps one connection to each node, and replaces it once its responses have stopped."""

    def __init__(self, cluster_id: str, tls: NodeTls) -> None:
        self._cluster_id = cluster_id
        self._tls = tls
        self._connector = HttpClient(tls.node_client)
        self._links: dict[Endpoint, asyncio.Task[RpcChannel]] = {}
        self._timeouts = collections.defaultdict[str, WriteTimeouts](WriteTimeouts)

    async def send_request(self, address: NodeAddress, request: StoreRequest) -> StoreResponse:
        """Raises `ProblemError`."""
        channel = None
        try:
            async with self._timeouts[address.name].limit_write():
                link = self._get_link(address)
                channel = link.result() if link.done() else await asyncio.shield(link)
                return await channel.call(LinkRequest(self._cluster_id, request), StoreResponse)
        except TimeoutError:
            # After a partition, TCP would retransmit only much later.
            if channel is not None:
                channel.close()
            detail = TimeoutError.__name__
        except ProblemError as error:
            if error.code is ErrorCode.DISK_FULL:
                raise
            detail = error.detail
        raise UnavailableError(f"node {address.name}: {detail}")

    def replace_links(self) -> None:
        """Use new connections from now on. Calls on the old ones may still finish."""
        while self._links:
            spawn_task(_close_link(self._links.popitem()[1]))

    def _get_link(self, address: NodeAddress) -> asyncio.Task[RpcChannel]:
        endpoint = Endpoint(address.host, address.peer_port, self._tls.generation or address.host)
        link = self._links.get(endpoint)
        if link is None or (link.done() and (link.exception() or link.result().closed.done())):
            create_channel = functools.partial(RpcChannel, "its link")
            link = self._links[endpoint] = spawn_task(
                self._connector.open_connection(
                    create_channel, endpoint, WRITE_TIMEOUT_SECONDS, PREAMBLE
                )
            )
        return link


async def _close_link(link: asyncio.Task[RpcChannel]) -> None:
    channel = await link
    await asyncio.sleep(WRITE_TIMEOUT_SECONDS)
    channel.close()
