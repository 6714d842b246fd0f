"""Reads uploads from the storage process in another child, without the state process."""

import asyncio
import contextlib
import socket
from collections.abc import Iterable

from protoblend.protocol.errors import ProblemError
from protoblend.protocol.rounds import PayloadKey
from protoblend.replication.disk import ReadRequest
from protoblend.serving.ipc.rpc import RpcChannel
from protoblend.storage.uploads import split_by_segment

# Marks a socket of this machine among those that the storage process is handed.
READER_TAG = b"r"
_BATCH_SIZE = 256
_CONCURRENT_READ_COUNT = 4
_TIMEOUT_SECONDS = 5.0


class LocalUploadReader:
    def __init__(self, handover_descriptor: int) -> None:
        """The process must have inherited `StorageClient.handover_descriptor`."""
        self._handover = socket.socket(fileno=handover_descriptor)
        self._channel: RpcChannel | None = None
        self._lock = asyncio.Lock()

    async def read_uploads(self, keys: Iterable[PayloadKey]) -> dict[bytes, bytes]:
        """Return those payloads that this node can read at once, by digest."""
        batches, payloads = iter(split_by_segment(keys, _BATCH_SIZE)), dict[bytes, bytes]()

        async def read_batches() -> None:
            with contextlib.suppress(ProblemError, OSError):
                for key, digests in batches:
                    async with asyncio.timeout(_TIMEOUT_SECONDS):
                        request, channel = ReadRequest(key, digests, True), await self._connect()
                        payloads.update(await channel.call(request, dict[bytes, bytes]))

        await asyncio.gather(*(read_batches() for _ in range(_CONCURRENT_READ_COUNT)))
        return payloads

    async def _connect(self) -> RpcChannel:
        async with self._lock:
            if self._channel is None or self._channel.closed.done():
                own_end, other_end = socket.socketpair()
                with own_end, other_end:
                    socket.send_fds(self._handover, [READER_TAG], [other_end.fileno()])
                    await (channel := RpcChannel("the storage process")).connect(own_end.dup())
                self._channel = channel
            return self._channel
