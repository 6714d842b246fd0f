"""The state process's side: it runs the storage process, and calls it."""

import asyncio
import contextlib
import pickle
import socket
from collections.abc import Awaitable, Callable
from typing import TypeVar, TypeVarTuple

from protoblend.config.node import NodeBundle
from protoblend.ingest.storage import messages
from protoblend.ingest.storage.links import divert_link
from protoblend.protocol.errors import UnavailableError
from protoblend.replication.disk import SegmentDisk
from protoblend.runtime.tasks import Signal, spawn_task
from protoblend.serving.ipc.rpc import RpcChannel
from protoblend.serving.ipc.supervisor import (
    PING_INTERVAL_SECONDS,
    ChildProcess,
    has_killed_child,
    start_child,
)
from protoblend.serving.metrics import Metrics

_Arguments = TypeVarTuple("_Arguments")
_Result = TypeVar("_Result")
SocketPair = tuple[socket.socket, socket.socket]

_NAME = "storage process"
_START_TIMEOUT_SECONDS = 5.0


class StorageClient:
    """A `DiskHandle`. A call raises `UnavailableError` if the process ends meanwhile."""

    def __init__(
        self,
        bundle: NodeBundle,
        handover: SocketPair,
        get_disk_id: Callable[[], str | None],
        metrics: Metrics,
    ) -> None:
        """`handover` is a pair of datagram sockets, of which the process reads the second."""
        self.failure: str | None = None
        self._bundle = bundle
        self._get_disk_id = get_disk_id
        self._metrics = metrics
        self._channel: RpcChannel | None = None
        self._process: ChildProcess | None = None
        self._start_signal = Signal()
        # Accepted links wait in this pair while the process restarts.
        self._handover, self._other_handover = handover
        self._handover.setblocking(False)
        # For the `LocalUploadReader` of another child.
        self.handover_descriptor = self._handover.fileno()

    def get_unready_reason(self) -> str | None:
        is_running = self._process is not None and self._process.has_answered
        return None if is_running else f"no {_NAME} is running"

    def divert_connection(self, connection: socket.socket) -> bool:
        return divert_link(self._handover, connection)

    async def run_process(self) -> None:
        """Start the process, and return when it has ended. Raises `OSError`."""
        module, descriptor = "protoblend.node.storage.main", self._other_handover.fileno()
        child = start_child(_NAME, module, self._bundle, descriptor, [descriptor])
        async with child as (process, connection):
            name = f"the {_NAME} of node {self._bundle.config.node.name}"
            channel = RpcChannel(name)
            await channel.connect(connection)
            self._channel, self._process = channel, process
            self._start_signal.notify()
            try:
                while not channel.closed.done():
                    spawn_task(self._ping_process(channel, process))
                    process.count_ping()
                    await asyncio.wait([channel.closed], timeout=PING_INTERVAL_SECONDS)
            finally:
                self._channel = self._process = None
                channel.close()
        self._metrics.storage_restarts.inc()

    async def write_uploads(self, request: messages.WriteUploads) -> messages.WriteResult:
        return await (await self._get_channel()).call(request, messages.WriteResult)

    async def call(
        self,
        method: Callable[[SegmentDisk, *_Arguments], Awaitable[_Result]],
        *arguments: *_Arguments,
    ) -> _Result:
        message = messages.DiskCall(pickle.dumps((method, *arguments)))
        result: _Result = pickle.loads(await (await self._get_channel()).call(message, bytes))
        if isinstance(result, OSError):
            raise result
        return result

    async def reload_keys(self) -> None:
        """A process that ends meanwhile is replaced by one that loads them too."""
        with contextlib.suppress(UnavailableError):
            await (await self._get_channel()).call(messages.ReloadKeys(), type(None))

    async def _ping_process(self, channel: RpcChannel, process: ChildProcess) -> None:
        # A late write of the previous process could split a record, so no write counts meanwhile.
        disk_id = None if has_killed_child(_NAME) else self._get_disk_id()
        self.failure = await channel.call(messages.Ping(disk_id), str | None)  # type: ignore[arg-type]
        process.record_answer()

    async def _get_channel(self) -> RpcChannel:
        if self._channel is None:
            await self._start_signal.wait(_START_TIMEOUT_SECONDS)
        if self._channel is None:
            raise UnavailableError(f"node {self._bundle.config.node.name} has no {_NAME}")
        return self._channel
