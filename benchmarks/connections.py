"""Measure a front end's CPU time and memory for each site connection, beside a bare TLS server.

    python benchmarks/connections.py --cores-per-node 2 --connections 12000 --rate 500

Each connection makes a handshake and a request with 21 KB, and then repeats a poll that gets 204.
`--group` is the only group that the clients offer; the node keeps its host's TLS settings. The
bare server answers the same requests with fixed bytes. Memory excludes the kernel's sockets.
"""

import argparse
import asyncio
import collections
import contextlib
import multiprocessing
import os
import resource
import select
import socket
import ssl
import time
from pathlib import Path
from urllib.parse import urlsplit

from node_usage import add_cluster_arguments, list_children, open_cluster

from protoblend.admin.client.api import AdminClient
from protoblend.config.key_pairs import load_public_key_pair
from protoblend.config.node import load_node_bundle

MAX_CONCURRENT_HANDSHAKE_COUNT = 64


def serve_bare_tls(server, bundle_directory):
    context = load_public_key_pair(load_node_bundle(bundle_directory)).context
    poller, connections = select.epoll(), {}
    poller.register(server, select.EPOLLIN)
    while True:
        for descriptor, _ in poller.poll():
            if descriptor == server.fileno():
                connection = context.wrap_socket(server.accept()[0], True, False)
                connection.setblocking(False)
                poller.register(connection, select.EPOLLIN)
                connections[connection.fileno()] = connection
                continue
            with contextlib.suppress(ssl.SSLWantReadError):
                if connections[descriptor].read(16384).startswith(b"GET"):
                    connections[descriptor].write(b"HTTP/1.1 204 No Content\r\n\r\n")


def read_usage(pids):
    """Return the CPU seconds and the anonymous KiB of `pids`."""
    seconds = size_kib = 0
    for pid in pids:
        seconds += int(Path(f"/proc/{pid}/schedstat").read_text().split()[0]) / 1e9
        size_kib += int(Path(f"/proc/{pid}/status").read_text().split("RssAnon:")[1].split()[0])
    return seconds, size_kib


def send_requests(connections, requests, rate, max_pending_count):
    """Send each request on its connection, which is a function if it has yet to be opened."""
    poller, pending, unsent = select.epoll(), {}, {}
    indices, start_time = collections.deque(range(len(requests))), time.monotonic()
    while indices or pending:
        due_count = (time.monotonic() - start_time) * rate
        descriptors = [descriptor for descriptor, _ in poller.poll(0.001)]
        while indices and indices[0] <= due_count and len(pending) < max_pending_count:
            if callable(connections[index := indices.popleft()]):
                connections[index] = connections[index]()
            descriptors.append(descriptor := connections[index].fileno())
            pending[descriptor], unsent[descriptor] = connections[index], requests[index]
            poller.register(descriptor, select.EPOLLIN)
        for descriptor in descriptors:
            with contextlib.suppress(ssl.SSLWantReadError):
                if descriptor in unsent:
                    pending[descriptor].sendall(unsent[descriptor])
                    del unsent[descriptor]
                elif (response := pending[descriptor].read(16384)).startswith(b"HTTP/1.1 20"):
                    poller.unregister(pending.pop(descriptor))
                else:
                    raise SystemExit(f"unexpected response {response[:300]!r}")


def measure_server(name, address, list_pids, tokens, context, rate):
    def open_connection():
        plain = socket.create_connection(address)
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        plain.setblocking(False)
        return context.wrap_socket(plain, False, False, server_hostname=address[0])

    def measure_requests(path, body, max_pending_count):
        head = f"GET {path} HTTP/1.1\r\nHost: a\r\nAccept: application/msgpack\r\n"
        head += f"Content-Length: {len(body)}\r\n" * bool(body) + "Authorization: Bearer {}\r\n\r\n"
        requests = [head.format(token, site=site).encode() + body for site, token in tokens.items()]
        start_seconds = read_usage(list_pids())[0]
        send_requests(connections, requests, rate, max_pending_count)
        return 1e6 * (read_usage(list_pids())[0] - start_seconds) / len(tokens)

    connections, start_kib = [open_connection] * len(tokens), read_usage(list_pids())[1]
    first = measure_requests("/v1/rounds/current", bytes(21_000), MAX_CONCURRENT_HANDSHAKE_COUNT)
    poll = measure_requests("/v1/sites/{site}/blend?after=0&wait=1", b"", len(tokens))
    for connection, (site, token) in zip(connections, tokens.items(), strict=True):
        head = f"GET /v1/sites/{site}/blend?wait=200 HTTP/1.1\r\nHost: a\r\n"
        connection.sendall(f"{head}Authorization: Bearer {token}\r\n\r\n".encode())
    time.sleep(3)
    start_seconds = read_usage(list_pids())[0]
    time.sleep(6)
    seconds, size_kib = read_usage(list_pids())
    print(
        f"{name}: {first:.0f} us for a handshake and a request, {poll:.0f} us for a poll, "
        f"{1e6 * (seconds - start_seconds) / 6 / len(tokens):.2f} us a second and "
        f"{(size_kib - start_kib) / len(tokens):.1f} KiB while it waits"
    )
    for connection in connections:
        connection.close()


async def enroll_sites(local, site_count):
    async with AdminClient(local.cluster) as admin:
        return await admin.change_sites(f"site-{index}" for index in range(site_count))


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_cluster_arguments(parser)
    parser.set_defaults(nodes=1)
    parser.add_argument("--connections", type=int, default=6000)
    parser.add_argument("--front-ends", type=int, default=1)
    parser.add_argument("--rate", type=float, default=500, help="requests a second, at most")
    parser.add_argument("--group", default="X25519")
    arguments = parser.parse_args()
    max_file_count = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (max_file_count, max_file_count))
    with open_cluster(arguments, {"front_end_count": arguments.front_ends}) as local:
        tokens = asyncio.run(enroll_sites(local, arguments.connections))
        context = ssl.create_default_context(cafile=local.cluster.ca_path)
        context.set_ecdh_curve(arguments.group)
        name, url = local.node_names[0], urlsplit(local.cluster.urls[0])

        def list_front_ends():
            pids = list_children(local.get_pid(name))
            return [pid for pid in pids if "frontend" in Path(f"/proc/{pid}/cmdline").read_text()]

        options = tokens, context, arguments.rate
        measure_server("front ends", (url.hostname, url.port), list_front_ends, *options)
        directory = local.cluster.get_bundle_directory(name)
        with socket.create_server((url.hostname, 0)) as server:
            server.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            bare = multiprocessing.get_context("spawn").Process(
                target=serve_bare_tls, args=(server, directory), daemon=True
            )
            bare.start()
            time.sleep(3)
            os.sched_setaffinity(bare.pid, os.sched_getaffinity(local.get_pid(name)))
            measure_server("bare server", server.getsockname(), lambda: [bare.pid], *options)
            bare.kill()


if __name__ == "__main__":
    main()
