"""Small asyncio building blocks that the node's background loops share."""

import asyncio
import functools
import itertools
import logging
import math
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Coroutine, Iterable
from typing import Any, NoReturn, TypeVar

from protoblend.errors import ExpectedError

logger = logging.getLogger(__name__)

_Item = TypeVar("_Item")
_Result = TypeVar("_Result")
_background_tasks: set[asyncio.Task[Any]] = set()
_MIN_RETRY_SECONDS = 0.05
_BATCH_PAUSE_SECONDS = 0.001
_TICK_SECONDS = 0.1
_RELEASE_BATCH_SIZE = 2048
# Failures of the environment, as opposed to bugs.
_EXPECTED_ERRORS = (ExpectedError, OSError)


class Signal:
    """Wakes the tasks that are waiting at the time of `notify`."""

    def __init__(self) -> None:
        self._waiters: dict[asyncio.Future[None], None] = {}

    def notify(self) -> None:
        for waiter in self._waiters:
            _resolve_waiter(waiter)

    async def wait(self, timeout_seconds: float) -> None:
        """Return after the next `notify` or after `timeout_seconds`, whichever is first."""
        loop = asyncio.get_running_loop()
        waiter: asyncio.Future[None] = loop.create_future()
        self._waiters[waiter] = None
        timer = loop.call_later(timeout_seconds, _resolve_waiter, waiter)
        try:
            await waiter
        finally:
            timer.cancel()
            del self._waiters[waiter]


def _resolve_waiter(waiter: asyncio.Future[None]) -> None:
    if not waiter.done():
        waiter.set_result(None)


def spawn_task(coroutine: Coroutine[Any, Any, _Result]) -> asyncio.Task[_Result]:
    """Start a task that outlives its caller. Only an unexpected failure is logged."""
    task = asyncio.create_task(coroutine)
    _background_tasks.add(task)
    task.add_done_callback(_finish_task)
    return task


def release_task_error(task: asyncio.Task[Any]) -> BaseException | None:
    """Return the error of the finished `task`, without a context that `from None` has hidden.

    The `TimeoutError` of `asyncio.timeout` refers to its task. That reference cycle would keep
    every frame of the error, with its payloads, until a full collection.
    """
    error = None if task.cancelled() else task.exception()
    if error is not None and error.__suppress_context__:
        error.__context__ = None
    return error


def _finish_task(task: asyncio.Task[Any]) -> None:
    _background_tasks.discard(task)
    error = release_task_error(task)
    if error is not None and not isinstance(error, _EXPECTED_ERRORS):
        logger.error("background task failed", exc_info=error)


async def run_periodically(
    step: Callable[[], Awaitable[object]],
    interval_seconds: float,
    is_enabled: Callable[[], bool] = lambda: True,
) -> NoReturn:
    """Call `step` forever, with `interval_seconds` between calls. Log each new failure once."""
    last_failure: object = None
    while True:
        delay_seconds = max(interval_seconds, _MIN_RETRY_SECONDS)
        try:
            if is_enabled():
                await step()
                last_failure, delay_seconds = None, interval_seconds
            else:
                # A condition whose period divides the interval would otherwise never be met.
                delay_seconds = min(delay_seconds, _TICK_SECONDS)
        except Exception as error:
            # The message of an `OSError` may have the name of a temporary file.
            failure = type(error), getattr(error, "errno", None) or str(error)
            if failure != last_failure:
                log_failure(f"{_get_step_name(step)} will be retried", error)
            last_failure = failure
        await sleep_coarsely(delay_seconds)


def log_failure(summary: str, error: Exception) -> None:
    """Log `error`, with its traceback only if it indicates a bug."""
    is_bug = not isinstance(error, _EXPECTED_ERRORS)
    logger.warning("%s: %s", summary, error, exc_info=error if is_bug else None)


def _get_step_name(step: object) -> str:
    """A `functools.partial` or another callable object has no `__qualname__`."""
    function = step.func if isinstance(step, functools.partial) else step
    return getattr(function, "__qualname__", type(function).__qualname__)


async def sleep_coarsely(seconds: float) -> None:
    """End a long sleep at the nearest tick, so that an idle process wakes once for many timers."""
    if seconds >= _TICK_SECONDS:
        seconds -= math.remainder(time.monotonic() + seconds, _TICK_SECONDS)
    await asyncio.sleep(seconds)


async def iterate_batches(items: Iterable[_Item], batch_size: int) -> AsyncIterator[list[_Item]]:
    """Let other tasks run after each batch. `items` must not change meanwhile."""
    iterator = iter(items)
    while batch := list(itertools.islice(iterator, batch_size)):
        yield batch
        await asyncio.sleep(_BATCH_PAUSE_SECONDS)


async def release_gradually(items: list[_Item]) -> None:
    """Empty `items` in steps. Freeing a million uploads at once holds the GIL for a second."""
    while items:
        del items[-_RELEASE_BATCH_SIZE:]
        await asyncio.sleep(_BATCH_PAUSE_SECONDS)


def log_loop_error(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """aiofastnet and uvloop report a peer that disconnects during a TLS handshake as an error."""
    message, error = context["message"], str(context.get("exception"))
    is_late_write = message == "Fatal error on SSL protocol" and "the handler is closed" in error
    if message != "SSL handshake failed" and not is_late_write:
        loop.default_exception_handler(context)
