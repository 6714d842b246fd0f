import asyncio
import contextlib
import gc
import weakref

import pytest

from protoblend.protocol.errors import UnavailableError
from protoblend.runtime.hedging import call_hedged


async def call_target(target):
    if target == "silent":
        await asyncio.Event().wait()
    if target == "slow":
        await asyncio.sleep(0.05)
    if target == "failing":
        raise UnavailableError("refused")
    return target


async def test_a_silent_target_is_passed_over():
    assert await call_hedged(call_target, ["silent", "healthy"], 0.01) == "healthy"


async def test_a_failure_starts_the_next_target_without_the_delay():
    assert await call_hedged(call_target, ["failing", "healthy"], 3600) == "healthy"


async def test_a_slow_target_can_still_win():
    assert await call_hedged(call_target, ["slow", "silent", "failing"], 0.001) == "slow"


async def test_the_error_is_raised_when_every_target_fails():
    with pytest.raises(UnavailableError, match="refused"):
        await call_hedged(call_target, ["failing", "failing"], 0.01)


async def test_a_target_that_is_unfit_for_a_hedge_is_called_only_after_a_failure():
    is_fit = "unfit".__ne__
    assert await call_hedged(call_target, ["slow", "unfit"], 0.001, is_fit) == "slow"
    assert await call_hedged(call_target, ["silent", "unfit", "fit"], 0.001, is_fit) == "fit"
    assert await call_hedged(call_target, ["failing", "unfit"], 3600, is_fit) == "unfit"


async def test_a_failed_call_frees_its_request_without_a_collection():
    class Request:
        async def send(self, target):
            raise UnavailableError(f"{target} is down")

    async def send_request(request):
        with contextlib.suppress(UnavailableError):
            await call_hedged(request.send, "ab", 1)
        return weakref.ref(request)

    gc.disable()
    try:
        reference = await send_request(Request())
        await asyncio.sleep(0)
        assert reference() is None
    finally:
        gc.enable()
