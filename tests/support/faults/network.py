"""Partitions, delay and connection resets between local nodes, without root.

The nodes listen on `LISTEN_HOST`, and a proxy listens at each address that they advertise. It tells
which node opened a connection from the source address, which differs for each node process. etcd
cannot bind one, so between members it terminates TLS and reads the client certificate. Sites can
always reach every node.
"""

import asyncio
import collections
import contextlib
import functools
import itertools
import math
import random
import ssl
import threading
import time

import uvloop

from protoblend.admin.provisioning.ports import is_listening
from protoblend.config.node import load_node_bundle
from protoblend.config.tls import NodeTls
from protoblend.runtime.tasks import Signal, spawn_task

LISTEN_HOST = "127.0.0.2"
_POLL_INTERVAL_SECONDS = 0.02
_PORT_FIELDS = ("port", "peer_port", "etcd_client_port", "etcd_peer_port")
_MAX_WAIT_SECONDS = 60.0
_RETRANSMISSION_SECONDS = 0.2
_RESETS_PER_LOSS = 0.05


class Network:
    """Runs in its own thread. Blocked data arrives after `heal_links`, as TCP would resend it."""

    def __init__(self, cluster, seed):
        # The number of chunks that a fault has blocked, delayed or discarded.
        self.affected_chunk_count = 0
        self.transports = set()
        self.source_hosts = {
            node.name: f"127.0.1.{number}" for number, node in enumerate(cluster.nodes, 1)
        }
        self._names_by_host = {host: name for name, host in self.source_hosts.items()}
        self._cluster = cluster
        self._random = random.Random(seed)
        self._tls = {
            node.name: NodeTls(load_node_bundle(cluster.get_bundle_directory(node.name)))
            for node in cluster.nodes
        }
        self._loop = None
        self._servers = {}
        self._release_times = {}
        self._heal_signal = Signal()
        self._is_listening = threading.Event()
        self._is_stopping = False
        self._thread = threading.Thread(target=lambda: uvloop.run(self._serve()), daemon=True)
        self.heal_links()

    def __enter__(self):
        self._thread.start()
        assert self._is_listening.wait(60), "the proxies did not start"
        return self

    def __exit__(self, *exception_info):
        self._is_stopping = True
        self._thread.join()

    def block_data(self, senders, receivers):
        """Block data in one direction, whichever side opened the connection."""
        self._blocked_directions |= set(itertools.product(senders, receivers))

    def unblock_data(self, sender, receiver, sent_before=None):
        """End `block_data`, or deliver only what was sent before monotonic time `sent_before`."""
        if sent_before is None:
            self._blocked_directions = self._blocked_directions - {(sender, receiver)}
        else:
            self._release_times[sender, receiver] = sent_before
        self._loop.call_soon_threadsafe(self._heal_signal.notify)

    def block_connections(self, clients, servers, port_fields=_PORT_FIELDS):
        """Block the connections that `clients` open to `servers`, as a stateful firewall does."""
        nodes = map(self._cluster.get_node, servers)
        ports = [getattr(node, field) for node in nodes for field in port_fields]
        self._blocked_connections |= set(itertools.product(clients, ports))

    def partition_nodes(self, names, other_names):
        self.block_data(names, other_names)
        self.block_data(other_names, names)

    def degrade_links(self, delay_seconds, loss_probability):
        """Delay every chunk. A lost one waits for a retransmission, or resets its connection."""
        self._delay_seconds, self._loss_probability = delay_seconds, loss_probability

    def delay_node(self, name, delay_seconds):
        """Delay every chunk between `name` and another node, in each direction."""
        self._node_delays_seconds = self._node_delays_seconds | {name: delay_seconds}

    def heal_links(self):
        self._node_delays_seconds = {}
        self._blocked_directions, self._blocked_connections = set(), set()
        self.degrade_links(0.0, 0.0)
        if self._loop:
            self._loop.call_soon_threadsafe(self._heal_signal.notify)

    @contextlib.contextmanager
    def release_site_port(self, name):
        """Stop listening during the block, because the launcher refuses a port that is in use."""
        node = self._cluster.get_node(name)
        asyncio.run_coroutine_threadsafe(self._close_port(node.port), self._loop).result()
        yield
        asyncio.run_coroutine_threadsafe(self._open_port(node, node.port), self._loop).result()

    async def _serve(self):
        self._loop = asyncio.get_running_loop()
        for node in self._cluster.nodes:
            for port in filter(None, (getattr(node, field) for field in _PORT_FIELDS)):
                await self._open_port(node, port)
        self._is_listening.set()
        while not self._is_stopping:
            await asyncio.sleep(_POLL_INTERVAL_SECONDS)
        for port in list(self._servers):
            await self._close_port(port)
        for transport in list(self.transports):
            transport.abort()

    async def _open_port(self, node, port):
        context = None
        if port == node.etcd_peer_port:
            context = self._tls[node.name].node_server
            context.sni_callback = lambda *arguments: self._reject_if_member_is_down(port)
        on_accept = functools.partial(self._connect_to_server, node, port)
        self._servers[port] = await self._loop.create_server(
            lambda: _Relay(self, on_accept), node.host, port, ssl=context
        )

    async def _close_port(self, port):
        self._servers.pop(port).close()

    def _reject_if_member_is_down(self, port):
        """etcd redials a dead member 20 times a second, which must not cost a handshake each."""
        if self._blocked_directions or self._blocked_connections or is_listening(LISTEN_HOST, port):
            return None
        return ssl.ALERT_DESCRIPTION_HANDSHAKE_FAILURE

    async def _connect_to_server(self, node, port, client):
        host, _ = client.transport.get_extra_info("peername") or ("", 0)
        client_name, options = self._names_by_host.get(host, node.name), {}
        if certificate := client.transport.get_extra_info("peercert"):
            client_name = dict(itertools.chain(*certificate["subject"]))["commonName"]
            options = {"ssl": self._tls[client_name].node_client, "server_hostname": node.host}
        connection, direction = (client_name, port), (client_name, node.name)
        await self.wait_for_link(connection, direction)
        if client.transport.is_closing():
            return
        try:
            _, server = await self._loop.create_connection(
                lambda: _Relay(self), LISTEN_HOST, port, **options
            )
        except OSError:
            client.transport.close()
        else:
            client.start_forwarding(server.transport, connection, direction)
            server.start_forwarding(client.transport, connection, direction[::-1])

    def is_blocked(self, connection, direction):
        return direction in self._blocked_directions or connection in self._blocked_connections

    async def wait_for_link(self, connection, direction, send_time=math.inf):
        self.affected_chunk_count += self.is_blocked(connection, direction)
        while self.is_blocked(connection, direction):
            if send_time < self._release_times.get(direction, 0):
                return
            await self._heal_signal.wait(_MAX_WAIT_SECONDS)

    def draw_delay_seconds(self, direction):
        """Return the delay of one chunk, or None if it resets its connection."""
        node_delays_seconds = (self._node_delays_seconds.get(name, 0.0) for name in direction)
        delay_seconds = max(self._delay_seconds, *node_delays_seconds)
        if not delay_seconds or direction[0] == direction[1]:
            return 0.0
        self.affected_chunk_count += 1
        draw = self._random.random()
        if draw < self._loss_probability * _RESETS_PER_LOSS:
            return None
        return delay_seconds + (draw < self._loss_probability) * _RETRANSMISSION_SECONDS


class _Relay(asyncio.Protocol):
    """Forwards what one socket receives, in order. Delays overlap, as those of packets do.

    Without a fault, a chunk is forwarded in the callback that receives it. A linearizable read
    crosses the proxy six times, so each extra iteration of the event loop would count sixfold.
    """

    def __init__(self, network, on_accept=None):
        self.transport = None
        self._network = network
        self._on_accept = on_accept
        self._sink = None
        self._early_chunks = []
        # (monotonic delivery time, chunk) pairs. An empty chunk ends the connection.
        self._queue = collections.deque()

    def connection_made(self, transport):
        self.transport = transport
        self._network.transports.add(transport)
        if self._on_accept:
            spawn_task(self._on_accept(self))

    def start_forwarding(self, sink, connection, direction):
        self._sink, self._connection, self._direction = sink, connection, direction
        for chunk in self._early_chunks:
            self.data_received(chunk)

    def connection_lost(self, error):
        self._network.transports.discard(self.transport)
        self.data_received(b"")

    def data_received(self, chunk):
        if self._sink is None:
            self._early_chunks.append(chunk)
            return
        delay_seconds = self._network.draw_delay_seconds(self._direction) if chunk else 0.0
        if delay_seconds is None:
            chunk, delay_seconds = b"", 0.0
        is_blocked = chunk and self._network.is_blocked(self._connection, self._direction)
        if not (self._queue or delay_seconds or is_blocked):
            self._deliver_chunk(chunk)
            return
        if not self._queue:
            spawn_task(self._drain_queue())
        self._queue.append((time.monotonic() + delay_seconds, chunk))

    async def _drain_queue(self):
        while self._queue:
            delivery_time, chunk = self._queue[0]
            if (remaining_seconds := delivery_time - time.monotonic()) > 0:
                await asyncio.sleep(remaining_seconds)
            if chunk:
                await self._network.wait_for_link(self._connection, self._direction, delivery_time)
            self._deliver_chunk(self._queue.popleft()[1])

    def _deliver_chunk(self, chunk):
        if not chunk:
            self._sink.close()
            self.transport.close()
        elif not self._sink.is_closing():
            self._sink.write(chunk)
