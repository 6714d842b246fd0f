"""A site's call while the state process works on it.

A task for each call would cost more than the call's own work. So each step is a plain function,
and the calls that wait for the same result share one task.
"""

import asyncio
import collections
import logging
from collections.abc import Awaitable, Callable, Hashable
from typing import Any, Protocol, TypeVar, TypeVarTuple

from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.runtime.tasks import spawn_task
from protoblend.serving.access.authentication import Credential
from protoblend.serving.ipc.messages import Failure, Reply

logger = logging.getLogger(__name__)

_Arguments = TypeVarTuple("_Arguments")
_Result = TypeVar("_Result")

MAX_STEPS_PER_ITERATION = 256


class Caller(Protocol):
    def send_reply(self, call_id: int, reply: Reply) -> None: ...


class SiteCall:
    __slots__ = ("_call_id", "_caller", "credential", "is_pending", "on_end", "site_id")

    def __init__(self, caller: Caller, call_id: int, site_id: str) -> None:
        self.site_id = site_id
        # None until the token is accepted.
        self.credential: Credential | None = None
        # False after the reply, and once the client has disconnected or its front end has exited.
        self.is_pending = True
        # Called once, when `is_pending` becomes false.
        self.on_end: Callable[[], None] | None = None
        self._caller = caller
        self._call_id = call_id

    def send_reply(self, reply: Reply) -> None:
        if self.is_pending:
            self._caller.send_reply(self._call_id, reply)
            self.end()

    def fail(self, error: Exception) -> None:
        if not isinstance(error, ProblemError):
            logger.error("a site request failed", exc_info=error)
            error = ProblemError(ErrorCode.INTERNAL_ERROR, "see this node's log")
        self.send_reply(Failure.from_error(error))

    def end(self) -> None:
        self.is_pending = False
        on_end, self.on_end = self.on_end, None
        if on_end is not None:
            on_end()

    def run_step(self, step: Callable[[*_Arguments], None], *arguments: *_Arguments) -> None:
        """Skip `step` if nobody waits for it. An exception in it becomes the reply."""
        if self.is_pending:
            try:
                step(*arguments)
            except Exception as error:
                self.fail(error)


class StepQueue:
    """Runs steps in order, and lets heartbeats and other work run after each group of them."""

    def __init__(self) -> None:
        self._steps: collections.deque[tuple[SiteCall, Callable[..., None], tuple[Any, ...]]] = (
            collections.deque()
        )
        # In this iteration of the event loop.
        self._step_count = 0

    def __len__(self) -> int:
        return len(self._steps)

    def submit_step(
        self, call: SiteCall, step: Callable[[*_Arguments], None], *arguments: *_Arguments
    ) -> None:
        """Like `call.run_step`, but in a later iteration if this one has had its share."""
        if self._steps or self._step_count >= MAX_STEPS_PER_ITERATION:
            self._steps.append((call, step, arguments))
        else:
            self._count_step()
            call.run_step(step, *arguments)

    def _count_step(self) -> None:
        if not self._step_count:
            asyncio.get_running_loop().call_soon(self._start_iteration)
        self._step_count += 1

    def _start_iteration(self) -> None:
        self._step_count = 0
        while self._steps and self._step_count < MAX_STEPS_PER_ITERATION:
            call, step, arguments = self._steps.popleft()
            self._count_step()
            call.run_step(step, *arguments)


class SharedWaits:
    def __init__(self) -> None:
        self._steps = StepQueue()
        self._groups: dict[Hashable, list[tuple[SiteCall, Callable[[Any], None]]]] = {}

    def run_after(
        self,
        get_result: Callable[[*_Arguments], Awaitable[_Result]],
        arguments: tuple[*_Arguments],
        call: SiteCall,
        step: Callable[[_Result], None],
    ) -> None:
        """Pass `step` the result of a `get_result(*arguments)` that starts after this call."""
        key = get_result, arguments
        if key not in self._groups:
            self._groups[key] = []
            spawn_task(self._run_group(get_result, arguments))
        self._groups[key].append((call, step))

    async def _run_group(
        self, get_result: Callable[[*_Arguments], Awaitable[object]], arguments: tuple[*_Arguments]
    ) -> None:
        group = self._groups.pop((get_result, arguments))
        try:
            result = await get_result(*arguments)
        except Exception as error:
            for call, _ in group:
                self._steps.submit_step(call, call.fail, error)
        else:
            for call, step in group:
                self._steps.submit_step(call, step, result)
