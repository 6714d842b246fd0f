"""The compute process: `python -m protoblend.node.compute.main ARGUMENT`, run by the node.

It computes blends, reports and dashboard views. It stores only caches, so its loss costs time.
"""

import asyncio
import socket

import aiofastnet

from protoblend.config.node import NodeBundle
from protoblend.config.tls import NodeTls
from protoblend.ingest.storage.reader import LocalUploadReader
from protoblend.node.compute.server import ComputeServer
from protoblend.node.logs import configure_logging
from protoblend.replication.http_client import HttpClient
from protoblend.replication.node_client import NodeClient
from protoblend.runtime.memory import keep_free_memory
from protoblend.runtime.tasks import run_periodically
from protoblend.serving.ipc.supervisor import run_child

_RELOAD_INTERVAL_SECONDS = 2.0
# About the scratch space of six tiles, which the next ones would otherwise fault in again.
_MAX_FREE_SIZE_BYTES = 512 << 20


async def _serve_computations(
    bundle: NodeBundle, connection: socket.socket, storage_descriptor: int
) -> None:
    aiofastnet.patch_loop(asyncio.get_running_loop())
    keep_free_memory(_MAX_FREE_SIZE_BYTES)
    tls = NodeTls(bundle)

    async def reload_certificates() -> None:
        tls.reload_changed_files()

    async with HttpClient(tls.node_client, lambda: tls.generation) as http_client:
        client = NodeClient(http_client, bundle.config.cluster_id)
        server = ComputeServer(bundle, client, LocalUploadReader(storage_descriptor).read_uploads)
        await server.channel.connect(connection)
        reloads = run_periodically(reload_certificates, _RELOAD_INTERVAL_SECONDS)
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(loop) for loop in (*server.list_loops(), reloads)]
            await server.channel.closed
            for task in tasks:
                task.cancel()


if __name__ == "__main__":
    run_child(_serve_computations, int, configure_logging)
