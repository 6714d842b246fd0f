"""Samples and profiles the nodes of this machine, and injects their faults just after a close."""

import asyncio
import contextlib
import json
import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

from benchmarks.node_usage import list_children, start_nodes
from protoblend.protocol.errors import UnavailableError

FAULTS = "none", "pause", "kill", "restart", "reconnect"
# Before the node has delivered any blend.
_FAULT_DELAY_SECONDS = 0.02
_ROUND_POLL_SECONDS = 0.2


async def sleep_until(unix_time):
    await asyncio.sleep(unix_time - time.time())


async def wait_for_round(admin, round_number):
    """Return the `CurrentRound` once `round_number` or a later round is open, after any outage."""
    while True:
        with contextlib.suppress(UnavailableError):
            if (current := await admin.get_current_round()).round >= round_number:
                return current
        await asyncio.sleep(_ROUND_POLL_SECONDS)


class NodeHost:
    """Writes NAME.samples and NAME.events for each of `names` into `directory`."""

    def __init__(self, arguments, local, names, directory):
        self._arguments, self._local = arguments, local
        self._names, self._directory = names, directory
        self._exit_stack = contextlib.ExitStack()

    async def start_nodes(self):
        for name in self._names:
            if self._local.get_pid(name) is None:
                self._write_event(name, "start")
        await asyncio.to_thread(start_nodes, self._local, self._arguments, self._names)

    @contextlib.asynccontextmanager
    async def observe_rounds(self, admin, first_round):
        """On exit, a paused node is resumed, and the logs are copied."""
        bundles = map(self._local.cluster.get_bundle_directory, self._names)
        with self._exit_stack as stack:
            log_directories = self._local.directory / "logs", self._directory / "logs"
            stack.callback(shutil.copytree, *log_directories, dirs_exist_ok=True)
            stack.callback(self._start_module("sampler", self._directory, *bundles).terminate)
            async with asyncio.TaskGroup() as tasks:
                follower = tasks.create_task(self._follow_rounds(admin, first_round))
                yield
                follower.cancel()

    def _start_module(self, name, *words, stdout=None):
        command = [sys.executable, "-m", f"benchmarks.fleet_load.{name}", *map(str, words)]
        return self._exit_stack.enter_context(subprocess.Popen(command, stdout=stdout))

    async def _follow_rounds(self, admin, first_round):
        arguments = self._arguments
        await sleep_until(arguments.start_time)
        async with asyncio.TaskGroup() as recoveries:
            for index in range(arguments.rounds):
                current = await wait_for_round(admin, first_round + index)
                if current.round > first_round + index:
                    continue
                self._start_profilers(current)
                fault = arguments.faults.get(index)
                if fault in ("pause", "kill", "restart"):
                    names = await self._inject_fault(admin, fault, current.closes_at)
                    recoveries.create_task(self._end_fault(fault, names))
                await sleep_until(current.closes_at + 1)

    def _start_profilers(self, current):
        bundle_directory = self._local.cluster.get_bundle_directory(self._names[-1])
        for window in self._arguments.profile:
            offset, seconds = window.split(":")
            prefix = self._directory / f"profile-round{current.round}-at{offset}"
            words = prefix, bundle_directory, current.closes_at + float(offset), seconds
            with Path(f"{prefix}.txt").open("w") as file:
                self._start_module("profiler", *words, stdout=file)

    async def _inject_fault(self, admin, fault, close_time):
        """Return the names of this machine's nodes that the fault has hit."""
        await sleep_until(close_time - min(self._arguments.interval / 4, 30))
        leader = max((await admin.get_status()).nodes, key=lambda node: node.is_etcd_leader)
        names = [name for name in self._names if fault == "restart" or name == leader.name]
        await sleep_until(close_time + _FAULT_DELAY_SECONDS)
        for name in names:
            self._signal_node(name, signal.SIGSTOP if fault == "pause" else signal.SIGKILL)
            self._write_event(name, "pause" if fault == "pause" else "kill")
            self._exit_stack.callback(self._signal_node, name, signal.SIGCONT)
            print(f"{fault}: {name}", flush=True)
        return names

    async def _end_fault(self, fault, names):
        arguments, is_restart = self._arguments, fault == "restart"
        await asyncio.sleep(arguments.outage_seconds if is_restart else arguments.fault_seconds)
        for name in names:
            if fault == "pause":
                self._signal_node(name, signal.SIGCONT)
                self._write_event(name, "resume")
            else:
                await asyncio.to_thread(self._local.kill_node, name)
        if names and fault != "pause":
            await self.start_nodes()

    def _signal_node(self, name, signal_number):
        """Unlike `LocalCluster.signal_node`, this reaches the node's etcd too."""
        if node_pid := self._local.get_pid(name):
            for pid in (node_pid, *list_children(node_pid)):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal_number)

    def _write_event(self, name, event):
        with (self._directory / f"{name}.events").open("a") as file:
            print(json.dumps({"time": time.time(), "event": event}), file=file)
