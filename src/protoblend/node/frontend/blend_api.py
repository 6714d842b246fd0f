"""`GET /v1/sites/{site_id}/blend`: connects a front end's requests with its long polls."""

import functools

from protoblend.delivery import messages
from protoblend.delivery.fetch_admission import FetchAdmission
from protoblend.delivery.long_poll import LongPolls, Poll
from protoblend.node.frontend.round_api import RoundApi
from protoblend.node.frontend.state_client import UNRESPONSIVE_REASON, StateClient
from protoblend.protocol.blends import decode_blend, encode_blend
from protoblend.protocol.errors import ProblemError
from protoblend.protocol.messages import MSGPACK_MEDIA_TYPE, OWNERS_HEADER
from protoblend.serving.http.connection import Request
from protoblend.serving.http.responses import choose_media_type
from protoblend.serving.ipc.channel import Channel
from protoblend.serving.ipc.messages import Failure

_MIN_DELIVERY_POLL_COUNT = 16


class BlendApi:
    def __init__(self, state: StateClient, poll_limit_seconds: float) -> None:
        self.state = state
        self.fetches = FetchAdmission()
        self.channel: Channel[messages.FrontEndMessage, messages.StateMessage] = Channel(
            messages.StateMessage, self._handle_message
        )
        self.polls = LongPolls(self.channel.send_message)
        self.rounds = RoundApi(state, self.polls, self.channel.send_message)
        self._poll_limit_seconds = poll_limit_seconds

    @property
    def is_delivering(self) -> bool:
        """Whether so many polls await the blends of the last close that other work should wait."""
        return self.polls.count_due_polls() >= _MIN_DELIVERY_POLL_COUNT

    def start_poll(
        self, request: Request, site_id: str, after: int, wait_seconds: float, receipt_round: int
    ) -> None:
        """Answer with the blend of the site's latest closed round, once that is above `after`."""
        authorization = request.get_header(b"authorization")
        wait_seconds = min(wait_seconds, self._poll_limit_seconds)
        poll = _HttpPoll(site_id, authorization, after, wait_seconds, receipt_round)
        poll.api, poll.request = self, request
        if not wait_seconds:
            self.fetches.start_fetch(request, functools.partial(self.polls.fail_poll, poll))
        request.on_abort = poll.abort
        is_serving = self.state.status.unavailable_reason is None
        self.polls.start_poll(poll, is_trusted=is_serving and request.connection.is_trusted)

    def maintain_polls(self) -> None:
        """Call this once in each status interval."""
        if self.state.is_unresponsive:
            self.polls.fail_all_polls(UNRESPONSIVE_REASON)
        self.polls.send_lazy_checks()
        self.fetches.refuse_slow_fetches()
        self.rounds.maintain_requests()

    def _handle_message(self, message: messages.StateMessage) -> None:
        if isinstance(message, messages.RoundChecks):
            self.rounds.answer_requests(message)
            return
        self.polls.handle_message(message)
        if isinstance(message, messages.DeliveryStatus):
            self.rounds.watches.handle_node_failures()


class _HttpPoll(Poll):
    __slots__ = ("api", "request")
    api: BlendApi
    request: Request

    def abort(self) -> None:
        self.api.fetches.end_fetch(self.request)
        self.api.polls.end_poll(self)

    def accept_token(self) -> None:
        self.api.state.record_authentication(self.request, None)

    def send_refusal(self, failure: Failure) -> None:
        self.api.fetches.end_fetch(self.request)
        self.api.state.record_authentication(self.request, failure.code)
        self.api.state.send_failure(self.request, failure)

    def send_blend(self, blend: bytes | None, owners: str) -> None:
        self.api.fetches.end_fetch(self.request)
        self.api.state.run_step(self.request, _send_blend, self.request, blend, owners)

    def send_error(self, error: ProblemError) -> None:
        self.api.fetches.end_fetch(self.request)
        self.api.state.refuse_request(self.request, error)


def _send_blend(request: Request, blend: bytes | None, owners: str) -> None:
    headers = {OWNERS_HEADER: owners, "Cache-Control": "no-store"}
    if blend is None:
        request.send_response(204, headers)
        return
    media_type = headers["Content-Type"] = choose_media_type(request.get_header(b"accept"))
    if media_type != MSGPACK_MEDIA_TYPE:
        blend = encode_blend(decode_blend(blend), media_type)
    request.send_response(200, headers, blend)
