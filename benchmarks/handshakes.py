"""Measure a front end's CPU time for each new TLS connection that carries one request.

    python benchmarks/handshakes.py --group X25519

`--group` is the only group that the clients offer. The node keeps its host's TLS settings.
"""

import argparse
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

from node_usage import NodeUsage, add_cluster_arguments, open_cluster

CLIENT_THREAD_COUNT = 4
# The front end refuses this itself, so the figure holds no work of another process.
REQUEST = b"GET /v1/rounds/current HTTP/1.1\r\n\r\n"


def measure_handshakes(local, group, connection_count):
    context = ssl.create_default_context(cafile=local.cluster.ca_path)
    context.set_ecdh_curve(group)
    url = urlsplit(local.cluster.urls[0])

    def open_connection(_):
        plain = socket.create_connection((url.hostname, url.port))
        plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with context.wrap_socket(plain, server_hostname=url.hostname) as connection:
            connection.sendall(REQUEST)
            if not connection.recv(4096).startswith(b"HTTP/1.1 400"):
                raise SystemExit("unexpected response")

    usage, start_seconds = NodeUsage(local), time.process_time()
    usage.take_sample()
    with ThreadPoolExecutor(CLIENT_THREAD_COUNT) as pool:
        list(pool.map(open_connection, range(connection_count)))
    usage.take_sample()
    node_seconds = usage.summarize_usage()[local.node_names[0]]["cpu_seconds_by_part"]["front ends"]
    client_seconds = time.process_time() - start_seconds
    print(
        f"{group}: {1e6 * node_seconds / connection_count:.0f} us in a front end, "
        f"{1e6 * client_seconds / connection_count:.0f} us in the client"
    )


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_cluster_arguments(parser)
    parser.set_defaults(nodes=1)
    parser.add_argument("--connections", type=int, default=6000)
    parser.add_argument("--group", default="X25519")
    arguments = parser.parse_args()
    with open_cluster(arguments) as local:
        measure_handshakes(local, arguments.group, arguments.connections)


if __name__ == "__main__":
    main()
