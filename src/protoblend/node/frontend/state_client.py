"""A front end's calls to its state process, and what it knows of that process's status."""

import collections
import functools
import itertools
import logging
import time
from collections.abc import Callable
from typing import Any, NamedTuple

from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError
from protoblend.protocol.messages import RETRY_HERE_HEADER
from protoblend.serving.http.connection import Request, send_failure
from protoblend.serving.ipc import messages
from protoblend.serving.ipc.channel import Channel

logger = logging.getLogger(__name__)

CALL_TIMEOUT_SECONDS = 8.0
CALL_TIMEOUT_REASON = f"the request took over {CALL_TIMEOUT_SECONDS:g} s; resend it"
# After this long, the other nodes have taken over this node's shards.
_UNRESPONSIVE_SECONDS = 3.0
# The status may be out of date, so a few requests reach a state process that is catching up.
_MAX_PROBES_PER_STATUS = 32
UNRESPONSIVE_REASON = "the state process of this node does not answer"
# These failures do not prove that the token is valid.
_UNAUTHENTICATED_CODES = (ErrorCode.UNAUTHORIZED, ErrorCode.RATE_LIMITED, ErrorCode.UNAVAILABLE)


class _PendingCall(NamedTuple):
    request: Request
    handle_reply: Callable[[Any], None]
    on_end: Callable[[messages.Reply | None], None] | None
    is_join: bool


class StateClient:
    def __init__(self, on_status: Callable[[messages.Status], None]) -> None:
        self.channel: Channel[messages.FrontEndMessage, messages.StateMessage] = Channel(
            messages.StateMessage, self._handle_message
        )
        self.status = messages.Status(-1, 0, "this node is starting", False, 0.0, True)
        self._on_status = on_status
        self._call_ids = itertools.count()
        self._calls: dict[int, _PendingCall] = {}
        # Monotonic deadlines by call ID, in ascending order.
        self._deadlines: dict[int, float] = {}
        self._missed_status_count = 0
        self._probe_count = 0
        self._refusal_counts: collections.Counter[ErrorCode] = collections.Counter()

    @property
    def silence_seconds(self) -> float:
        return self._missed_status_count * messages.STATUS_INTERVAL_SECONDS

    @property
    def is_unresponsive(self) -> bool:
        return self.silence_seconds > _UNRESPONSIVE_SECONDS

    def require_answering(self) -> None:
        if self.is_unresponsive:
            raise UnavailableError(UNRESPONSIVE_REASON)

    def admit_request(self) -> None:
        """Raises `UnavailableError` instead of asking a state process that serves no sites."""
        self.require_answering()
        if self.status.unavailable_reason is not None:
            if self._probe_count >= _MAX_PROBES_PER_STATUS:
                raise UnavailableError(self.status.unavailable_reason)
            self._probe_count += 1

    def send_call(
        self,
        request: Request,
        site_id: str | None,
        query: messages.Query,
        handle_reply: Callable[[Any], None],
        on_end: Callable[[messages.Reply | None], None] | None = None,
    ) -> int:
        """Pass the reply to `handle_reply`, or answer `request` with the failure. Return the ID.

        `on_end` gets the reply first, or None if the call is cancelled.
        """
        call_id = next(self._call_ids)
        is_join = isinstance(query, messages.JoinSite)
        self._calls[call_id] = _PendingCall(request, handle_reply, on_end, is_join)
        self._deadlines[call_id] = time.monotonic() + CALL_TIMEOUT_SECONDS
        request.on_abort = functools.partial(self._cancel_call, call_id)
        authorization, is_first = request.get_header(b"authorization"), request.call_count == 0
        request.call_count += 1
        self.channel.send_message(messages.Call(call_id, authorization, site_id, is_first, query))
        return call_id

    def fail_call(self, call_id: int, error: ProblemError) -> None:
        if (call := self._cancel_call(call_id)) is not None:
            self.refuse_request(call.request, error)

    def refuse_request(self, request: Request, error: ProblemError) -> None:
        """Answer without a call. The next report counts the refusal."""
        if request.path.startswith("/v1/"):
            self._refusal_counts[error.code] += 1
        self.send_failure(request, messages.Failure.from_error(error))

    def is_isolated(self) -> bool:
        """Whether a 503 closes its connection, so that a TCP balancer can choose another node."""
        return (self.is_unresponsive or self.status.is_cut_off) and not self._is_outage_shared()

    def _is_outage_shared(self) -> bool:
        status = self.status
        return status.is_outage_shared and not (status.is_draining or self.is_unresponsive)

    def send_failure(self, request: Request, failure: messages.Failure) -> None:
        should_stay = failure.code is ErrorCode.OVERLOADED or (
            failure.code is ErrorCode.UNAVAILABLE and self._is_outage_shared()
        )
        if failure.code in (ErrorCode.UNAVAILABLE, ErrorCode.DISK_FULL) and self.is_isolated():
            request.keeps_alive = False
        send_failure(request, failure, {RETRY_HERE_HEADER: "1"} if should_stay else None)

    def send_report(
        self, connection_count: int, key_version: int, new_connection_counts: dict[str, int]
    ) -> None:
        counts, self._refusal_counts = self._refusal_counts, collections.Counter()
        self.channel.send_message(
            messages.FrontEndReport(
                connection_count, dict(counts), key_version, new_connection_counts
            )
        )

    def expire_calls(self) -> None:
        """Call this once in each status interval."""
        self._missed_status_count += 1
        now = time.monotonic()
        if self.is_unresponsive:
            call_ids, detail = list(self._calls), UNRESPONSIVE_REASON
        else:
            expired = itertools.takewhile(lambda item: item[1] < now, self._deadlines.items())
            call_ids = [call_id for call_id, _ in expired]
            detail = CALL_TIMEOUT_REASON
        for call_id in call_ids:
            self.fail_call(call_id, UnavailableError(detail))

    def _cancel_call(self, call_id: int) -> _PendingCall | None:
        self.channel.send_message(messages.Cancellation(call_id))
        return self._end_call(call_id)

    def _end_call(self, call_id: int, reply: messages.Reply | None = None) -> _PendingCall | None:
        self._deadlines.pop(call_id, None)
        if (call := self._calls.pop(call_id, None)) is not None:
            call.request.on_abort = None
            if call.on_end is not None:
                call.on_end(reply)
        return call

    def _handle_message(self, message: messages.StateMessage) -> None:
        self._missed_status_count = 0
        if isinstance(message, messages.Status):
            self.status, self._probe_count = message, 0
            self._on_status(message)
            return
        if (call := self._end_call(message.call_id, message.reply)) is not None:
            request, reply = call.request, message.reply
            code = reply.code if isinstance(reply, messages.Failure) else None
            # A join can be refused before its token is checked.
            is_unchecked = call.is_join and code is ErrorCode.CHANGE_REFUSED
            self.record_authentication(request, ErrorCode.UNAUTHORIZED if is_unchecked else code)
            if isinstance(reply, messages.Failure):
                self.send_failure(request, reply)
            else:
                self.run_step(request, call.handle_reply, reply)

    def record_authentication(self, request: Request, code: ErrorCode | None) -> None:
        """`code` is that of the state process's refusal, if it has refused `request`."""
        request.connection.is_trusted = code not in _UNAUTHENTICATED_CODES
        if request.connection.is_trusted:
            request.mark_authenticated()
        elif code is not ErrorCode.UNAVAILABLE:
            request.throttle_response()

    def run_step(self, request: Request, step: Callable[..., None], *arguments: object) -> None:
        """Call `step`. An exception in it becomes the response."""
        try:
            step(*arguments)
        except ProblemError as error:
            self.refuse_request(request, error)
        except Exception:
            logger.exception("%s failed", request.method.decode())
            if not request.is_finished:
                self.refuse_request(
                    request, ProblemError(ErrorCode.INTERNAL_ERROR, "see this node's log")
                )
