"""Partitions, delay and connection resets between local nodes, without root.

The nodes listen on `LISTEN_HOST`, and a proxy listens at each address that they advertise. It tells
which node opened a connection from the source address, which differs for each node process. etcd
cannot bind one, so between members it terminates TLS and reads the client certificate. Sites can
always reach every node.
"""

import asyncio
import contextlib
import functools
import itertools
import random
import threading
import time

import uvloop

from protoblend.config.node import load_node_bundle
from protoblend.config.tls import NodeTls
from protoblend.replication.tasks import Signal

LISTEN_HOST = "127.0.0.2"
_POLL_INTERVAL_SECONDS = 0.02
_PORT_FIELDS = ("port", "peer_port", "etcd_client_port", "etcd_peer_port")
_MAX_WAIT_SECONDS = 60.0
_CHUNK_SIZE_BYTES = 1 << 18
_RETRANSMISSION_SECONDS = 0.2
_RESETS_PER_LOSS = 0.05


class Network:
    """Runs in its own thread. Blocked data arrives after `heal_links`, as TCP would resend it."""

    def __init__(self, cluster, seed):
        # The number of chunks that a fault has blocked, delayed or discarded.
        self.affected_chunk_count = 0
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

    def heal_links(self):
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

    async def _open_port(self, node, port):
        context = self._tls[node.name].peer_server if port == node.etcd_peer_port else None
        relay = functools.partial(self._relay_connection, node, port)
        self._servers[port] = await asyncio.start_server(relay, node.host, port, ssl=context)

    async def _close_port(self, port):
        self._servers.pop(port).close()

    async def _relay_connection(self, node, port, client_reader, client_writer):
        host, _ = client_writer.get_extra_info("peername") or ("", 0)
        client_name, options = self._names_by_host.get(host, node.name), {}
        if certificate := client_writer.get_extra_info("peercert"):
            client_name = dict(itertools.chain(*certificate["subject"]))["commonName"]
            options = {"ssl": self._tls[client_name].peer_client, "server_hostname": node.host}
        connection, direction = (client_name, port), (client_name, node.name)
        with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.ExitStack() as stack:
            stack.callback(client_writer.close)
            await self._wait_for_link(connection, direction)
            if client_writer.is_closing():
                return
            reader, writer = await asyncio.open_connection(LISTEN_HOST, port, **options)
            stack.callback(writer.close)
            tasks = [
                asyncio.create_task(self._copy_data(source, sink, connection, names))
                for source, sink, names in (
                    (client_reader, writer, direction),
                    (reader, client_writer, direction[::-1]),
                )
            ]
            for task in tasks:
                stack.callback(task.cancel)
            await asyncio.wait(tasks, return_when=asyncio.FIRST_COMPLETED)

    async def _wait_for_link(self, connection, direction):
        def is_blocked():
            return direction in self._blocked_directions or connection in self._blocked_connections

        self.affected_chunk_count += is_blocked()
        while is_blocked():
            await self._heal_signal.wait(_MAX_WAIT_SECONDS)

    async def _copy_data(self, reader, writer, connection, direction):
        """Deliver chunks in order. Their delays overlap, as those of packets in flight do."""
        chunks = asyncio.Queue()
        task = asyncio.create_task(self._read_chunks(reader, chunks, direction))
        # uvloop raises RuntimeError for a write to a closed connection.
        with contextlib.suppress(OSError, RuntimeError), contextlib.ExitStack() as stack:
            stack.callback(task.cancel)
            while item := await chunks.get():
                delivery_time, chunk = item
                if (remaining_seconds := delivery_time - time.monotonic()) > 0:
                    await asyncio.sleep(remaining_seconds)
                await self._wait_for_link(connection, direction)
                writer.write(chunk)
                await writer.drain()

    async def _read_chunks(self, reader, chunks, direction):
        """Queue (monotonic delivery time, chunk) pairs, and None when the connection ends."""
        with contextlib.suppress(OSError):
            while chunk := await reader.read(_CHUNK_SIZE_BYTES):
                delivery_time = time.monotonic()
                if self._delay_seconds and direction[0] != direction[1]:
                    self.affected_chunk_count += 1
                    draw = self._random.random()
                    if draw < self._loss_probability * _RESETS_PER_LOSS:
                        break
                    is_lost = draw < self._loss_probability
                    delivery_time += self._delay_seconds + is_lost * _RETRANSMISSION_SECONDS
                chunks.put_nowait((delivery_time, chunk))
        chunks.put_nowait(None)
