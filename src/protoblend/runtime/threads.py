"""The threads that wait for the disk on behalf of requests."""

import asyncio
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import TypeVar, TypeVarTuple

_Arguments = TypeVarTuple("_Arguments")
_Result = TypeVar("_Result")

_disk_executor = ThreadPoolExecutor(8, "disk")


async def run_disk_call(
    function: Callable[[*_Arguments], _Result], *arguments: *_Arguments
) -> _Result:
    """Call `function` in a thread that is reserved for disk I/O.

    On a stalled disk, such calls occupy every thread that they can get. So they must not use
    `asyncio.to_thread`, whose threads run computations.
    """
    return await asyncio.get_running_loop().run_in_executor(_disk_executor, function, *arguments)
