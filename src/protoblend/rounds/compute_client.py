"""The state process's side of the compute process.

That process holds a copy of the state. It gets one snapshot, and then the entries that this one
applies. So it needs no access to the log, and losing it costs only its computed blends.
"""

import asyncio
import contextlib
import math
import pickle
import time
from collections.abc import Callable
from typing import TypeVar

import numpy as np

from protoblend.config.node import NodeBundle
from protoblend.control.archive.reader import LostRecordsError, RecordReader
from protoblend.control.consensus.follower import LogFollower
from protoblend.control.state.commands import decode_command
from protoblend.control.state.machine import ClusterState
from protoblend.control.state.snapshots import iterate_state_chunks
from protoblend.protocol.errors import ProblemError, UnavailableError
from protoblend.protocol.rounds import DIGEST_SIZE_BYTES
from protoblend.rounds import messages
from protoblend.runtime.tasks import Signal, spawn_task
from protoblend.serving.ipc.rpc import RpcChannel
from protoblend.serving.ipc.supervisor import PING_INTERVAL_SECONDS, ChildProcess, start_child
from protoblend.serving.metrics import Metrics
from protoblend.storage.segments import SegmentKey

_Result = TypeVar("_Result")

# The other nodes take over the shards as soon as they would from a paused node.
_MAX_SILENT_PING_COUNT = round(2.0 / PING_INTERVAL_SECONDS)
# A call waits this long for a compute process that is starting.
_START_TIMEOUT_SECONDS = 20.0
# After this long without a finished round, no poll waits for yet another process.
_MAX_RECOVERY_SECONDS = 10.0
# A smaller fleet's uploads are read in a fraction of a second.
_MIN_PRELOADED_SITE_COUNT = 32768
_PRELOADED_SITES_PER_STEP = 65536
_UNRESPONSIVE_REASON = "the compute process of this node does not answer"


class ComputeClient:
    def __init__(
        self, bundle: NodeBundle, follower: LogFollower, reader: RecordReader, metrics: Metrics
    ) -> None:
        self.status = messages.ComputeStatus()
        # Called after `status` has changed.
        self.on_status: Callable[[], None] = lambda: None
        self.on_failure: Callable[[messages.FailRequests], None] = lambda failure: None
        self._bundle = bundle
        self._follower = follower
        self._reader = reader
        self._metrics = metrics
        # None while no process runs.
        self._channel: RpcChannel | None = None
        self._conditions = messages.NodeConditions()
        # The follower's state of which the process has a copy, and the entries that the copy lacks.
        self._copied_state: ClusterState | None = None
        self._entries: list[bytes] = []
        self._update_lock = asyncio.Lock()
        self._update_signal, self._copy_signal = Signal(), Signal()
        self._silent_ping_count = 0
        self._has_answered = False
        # Infinite once a process has finished the newest round, until that process ends.
        self._recovery_deadline = time.monotonic() + _MAX_RECOVERY_SECONDS
        follower.entry_listeners.append(self._queue_entry)
        follower.discard_listeners.append(self._replace_process)

    @property
    def computed_round(self) -> int:
        return self.status.computed_round

    def get_unready_reason(self) -> str | None:
        is_silent = self._silent_ping_count > _MAX_SILENT_PING_COUNT
        return self.status.unready_reason or (_UNRESPONSIVE_REASON if is_silent else None)

    def get_failure(self) -> str | None:
        """Return why polls should leave this node: its processes keep ending, or do not start."""
        is_failing = not self._has_answered and time.monotonic() > self._recovery_deadline
        return _UNRESPONSIVE_REASON if is_failing else None

    def send_conditions(self, conditions: messages.NodeConditions) -> None:
        """Call this at least once in each `PING_INTERVAL_SECONDS`, and after each close."""
        self._conditions = conditions
        self._update_signal.notify()

    async def call(self, request: messages.Call, result_type: type[_Result]) -> _Result:
        """The answer rests on a state at least as new as the follower's. Raises `ProblemError`."""
        try:
            async with asyncio.timeout(_START_TIMEOUT_SECONDS):
                while not await self._update_copy():
                    self._follower.require_quorum()
                    await self._copy_signal.wait(PING_INTERVAL_SECONDS)
        except TimeoutError:
            raise UnavailableError(_UNRESPONSIVE_REASON) from None
        return await self.call_directly(request, result_type)

    async def call_directly(self, request: messages.Call, result_type: type[_Result]) -> _Result:
        """Like `call`, for a request that depends on no recent entry."""
        if self._channel is None:
            raise UnavailableError(_UNRESPONSIVE_REASON)
        return await self._channel.call(request, result_type)

    async def run_process(self, storage_descriptor: int) -> None:
        """Start a compute process, and return when it has ended. Raises `OSError`."""
        name, module = "compute process", "protoblend.node.compute.main"
        child = start_child(name, module, self._bundle, storage_descriptor, [storage_descriptor])
        async with child as (process, connection):
            channel = RpcChannel("the compute process", messages.StateCall, self._answer_call)
            await channel.connect(connection)
            self._channel, updates = channel, spawn_task(self._send_updates(process))
            try:
                while not (await asyncio.wait([channel.closed], timeout=PING_INTERVAL_SECONDS))[0]:
                    process.count_ping()
                    self._silent_ping_count += not process.is_runnable()
            finally:
                updates.cancel()
                self._channel, self._copied_state, self._entries = None, None, []
                deadline, self._has_answered = time.monotonic() + _MAX_RECOVERY_SECONDS, False
                self._recovery_deadline = min(self._recovery_deadline, deadline)
                self.status = messages.ComputeStatus()
                self.on_status()
        self._metrics.compute_restarts.inc()

    def _replace_process(self) -> None:
        """Its jobs and caches are keyed by round, and the majority's rounds may differ."""
        if self._channel is not None:
            self._channel.close()

    def _queue_entry(self, entry: bytes) -> None:
        if self._copied_state is self._follower.current_state:
            self._entries.append(entry)

    async def _send_updates(self, process: ChildProcess) -> None:
        may_preload = True
        while True:
            conditions = self._conditions
            with contextlib.suppress(ProblemError):
                await self._update_copy(is_forced=True)
                process.record_answer()
                self._silent_ping_count, self._has_answered = 0, True
                if may_preload and (state := self._follower.current_state):
                    may_preload = False
                    spawn_task(self._request_preload(state))
            if conditions is self._conditions:
                await self._update_signal.wait(2 * PING_INTERVAL_SECONDS)

    async def _request_preload(self, state: ClusterState) -> None:
        """Most uploads of a checkpoint are unchanged, and the process is idle until a copy."""
        if self._copied_state is None and len(state.sites) >= _MIN_PRELOADED_SITE_COUNT:
            uploads, parts = state.latest_uploads, []
            for start in range(0, len(uploads.rows), _PRELOADED_SITES_PER_STEP):
                sites = slice(start, start + _PRELOADED_SITES_PER_STEP)
                parts.append(uploads.select_recent_columns(sites, state.round - 1))
                await asyncio.sleep(0)
            request = messages.PreloadUploads(state.open_round.record, pickle.dumps(parts))
            await self.call_directly(request, type(None))

    async def _update_copy(self, *, is_forced: bool = False) -> bool:
        """Return whether the process now has the follower's state. Raises `UnavailableError`."""
        # A cancellation must not drop the entries that have been taken from the queue.
        return await asyncio.shield(spawn_task(self._send_update(is_forced)))

    async def _send_update(self, is_forced: bool) -> bool:
        async with self._update_lock:
            if (channel := self._channel) is None:
                return False
            follower, chunks = self._follower, []
            state = follower.current_state
            is_confirmed = follower.failure is None or follower.is_read_only
            try:
                # A replay of the log is not repeated in the copy.
                if state is not None and state is not self._copied_state and is_confirmed:
                    self._copied_state, self._entries = state, []
                    for chunk in iterate_state_chunks(state):
                        chunks.append(chunk)
                        await asyncio.sleep(0)
                entries, self._entries = self._entries, []
                if chunks or entries or is_forced:
                    update = messages.UpdateState(b"".join(chunks), entries, self._conditions)
                    await channel.call(update, type(None))
            except Exception:
                # The copy may lack entries, so the process is replaced.
                channel.close()
                raise
            self._copy_signal.notify()
            return state is not None and state is self._copied_state

    async def _answer_call(self, call: messages.StateCall) -> object:
        match call:
            case messages.ComputeStatus():
                new_count = call.computed_blend_count - self.status.computed_blend_count
                self._metrics.blends_computed.inc(new_count)
                self.status, state = call, self._follower.current_state
                if state and call.computed_round >= (state.newest_closed_round or 0):
                    self._recovery_deadline = math.inf
                self.on_status()
            case messages.FailRequests():
                self.on_failure(call)
            case messages.ReadUploads(keys=keys):
                while keys:
                    try:
                        return await self._reader.read_uploads(keys, retain=call.retain)
                    except LostRecordsError as error:
                        keys = [key for key in keys if key[1] not in error.digests]
                return {}
            case messages.FindReadOrder():
                rounds = np.frombuffer(call.payload_rounds, np.int64)
                digests = np.frombuffer(call.digests, f"V{DIGEST_SIZE_BYTES}")
                return (await self._reader.find_read_order(rounds, digests)).tobytes()
            case messages.ReadManifest():
                with contextlib.suppress(LostRecordsError):
                    key = SegmentKey("manifest", call.round)
                    return await self._reader.read_payload(key, call.digest)
                return b""
            case messages.SubmitCommand():
                await self._follower.submit_or_raise(decode_command(call.command))
                await self._update_copy()
        return None
