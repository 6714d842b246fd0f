"""A front-end process: `python -m protoblend.node.frontend.main SETTINGS`, run by the node.

It holds site connections and no cluster state, so losing it costs its clients only a retry.
"""

import asyncio
import contextlib
import gc
import socket
import sys
import time
from collections.abc import Iterable
from typing import cast

from protoblend.config.key_pairs import load_public_key_pair
from protoblend.config.node import ConfigError, NodeBundle
from protoblend.ingest.admission import UploadAdmission
from protoblend.node.frontend.blend_api import BlendApi
from protoblend.node.frontend.forwarding import Forwarder
from protoblend.node.frontend.site_api import SiteApi
from protoblend.node.frontend.state_client import StateClient
from protoblend.node.logs import configure_logging
from protoblend.runtime.tasks import iterate_batches, spawn_task
from protoblend.serving.http.client_limits import ClientLimits, Connection
from protoblend.serving.http.connection import HttpConnection, Request
from protoblend.serving.http.listener import Listener, get_max_connection_count
from protoblend.serving.http.poller import SocketPoller
from protoblend.serving.http.tls_transport import (
    PROBE_TIMEOUT_SECONDS,
    TlsTransport,
    allow_half_close,
)
from protoblend.serving.ipc import messages
from protoblend.serving.ipc.garbage import GarbageCollector
from protoblend.serving.ipc.supervisor import run_child

# Sites must not starve replication, the close or the kernel.
_NICENESS = 8
_MAINTENANCE_INTERVAL_SECONDS = 2.0
_IDLE_SCAN_INTERVAL_SECONDS = 60.0
# With fewer free descriptors, each new connection replaces one of the client that has the most.
_SPARE_CONNECTION_COUNT = 256
# A front end with this much more than its share of the connections accepts only those that the
# others have left for a moment.
_MAX_CONNECTION_SHARE = 1.1
_ACCEPT_DELAY_SECONDS = 0.002
# In case the front ends that should accept are paused or full.
_RESERVE_ACCEPT_DELAY_SECONDS = 0.5
# From this many connections on, the sockets are polled at an interval, until half are left.
_MIN_BATCHED_CONNECTION_COUNT = 4096
_POLLER_INTERVAL_SECONDS = 0.05
# A connection with a waiting poll has about 35 of Python's memory blocks.
_BLOCKS_PER_CONNECTION = 50
_PROBES_PER_STEP = 256


class FrontEndServer:
    def __init__(self, bundle: NodeBundle, settings: messages.FrontEndSettings) -> None:
        self._tls = load_public_key_pair(bundle)
        self._key_version = 0
        self._probe_task: asyncio.Task[None] | None = None
        self._connections: dict[HttpConnection, None] = {}
        self._state = StateClient(self._handle_status)
        self._admission = UploadAdmission()
        self._blends = BlendApi(self._state, bundle.config.poll_limit_seconds)
        self._poll_connection = socket.socket(fileno=settings.poll_descriptor)
        self._site_api = SiteApi(self._state, self._admission, self._blends)
        self._forwarder = Forwarder(self._state, settings.api_socket_name)
        allow_half_close(self._tls.context)
        self._limits = ClientLimits(get_max_connection_count() - _SPARE_CONNECTION_COUNT)
        self._poller = SocketPoller()
        self._listener = Listener(
            socket.socket(fileno=settings.listener_descriptor),
            self._start_connection,
            self._poller,
            uses_tls=True,
        )

    async def serve(self, connection: socket.socket) -> None:
        """Return when the state process has closed the channel."""
        channel = self._state.channel
        await self._blends.channel.connect(self._poll_connection)
        await channel.connect(connection)
        gc.freeze()
        collector = GarbageCollector(lambda: self._blends.is_delivering, lambda: False)
        initial_block_count = sys.getallocatedblocks()
        maintenance_time = scan_time = 0.0
        while not (channel.closed.done() or self._blends.channel.closed.done()):
            await asyncio.wait([channel.closed], timeout=messages.STATUS_INTERVAL_SECONDS)
            self._state.expire_calls()
            self._forwarder.expire_requests()
            self._site_api.release_held_requests()
            self._limits.limit_buffers()
            if (now := time.monotonic()) > maintenance_time:
                maintenance_time = now + _MAINTENANCE_INTERVAL_SECONDS
                _enforce_timeouts(self._limits.timed_connections, now)
                self._reload_certificate()
                await collector.collect_young_objects()
            if now > scan_time:
                scan_time = now + _IDLE_SCAN_INTERVAL_SECONDS
                _enforce_timeouts(self._connections, now)
                block_count = _BLOCKS_PER_CONNECTION * len(self._connections)
                await collector.collect_old_objects(2 * initial_block_count + block_count)

    def _start_connection(self, accepted: socket.socket) -> None:
        connection = HttpConnection(self._handle_request, self._connections, self._limits)
        transport = TlsTransport(connection, self._tls.context, self._poller, accepted)
        if not transport.is_closing():
            connection.attach_transport(transport)
            self._limits.add_connection(connection)

    def _reload_certificate(self) -> None:
        """A client learns of a rotation from the new certificate, so it must connect again."""
        # The state process logs an unusable file.
        with contextlib.suppress(ConfigError):
            if self._tls.reload_changed_files():
                for connection in self._connections:
                    connection.is_reusable = False

    def _handle_request(self, request: Request) -> None:
        self._state.run_step(request, self._route_request, request)

    def _route_request(self, request: Request) -> None:
        if not self._site_api.route_request(request):
            self._forwarder.forward_request(request)

    def _handle_status(self, status: messages.Status) -> None:
        if status.is_draining:
            self._listener.close()
            for connection in list(self._connections):
                connection.drain()
        else:
            self._set_delays(status)
        if status.is_full and (self._probe_task is None or self._probe_task.done()):
            self._probe_task = spawn_task(_close_dead_connections(self._connections))
        if status.key_version != self._key_version:
            self._key_version = status.key_version
            self._reload_certificate()
        self._state.send_report(
            len(self._connections), self._key_version, self._listener.take_counts()
        )

    def _set_delays(self, status: messages.Status) -> None:
        listener, count = self._listener, len(self._connections)
        is_above_share = count > _MAX_CONNECTION_SHARE * status.mean_connection_count + 2
        if not status.is_accepting:
            listener.accept_delay_seconds = _RESERVE_ACCEPT_DELAY_SECONDS
        elif is_above_share:
            listener.accept_delay_seconds = _ACCEPT_DELAY_SECONDS
        else:
            listener.accept_delay_seconds = 0.0
        if count >= _MIN_BATCHED_CONNECTION_COUNT:
            self._poller.interval_seconds = _POLLER_INTERVAL_SECONDS
        elif count < _MIN_BATCHED_CONNECTION_COUNT / 2:
            self._poller.interval_seconds = 0.0


def _enforce_timeouts(connections: Iterable[Connection], now: float) -> None:
    for connection in list(connections):
        connection.enforce_timeouts(now)


async def _close_dead_connections(connections: Iterable[HttpConnection]) -> None:
    """Probes cost the sites traffic, so only a node that lacks descriptors sends them."""
    transports = [cast(TlsTransport, connection.get_transport()) for connection in connections]
    for is_probing in (True, False):
        async for batch in iterate_batches(transports, _PROBES_PER_STEP):
            for transport in batch:
                transport.set_probing(is_probing)
        if is_probing:
            await asyncio.sleep(1.5 * PROBE_TIMEOUT_SECONDS)


async def _serve_sites(
    bundle: NodeBundle, connection: socket.socket, settings: messages.FrontEndSettings
) -> None:
    await FrontEndServer(bundle, settings).serve(connection)


if __name__ == "__main__":
    run_child(_serve_sites, messages.FrontEndSettings, configure_logging, _NICENESS)
