"""Threads for the kernel, at a lower CPU priority than the event loop and etcd."""

import asyncio
import contextlib
import os
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar, TypeVarTuple

from protoblend.protocol.errors import UnavailableError

_Result = TypeVar("_Result")
_Arguments = TypeVarTuple("_Arguments")
_MAX_NICENESS = 19
_FAILURE_POLL_SECONDS = 0.5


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

        Raises `UnavailableError` while that check fails.
        """
        while not self._is_verified.is_set():
            if failure := self._get_check_failure():
                raise UnavailableError(failure)
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(_FAILURE_POLL_SECONDS):
                    await self._is_verified.wait()
        loop = asyncio.get_running_loop()
        return await loop.run_in_executor(self._executor, function, *arguments)


def _lower_priority(niceness: int) -> None:
    """On Linux, each thread has its own priority."""
    thread_id = threading.get_native_id()
    current = os.getpriority(os.PRIO_PROCESS, thread_id)
    os.setpriority(os.PRIO_PROCESS, thread_id, min(current + niceness, _MAX_NICENESS))
