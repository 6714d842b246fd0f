"""One script for each race between a poll, a close, its blend, its timeout and its client.

The front end's polls, the state process's relay and the boards are real, and so is their socket.
"""

import asyncio
import collections
import itertools
from types import SimpleNamespace
from unittest.mock import Mock

import numpy as np
import pytest

from protoblend.delivery import long_poll, messages
from protoblend.delivery.poll_checks import PollChecker
from protoblend.delivery.relay import DeliveryRelay
from protoblend.protocol.blends import Blend, decode_blend
from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError
from protoblend.rounds.board import Board
from protoblend.rounds.messages import ComputeStatus, FailRequests
from protoblend.rounds.owners import Owners
from protoblend.runtime.tasks import Signal, run_periodically
from protoblend.serving.access.authentication import SiteCredential, create_token_error
from protoblend.serving.ipc.channel import Channel
from protoblend.serving.ipc.messages import Failure
from tests.support.cluster import wait_until


class RecordedPoll(long_poll.Poll):
    def send_blend(self, blend, owners):
        self.replies.append(blend and decode_blend(blend).round)

    def send_error(self, error):
        self.replies.append(error.code)


class Node:
    """Stands in for the follower, the authenticator and the compute process."""

    def __init__(self, has_boards):
        self.has_boards, self.get_failure = has_boards, Mock(return_value=None)
        self.failure, self.round_signal, self.entry_listeners = None, Signal(), []
        self.applied_index, self.discard_listeners = 0, []
        self.state = self.current_state = SimpleNamespace(
            round=1,
            latest_rounds={},
            oldest_upload_round=1,
            closed_rounds={},
            open_round=self,
            admin_request_ids=[],
            first_valid_round=0,
            first_restored_round=0,
        )
        self.is_stale, self.computed_round, self.status = False, 0, ComputeStatus()
        self.open_site_ids, self.revoked_site_ids, self.checked_count = set(), set(), 0
        self.is_log_readable, self.lazy_flags = asyncio.Event(), []
        self.is_log_readable.set()
        # By (round, site_id): the future of a lookup, or None for a request on a board.
        self.requests, self.boards = {}, {}
        # By site: a round, None for 204, or an error code.
        self._replies = collections.defaultdict(list)
        self.metrics, self.clock = Mock(), Mock(get_seconds_since_close=lambda _: 2.0)
        self.owners = Owners()
        checker = PollChecker(self, self, self.clock, self)
        self.relay = DeliveryRelay("n", self, checker, self, self.owners, self.clock, self.metrics)
        self.channel = Channel(messages.StateMessage, lambda item: self.polls.handle_message(item))
        self.polls = long_poll.LongPolls(self.channel.send_message)

    @property
    def replies(self):
        return {site_id: items for site_id, items in self._replies.items() if items}

    def start_poll(self, site_id, after=0, wait_seconds=600, is_trusted=False):
        poll = RecordedPoll(site_id, site_id, after, wait_seconds, 0)
        poll.replies = self._replies[site_id]
        self.polls.start_poll(poll, is_trusted=is_trusted)
        return poll

    def close_round(self, site_ids):
        number = self.state.round
        self.state.latest_rounds.update(dict.fromkeys(site_ids, number))
        self.state.closed_rounds[number] = Mock(closes_at=600.0, closed_at=602.0)
        self.state.round += 1
        self.applied_index += 1
        if self.has_boards:
            self.boards[number] = Board(number, np.array(sorted(site_ids), np.bytes_))
        self.round_signal.notify()
        self.send_status()

    def send_status(self):
        boards = tuple(board.status for board in self.boards.values())
        self.status = ComputeStatus(started_round=self.state.round - 1, boards=boards)
        self.on_status()

    def finish_blends(self, round_number, site_ids):
        blends = [Blend(site_id, round_number, "space", "", (), b"", ()) for site_id in site_ids]
        if board := self.boards.get(round_number):
            board.publish_entries(board.write_blends(blends))
            self.send_status()
        else:
            for blend in blends:
                self.requests[round_number, blend.site_id].set_result(blend)

    def fail_blends(self, round_number, site_ids, error):
        if self.has_boards:
            self.on_failure(FailRequests(round_number, list(site_ids), Failure.from_error(error)))
        else:
            for site_id in site_ids:
                self.requests[round_number, site_id].set_exception(error)

    def revoke_site(self, site_id):
        self.revoked_site_ids.add(site_id)
        self.state.admin_request_ids.append(f"revoke {site_id}")
        for listener in self.entry_listeners:
            listener(b"")

    async def synchronize_blends(self, is_lazy):
        self.lazy_flags.append(is_lazy)
        await self.is_log_readable.wait()
        if self.failure:
            raise UnavailableError(self.failure)
        return self.state

    def try_authenticate(self, site_id, is_counted):
        self.checked_count += 1
        if site_id in self.revoked_site_ids:
            raise create_token_error()
        return SiteCredential(site_id, 1)

    async def call(self, request, result_type):
        return await self.requests.setdefault((request.round, request.site_id), asyncio.Future())

    async def call_directly(self, request, result_type):
        self.requests |= dict.fromkeys((request.round, site_id) for site_id in request.site_ids)

    def get_site_receipts(self, site_id):
        return {1: b""} if site_id in self.open_site_ids else {}


@pytest.fixture(params=[True, False], ids=["board", "lookup"])
async def node(request):
    node = Node(has_boards=request.param)
    task = asyncio.create_task(run_periodically(node.relay.watch_log, 0))
    async with node.relay.serve_front_end() as connection:
        await node.channel.connect(connection.dup())
        node.send_status()
        await run_iterations()
        yield node
    task.cancel()


with_boards = pytest.mark.parametrize("node", [True], indirect=True)


async def run_iterations(count=60):
    for _ in range(count):
        await asyncio.sleep(0)


async def request_first_blend(node, **options):
    poll = node.start_poll("a", **options)
    node.close_round("a")
    await run_iterations()
    assert list(node.requests) == [(1, "a")]
    return poll


async def test_a_close_releases_only_the_sites_of_its_round(node):
    for site_id in "ab":
        node.start_poll(site_id)
    await run_iterations()
    for round_number, site_id in enumerate("ab", 1):
        node.close_round(site_id)
        await run_iterations()
        node.finish_blends(round_number, site_id)
    await run_iterations()
    assert (node.replies, len(node.requests)) == ({"a": [1], "b": [2]}, 2)


@pytest.mark.parametrize("is_trusted", [False, True])
async def test_the_version_is_chosen_only_after_the_read_of_the_log(node, is_trusted):
    node.is_log_readable.clear()
    node.start_poll("a", is_trusted=is_trusted)
    for _ in range(2):
        node.close_round("a")
        await run_iterations()
    if node.has_boards:
        node.finish_blends(1, "a")
    await run_iterations()
    assert (node.requests, node.replies) == ({}, {})
    node.is_log_readable.set()
    await run_iterations()
    assert list(node.requests) == [(2, "a")]


@pytest.mark.parametrize("has_closed", [False, True])
async def test_a_poll_starts_a_read_of_the_log_only_if_its_blend_may_be_due(node, has_closed):
    node.start_poll("a", is_trusted=True)
    node.polls.send_lazy_checks()
    if has_closed:
        node.close_round("a")
    await run_iterations()
    assert node.lazy_flags == [not has_closed]


async def test_a_second_close_during_the_computation_causes_no_second_reply(node):
    await request_first_blend(node)
    node.close_round("a")
    await run_iterations()
    node.finish_blends(1, "a")
    await run_iterations()
    assert (node.replies, len(node.requests)) == ({"a": [1]}, 1)


async def test_a_revocation_during_the_computation_withholds_only_that_blend(node):
    for site_id in "ab":
        node.start_poll(site_id)
    node.close_round("ab")
    await run_iterations()
    node.revoke_site("a")
    node.finish_blends(1, "ab")
    await run_iterations()
    assert node.replies == {"a": [ErrorCode.UNAUTHORIZED], "b": [1]}


async def test_a_join_during_the_computation_causes_no_second_check(node):
    node.state.registry_version = [], 1
    node.close_round("a")
    node.start_poll("a")
    await run_iterations()
    node.state.registry_version = [], 2
    for listener in node.entry_listeners:
        listener(b"")
    node.finish_blends(1, "a")
    await wait_until(lambda: node.replies, 20, 0.01)
    assert (node.replies, node.checked_count) == ({"a": [1]}, 1)


async def test_a_revoked_site_gets_no_204(node):
    node.start_poll("a", wait_seconds=0.2)
    await run_iterations()
    node.revoke_site("a")
    await wait_until(lambda: node.replies, 20, 0.01)
    assert node.replies == {"a": [ErrorCode.UNAUTHORIZED]}


async def renew_poll(node, site_id="a", **options):
    """Let the poll of site `a` expire, and send another one while the log cannot be read."""
    node.start_poll("a", wait_seconds=0.2)
    await wait_until(lambda: node.replies, 20, 0.01)
    assert (node.replies, node.checked_count) == ({"a": [None]}, 1)
    node.is_log_readable.clear()
    node.start_poll(site_id, is_trusted=True, **options)
    node.polls.send_lazy_checks()
    await run_iterations()


@pytest.mark.parametrize(
    ("options", "expected_count"), [({}, 1), ({"after": 5}, 2), ({"site_id": "b"}, 2)]
)
async def test_only_the_same_poll_is_renewed_without_a_check(node, options, expected_count):
    await renew_poll(node, **options)
    node.is_log_readable.set()
    await run_iterations()
    assert (node.checked_count, node.lazy_flags) == (expected_count, [False, True])


@pytest.mark.parametrize("change", ["close", "revocation", "no_quorum", "reload"])
async def test_a_renewal_is_not_answered_before_the_read_of_the_log(node, change, monkeypatch):
    monkeypatch.setattr(long_poll, "_MIN_LAZY_WAIT_SECONDS", 0)
    await renew_poll(node, wait_seconds=0.01)
    await asyncio.sleep(0.1)
    assert node.replies == {"a": [None]}
    if change == "close":
        node.close_round("a")
    elif change == "revocation":
        node.revoke_site("a")
    elif change == "reload":
        node.revoked_site_ids.add("a")
        node.discard_listeners[0]()
    else:
        node.failure = "no quorum"
    node.is_log_readable.set()
    await run_iterations()
    if change == "close":
        node.finish_blends(1, "a")
        await run_iterations()
    expected = {"close": 1, "no_quorum": ErrorCode.UNAVAILABLE}.get(change, ErrorCode.UNAUTHORIZED)
    assert node.replies == {"a": [None, expected]}


async def test_a_client_that_disconnects_gets_no_reply(node):
    node.polls.end_poll(await request_first_blend(node))
    node.finish_blends(1, "a")
    await run_iterations()
    assert node.replies == {}


async def test_a_loss_of_the_log_refuses_waiting_polls_but_not_chosen_versions(node):
    node.start_poll("b", after=1)
    await request_first_blend(node)
    node.failure = "no quorum"
    node.round_signal.notify()
    await run_iterations()
    node.finish_blends(1, "a")
    await run_iterations()
    assert node.replies == {"a": [1], "b": [ErrorCode.UNAVAILABLE]}


async def test_a_wait_that_expires_during_the_computation_still_gets_the_blend(node):
    node.start_poll("b", wait_seconds=0.06)
    await request_first_blend(node, wait_seconds=0.05)
    await wait_until(lambda: node.replies, 20, 0.01)
    node.finish_blends(1, "a")
    await run_iterations()
    assert node.replies == {"a": [1], "b": [None]}


async def test_a_blend_that_never_arrives_is_refused(node, monkeypatch):
    monkeypatch.setattr(long_poll, "_COMPUTE_TIMEOUT_SECONDS", 0.05)
    await request_first_blend(node, wait_seconds=0.01)
    await wait_until(lambda: node.replies, 20, 0.01)
    assert node.replies == {"a": [ErrorCode.UNAVAILABLE]}


@pytest.mark.parametrize("node", [True], indirect=True)
async def test_a_blend_that_only_waits_to_be_sent_is_not_refused(node, monkeypatch):
    send_blends = node.polls._send_ready_blends
    monkeypatch.setattr(node.polls, "_send_ready_blends", Mock())
    poll = node.start_poll("a")
    await run_iterations()
    node.close_round("a")
    node.finish_blends(1, "a")
    await run_iterations()
    assert poll.timer_tick is None
    send_blends()
    assert node.replies == {"a": [1]}


async def test_a_lost_blend_is_reported_only_to_a_site_outside_the_open_round(node):
    node.close_round("ab")
    node.open_site_ids.add("a")
    for site_id in "ab":
        node.start_poll(site_id)
    await run_iterations()
    node.fail_blends(1, "ab", ProblemError(ErrorCode.BLEND_EXPIRED, "lost"))
    await run_iterations()
    node.close_round("a")
    await run_iterations()
    node.finish_blends(2, "a")
    await run_iterations()
    assert node.replies == {"a": [2], "b": [ErrorCode.BLEND_EXPIRED]}


@with_boards
async def test_a_handover_answers_each_poll_once(node):
    site_ids = [f"site-{index}" for index in range(2000)]
    for site_id in site_ids:
        node.start_poll(site_id)
    await run_iterations()
    node.relay.refuse_waiting_polls(0.25, "stopping")
    node.close_round(site_ids)
    node.relay.refuse_waiting_polls(1.0, "stopping")
    node.finish_blends(1, site_ids)
    await run_iterations()
    assert node.replies == {
        site_id: [ErrorCode.UNAVAILABLE if index < 500 else 1]
        for index, site_id in enumerate(site_ids)
    }


@with_boards
async def test_a_fleet_is_answered_in_steps_and_without_the_state_process(node, monkeypatch):
    monkeypatch.setattr(long_poll, "_MAX_SEND_SECONDS", 600)
    site_ids, counts = [f"site-{index}" for index in range(3000)], [0]
    for site_id in site_ids:
        node.start_poll(site_id)
    await run_iterations()
    node.close_round(site_ids)
    node.finish_blends(1, site_ids)
    while counts[-1] < len(site_ids):
        await run_iterations(1)
        counts.append(len(node.replies))
    steps = [later - earlier for earlier, later in itertools.pairwise(counts) if later > earlier]
    assert steps == [1536, 768, 384, 192, 64, 56]
    await run_iterations()
    assert (node.checked_count, node.relay.has_backlog) == (len(site_ids), False)


async def test_the_retry_of_a_fetch_gets_the_blend_that_its_first_attempt_began(node):
    node.polls.end_poll(await request_first_blend(node, wait_seconds=0))
    node.start_poll("a", wait_seconds=0)
    await run_iterations()
    node.finish_blends(1, "a")
    await run_iterations()
    assert node.replies == {"a": [1]}


@with_boards
async def test_only_polls_from_before_the_close_are_due(node):
    for site_id in "abc":
        node.start_poll(site_id)
    await run_iterations()
    node.close_round("abd")
    node.start_poll("d")
    counts = []
    for site_id in "ab":
        await run_iterations()
        counts.append(node.polls.count_due_polls())
        node.finish_blends(1, site_id)
    await run_iterations()
    assert [*counts, node.polls.count_due_polls()] == [2, 1, 0]


@with_boards
async def test_polls_move_to_the_board_of_a_new_compute_process(node):
    await request_first_blend(node)
    node.requests, node.status = {}, ComputeStatus()
    node.on_status()
    await run_iterations()
    node.boards[1] = Board(1, np.array([b"a"]))
    node.send_status()
    await run_iterations()
    assert list(node.requests) == [(1, "a")]
    node.finish_blends(1, "a")
    await run_iterations()
    assert node.replies == {"a": [1]}


@with_boards
async def test_a_board_that_cannot_be_opened_is_replaced_by_lookups(node, monkeypatch):
    monkeypatch.setattr(long_poll, "BoardReader", Mock(side_effect=OSError("no descriptor")))
    await request_first_blend(node)
    node.boards.clear()
    node.finish_blends(1, "a")
    await run_iterations()
    assert node.replies == {"a": [1]}


async def test_one_failed_read_of_the_log_refuses_only_some_of_many_polls(node):
    for index in range(1500):
        node.start_poll(f"site-{index}")
    await run_iterations()
    node.failure = "no quorum"
    for expected_count in (1024, 1500):
        node.round_signal.notify()
        await run_iterations()
        assert len(node.replies) == expected_count


@pytest.mark.parametrize(
    ("is_poll_early", "computed_round", "seconds_since_close", "expected_count"),
    [(True, 1, 2.0, 1), (False, 0, 2.0, 1), (False, 1, 2.0, 0), (False, 0, 500.0, 0)],
    ids=["before_close", "during_computation", "afterwards", "closed_before_start"],
)
async def test_the_latency_is_measured_for_sites_that_waited_for_the_computation(
    node, is_poll_early, computed_round, seconds_since_close, expected_count
):
    node.clock.get_seconds_since_close = lambda _: seconds_since_close
    if is_poll_early:
        node.start_poll("a")
        await run_iterations()
    node.close_round("a")
    node.computed_round = computed_round
    if not is_poll_early:
        node.start_poll("a")
    await run_iterations()
    node.finish_blends(1, "a")
    await run_iterations()
    assert node.replies == {"a": [1]}
    assert node.metrics.observe_close_to_blend.call_count == expected_count


@with_boards
@pytest.mark.parametrize("has_other_node", [True, False])
async def test_polls_leave_a_node_without_a_compute_process(node, has_other_node):
    node.start_poll("early")
    await run_iterations()
    node.send_status = lambda: None
    node.close_round(["early", "late"])
    node.start_poll("late")
    await run_iterations()
    node.get_failure.return_value = "no compute process"
    node.owners.serving_nodes = {"other": Mock()} if has_other_node else {}
    node.relay.send_status = lambda: None
    node.round_signal.notify()
    await run_iterations()
    expected = {key: [ErrorCode.UNAVAILABLE] for key in ["early", "late"]} if has_other_node else {}
    assert node.replies == expected
