"""Starts the front ends, passes on their calls, and replaces one that exits or hangs.

A front end holds as many connections as its descriptor limit allows. So a large fleet needs more of
them than the node has cores, and only the emptiest accept. See journal/front-end-cost.md.
"""

import asyncio
import math
import os
import secrets
import time
from collections.abc import Callable
from typing import NoReturn

import msgspec

from protoblend.config.node import NodeBundle, NodeConfig
from protoblend.delivery.relay import DeliveryRelay
from protoblend.node.state.process_metrics import NodeProcessCollector
from protoblend.protocol.rounds import RoundRecord
from protoblend.runtime.cpus import get_cpu_count
from protoblend.serving.calls import SiteCall
from protoblend.serving.http.listener import (
    bind_socket,
    choose_listen_host,
    get_max_connection_count,
    resize_backlog,
)
from protoblend.serving.ipc import messages
from protoblend.serving.ipc.channel import Channel
from protoblend.serving.ipc.supervisor import (
    ChildProcess,
    list_child_pids,
    restart_child,
    start_child,
)
from protoblend.serving.metrics import Metrics

STOPPING_REASON = "this node is stopping"

# The state process saturates before this many front ends do.
_MAX_DEFAULT_COUNT = 8
_MAX_DEFAULT_COUNT_ON_SHARED_HOST = 4
_MAX_COUNT = 256
# Of the descriptor limit. The rest takes the connections that arrive while a front end starts.
_FULL_FRACTION = 0.85
# Clients without a token cannot make a node start more front ends than this number needs.
_MAX_CONNECTIONS_PER_SITE = 2
# So that a paused front end delays no connection.
_MIN_ACCEPTING_COUNT = 2
# A front end keeps accepting until it has this many more connections than another.
_ACCEPTING_STEP_COUNT = 1024
# An overload ends after this long without a shed connection.
_OVERLOAD_TIMEOUT_SECONDS = 5.0

CallHandler = Callable[[SiteCall, messages.Call], None]


def choose_front_end_count(config: NodeConfig) -> int:
    """Return `front_end_count`, or initially one for each core that this node has to itself."""
    if config.front_end_count is not msgspec.UNSET:
        return config.front_end_count
    count = min(get_cpu_count(), _MAX_DEFAULT_COUNT)
    nodes = {config.node, *config.aggregators}
    host_node_count = sum(node.host == config.node.host for node in nodes)
    if host_node_count > 1:
        core_share = (os.cpu_count() or 1) // host_node_count
        count = min(count, core_share, _MAX_DEFAULT_COUNT_ON_SHARED_HOST)
    return max(count, 1)


def _get_capacity() -> float:
    """Return the connection count from which a front end counts as full."""
    return _FULL_FRACTION * get_max_connection_count()


class FrontEnd:
    """One front-end process, and its calls that have no reply yet."""

    def __init__(
        self,
        process: ChildProcess,
        handle_call: CallHandler,
        metrics: Metrics,
        front_end_count: int,
    ) -> None:
        self.process = process
        self.channel: Channel[messages.StateMessage, messages.FrontEndMessage] = Channel(
            messages.FrontEndMessage, self._handle_message, front_end_count
        )
        # None until the process serves.
        self.report: messages.FrontEndReport | None = None
        self.overload_time = -math.inf
        self._handle_call = handle_call
        self._metrics = metrics
        self._calls: dict[int, SiteCall] = {}

    @property
    def connection_count(self) -> int:
        return self.report.connection_count if self.report else 0

    def send_status(self, status: messages.Status) -> None:
        """Also kills the process if it has left too many statuses unanswered."""
        self.channel.send_message(status)
        self.process.count_ping()

    def send_reply(self, call_id: int, reply: messages.Reply) -> None:
        del self._calls[call_id]
        if isinstance(reply, messages.Failure):
            self._metrics.refusals.labels(reply.code.value).inc()
        self.channel.send_message(messages.Response(call_id, reply))

    def end_calls(self) -> None:
        while self._calls:
            self._calls.popitem()[1].end()

    def _handle_message(self, message: messages.FrontEndMessage) -> None:
        # A report may be queued behind several seconds of calls.
        self.process.record_answer()
        if isinstance(message, messages.Call):
            call = SiteCall(self, message.call_id, message.site_id or "")
            self._calls[message.call_id] = call
            call.run_step(self._handle_call, call, message)
        elif isinstance(message, messages.Cancellation):
            if message.call_id in self._calls:
                self._calls.pop(message.call_id).end()
        else:
            self.report = message
            if message.new_connection_counts.keys() >= {"deferred", "shed"}:
                self.overload_time = time.monotonic()
            for outcome, count in message.new_connection_counts.items():
                self._metrics.connections.labels(outcome).inc(count)
            for code, count in message.refusal_counts.items():
                self._metrics.refusals.labels(code.value).inc(count)


class FrontEndPool:
    def __init__(
        self,
        bundle: NodeBundle,
        handle_call: CallHandler,
        delivery: DeliveryRelay,
        metrics: Metrics,
    ) -> None:
        # The abstract Unix socket to which the front ends proxy every other route.
        self.api_socket_name = f"\0protoblend-{secrets.token_hex(16)}"
        self._is_draining = False
        self._key_version = 0
        self._bundle = bundle
        self._initial_count = self._count = choose_front_end_count(bundle.config)
        self._has_grown = asyncio.Event()
        self._cpu_count = get_cpu_count()
        self._handle_call = handle_call
        self._metrics = metrics
        self._delivery = delivery
        self._front_ends: list[FrontEnd] = []
        metrics.registry.register(NodeProcessCollector(list_child_pids))

    async def bind_port(self) -> None:
        """Call this before `run_front_ends`. Raises `ConfigError`."""
        config = self._bundle.config
        self._listener = await bind_socket(await choose_listen_host(config), config.node.port)

    def get_unready_reason(self) -> str | None:
        if self._is_draining:
            return STOPPING_REASON
        return None if self.list_pids() else "no front-end process is running"

    def list_pids(self) -> list[int]:
        """Return the front ends that serve."""
        return [front_end.process.pid for front_end in self._front_ends if front_end.report]

    def is_saturated(self) -> bool:
        """Return whether no front end is idle at this moment."""
        processes = [each.process for each in self._front_ends if each.report]
        return bool(processes) and all(process.is_runnable() for process in processes)

    def count_connections(self) -> int:
        return sum(front_end.connection_count for front_end in self._front_ends)

    def send_statuses(
        self,
        record: RoundRecord | None,
        unavailable_reason: str | None,
        computing_urls: frozenset[str],
        *,
        site_count: int,
        is_outage_shared: bool,
        is_cut_off: bool,
    ) -> None:
        """`record` is that of the open round, if it is known."""
        self._add_front_ends(site_count)
        accepting = self._choose_accepting_front_ends()
        status = messages.Status(
            record.round if record else -1,
            record.algorithm_version if record else 0,
            unavailable_reason,
            self._is_draining,
            sum(each.connection_count for each in accepting) / max(len(accepting), 1),
            is_outage_shared,
            computing_urls,
            key_version=self._key_version,
            is_cut_off=is_cut_off,
            closes_at=record.closes_at if record else 0.0,
            is_full=self._count_full_front_ends() >= self._count,
        )
        if accepting and not self._is_draining:
            process_count = min(len(accepting), self._cpu_count)
            resize_backlog(self._listener, process_count, is_overloaded=self.is_overloaded())
        for front_end in self._front_ends:
            is_accepting = front_end in accepting or not front_end.report
            front_end.send_status(msgspec.structs.replace(status, is_accepting=is_accepting))

    async def reload_key_pair(self) -> None:
        """Return when every front end that serves shows the bundle's new certificate."""
        self._key_version += 1
        while any(
            each.report and each.report.key_version < self._key_version for each in self._front_ends
        ):
            await asyncio.sleep(messages.STATUS_INTERVAL_SECONDS)

    def start_draining(self) -> None:
        """From the next status on, refuse new connections and close each one once it is idle."""
        self._is_draining = True
        self._listener.close()

    def _count_full_front_ends(self) -> int:
        capacity = _get_capacity()
        return sum(each.connection_count >= capacity for each in self._front_ends)

    def _add_front_ends(self, site_count: int) -> None:
        """Keep the initial number of front ends that are not full, unless the count is set."""
        if self._bundle.config.front_end_count is not msgspec.UNSET:
            return
        full_count = self._count_full_front_ends()
        max_full_count = math.ceil(_MAX_CONNECTIONS_PER_SITE * site_count / _get_capacity())
        count = min(self._initial_count + min(full_count, max_full_count), _MAX_COUNT)
        if count > self._count:
            self._count = count
            self._has_grown.set()

    def _choose_accepting_front_ends(self) -> list[FrontEnd]:
        """Each new connection wakes all of these."""
        serving = [front_end for front_end in self._front_ends if front_end.report]
        capacity = _get_capacity()
        serving = [each for each in serving if each.connection_count < capacity] or serving
        serving.sort(key=lambda front_end: front_end.connection_count // _ACCEPTING_STEP_COUNT)
        return serving[: max(self._cpu_count, _MIN_ACCEPTING_COUNT)]

    def is_overloaded(self) -> bool:
        """Return whether a front end has recently shed a connection before its handshake."""
        min_time = time.monotonic() - _OVERLOAD_TIMEOUT_SECONDS
        return any(front_end.overload_time > min_time for front_end in self._front_ends)

    async def run_front_ends(self) -> NoReturn:
        started_count = 0
        async with asyncio.TaskGroup() as group:
            while True:
                for _ in range(started_count, self._count):
                    group.create_task(restart_child(self._run_front_end))
                started_count = self._count
                self._has_grown.clear()
                await self._has_grown.wait()

    async def _run_front_end(self) -> None:
        """Start one front end, and return when it has ended. Raises `OSError`."""
        if self._is_draining:
            return
        async with self._delivery.serve_front_end() as poll_connection:
            await self._run_process(poll_connection.fileno())

    async def _run_process(self, poll_descriptor: int) -> None:
        module, descriptor = "protoblend.node.frontend.main", self._listener.fileno()
        settings = messages.FrontEndSettings(descriptor, poll_descriptor, self.api_socket_name)
        child = start_child(
            "front end", module, self._bundle, settings, [descriptor, poll_descriptor]
        )
        async with child as (process, connection):
            front_end = FrontEnd(process, self._handle_call, self._metrics, self._count)
            self._front_ends.append(front_end)
            try:
                await front_end.channel.connect(connection)
                await front_end.channel.closed
            finally:
                front_end.end_calls()
                self._front_ends.remove(front_end)
        self._metrics.front_end_restarts.inc()
