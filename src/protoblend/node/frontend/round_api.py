"""`GET /v1/rounds/current`: a front end has these requests checked in batches, and answers them."""

import functools
import itertools
import time
from collections.abc import Callable

from protoblend.delivery import messages
from protoblend.delivery.check_queue import CheckQueue
from protoblend.delivery.long_poll import MAX_BATCH_SIZE, LongPolls
from protoblend.delivery.watches import NodeWatches
from protoblend.node.frontend.state_client import (
    CALL_TIMEOUT_REASON,
    CALL_TIMEOUT_SECONDS,
    UNRESPONSIVE_REASON,
    StateClient,
)
from protoblend.protocol.deltas import DELTA_UPLOADS_HEADER
from protoblend.protocol.errors import UnavailableError
from protoblend.protocol.messages import HIGHEST_SEQUENCE_HEADER, OWNERS_HEADER
from protoblend.serving.http.connection import Request
from protoblend.serving.http.responses import choose_media_type, encode_message
from protoblend.serving.ipc.messages import Failure


class RoundApi:
    def __init__(
        self,
        state: StateClient,
        polls: LongPolls,
        send_message: Callable[[messages.FrontEndMessage], None],
    ) -> None:
        self._checks = CheckQueue(self._send_checks)
        self.watches = NodeWatches(polls, self._checks.add_item)
        self._state = state
        self._owners = polls.owners
        self._send_message = send_message
        # By ID, oldest first, each with its monotonic deadline.
        self._batches: dict[int, tuple[float, list[Request]]] = {}
        self._batch_ids = itertools.count()

    def maintain_requests(self) -> None:
        """Call this once in each status interval."""
        state, now = self._state, time.monotonic()
        if state.status.is_draining or state.is_unresponsive:
            self.watches.release_all_watches()
        else:
            self.watches.release_finished_watches(state.status.computing_urls)
        reason = UNRESPONSIVE_REASON if state.is_unresponsive else CALL_TIMEOUT_REASON
        for batch_id, (deadline, requests) in list(self._batches.items()):
            if state.is_unresponsive or deadline < now:
                del self._batches[batch_id]
                for request in requests:
                    if not request.is_finished:
                        state.refuse_request(request, UnavailableError(reason))

    def _send_checks(self, requests: list[Request]) -> None:
        for start in range(0, len(requests), MAX_BATCH_SIZE):
            batch, batch_id = requests[start : start + MAX_BATCH_SIZE], next(self._batch_ids)
            self._batches[batch_id] = time.monotonic() + CALL_TIMEOUT_SECONDS, batch
            authorizations = [request.get_header(b"authorization") for request in batch]
            self._send_message(messages.CheckRoundRequests(batch_id, authorizations))

    def answer_requests(self, checks: messages.RoundChecks) -> None:
        if checks.batch_id not in self._batches:
            return
        encode_round = functools.cache(
            lambda index, media_type: encode_message(checks.rounds[index], media_type)
        )
        state, (deadline, requests) = self._state, self._batches.pop(checks.batch_id)
        self._checks.record_answer(deadline - CALL_TIMEOUT_SECONDS)
        for request, result in zip(requests, checks.results, strict=True):
            if request.is_finished:
                continue
            if isinstance(result, Failure):
                state.record_authentication(request, result.code)
                state.send_failure(request, result)
            else:
                state.record_authentication(request, None)
                state.run_step(request, self._send_round, request, result, encode_round)

    def _send_round(
        self,
        request: Request,
        caller: messages.RoundCaller,
        encode_round: Callable[[int, str], bytes],
    ) -> None:
        media_type = choose_media_type(request.get_header(b"accept"))
        headers = {DELTA_UPLOADS_HEADER: "1", "Content-Type": media_type}
        if caller.site_id is not None:
            headers[OWNERS_HEADER] = self._owners.format_owners(caller.site_id)
            headers["Cache-Control"] = "no-store"
        if caller.highest_sequence is not None:
            headers[HIGHEST_SEQUENCE_HEADER] = str(caller.highest_sequence)
        request.send_response(200, headers, encode_round(caller.round_index, media_type))
