"""The threads that wait for the disk on behalf of requests."""

import asyncio
import weakref
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar, TypeVarTuple

_Arguments = TypeVarTuple("_Arguments")
_Result = TypeVar("_Result")

_disk_executor = ThreadPoolExecutor(8, "disk")
# The executor keeps a cancelled call and its arguments until a thread is free. So further calls
# wait in the event loop, which forgets a cancelled one.
_MAX_SUBMITTED_COUNT = 256
_slots_by_loop = weakref.WeakKeyDictionary[asyncio.AbstractEventLoop, asyncio.Semaphore]()


async def run_disk_call(
    function: Callable[[*_Arguments], _Result], *arguments: *_Arguments
) -> _Result:
    """Call `function` in a thread that is reserved for disk I/O.

    On a stalled disk, such calls occupy every thread that they can get. So they must not use
    `asyncio.to_thread`, whose threads run computations.
    """
    loop, is_abandoned = asyncio.get_running_loop(), False
    slots = _slots_by_loop.setdefault(loop, asyncio.Semaphore(_MAX_SUBMITTED_COUNT))

    def call_unless_abandoned() -> _Result:
        if is_abandoned:
            raise TimeoutError("the caller no longer waits")
        return function(*arguments)

    def release_slot(future: asyncio.Future[_Result]) -> None:
        slots.release()
        # Otherwise asyncio logs the error of an abandoned call.
        future.exception()

    await slots.acquire()
    future = loop.run_in_executor(_disk_executor, call_unless_abandoned)
    future.add_done_callback(release_slot)
    try:
        return await asyncio.shield(future)
    finally:
        is_abandoned = True
        # A raised error refers to this frame, which would close a reference cycle.
        del future
