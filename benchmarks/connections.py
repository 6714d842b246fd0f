"""Measure a node's memory and CPU time for each site connection.

    python benchmarks/connections.py --connections 6000

Each connection sends a full upload's worth of bytes and reads a large response, and then waits in
a long poll. Memory excludes the kernel's sockets.
"""

import argparse
import asyncio

import aiohttp
import uvloop
from node_usage import NodeUsage, add_cluster_arguments, open_cluster

from protoblend.admin.client.api import AdminClient
from protoblend.site.client.tls import create_ssl_context

BATCH_SIZE = 20


async def measure_connections(local, connection_count):
    async with AdminClient(local.cluster) as admin:
        tokens = await admin.change_sites(f"site-{index}" for index in range(connection_count))
    context, url = create_ssl_context(local.cluster.ca_path), local.cluster.urls[0]
    sessions, polls = [], []

    async def open_connection(site_id):
        headers = {"Authorization": f"Bearer {tokens[site_id]}"}
        connector = aiohttp.TCPConnector(ssl=context)
        sessions.append(session := aiohttp.ClientSession(url, connector=connector, headers=headers))
        for path, body in (("/v1/rounds/current", bytes(21_000)), ("/openapi.json", None)):
            async with session.get(path, data=body, raise_for_status=True) as response:
                await response.read()
        polls.append(asyncio.ensure_future(session.get(f"/v1/sites/{site_id}/blend?wait=280")))

    async def open_connections(site_ids):
        usage = NodeUsage(local)
        usage.take_sample()
        for start in range(0, len(site_ids), BATCH_SIZE):
            await asyncio.gather(*map(open_connection, site_ids[start : start + BATCH_SIZE]))
        await asyncio.sleep(1)
        usage.take_sample()
        return usage.summarize_usage()[local.node_names[0]]

    warmup_count = connection_count // 6
    before = await open_connections(list(tokens)[:warmup_count])
    after = await open_connections(list(tokens)[warmup_count:])
    if any(poll.done() for poll in polls):
        raise SystemExit("a poll ended early")
    for poll, session in zip(polls, sessions, strict=True):
        poll.cancel()
        await session.close()
    await asyncio.gather(*polls, return_exceptions=True)
    count = connection_count - warmup_count
    size_kib = 1024 * (after["last_memory_mib"] - before["last_memory_mib"]) / count
    milliseconds = 1000 * after["cpu_seconds_by_part"]["front ends"] / count
    print(f"each connection: {milliseconds:.2f} ms in a front end, {size_kib:.1f} KiB")


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add_cluster_arguments(parser)
    parser.set_defaults(nodes=1)
    parser.add_argument("--connections", type=int, default=6000)
    arguments = parser.parse_args()
    with open_cluster(arguments) as local:
        uvloop.run(measure_connections(local, arguments.connections))


if __name__ == "__main__":
    main()
