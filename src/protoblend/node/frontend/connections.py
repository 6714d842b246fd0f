"""Closes connections that hold a file descriptor without ever presenting a valid token."""

import resource
import time

from aiohttp import web

_AUTHENTICATION_TIMEOUT_SECONDS = 30.0
# Descriptors that stay free for segments, etcd and other nodes.
_RESERVED_FILE_COUNT = 256


def get_max_site_descriptor() -> int:
    return resource.getrlimit(resource.RLIMIT_NOFILE)[0] - _RESERVED_FILE_COUNT


class ConnectionReaper:
    def __init__(self, server: web.Server, authenticated: set[web.RequestHandler]) -> None:
        self._server = server
        self._authenticated = authenticated
        self._first_seen_times: dict[web.RequestHandler, float] = {}
        # Below the limit for new connections, so that sites can still get in.
        self._max_count = get_max_site_descriptor() - _RESERVED_FILE_COUNT

    async def close_stalled_connections(self) -> None:
        connections = self._server.connections
        self._authenticated.intersection_update(connections)
        now = time.monotonic()
        self._first_seen_times = {
            connection: self._first_seen_times.get(connection, now)
            for connection in connections
            if connection not in self._authenticated
        }
        excess_count = len(connections) - self._max_count
        for index, (connection, first_seen_time) in enumerate(self._first_seen_times.items()):
            is_expired = now - first_seen_time > _AUTHENTICATION_TIMEOUT_SECONDS
            if (is_expired or index < excess_count) and connection.transport is not None:
                connection.transport.abort()
