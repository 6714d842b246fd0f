"""Resolves host names in daemon threads.

`getaddrinfo` cannot be cancelled, and waits long for a silent name server. In the loop's default
executor, it would delay the client's other work, its close and the exit of the process.
"""

import asyncio
import socket
import threading
from concurrent.futures import Future

from aiohttp.abc import AbstractResolver, ResolveResult


class DaemonResolver(AbstractResolver):
    async def resolve(
        self, host: str, port: int = 0, family: socket.AddressFamily = socket.AF_INET
    ) -> list[ResolveResult]:
        future = Future[list[ResolveResult]]()
        future.set_running_or_notify_cancel()

        def complete_future() -> None:
            try:
                future.set_result(_resolve_host(host, port, family))
            except Exception as error:
                future.set_exception(error)

        threading.Thread(target=complete_future, daemon=True).start()
        return await asyncio.wrap_future(future)

    async def close(self) -> None:
        pass


def _resolve_host(host: str, port: int, family: socket.AddressFamily) -> list[ResolveResult]:
    addresses = socket.getaddrinfo(host, port, family, socket.SOCK_STREAM, 0, socket.AI_ADDRCONFIG)
    return [
        ResolveResult(
            hostname=host,
            # Includes the scope of a link-local address.
            host=socket.getnameinfo(address, socket.NI_NUMERICHOST | socket.NI_NUMERICSERV)[0],
            port=port,
            family=address_family,
            proto=protocol,
            flags=socket.AI_NUMERICHOST | socket.AI_NUMERICSERV,
        )
        for address_family, _, protocol, _, address in addresses
        # A Python without IPv6 returns such addresses undecoded.
        if isinstance(address[0], str)
    ]
