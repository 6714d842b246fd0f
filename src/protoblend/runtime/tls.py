"""TLS connections between nodes, and to etcd, whose handshakes need no file.

`aiofastnet.patch_loop` replaces a loop's methods, and its TLS engine writes the peer's certificate
to a temporary file on the event loop. The methods of the loop's class use the `ssl` module instead.
See journal/node-tls.md.
"""

import asyncio
import socket
import ssl
from collections.abc import Callable
from typing import TypeVar

_Protocol = TypeVar("_Protocol", bound=asyncio.BaseProtocol)

_ACCEPT_TIMEOUT_SECONDS = 20.0


async def start_tls_client(
    connection: socket.socket,
    create_protocol: Callable[[], _Protocol],
    context: ssl.SSLContext,
    server_name: str,
    timeout_seconds: float,
) -> _Protocol:
    """Return after the handshake. Raises `OSError`."""
    loop = asyncio.get_running_loop()
    _, protocol = await type(loop).create_connection(
        loop,
        create_protocol,
        sock=connection,
        ssl=context,
        server_hostname=server_name,
        ssl_handshake_timeout=timeout_seconds,
    )
    return protocol


async def start_tls_server(
    connection: socket.socket,
    create_protocol: Callable[[], asyncio.BaseProtocol],
    context: ssl.SSLContext,
) -> None:
    """Return after the handshake. Raises `OSError`."""
    loop = asyncio.get_running_loop()
    await type(loop).connect_accepted_socket(
        loop,
        create_protocol,
        connection,
        ssl=context,
        ssl_handshake_timeout=_ACCEPT_TIMEOUT_SECONDS,
    )
