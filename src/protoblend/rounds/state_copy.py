"""The compute process's copy of the state, and its calls to the state process."""

import time
from collections.abc import Awaitable, Callable

import numpy as np
from numpy.typing import NDArray

from protoblend.control.archive.reader import LostRecordsError
from protoblend.control.state.commands import Command, decode_command, encode_command
from protoblend.control.state.machine import ClusterState
from protoblend.control.state.snapshots import decode_state
from protoblend.protocol.errors import UnavailableError
from protoblend.protocol.rounds import PayloadKey
from protoblend.rounds import messages
from protoblend.rounds.owners import Owners
from protoblend.serving.ipc.rpc import RpcChannel
from protoblend.storage.segments import SegmentKey

UploadReader = Callable[[list[PayloadKey]], Awaitable[dict[bytes, bytes]]]

# The state process repeats a direct read that is slow. For a few uploads, it costs less than that.
_MIN_DIRECT_READ_COUNT = 256


class StateCopy:
    def __init__(self, channel: RpcChannel, read_local_uploads: UploadReader) -> None:
        """`read_local_uploads` returns the payloads that this node's disk supplies at once."""
        self.current_state: ClusterState | None = None
        self.snapshot_count = 0
        self.conditions = messages.NodeConditions()
        self.owners = Owners()
        self._channel = channel
        self.read_local_uploads = read_local_uploads

    @property
    def state(self) -> ClusterState:
        """Read it again after every `await`."""
        if self.current_state is None:
            raise UnavailableError("this node has not read the commit log yet")
        return self.current_state

    def apply_update(self, update: messages.UpdateState) -> None:
        if update.snapshot:
            self.current_state = decode_state(update.snapshot)
            self.snapshot_count += 1
        if update.entries:
            self.state.apply_all(map(decode_command, update.entries))
        self.conditions = update.conditions
        self.owners.set_nodes(update.conditions.nodes)

    def create_check(self, check: Callable[[messages.NodeConditions], bool]) -> Callable[[], bool]:
        """Return the precondition of a loop, which also requires a state."""
        return lambda: self.current_state is not None and check(self.conditions)

    def get_seconds_until_close(self) -> float:
        return max(0.0, self.conditions.close_time - time.monotonic())

    def get_seconds_since_close(self) -> float:
        return time.monotonic() - self.conditions.previous_close_time

    async def submit_or_raise(self, command: Command) -> None:
        await self._channel.call(messages.SubmitCommand(encode_command(command)), type(None))

    async def read_uploads(self, keys: list[PayloadKey], *, retain: bool) -> dict[bytes, bytes]:
        """Return the payloads by digest, except lost ones. Raises `UnavailableError`."""
        is_bulk = len(keys) >= _MIN_DIRECT_READ_COUNT
        payloads = await self.read_local_uploads(keys) if is_bulk else {}
        if missing_keys := [key for key in keys if key[1] not in payloads]:
            request = messages.ReadUploads(missing_keys, retain)
            payloads |= await self._channel.call(request, dict[bytes, bytes])
        return payloads

    async def find_read_order(
        self, payload_rounds: NDArray[np.int64], digests: NDArray[np.void]
    ) -> NDArray[np.intp]:
        request = messages.FindReadOrder(payload_rounds.tobytes(), digests.tobytes())
        return np.frombuffer(await self._channel.call(request, bytes), np.intp)

    async def read_payload(self, key: SegmentKey, digest: bytes) -> bytes:
        """Return a manifest, or raise `LostRecordsError` or `UnavailableError`."""
        if payload := await self._channel.call(messages.ReadManifest(key.number, digest), bytes):
            return payload
        raise LostRecordsError(key, [digest])
