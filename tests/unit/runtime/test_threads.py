"""A stalled disk does not accumulate the calls that nobody waits for."""

import asyncio
import threading
import weakref

from protoblend.runtime.threads import run_disk_call


async def test_cancelled_calls_are_released_and_never_run():
    is_released, arguments, calls = threading.Event(), weakref.WeakSet(), []
    stalled = [asyncio.create_task(run_disk_call(is_released.wait)) for _ in range(8)]
    try:
        for _ in range(1000):
            arguments.add(argument := threading.Event())
            task = asyncio.create_task(run_disk_call(calls.append, argument))
            await asyncio.sleep(0)
            task.cancel()
            await asyncio.wait([task])
        assert len(arguments) <= 256
    finally:
        is_released.set()
    await asyncio.gather(*stalled)
    assert await asyncio.gather(*(run_disk_call(int, "1") for _ in range(1000))) == [1] * 1000
    assert not calls
