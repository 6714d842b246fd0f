"""An event loop whose clock jumps to the next timer, for code that uses no socket or thread."""

import asyncio
import selectors
import time
from unittest import mock

from tests.support.scripted import Clock


class _JumpingSelector(selectors.SelectSelector):
    def __init__(self, clock):
        super().__init__()
        self._clock = clock

    def select(self, timeout=None):
        assert timeout is not None, "every task waits, and no timer is set"
        self._clock.seconds += timeout
        return []


def run_in_virtual_time(coroutine):
    """Return the result of `coroutine`, for which `time.monotonic()` starts at 0."""
    clock = Clock()
    clock.seconds = 0.0
    with (
        mock.patch.object(time, "monotonic", clock.monotonic),
        asyncio.Runner(
            loop_factory=lambda: asyncio.SelectorEventLoop(_JumpingSelector(clock))
        ) as runner,
    ):
        return runner.run(coroutine)
