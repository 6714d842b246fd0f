"""The storage process: `python -m protoblend.node.storage.main ARGUMENT`, run by the node."""

import asyncio
import gc
import socket
import time

import aiofastnet

from protoblend.config.node import NodeBundle
from protoblend.config.tls import NodeTls
from protoblend.ingest.storage.messages import Request
from protoblend.ingest.storage.server import StorageServer
from protoblend.node.logs import configure_logging
from protoblend.replication.disk import create_disk
from protoblend.runtime.memory import keep_free_memory, release_free_memory
from protoblend.serving.ipc.rpc import RpcChannel
from protoblend.serving.ipc.supervisor import run_child

_MAINTENANCE_INTERVAL_SECONDS = 2.0
# Of a core.
_IDLE_FRACTION = 0.1


async def _serve_storage(bundle: NodeBundle, connection: socket.socket, handover: int) -> None:
    aiofastnet.patch_loop(asyncio.get_running_loop())
    disk, tls = create_disk(bundle), NodeTls(bundle)
    server = StorageServer(bundle, tls, disk, socket.socket(fileno=handover))
    channel = RpcChannel("the state process", Request, server.answer_request)
    gc.freeze()
    keep_free_memory()
    cpu_seconds = 0.0
    await channel.connect(connection)
    while not (await asyncio.wait([channel.closed], timeout=_MAINTENANCE_INTERVAL_SECONDS))[0]:
        server.reload_keys()
        # Python's own trigger counts objects, but a failed write's cycle holds megabytes.
        gc.collect()
        previous_seconds, cpu_seconds = cpu_seconds, time.process_time()
        if cpu_seconds - previous_seconds < _IDLE_FRACTION * _MAINTENANCE_INTERVAL_SECONDS:
            release_free_memory()


if __name__ == "__main__":
    run_child(_serve_storage, int, configure_logging)
