"""The storage process's side: it stores, confirms and replicates uploads, and holds no state."""

import asyncio
import contextlib
import math
import pickle
import socket
import time

from protoblend.config.node import ConfigError, NodeBundle
from protoblend.config.tls import NodeTls
from protoblend.ingest.storage import messages
from protoblend.ingest.storage.links import LinkClient, LinkServer
from protoblend.ingest.storage.reader import READER_TAG
from protoblend.replication.disk import ReadRequest, SegmentDisk, StoreRequest, StoreResponse
from protoblend.replication.quorum import QuorumWriter
from protoblend.runtime.tasks import Signal, spawn_task
from protoblend.serving.ipc.payload_buffer import PayloadReader
from protoblend.serving.ipc.rpc import RpcChannel
from protoblend.serving.ipc.supervisor import PING_INTERVAL_SECONDS

# Only the state process notices a replaced disk, so an older ping lets no write count.
_MAX_PING_AGE_SECONDS = 4 * PING_INTERVAL_SECONDS
_PING_TIMEOUT_SECONDS = 5.0


class StorageServer:
    def __init__(
        self, bundle: NodeBundle, tls: NodeTls, disk: SegmentDisk, handover: socket.socket
    ) -> None:
        self._tls = tls
        self._disk = disk
        self._payloads = PayloadReader()
        self._disk_id: str | None = None
        self._ping_time = -math.inf
        self._ping_signal = Signal()
        cluster_id = bundle.config.cluster_id
        links = self._links = LinkClient(cluster_id, tls)
        self._writer = QuorumWriter(disk.node_name, self._store_records, links.send_request)
        self._link_server = LinkServer(cluster_id, tls, self._store_records)
        asyncio.get_running_loop().add_reader(handover.fileno(), self._receive_socket, handover)

    async def answer_request(self, request: messages.Request) -> object:
        match request:
            case messages.WriteUploads():
                records = self._payloads.read_payloads(request.handles)
                write = StoreRequest(request.key, records, request.references)
                result = await self._writer.write(write, request.membership, request.live_names)
                return messages.WriteResult(set(records), result)
            case messages.DiskCall():
                try:
                    return pickle.dumps(await self._disk.call(*pickle.loads(request.arguments)))
                except OSError as error:
                    return pickle.dumps(error)
            case messages.Ping():
                self._disk_id, self._ping_time = request.disk_id, time.monotonic()
                self._ping_signal.notify()
                return self._disk.failure
            case messages.ReloadKeys():
                self.reload_keys()
                return None

    def reload_keys(self) -> None:
        """Other nodes will refuse the old certificate, so links must present the new one."""
        old_keys = self._tls.generation, self._tls.node_key_version
        # The state process logs an unusable file.
        with contextlib.suppress(ConfigError):
            self._tls.reload_changed_files()
        if old_keys != (self._tls.generation, self._tls.node_key_version):
            self._links.replace_links()

    def _receive_socket(self, handover: socket.socket) -> None:
        tag, descriptors, *_ = socket.recv_fds(handover, 1, 1)
        for connection in (socket.socket(fileno=descriptor) for descriptor in descriptors):
            if tag == READER_TAG:
                channel = RpcChannel("the reader", ReadRequest, self._read_uploads)
                spawn_task(channel.connect(connection))
            else:
                spawn_task(self._link_server.serve_connection(connection))

    async def _read_uploads(self, request: ReadRequest) -> dict[bytes, bytes]:
        return (await self._disk.read_available(request, has_other_holder=True))[0]

    async def _store_records(self, request: StoreRequest) -> StoreResponse:
        """The write counts for a disk only if it had that identifier before and after."""
        disk_id = await self._get_disk_id()
        absent = await self._disk.store_records(request)
        is_counted = disk_id is not None and disk_id == await self._get_disk_id()
        is_verified = self._disk.uploads.is_confirming
        return StoreResponse(disk_id if is_counted else None, absent, is_verified)

    async def _get_disk_id(self) -> str | None:
        """A disk without an identifier may have been approved since the last ping."""
        if not self._disk.is_cache and (self._disk_id is None or self._is_ping_stale()):
            await self._ping_signal.wait(_PING_TIMEOUT_SECONDS)
        return None if self._is_ping_stale() else self._disk_id

    def _is_ping_stale(self) -> bool:
        return time.monotonic() - self._ping_time > _MAX_PING_AGE_SECONDS
