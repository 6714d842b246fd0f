"""The long polls that a front end holds: which version a site gets, and when.

A poll is first checked by the state process, which names the site's latest closed round. It then
gets the blend of that round, or of any later round whose board lists the site. Whenever a board
cannot decide, or an operator has changed something since the check, the poll is checked again.

A renewal repeats a poll that has just expired. It awaits its batch's read of the log too, but the
earlier check still holds if that read finds no close and no operator's change.
"""

import asyncio
import collections
import functools
import itertools
import logging
import math
import operator
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field

import numpy as np

from protoblend.delivery import messages
from protoblend.delivery.check_queue import CheckQueue
from protoblend.delivery.timers import TimerBuckets
from protoblend.protocol.blends import encode_blend
from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError
from protoblend.rounds.board import BoardReader
from protoblend.rounds.errors import create_blend_expired_error
from protoblend.rounds.messages import FailRequests, FindBlend, RequestBlends
from protoblend.rounds.owners import Owners
from protoblend.serving.ipc.messages import Failure

logger = logging.getLogger(__name__)

# A blend that exists is awaited for at least this long, whatever the poll's `wait` is.
_COMPUTE_TIMEOUT_SECONDS = 30.0
# The state process does other work after this many checks.
MAX_BATCH_SIZE = 256
# Between two reads of requests, a front end sends half of its ready blends, in up to this much CPU
# time. So requests are prompt while it keeps up, and blends come first when it does not.
_MAX_SEND_SECONDS = 0.1
_SENDS_PER_STEP = 64
_MIN_LAZY_WAIT_SECONDS = 1.0
# A computation that takes longer may wait for a disk, and not for a core.
_MAX_DUE_SECONDS = 20.0


class Poll:
    """One request. A subclass sends its response."""

    __slots__ = (
        "after",
        "authorization",
        "blend",
        "checked",
        "compute_deadline",
        "deadline",
        "is_checking",
        "is_pending",
        "is_renewal",
        "loss",
        "pending_round",
        "receipt_round",
        "round",
        "site_id",
        "timer_tick",
    )

    def __init__(
        self, site_id: str, authorization: str, after: int, wait_seconds: float, receipt_round: int
    ) -> None:
        self.site_id, self.authorization, self.after = site_id, authorization, max(after, 0)
        # The round whose blend the site expects. With `after=0`, it may not have uploaded yet.
        self.receipt_round = receipt_round or (self.after and self.after + 1)
        self.deadline = time.monotonic() + wait_seconds
        self.is_pending, self.is_checking, self.is_renewal = True, False, False
        # Of the latest check, and of the first.
        self.checked, self.pending_round = _UNCHECKED, 0
        # The round whose blend is being computed or fetched (or 0), and how long it is awaited.
        self.round, self.compute_deadline = 0, 0.0
        # The encoded blend of that round, while the token is checked again.
        self.blend: bytes | None = None
        # A retained round that has no blend for the site, because a record is lost.
        self.loss: tuple[int, Failure] | None = None
        self.timer_tick: int | None = None

    def get_key(self) -> "_PollKey":
        return self.authorization, self.site_id, self.after, self.receipt_round

    def accept_token(self) -> None:
        """Called after each successful check."""

    def send_refusal(self, failure: Failure) -> None:
        """Answer with the result of a check, which the state process has counted."""
        self.send_error(failure.create_error())

    def send_blend(self, blend: bytes | None, owners: str) -> None:
        """`blend` is in MessagePack."""
        raise NotImplementedError

    def send_error(self, error: ProblemError) -> None:
        raise NotImplementedError


_PollKey = tuple[str, str, int, int]
_UNCHECKED = messages.CheckedState()
# Lets a poll wait for a close.
_NO_NEWER_ROUND = messages.SiteRounds(0, True)
_is_pending = operator.attrgetter("is_pending")


@dataclass
class _OpenBoard:
    reader: BoardReader
    # By row, the polls whose blends have been requested. Some may have ended.
    polls: dict[int, list[Poll]] = field(default_factory=dict)
    # By row. See `LongPolls.await_own_blends`.
    callbacks: dict[int, Callable[[], None]] = field(default_factory=dict)
    # The rows of `polls` that were waiting at the close.
    due_rows: set[int] = field(default_factory=set)

    def __post_init__(self) -> None:
        self.is_awaited = np.zeros(self.reader.status.site_count, np.bool_)

    def take_polls(self, row: int) -> Sequence[Poll]:
        """Return the polls of `row`, and run its callback."""
        self.due_rows.discard(row)
        if callback := self.callbacks.pop(row, None):
            callback()
        return self.polls.pop(row, ())


class LongPolls:
    def __init__(self, send_message: Callable[[messages.FrontEndMessage], None]) -> None:
        self._send_message = send_message
        self._loop = asyncio.get_running_loop()
        self._status = messages.DeliveryStatus()
        self.owners, self.serving_urls = Owners(), frozenset[str]()
        self._timers = TimerBuckets(self._expire_poll)
        self._polls: dict[Poll, None] = {}
        # Each pending poll is in one of the following.
        self._lazy_checks: list[Poll] = []
        self._urgent_checks = CheckQueue(functools.partial(self._send_checks, is_lazy=False))
        # By ID, each with the monotonic time at which it was sent, unless it is lazy.
        self._batches: dict[int, tuple[float | None, list[Poll]]] = {}
        # Those that wait for a close or for its board, oldest first.
        self._waiting: dict[Poll, None] = {}
        self._boards: dict[int, _OpenBoard] = {}
        self._lookups: dict[tuple[int, str], list[Poll]] = {}
        self._ready: collections.deque[tuple[Poll, BoardReader, int]] = collections.deque()
        # The checks of the polls that expired since the last two calls of `send_lazy_checks`.
        self._expired: dict[_PollKey, messages.CheckedState] = {}
        self._older_expired: dict[_PollKey, messages.CheckedState] = {}
        self._release_time = -math.inf
        self._batch_ids = itertools.count()
        self._counts = messages.CountBlends(0, {}, False)

    def count_due_polls(self) -> int:
        """Count those that were waiting at a recent close, and have no blend yet."""
        if time.monotonic() > self._release_time + _MAX_DUE_SECONDS:
            return 0
        return len(self._ready) + sum(len(board.due_rows) for board in self._boards.values())

    def start_poll(self, poll: Poll, *, is_trusted: bool) -> None:
        """With `is_trusted`, the token is probably valid, so its refusal is not urgent."""
        self._polls[poll] = None
        is_long = poll.deadline - time.monotonic() >= _MIN_LAZY_WAIT_SECONDS
        will_wait = is_long and 0 < self._status.open_round <= poll.after + 1
        if is_lazy := is_trusted and will_wait:
            key = poll.get_key()
            if checked := self._expired.pop(key, None) or self._older_expired.pop(key, None):
                poll.checked, poll.is_renewal = checked, True
        self._queue_check(poll, is_lazy=is_lazy)

    def end_poll(self, poll: Poll) -> None:
        """Also call this when the client disconnects."""
        poll.is_pending = False
        self._polls.pop(poll, None)
        self._waiting.pop(poll, None)
        self._stop_timer(poll)

    def fail_poll(self, poll: Poll, error: ProblemError) -> None:
        if poll.is_pending:
            self.end_poll(poll)
            poll.send_error(error)

    def fail_all_polls(self, reason: str) -> None:
        for poll in list(self._polls):
            self.fail_poll(poll, UnavailableError(reason))

    def await_own_blends(self, items: Sequence[tuple[str, Callable[[], None]]]) -> None:
        """Run the callback of each site once this node need not compute its newest blend."""
        number, name = self._status.open_round - 1, self._status.node_name
        board, requested_ids = self._boards.get(number), []
        rows = board.reader.find_rows([item[0] for item in items]) if board else np.empty(0, int)
        is_missing = rows >= 0
        if board:
            is_missing[is_missing] = ~board.reader.mark_published(rows[is_missing])
        for index, (site_id, callback) in enumerate(items):
            is_own = self.owners.get_owner_name(site_id) == name
            if board and is_own and is_missing[index] and rows[index] not in board.callbacks:
                board.callbacks[row := rows.item(index)], board.is_awaited[row] = callback, True
                requested_ids.append(site_id)
            else:
                callback()
        if requested_ids:
            self._send_message(RequestBlends(number, requested_ids))

    def send_lazy_checks(self) -> None:
        """Call this several times a second."""
        self._older_expired, self._expired = self._expired, {}
        polls, self._lazy_checks = self._lazy_checks, []
        self._send_checks(polls, is_lazy=True)

    def handle_message(self, message: messages.PollMessage) -> None:
        match message:
            case messages.PollChecks():
                self._apply_checks(message)
            case messages.DeliveryStatus():
                self._apply_status(message)
            case messages.FoundBlend(request=request):
                for poll in self._lookups.pop((request.round, request.site_id)):
                    if message.failure is not None:
                        self._handle_failure(poll, message.failure)
                    elif message.outcome is not None:
                        self._answer_poll(poll, encode_blend(message.outcome))
            case FailRequests() if board := self._boards.get(message.round):
                for row in board.reader.find_rows(message.site_ids).tolist():
                    for poll in board.take_polls(row):
                        self._handle_failure(poll, message.failure)
            case messages.RefusePolls():
                count = min(math.ceil(message.fraction * len(self._waiting)), message.max_count)
                polls = (
                    poll for poll in self._waiting if message.includes_due_polls or not poll.round
                )
                for poll in list(itertools.islice(polls, count)):
                    self.fail_poll(poll, UnavailableError(message.reason))

    def _queue_check(self, poll: Poll, *, is_lazy: bool = False) -> None:
        if poll.is_pending:
            self._waiting.pop(poll, None)
            poll.is_checking = True
            (self._lazy_checks.append if is_lazy else self._urgent_checks.add_item)(poll)

    def _send_checks(self, polls: list[Poll], *, is_lazy: bool) -> None:
        for start in range(0, len(polls), MAX_BATCH_SIZE):
            batch, batch_id = polls[start : start + MAX_BATCH_SIZE], next(self._batch_ids)
            self._batches[batch_id] = None if is_lazy else time.monotonic(), batch
            items = [
                (poll.authorization, poll.site_id, poll.checked is _UNCHECKED)
                for poll in batch
                if not poll.is_renewal
            ]
            self._send_message(
                messages.CheckPolls(batch_id, is_lazy * self._status.open_round, items)
            )

    def _apply_checks(self, checks: messages.PollChecks) -> None:
        due_polls, results = [], iter(checks.results)
        send_time, batch = self._batches.pop(checks.batch_id)
        if send_time is not None:
            self._urgent_checks.record_answer(send_time)
        for poll in batch:
            result = _NO_NEWER_ROUND if poll.is_renewal else next(results)
            is_outdated, poll.is_renewal = poll.is_renewal and poll.checked != checks.state, False
            if is_outdated:
                self._queue_check(poll)
            if is_outdated or not poll.is_pending:
                continue
            if isinstance(result, Failure):
                self.end_poll(poll)
                poll.send_refusal(result)
                continue
            poll.accept_token()
            poll.is_checking, poll.checked = False, checks.state
            poll.pending_round = poll.pending_round or checks.state.pending_round
            try:
                self._choose_round(poll, result, checks.log_failure)
            except ProblemError as error:
                self.fail_poll(poll, error)
            if poll.is_pending and poll.round:
                due_polls.append(poll)
        self._request_blends(due_polls)

    def _choose_round(self, poll: Poll, site: messages.SiteRounds, log_failure: str | None) -> None:
        """Set `poll.round`, let the poll wait for a close, or answer it. Raises `ProblemError`."""
        latest_round, is_over = site.latest_round, poll.deadline <= time.monotonic()
        loss = poll.loss[1] if poll.loss and poll.loss[0] == latest_round else None
        is_newer = latest_round > poll.after
        if poll.blend is not None and is_newer:
            self._send_blend(poll, poll.blend)
        elif is_newer and not loss and latest_round >= poll.checked.oldest_upload_round:
            self._set_round(poll, latest_round)
        # An expired blend is not reported while the site waits for that of the open round.
        elif is_newer and (is_over or not site.has_open_receipt):
            raise loss.create_error() if loss else create_blend_expired_error(latest_round)
        elif is_over:
            self._send_blend(poll, None)
        # Only a restore or a deletion leaves a site that has held a blend without a closed round.
        elif (
            not (latest_round or site.has_open_receipt)
            and 0 < poll.receipt_round < poll.checked.first_kept_round
        ):
            raise ProblemError(
                ErrorCode.BLEND_EXPIRED,
                f"the site has no upload after round {poll.after}; the cluster may have been "
                "restored, so upload again",
            )
        elif log_failure is not None:
            raise UnavailableError(log_failure)
        else:
            poll.round, self._waiting[poll] = 0, None
            # A poll that passed over an expired blend must be checked again at its deadline.
            if is_newer and not loss:
                poll.loss = (
                    latest_round,
                    Failure.from_error(create_blend_expired_error(latest_round)),
                )
            self._start_timer(poll, poll.deadline)

    def _set_round(self, poll: Poll, round_number: int) -> None:
        if not poll.round:
            poll.compute_deadline = time.monotonic() + _COMPUTE_TIMEOUT_SECONDS
        poll.round = round_number

    def _request_blends(self, polls: list[Poll]) -> None:
        """Each of `polls` has its `round`."""
        groups = collections.defaultdict(list)
        for poll in polls:
            groups[poll.round].append(poll)
        for number, group in groups.items():
            if board := self._boards.get(number):
                group = self._await_board(board, group, is_immediate=True)
            for poll in group:
                if number > self._status.started_round:
                    self._waiting[poll] = None
                elif (key := (number, poll.site_id)) in self._lookups:
                    self._lookups[key].append(poll)
                else:
                    self._lookups[key] = [poll]
                    self._send_message(FindBlend(*key))
        for poll in polls:
            if poll.is_pending:
                self._start_timer(poll, max(poll.deadline, poll.compute_deadline))

    def _await_board(
        self, board: _OpenBoard, polls: list[Poll], *, is_immediate: bool = False
    ) -> list[Poll]:
        """Return the polls whose sites took no part in the round."""
        reader, absent_polls, requested_ids = board.reader, [], []
        number, rows = reader.status.round, reader.find_rows([poll.site_id for poll in polls])
        is_published = rows >= 0
        is_published[is_published] = reader.mark_published(rows[is_published])
        board.is_awaited[rows[rows >= 0]] = True
        for poll, row, is_ready in zip(polls, rows.tolist(), is_published.tolist(), strict=True):
            if row < 0:
                absent_polls.append(poll)
                continue
            self._set_round(poll, number)
            if is_ready and is_immediate:
                self._answer_poll(poll, reader.read_encoded_blend(row))
            elif is_ready:
                self._queue_ready([poll], reader, row)
            else:
                # A site whose requests keep timing out leaves no trail of ended polls.
                others = board.polls.get(row)
                board.polls[row] = [*filter(_is_pending, others), poll] if others else [poll]
                requested_ids.append(poll.site_id)
        if requested_ids:
            self._send_message(RequestBlends(number, requested_ids))
        return absent_polls

    def _apply_status(self, status: messages.DeliveryStatus) -> None:
        previous, self._status = self._status, status
        if status.nodes != previous.nodes:
            self.owners.set_nodes(status.nodes)
            self.serving_urls = frozenset(node.address.url for node in status.nodes)
        if status.open_round != previous.open_round:
            polls, self._lazy_checks = self._lazy_checks, []
            self._send_checks(polls, is_lazy=False)
        old_boards, self._boards = self._boards, {}
        for board_status in status.boards:
            board = old_boards.get(board_status.round)
            if board is not None and board.reader.status.inode == board_status.inode:
                self._boards[board_status.round] = old_boards.pop(board_status.round)
                rows = board.reader.advance(board_status)
                for row in rows[board.is_awaited[rows]].tolist():
                    self._queue_ready(board.take_polls(row), board.reader, row)
            else:
                try:
                    self._boards[board_status.round] = _OpenBoard(BoardReader(board_status))
                except OSError as error:
                    # Polls then ask the compute process one by one.
                    if status.started_round != previous.started_round:
                        logger.info("cannot open board %d: %s", board_status.round, error)
        for board in old_boards.values():
            for row in board.polls | board.callbacks:
                for poll in board.take_polls(row):
                    self._queue_check(poll)
        if status.started_round != previous.started_round:
            self._release_polls(status.started_round)

    def _release_polls(self, round_number: int) -> None:
        """Move on the waiting polls for which `round_number` or an earlier round has closed."""
        polls = [p for p in self._waiting if (p.round or p.checked.open_round) <= round_number]
        polls = [poll for poll in polls if poll.after < round_number]
        for poll in polls:
            del self._waiting[poll]
        if board := self._boards.get(round_number):
            polls = self._await_board(board, polls)
            board.due_rows, self._release_time = set(board.polls), time.monotonic()
        for poll in polls:
            self._queue_check(poll, is_lazy=board is not None and not poll.round)

    def _queue_ready(self, polls: Iterable[Poll], reader: BoardReader, row: int) -> None:
        for poll in polls:
            # A refusal would cost as much as the blend, and send the site to another node.
            self._stop_timer(poll)
            if not self._ready:
                self._loop.call_soon(self._send_ready_blends)
            self._ready.append((poll, reader, row))

    def _send_ready_blends(self) -> None:
        ready, deadline = self._ready, time.thread_time() + _MAX_SEND_SECONDS
        if len(ready) > _SENDS_PER_STEP:
            self._loop.call_soon(self._send_ready_blends)
        remaining_count = len(ready) // 2
        while len(ready) > remaining_count and time.thread_time() < deadline:
            for _ in range(min(len(ready), _SENDS_PER_STEP)):
                poll, reader, row = ready.popleft()
                if poll.is_pending:
                    self._answer_poll(poll, reader.read_encoded_blend(row))
        if self._counts.has_backlog and not self._counts.sent_count:
            self._send_counts()

    def _handle_failure(self, poll: Poll, failure: Failure) -> None:
        if failure.code is ErrorCode.BLEND_EXPIRED:
            poll.loss = poll.round, failure
            self._queue_check(poll)
        else:
            self.fail_poll(poll, failure.create_error())

    def _answer_poll(self, poll: Poll, blend: bytes | None) -> None:
        # The token may have been revoked during the wait.
        if poll.checked.registry_version != self._status.registry_version:
            poll.blend = blend
            self._queue_check(poll)
        elif poll.is_pending:
            self._send_blend(poll, blend)

    def _send_blend(self, poll: Poll, blend: bytes | None) -> None:
        self.end_poll(poll)
        if blend is not None:
            counts = self._counts
            if not counts.sent_count:
                self._loop.call_soon(self._send_counts)
            counts.sent_count += 1
            if poll.round >= poll.pending_round:
                counts.awaited_counts[poll.round] = counts.awaited_counts.get(poll.round, 0) + 1
        poll.send_blend(blend, self.owners.format_owners(poll.site_id))

    def _send_counts(self) -> None:
        counts, has_backlog = self._counts, bool(self._ready)
        counts.has_backlog, self._counts = has_backlog, messages.CountBlends(0, {}, has_backlog)
        self._send_message(counts)

    def _start_timer(self, poll: Poll, deadline: float) -> None:
        self._stop_timer(poll)
        poll.timer_tick = self._timers.add_item(poll, deadline)

    def _stop_timer(self, poll: Poll) -> None:
        if poll.timer_tick is not None:
            self._timers.remove_item(poll, poll.timer_tick)
            poll.timer_tick = None

    def _expire_poll(self, poll: Poll) -> None:
        poll.timer_tick, poll.deadline = None, 0.0
        if poll.is_checking or not poll.is_pending:
            return
        if poll.round and time.monotonic() < poll.compute_deadline:
            self._start_timer(poll, poll.compute_deadline)
        elif poll.round:
            detail = f"the blend of round {poll.round} is not ready yet"
            self.fail_poll(poll, UnavailableError(detail))
        elif poll.checked.open_round == self._status.open_round and poll.loss is None:
            self._expired[poll.get_key()] = poll.checked
            self._answer_poll(poll, None)
        else:
            self._queue_check(poll)
