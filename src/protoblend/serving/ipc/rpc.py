"""Concurrent calls in both directions over one `Channel`."""

import asyncio
import contextlib
import functools
import itertools
import logging
from collections.abc import Awaitable, Callable
from typing import Any, Generic, NoReturn, TypeVar

import msgspec

from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError
from protoblend.serving.ipc.channel import Channel
from protoblend.serving.ipc.messages import Failure

logger = logging.getLogger(__name__)

_Body = TypeVar("_Body")
_Result = TypeVar("_Result")


class _Message(msgspec.Struct, array_like=True, gc=False):
    call_id: int


class _Request(_Message, Generic[_Body], tag=0):
    body: _Body


class _Response(_Message, Generic[_Body], tag=1):
    body: _Body


class _Error(_Message, tag=2):
    failure: Failure


class _Cancellation(_Message, tag=3):
    pass


_create_decoder = functools.cache(msgspec.msgpack.Decoder)


async def _refuse_request(request: None) -> NoReturn:
    raise UnavailableError("this end of the channel answers no requests")


class RpcChannel(Channel[_Message, _Message]):
    """`answer` runs in a task for each request of `request_type`, until its caller cancels it."""

    def __init__(
        self,
        remote_name: str,
        request_type: Any = None,
        answer: Callable[[Any], Awaitable[object]] = _refuse_request,
    ) -> None:
        message_type = _Request[request_type] | _Response[msgspec.Raw] | _Error | _Cancellation
        super().__init__(message_type, self._dispatch_message)
        self._remote_name = remote_name
        self._answer = answer
        self._call_ids = itertools.count()
        # By call ID: the future of each own call with its result type, and each answering task.
        self._calls: dict[int, tuple[asyncio.Future[Any], Any]] = {}
        self._tasks: dict[int, asyncio.Task[None]] = {}

    async def call(self, request: object, result_type: type[_Result]) -> _Result:
        """Raises the `ProblemError` of `answer`, or `UnavailableError` if the channel closes."""
        if self.closed.done():
            raise self._create_closed_error()
        call_id = next(self._call_ids)
        future: asyncio.Future[_Result | Failure] = self._loop.create_future()
        self._calls[call_id] = future, result_type
        self.send_message(_Request(call_id, request))
        try:
            result = await future
        finally:
            if self._calls.pop(call_id, None):
                self.send_message(_Cancellation(call_id))
        if isinstance(result, Failure):
            raise result.create_error()
        return result

    def _create_closed_error(self) -> UnavailableError:
        return UnavailableError(f"{self._remote_name}: the connection was closed")

    def connection_lost(self, exc: Exception | None) -> None:
        super().connection_lost(exc)
        while self._calls:
            _set_result(
                self._calls.popitem()[1][0], Failure.from_error(self._create_closed_error())
            )
        while self._tasks:
            self._tasks.popitem()[1].cancel()

    def _dispatch_message(self, message: _Message) -> None:
        call_id = message.call_id
        if isinstance(message, _Request):
            self._tasks[call_id] = self._loop.create_task(self._answer_call(call_id, message.body))
        elif isinstance(message, _Cancellation):
            if task := self._tasks.pop(call_id, None):
                task.cancel()
        elif call := self._calls.get(call_id):
            if isinstance(message, _Response):
                # `message.body` refers to the channel's buffer, which the next read overwrites.
                _set_result(call[0], _create_decoder(call[1]).decode(message.body))
            elif isinstance(message, _Error):
                _set_result(call[0], message.failure)
            del self._calls[call_id]

    async def _answer_call(self, call_id: int, request: object) -> None:
        try:
            self.send_message(_Response(call_id, await self._answer(request)))
        except ProblemError as error:
            self.send_message(_Error(call_id, Failure.from_error(error)))
        except Exception:
            logger.exception("a %s failed", type(request).__name__)
            failure = ProblemError(ErrorCode.INTERNAL_ERROR, "see the node's log")
            self.send_message(_Error(call_id, Failure.from_error(failure)))
        finally:
            self._tasks.pop(call_id, None)


def _set_result(future: asyncio.Future[_Result], result: _Result) -> None:
    with contextlib.suppress(asyncio.InvalidStateError):
        future.set_result(result)
