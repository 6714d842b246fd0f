"""Threads for the kernel, at a lower CPU priority than the event loops and etcd."""

import asyncio
import contextlib
import functools
import logging
import os
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar, TypeVarTuple

from protoblend.aggregation import call_cancellable, verify_version_once
from protoblend.control.state.commands import NEWEST_VERSIONS
from protoblend.protocol.errors import UnavailableError
from protoblend.rounds.messages import ComputeStatus

logger = logging.getLogger(__name__)

_Result = TypeVar("_Result")
_Arguments = TypeVarTuple("_Arguments")
_MAX_NICENESS = 19
_FAILURE_POLL_SECONDS = 0.5
_MAX_KERNEL_RETRY_SECONDS = 300
# Loading a compiled kernel takes about a second, but compiling one takes about 40.
_MAX_CHECK_WAIT_SECONDS = 10.0


class KernelCheck:
    """Until its kernel passes this check, a node stores and votes, but never computes."""

    def __init__(self, has_serving_node: Callable[[], bool] = lambda: False) -> None:
        self.is_verified = asyncio.Event()
        self.unready_reason: str | None = ComputeStatus().unready_reason
        self._has_failed = False
        self._has_serving_node = has_serving_node
        self._deadline = time.monotonic() + _MAX_CHECK_WAIT_SECONDS

    def get_failure(self) -> str | None:
        """Return why nothing should wait for the check: it failed, or another node is faster."""
        is_late = time.monotonic() > self._deadline and self._has_serving_node()
        return self.unready_reason if self._has_failed or is_late else None

    async def verify_kernel(self) -> None:
        """Compare the kernel's output with the golden digest, and retry until they match."""
        delay_seconds = 1
        while True:
            try:
                # An earlier version is checked before its first round is prepared.
                await asyncio.to_thread(verify_version_once, NEWEST_VERSIONS.algorithm_version)
                self.unready_reason = None
                self.is_verified.set()
                return
            except Exception as error:
                self.unready_reason = f"this node refuses to compute: {str(error) or repr(error)}"
                self._has_failed = True
                logger.exception(self.unready_reason)
            await asyncio.sleep(delay_seconds)
            delay_seconds = min(2 * delay_seconds, _MAX_KERNEL_RETRY_SECONDS)


class ComputePool:
    def __init__(
        self,
        thread_count: int,
        niceness: int,
        is_verified: asyncio.Event,
        get_check_failure: Callable[[], str | None] = lambda: None,
    ) -> None:
        self.thread_count = thread_count
        self._is_verified = is_verified
        self._get_check_failure = get_check_failure
        self._executor = ThreadPoolExecutor(thread_count, "compute", _lower_priority, (niceness,))

    async def run(
        self, function: Callable[[*_Arguments], _Result], *arguments: *_Arguments
    ) -> _Result:
        """Run `function`, but never before the kernel has passed its golden digest.

        Raises `UnavailableError` while that check fails or is late. A cancellation also ends a
        preparation that has started, which would otherwise delay the next one.
        """
        while not self._is_verified.is_set():
            if failure := self._get_check_failure():
                raise UnavailableError(failure)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_FAILURE_POLL_SECONDS):
                    await self._is_verified.wait()
        loop, is_cancelled = asyncio.get_running_loop(), threading.Event()
        call = functools.partial(call_cancellable, is_cancelled, lambda: function(*arguments))
        try:
            return await loop.run_in_executor(self._executor, call)
        except asyncio.CancelledError:
            is_cancelled.set()
            raise


def _lower_priority(niceness: int) -> None:
    """On Linux, each thread has its own priority."""
    thread_id = threading.get_native_id()
    current = os.getpriority(os.PRIO_PROCESS, thread_id)
    os.setpriority(os.PRIO_PROCESS, thread_id, min(current + niceness, _MAX_NICENESS))
