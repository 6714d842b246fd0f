"""Print the CPU time that one node spends on each kind of request around a close.

    taskset -c 0-3 python -m benchmarks.request_costs --nodes 1 --cores-per-node 2 --sites 9000

Each site has one connection for its polls and one for its watches. A burst gives the cost with warm
caches, and `--rate` that of requests that arrive one by one.
"""

import argparse
import asyncio
import collections
import os
import socket
import ssl
import time
from pathlib import Path
from urllib.parse import urlsplit

from benchmarks.node_usage import add_cluster_arguments, list_children, open_cluster
from protoblend.admin.client.api import AdminClient
from protoblend.protocol.blends import decode_blend
from protoblend.protocol.uploads import encode_upload
from protoblend.simulation.synthetic_uploads import UploadRecipe, generate_upload

_UPLOADS_IN_FLIGHT = 40
_PARTS = "frontend", "compute", "storage"


class Connection:
    def __init__(self, context, url, site_id, token, accept):
        address = urlsplit(url)
        plain = socket.create_connection((address.hostname, address.port), timeout=60)
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._socket = context.wrap_socket(plain, server_hostname=address.hostname)
        self.site_id = site_id
        self._headers = f"Host: node\r\nAuthorization: Bearer {token}\r\nAccept: {accept}\r\n"

    def send_request(self, target, body=b""):
        head = f"{'PUT' if body else 'GET'} {target.format(self.site_id)} HTTP/1.1\r\n"
        if body:
            head += f"Content-Type: application/msgpack\r\nContent-Length: {len(body)}\r\n"
        self._socket.sendall(f"{head}{self._headers}\r\n".encode() + body)

    def read_response(self, expected_status):
        head, _, body = self._socket.recv(1 << 14).partition(b"\r\n\r\n")
        size_bytes = int((head.partition(b"Content-Length:")[2] or b"0").split()[0])
        while len(body) < size_bytes:
            body += self._socket.recv(1 << 14)
        assert int(head.split()[1]) == expected_status, (head, body)
        return body


class CpuMeter:
    def __init__(self, node_pid, site_count):
        self._parts, self._site_count = {node_pid: "state"}, site_count
        for pid in list_children(node_pid):
            command = Path(f"/proc/{pid}/cmdline").read_text()
            self._parts.update((pid, part) for part in _PARTS if f"node.{part}." in command)
        self._previous = self._read_nanoseconds()

    def _read_nanoseconds(self):
        totals = collections.Counter()
        for pid, part in self._parts.items():
            for path in Path(f"/proc/{pid}/task").glob("*/schedstat"):
                totals[part] += int(path.read_text().split()[0])
        return totals

    def print_phase(self, name):
        """Print the microseconds for each site since the previous call."""
        previous, self._previous = self._previous, self._read_nanoseconds()
        costs = (
            f"{part} {(total - previous[part]) / self._site_count / 1000:4.0f}"
            for part, total in self._previous.items()
        )
        print(f"{time.strftime('%T')} {name:<34}", *costs, sep="  ", flush=True)


def send_requests(connections, target, rate=None):
    start_time = time.monotonic()
    for index, connection in enumerate(connections):
        if rate and (delay_seconds := start_time + index / rate - time.monotonic()) > 0:
            time.sleep(delay_seconds)
        connection.send_request(target)


def read_responses(connections, expected_status):
    return [connection.read_response(expected_status) for connection in connections]


async def measure_requests(arguments, local):
    url, site_ids = local.cluster.urls[0], [f"site-{index}" for index in range(arguments.sites)]
    context = ssl.create_default_context(cafile=local.cluster.ca_path)
    context.set_ecdh_curve("X25519")
    async with AdminClient(local.cluster) as admin:
        tokens = await admin.change_sites(site_ids)
        pollers, watchers = [], []
        for site_id in site_ids:
            for connections in pollers, watchers:
                connection = Connection(context, url, site_id, tokens[site_id], arguments.accept)
                connection.send_request("/v1/rounds/current")
                connections.append(connection)
        read_responses(pollers + watchers, 200)
        bodies = [
            encode_upload(generate_upload(UploadRecipe(0, index, 0, "fleet")))
            for index in range(arguments.sites)
        ]
        meter = CpuMeter(local.get_pid(local.node_names[0]), arguments.sites)
        for has_watches in [False, True] * arguments.repeats:
            number = (await admin.get_current_round()).round
            poll = f"/v1/sites/{{}}/blend?after={number - 1}&wait="
            for start in range(0, len(pollers), _UPLOADS_IN_FLIGHT):
                group = pollers[start : start + _UPLOADS_IN_FLIGHT]
                for connection, body in zip(group, bodies[start:], strict=False):
                    connection.send_request(f"/v1/sites/{{}}/rounds/{number}/uploads/1", body)
                read_responses(group, 201)
            time.sleep(1)
            meter.print_phase("upload")
            rate = arguments.rate if has_watches else None
            suffix = f" at {rate:g}/s" if rate else ""
            send_requests(watchers, "/v1/rounds/current", rate)
            read_responses(watchers, 200)
            meter.print_phase(f"open round{suffix}")
            send_requests(pollers, poll + "12", rate)
            time.sleep(1)
            meter.print_phase(f"poll{suffix}")
            for connection in pollers:
                connection.read_response(204)
                connection.send_request(poll + "60")
            time.sleep(1)
            meter.print_phase(f"204 and the repeated poll{suffix}")
            close = asyncio.create_task(admin.close_round())
            await asyncio.sleep(0.3)
            if has_watches:
                send_requests(watchers, f"/v1/rounds/current?watch={url}&wait=40")
            blends = read_responses(pollers, 200)
            read_responses(watchers if has_watches else [], 200)
            await close
            meter.print_phase("close, blend and watch" if has_watches else "close and blend")
            for site_id, body in zip(site_ids, blends, strict=True):
                blend = decode_blend(body, arguments.accept)
                assert (blend.site_id, blend.round) == (site_id, number)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_cluster_arguments(parser)
    parser.add_argument("--sites", type=int, default=4000)
    parser.add_argument("--front-ends", type=int, default=2)
    parser.add_argument("--rate", type=float, default=1000, help="requests a second")
    parser.add_argument("--repeats", type=int, default=1)
    parser.add_argument("--accept", default="application/msgpack")
    arguments = parser.parse_args()
    with open_cluster(arguments, {"front_end_count": arguments.front_ends}) as local:
        print(f"microseconds for each site, pid {os.getpid()}")
        asyncio.run(measure_requests(arguments, local))


if __name__ == "__main__":
    main()
