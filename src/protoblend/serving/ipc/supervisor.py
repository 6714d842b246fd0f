"""Starts the children of the state process, and replaces each that exits or hangs.

A child exits with its parent. A kind of child that can never start ends the node.
"""

import asyncio
import contextlib
import io
import logging
import os
import signal
import socket
import subprocess
import sys
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple, NoReturn, TypeVar

import msgspec
import uvloop

from protoblend.config.node import NodeBundle, NodeConfig
from protoblend.errors import ExpectedError
from protoblend.runtime.tasks import log_failure, log_loop_error, spawn_task
from protoblend.serving.ipc import launcher
from protoblend.serving.ipc.process import configure_process, end_with_parent
from protoblend.version import __version__

logger = logging.getLogger(__name__)

_Options = TypeVar("_Options")

# By module. Huge pages make the kernel's random reads of uploads 4% faster, and glibc reads this
# setting only when a process starts. See journal/kernel-speed.md.
_DEFAULT_ENVIRONMENTS = {
    "protoblend.node.compute.main": {"GLIBC_TUNABLES": "glibc.malloc.hugetlb=1"}
}
# The delay doubles with each child in a row that ends within `_MIN_STABLE_SECONDS`.
_MIN_RESTART_DELAY_SECONDS, _MAX_RESTART_DELAY_SECONDS = 0.1, 2.0
_MIN_STABLE_SECONDS = 3.0
PING_INTERVAL_SECONDS = 0.25
# Counted in pings and not in seconds, so that a pause of the state process kills no child.
_MAX_BLOCKED_COUNT = round(4.0 / PING_INTERVAL_SECONDS)
# The limit for a child that computes, or is short of CPU time.
_MAX_UNANSWERED_COUNT = round(60.0 / PING_INTERVAL_SECONDS)
# A child whose main thread has run this long between two pings is not blocked.
_MIN_PROGRESS_SECONDS = 0.005
# The kernel kills a child when the thread that started it ends. This thread never ends.
_executor = ThreadPoolExecutor(1, "child-parent")
_children: list["ChildProcess"] = []
# A killed child remains for as long as one of its threads waits for a disk. Each is mapped to the
# task that started it.
_killed_children: dict["ChildProcess", asyncio.Task[object] | None] = {}
# For each `restart_child` task. These keep their memory, and each successor may block likewise.
_MAX_KILLED_COUNT = 2
# The names of the children of which one has answered.
_started_names: set[str] = set()
# By module.
_prestarted_children: dict[str, "_SpawnedChild"] = {}


class ChildStartError(ExpectedError):
    """No child of one kind has ever answered, and one has failed for no transient reason."""


class _Parent(msgspec.Struct, kw_only=True):
    """The fields of `_Argument` that every release can read."""

    parent_pid: int
    version: str = "0.4.0"


class _Argument(_Parent):
    """The command-line argument of a child, as JSON."""

    bundle_directory: str
    config: NodeConfig
    connection_descriptor: int
    options: msgspec.Raw


class _SpawnedChild(NamedTuple):
    process: "subprocess.Popen[bytes]"
    connection: socket.socket
    # See `launcher`.
    cause_pipe: io.FileIO


class ChildProcess:
    def __init__(self, name: str, pid: int, kill: Callable[[], None]) -> None:
        self.name, self.pid = name, pid
        self.has_answered = False
        self._kill = kill
        self._unanswered_count = 0
        # The latest unanswered pings in a row that found the child blocked.
        self._blocked_count = 0
        self._cpu_seconds = 0.0

    def record_answer(self) -> None:
        if not self.has_answered:
            _started_names.add(self.name)
        self.has_answered, self._unanswered_count, self._blocked_count = True, 0, 0

    def count_ping(self) -> None:
        """Call this once in each `PING_INTERVAL_SECONDS`. It kills a child that stays silent."""
        self._unanswered_count += 1
        is_busy = self._unanswered_count > 1 and self._is_progressing()
        self._blocked_count = 0 if is_busy else self._blocked_count + 1
        if (
            self._blocked_count > _MAX_BLOCKED_COUNT
            or self._unanswered_count > _MAX_UNANSWERED_COUNT
        ):
            logger.warning("%s %d does not answer", self.name, self.pid)
            self._kill()

    def is_runnable(self) -> bool:
        """Return whether the process runs or waits for a core, and is not blocked or paused."""
        with contextlib.suppress(OSError):
            return "State:\tR" in Path(f"/proc/{self.pid}/status").read_text()
        return False

    def _is_progressing(self) -> bool:
        """A starved child also waits for the GIL or a kernel lock at some of the pings."""
        previous_seconds = self._cpu_seconds
        with contextlib.suppress(OSError):
            self._cpu_seconds = (
                int(Path(f"/proc/{self.pid}/schedstat").read_text().split()[0]) / 1e9
            )
        # A child that starts may mostly wait for the disk, or for its parent's first message.
        min_seconds = _MIN_PROGRESS_SECONDS if self.has_answered else 0
        has_run = self._cpu_seconds - previous_seconds > min_seconds
        return self.is_runnable() or (has_run and self._unanswered_count > 2)


def list_child_pids() -> list[int]:
    return [child.pid for child in _children]


def has_killed_child(name: str) -> bool:
    """Return whether a replaced child with this `name` may still finish a system call."""
    return any(child.name == name for child in _killed_children)


async def restart_child(run_process: Callable[[], Awaitable[None]]) -> NoReturn:
    """Repeat `run_process`, which runs one child with `start_child`.

    Raises `ChildStartError` once that has failed twice in a row, which a race would not.
    """
    delay_seconds, start_failure_count = 0.0, 0
    while True:
        start_time = time.monotonic()
        try:
            await run_process()
            start_failure_count = 0
        except ChildStartError:
            if (start_failure_count := start_failure_count + 1) > 1:
                raise
        except Exception as error:
            log_failure("cannot run a child process", error)
        if time.monotonic() - start_time >= _MIN_STABLE_SECONDS:
            delay_seconds = 0.0
        delay_seconds = max(2 * delay_seconds, _MIN_RESTART_DELAY_SECONDS)
        delay_seconds = min(delay_seconds, _MAX_RESTART_DELAY_SECONDS)
        await asyncio.sleep(delay_seconds)
        await _wait_for_killed_children()


async def _wait_for_killed_children() -> None:
    """Return once fewer than `_MAX_KILLED_COUNT` of this task's killed children remain."""
    task = asyncio.current_task()

    def list_children() -> list[ChildProcess]:
        return [child for child, owner in _killed_children.items() if owner is task]

    if len(children := list_children()) >= _MAX_KILLED_COUNT:
        name, pids = children[0].name, [child.pid for child in children]
        logger.warning("the next %s starts once one of the killed processes %s exits", name, pids)
    while len(list_children()) >= _MAX_KILLED_COUNT:
        await asyncio.sleep(_MIN_RESTART_DELAY_SECONDS)


def prestart_child(
    module: str, bundle: NodeBundle, options: object, descriptors: Sequence[int]
) -> None:
    """Start the process of the first `start_child` of `module` now. Blocking."""
    # That call tries again, and reports the error.
    with contextlib.suppress(OSError):
        spawn = _executor.submit(_spawn_child, module, bundle, options, descriptors)
        _prestarted_children[module] = spawn.result()


def _spawn_child(
    module: str, bundle: NodeBundle, options: object, descriptors: Sequence[int]
) -> _SpawnedChild:
    with contextlib.ExitStack() as child_ends, contextlib.ExitStack() as own_ends:
        own_end, other_end = socket.socketpair()
        own_ends.enter_context(own_end)
        child_ends.enter_context(other_end)
        cause_reader, cause_writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        child_ends.callback(os.close, cause_writer)
        cause_pipe = own_ends.enter_context(io.FileIO(cause_reader))
        argument = _Argument(
            os.fspath(bundle.directory),
            bundle.config,
            other_end.fileno(),
            msgspec.Raw(msgspec.json.encode(options)),
            parent_pid=os.getpid(),
            version=__version__,
        )
        arguments = module, str(cause_writer), msgspec.json.encode(argument).decode()
        process = subprocess.Popen(
            [sys.executable, "-P", "-m", launcher.__name__, *arguments],
            stdin=subprocess.DEVNULL,
            pass_fds=(other_end.fileno(), cause_writer, *descriptors),
            env={
                **_DEFAULT_ENVIRONMENTS.get(module, {}),
                **os.environ,
                "OPENBLAS_NUM_THREADS": "1",
            },
        )
        own_ends.pop_all()
    return _SpawnedChild(process, own_end, cause_pipe)


@contextlib.asynccontextmanager
async def start_child(
    name: str,
    module: str,
    bundle: NodeBundle,
    options: object = None,
    descriptors: Sequence[int] = (),
) -> AsyncIterator[tuple[ChildProcess, socket.socket]]:
    """Run `python -m module`, which calls `run_child`, during the block. Raises `OSError`.

    The caller closes the yielded connection to the child, which inherits `descriptors`. To replace
    a child, end the block when the connection ends, and repeat it with `restart_child`.
    """
    if (spawned := _prestarted_children.pop(module, None)) is None:
        spawn = _executor.submit(_spawn_child, module, bundle, options, descriptors)
        spawned = await asyncio.wrap_future(spawn)
    process, own_end, cause_pipe = spawned

    def kill_process() -> None:
        process.kill()
        # The child keeps its end open for as long as one of its threads waits for a disk.
        own_end.shutdown(socket.SHUT_RDWR)

    with own_end, cause_pipe:
        _children.append(child := ChildProcess(name, process.pid, kill_process))
        try:
            yield child, own_end.dup()
        finally:
            process.kill()
            _children.remove(child)
            _killed_children[child] = asyncio.current_task()
            spawn_task(_reap_child(child, process))
        if name not in _started_names and (cause := cause_pipe.read(launcher.MAX_CAUSE_SIZE_BYTES)):
            raise ChildStartError(f"the {name} cannot start: {cause.decode(errors='replace')}")


async def _reap_child(child: ChildProcess, process: subprocess.Popen[bytes]) -> None:
    while (status := process.poll()) is None:
        await asyncio.sleep(_MIN_RESTART_DELAY_SECONDS)
    del _killed_children[child]
    logger.warning("%s %d ended with status %d", child.name, child.pid, status)


def run_child(
    serve: Callable[[NodeBundle, socket.socket, _Options], Awaitable[None]],
    options_type: type[_Options],
    configure_logging: Callable[[str, str], None],
    niceness: int = 0,
) -> NoReturn:
    """The main function of a child. `serve` returns when its connection to the parent ends."""
    parent = msgspec.json.decode(sys.argv[1], type=_Parent)
    end_with_parent(parent.parent_pid)
    if parent.version != __version__:
        # The messages between a node's processes have no format version.
        configure_logging("", "error")
        logger.error(
            "stopping the node: it runs %s, but %s is installed", parent.version, __version__
        )
        logging.shutdown()
        os.kill(parent.parent_pid, signal.SIGTERM)
        sys.exit(1)
    argument = msgspec.json.decode(sys.argv[1], type=_Argument)
    # A terminal signals the whole process group, but the state process decides when a child ends.
    for signal_number in (signal.SIGINT, signal.SIGTERM):
        signal.signal(signal_number, signal.SIG_IGN)
    os.nice(niceness)
    bundle = NodeBundle(Path(argument.bundle_directory), argument.config)
    configure_logging(bundle.config.node.name, bundle.config.log_level)
    configure_process()
    loop = uvloop.new_event_loop()
    loop.set_exception_handler(log_loop_error)
    connection = socket.socket(fileno=argument.connection_descriptor)
    options = msgspec.json.decode(argument.options, type=options_type)
    loop.run_until_complete(serve(bundle, connection, options))
    logging.shutdown()
    os._exit(0)
