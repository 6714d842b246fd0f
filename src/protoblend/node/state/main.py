"""The node process: start-up, process settings and shutdown."""

import asyncio
import contextlib
import logging
import os
import signal
import socket
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NoReturn

import aiofastnet
import uvloop

from protoblend.config.node import PID_FILE, NodeBundle, load_node_bundle
from protoblend.config.tls import NodeTls
from protoblend.control.membership.disk.reserve import DiskReserve
from protoblend.errors import get_first_error
from protoblend.node.logs import configure_logging
from protoblend.node.state.pid_file import PidFile
from protoblend.replication.http_client import HttpClient
from protoblend.runtime.files import create_directory, is_disk_full_error
from protoblend.runtime.tasks import log_loop_error, run_periodically
from protoblend.serving.http.listen_address import resolve_listen_host
from protoblend.serving.ipc.garbage import (
    OLD_INTERVAL_SECONDS,
    YOUNG_INTERVAL_SECONDS,
    GarbageCollector,
)
from protoblend.serving.ipc.process import configure_process
from protoblend.serving.ipc.supervisor import ChildStartError, prestart_child
from protoblend.storage.key_pairs import finish_installation
from protoblend.storage.segments import SEGMENT_DIRECTORY

logger = logging.getLogger(__name__)

_MAINTENANCE_INTERVAL_SECONDS = 2.0
_FINAL_SAVE_TIMEOUT_SECONDS = 2.0
# A stalled disk blocks a thread for each loop that writes. On a machine with few cores, Python's
# default would leave none to decode a checkpoint or a manifest.
_THREAD_COUNT = 32


def run_node(directory: Path) -> NoReturn:
    """Serve until SIGTERM or SIGINT, then end the process. Raises `ConfigError`."""
    bundle = load_node_bundle(directory)
    configure_logging(bundle.config.node.name, bundle.config.log_level)
    bundle = resolve_listen_host(bundle)
    configure_process()
    exit_status = 0
    try:
        aiofastnet.patch_loop(uvloop.new_event_loop()).run_until_complete(_serve_node(bundle))
    except* ChildStartError as group:
        logger.error("stopping the node: %s", get_first_error(group))
        exit_status = 1
    # Whatever was acknowledged is on disk, so nothing is gained by waiting for other threads.
    logging.shutdown()
    os._exit(exit_status)


async def _lock_data_directory(directory: Path) -> PidFile:
    """Wait while an emptied disk has no space for its first files."""
    pid_file, is_logged = PidFile(directory / PID_FILE), False
    while True:
        try:
            create_directory(directory / SEGMENT_DIRECTORY)
            await pid_file.acquire()
            return pid_file
        except OSError as error:
            if not is_disk_full_error(error):
                raise
            if not is_logged:
                logger.warning("waiting for space in %s: %s", directory, error.strerror)
            is_logged = True
        await asyncio.sleep(_MAINTENANCE_INTERVAL_SECONDS)


async def _serve_node(bundle: NodeBundle) -> None:
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(_THREAD_COUNT))
    pid_file = await _lock_data_directory(bundle.data_directory)
    stop_event = asyncio.Event()
    for signal_number in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signal_number, stop_event.set)
    asyncio.get_running_loop().set_exception_handler(log_loop_error)
    finish_installation(bundle)
    tls = NodeTls(bundle)
    if bundle.config.commit_log != "etcd":
        DiskReserve(bundle.data_directory, bundle.config.min_free_disk_bytes).release_space()
    # The compute process needs longest, so it imports and checks its kernel from now on.
    handover = socket.socketpair(type=socket.SOCK_DGRAM)
    descriptor = handover[0].fileno()
    prestart_child("protoblend.node.compute.main", bundle, descriptor, [descriptor])
    from protoblend.node.state.loops import start_node
    from protoblend.node.state.servers import start_servers
    from protoblend.node.state.wiring import create_node

    async def reload_certificates() -> None:
        # Not in a thread: a handshake fails if its context changes meanwhile.
        tls.reload_changed_files()

    async with HttpClient(tls.node_client, lambda: tls.generation) as http_client:
        node = create_node(bundle, http_client, tls, handover)
        activity = await start_servers(node, tls)
        lifecycle = node.sites.lifecycle
        collector = GarbageCollector(lifecycle.should_defer_maintenance, lifecycle.is_close_near)
        loops = [
            *await start_node(node),
            run_periodically(collector.collect_young_objects, YOUNG_INTERVAL_SECONDS),
            run_periodically(collector.collect_old_objects, OLD_INTERVAL_SECONDS),
            activity.maintain_counts(_MAINTENANCE_INTERVAL_SECONDS),
            run_periodically(pid_file.acquire, _MAINTENANCE_INTERVAL_SECONDS),
            run_periodically(reload_certificates, _MAINTENANCE_INTERVAL_SECONDS),
        ]
        logger.info("listening at %s", bundle.config.node.url)
        async with asyncio.TaskGroup() as group:
            tasks = [group.create_task(loop) for loop in loops]
            await stop_event.wait()
            logger.info("stopping")
            await node.sites.lifecycle.drain_sites()
            # Save the dashboard's last counts, unless the disk stalls.
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(activity.save_counts(), _FINAL_SAVE_TIMEOUT_SECONDS)
            for task in tasks:
                task.cancel()
        # Requests in flight may fail from now on, which need not be logged.
        logging.disable()
