"""Threads for the kernel, at a lower CPU priority than the event loop and etcd."""

import asyncio
import os
import threading
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar, TypeVarTuple

_Result = TypeVar("_Result")
_Arguments = TypeVarTuple("_Arguments")
_MAX_NICENESS = 19


class ComputePool:
    def __init__(self, thread_count: int, niceness: int, is_verified: asyncio.Event) -> None:
        self.thread_count = thread_count
        self._is_verified = is_verified
        self._executor = ThreadPoolExecutor(thread_count, "compute", _lower_priority, (niceness,))

    async def run(
        self, function: Callable[[*_Arguments], _Result], *arguments: *_Arguments
    ) -> _Result:
        """Run `function`, but never before the kernel has passed its golden digest."""
        await self._is_verified.wait()
        loop = asyncio.get_running_loop()
        return await loop.run_in_executor(self._executor, function, *arguments)


def _lower_priority(niceness: int) -> None:
    """On Linux, each thread has its own priority."""
    thread_id = threading.get_native_id()
    current = os.getpriority(os.PRIO_PROCESS, thread_id)
    os.setpriority(os.PRIO_PROCESS, thread_id, min(current + niceness, _MAX_NICENESS))
