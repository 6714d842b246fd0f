"""Compare ways to read the newest commit log entry from etcd, as the log grows.

    python benchmarks/alternatives/commit_log_tail.py

A key for each entry needs a filter on the revision, which etcd applies after reading every key.
The product overwrites 6 keys a writer instead. See journal/commit-log.md.
"""

import asyncio
import statistics
import tempfile
import time
from pathlib import Path

from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.config.node import load_node_bundle
from protoblend.config.tls import NodeTls
from protoblend.control.etcd.client import EtcdClient
from protoblend.control.etcd.process import EtcdProcess
from protoblend.replication.http_client import HttpClient

OPERATIONS_PER_TRANSACTION = 100


async def write_keys(client, prefix, key_count):
    for start in range(0, key_count, OPERATIONS_PER_TRANSACTION):
        numbers = range(start, min(start + OPERATIONS_PER_TRANSACTION, key_count))
        puts = [
            {"request_put": {"key": b"%s%d" % (prefix, n), "value": bytes(200)}} for n in numbers
        ]
        await client.call("kv/txn", {"success": puts}, dict)


async def time_tail_read(client, prefix):
    reply = await client.call("kv/put", {"key": prefix + b"0", "value": bytes(200)}, dict)
    revision = reply["header"]["revision"]
    request = {"key": prefix, "range_end": prefix + b"\xff", "min_mod_revision": revision}
    durations = []
    for _ in range(30):
        start_time = time.perf_counter()
        assert len((await client.call("kv/range", request, dict))["kvs"]) == 1
        durations.append(time.perf_counter() - start_time)
    return statistics.median(durations)


async def compare_layouts(directory):
    cluster = LocalCluster.create(directory).cluster
    node = cluster.nodes[0]
    bundle = load_node_bundle(cluster.get_bundle_directory(node.name))
    peer_urls = {node.name: node.format_url(node.etcd_peer_port)}
    process = EtcdProcess(bundle, bundle.data_directory, peer_urls, is_new=True)
    try:
        async with HttpClient(NodeTls(bundle).node_client) as http_client:
            client = EtcdClient(http_client, lambda: [node.format_url(node.etcd_client_port)])
            await asyncio.sleep(3)
            for key_count in (18, 90, 4000, 40_000):
                prefix = b"%d/" % key_count
                await write_keys(client, prefix, key_count)
                print(f"{key_count:>6} keys: {await time_tail_read(client, prefix) * 1000:.1f} ms")
    finally:
        await process.stop()


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as name:
        asyncio.run(compare_layouts(Path(name)))
