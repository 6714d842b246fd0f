"""Hedged calls: the first success wins, and a silent target costs only a short delay."""

import asyncio
from collections.abc import Callable, Coroutine, Iterable
from typing import Any, TypeVar

from protoblend.protocol.errors import UnavailableError
from protoblend.runtime.tasks import release_task_error

_Target = TypeVar("_Target")
_Result = TypeVar("_Result")
# Under overload every call is slow, and more attempts make it worse.
_DELAY_GROWTH = 1.3
_pending_attempts: set[asyncio.Task[Any]] = set()


async def call_hedged(
    call: Callable[[_Target], Coroutine[Any, Any, _Result]],
    targets: Iterable[_Target],
    hedge_delay_seconds: float,
    should_hedge: Callable[[_Target], bool] = lambda target: True,
) -> _Result:
    """Try each target in turn, when the previous one fails or after `hedge_delay_seconds`.

    A delay starts a call only to a target for which `should_hedge` is true.

    Earlier calls keep running, so a slow target can still win. The others run to their timeout,
    because cancelling one would close its TLS connection. Only `UnavailableError` counts as a
    failure of one target; it is raised when all have failed.
    """
    remaining = list(targets)
    pending: set[asyncio.Task[_Result]] = set()
    failures: list[BaseException] = [UnavailableError("no other node is known")]
    done: set[asyncio.Task[_Result]] = set()
    try:
        while remaining or pending:
            is_hedge = bool(pending) and not done
            for index, target in enumerate(remaining):
                if not is_hedge or should_hedge(target):
                    pending.add(asyncio.create_task(call(remaining.pop(index))))
                    hedge_delay_seconds *= _DELAY_GROWTH if is_hedge else 1
                    break
            done, pending = await asyncio.wait(
                pending,
                timeout=hedge_delay_seconds if remaining else None,
                return_when=asyncio.FIRST_COMPLETED,
            )
            failures += filter(None, map(release_task_error, done))
            if any(map(_is_final, done)):
                return next(filter(_is_final, done)).result()
        raise failures[-1]
    finally:
        # A raised error refers to this frame, so these would keep the request in a reference cycle.
        failures.clear()
        done.clear()
        for task in pending:
            _pending_attempts.add(task)
            task.add_done_callback(_discard_result)


def _is_final(task: asyncio.Task[Any]) -> bool:
    return not isinstance(task.exception(), UnavailableError)


def _discard_result(task: asyncio.Task[Any]) -> None:
    _pending_attempts.discard(task)
    release_task_error(task)
