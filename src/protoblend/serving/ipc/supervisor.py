"""Starts a child of the state process, and kills one that hangs. A child exits with its parent."""

import asyncio
import contextlib
import logging
import os
import signal
import socket
import subprocess
import sys
from collections.abc import AsyncIterator, Awaitable, Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NoReturn, TypeVar

import msgspec
import uvloop

from protoblend.config.node import NodeBundle, NodeConfig
from protoblend.runtime.tasks import log_loop_error
from protoblend.serving.ipc.process import configure_process, end_with_parent

logger = logging.getLogger(__name__)

_Options = TypeVar("_Options")

RESTART_DELAY_SECONDS = 0.1
PING_INTERVAL_SECONDS = 0.25
# Counted in pings and not in seconds, so that a pause of the state process kills no child.
_MAX_BLOCKED_COUNT = round(4.0 / PING_INTERVAL_SECONDS)
# The limit for a child that is starting, or is short of CPU time.
_MAX_UNANSWERED_COUNT = round(60.0 / PING_INTERVAL_SECONDS)
# A child whose main thread has run this long between two pings is not blocked.
_MIN_PROGRESS_SECONDS = 0.005
# The kernel kills a child when the thread that started it ends. This thread never ends.
_executor = ThreadPoolExecutor(1, "child-parent")
_children: list["ChildProcess"] = []


class _Argument(msgspec.Struct):
    """The command-line argument of a child, as JSON."""

    bundle_directory: str
    config: NodeConfig
    parent_pid: int
    connection_descriptor: int
    options: msgspec.Raw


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
        self.has_answered, self._unanswered_count, self._blocked_count = True, 0, 0

    def count_ping(self) -> None:
        """Call this once in each `PING_INTERVAL_SECONDS`. It kills a child that stays silent."""
        self._unanswered_count += 1
        is_busy = not self.has_answered or (self._unanswered_count > 1 and self._is_progressing())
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
        has_run = self._cpu_seconds - previous_seconds > _MIN_PROGRESS_SECONDS
        return self.is_runnable() or (has_run and self._unanswered_count > 2)


def list_child_pids() -> list[int]:
    return [child.pid for child in _children]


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
    a child, end the block when the connection ends, and repeat it with `run_periodically`.
    """
    own_end, other_end = socket.socketpair()

    def start_process() -> subprocess.Popen[bytes]:
        directory, encoded = os.fspath(bundle.directory), msgspec.Raw(msgspec.json.encode(options))
        argument = _Argument(directory, bundle.config, os.getpid(), other_end.fileno(), encoded)
        return subprocess.Popen(
            [sys.executable, "-P", "-m", module, msgspec.json.encode(argument).decode()],
            stdin=subprocess.DEVNULL,
            pass_fds=(other_end.fileno(), *descriptors),
            env=os.environ | {"OPENBLAS_NUM_THREADS": "1"},
        )

    with own_end:
        with other_end:
            process = await asyncio.get_running_loop().run_in_executor(_executor, start_process)
        _children.append(child := ChildProcess(name, process.pid, process.kill))
        try:
            yield child, own_end.dup()
        finally:
            process.kill()
            _children.remove(child)
    status = await asyncio.to_thread(process.wait)
    logger.warning("%s %d ended with status %d", name, process.pid, status)


def run_child(
    serve: Callable[[NodeBundle, socket.socket, _Options], Awaitable[None]],
    options_type: type[_Options],
    configure_logging: Callable[[str, str], None],
    niceness: int = 0,
) -> NoReturn:
    """The main function of a child. `serve` returns when its connection to the parent ends."""
    argument = msgspec.json.decode(sys.argv[1], type=_Argument)
    end_with_parent(argument.parent_pid)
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
