"""One script for each race between a poll, a close, its blend, its timeout and its client."""

import asyncio
import collections
import itertools
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from protoblend.delivery import abandoned_fetches, long_poll
from protoblend.protocol.blends import Blend
from protoblend.protocol.errors import ErrorCode, ProblemError, UnavailableError
from protoblend.runtime.tasks import Signal, run_periodically
from protoblend.serving.calls import MAX_STEPS_PER_ITERATION, SiteCall
from protoblend.serving.ipc import messages
from tests.support.cluster import wait_until
from tests.support.scripted import Clock


class Node:
    """Stands in for everything around a `Delivery`. The test resolves each requested blend."""

    def __init__(self, has_live_job):
        self.has_live_job = has_live_job
        self.failure, self.round_signal = None, Signal()
        self.state = SimpleNamespace(
            round=1, latest_rounds={}, oldest_upload_round=1, closed_rounds={}, open_round=self
        )
        self.open_site_ids, self.revoked_site_ids = set(), set()
        self.is_log_readable = asyncio.Event()
        self.is_log_readable.set()
        # Waiters by (round, site_id). By site: a round, None for 204, or an error code.
        self.blends, self.replies = {}, collections.defaultdict(list)
        self.delivery = long_poll.Delivery(self, self, self, self, self, Mock(), 900)

    def start_poll(self, site_id, after=0, wait_seconds=600):
        call = SiteCall(self, site_id, site_id)
        call.credential = site_id
        self.delivery.start_poll(call, messages.GetBlend(after, wait_seconds))
        return call

    def close_round(self, site_ids):
        self.state.latest_rounds.update(dict.fromkeys(site_ids, self.state.round))
        self.state.round += 1
        self.round_signal.notify()

    def finish_blend(self, round_number, site_id):
        blend = Blend(site_id, round_number, "space", "", (), b"", ())
        self.blends[round_number, site_id].set_result(blend)

    def send_reply(self, site_id, reply):
        is_failure = isinstance(reply, messages.Failure)
        outcome = reply.code if is_failure else reply.blend and reply.blend.round
        self.replies[site_id].append(outcome)

    async def synchronize_blends(self, is_lazy):
        await self.is_log_readable.wait()
        self.require_quorum()
        return self.state

    def require_quorum(self):
        if self.failure:
            raise UnavailableError(self.failure)

    def require_current(self, site_id):
        if site_id in self.revoked_site_ids:
            raise ProblemError(ErrorCode.UNAUTHORIZED, "revoked")

    def request_blend(self, round_number, site_id):
        assert (round_number, site_id) not in self.blends
        return self.blends.setdefault((round_number, site_id), asyncio.Future())

    def try_add_waiter(self, round_number, site_id, waiter):
        if self.has_live_job:
            assert (round_number, site_id) not in self.blends
            self.blends[round_number, site_id] = waiter
        return self.has_live_job

    def get_site_receipts(self, site_id):
        return {1: b""} if site_id in self.open_site_ids else {}

    def format_owners(self, site_id):
        return ""


@pytest.fixture(params=[True, False], ids=["live_job", "future"])
async def node(request):
    node = Node(has_live_job=request.param)
    task = asyncio.create_task(run_periodically(node.delivery.release_polls, 0))
    yield node
    task.cancel()


async def run_iterations(count=20):
    for _ in range(count):
        await asyncio.sleep(0)


async def request_first_blend(node, **options):
    call = node.start_poll("a", **options)
    node.close_round("a")
    await run_iterations()
    assert list(node.blends) == [(1, "a")]
    return call


async def test_a_close_releases_only_the_sites_of_its_round(node):
    for site_id in "ab":
        node.start_poll(site_id)
    await run_iterations()
    for round_number, site_id in enumerate("ab", 1):
        node.close_round(site_id)
        await run_iterations()
        node.finish_blend(round_number, site_id)
    await run_iterations()
    assert (node.replies, len(node.blends)) == ({"a": [1], "b": [2]}, 2)


async def test_the_version_is_chosen_only_after_the_read_of_the_log(node):
    node.close_round("a")
    node.is_log_readable.clear()
    node.start_poll("a")
    await run_iterations()
    node.close_round("a")
    await run_iterations()
    assert node.blends == {}
    node.is_log_readable.set()
    await run_iterations()
    assert list(node.blends) == [(2, "a")]


async def test_a_second_close_during_the_computation_causes_no_second_reply(node):
    await request_first_blend(node)
    node.close_round("a")
    await run_iterations()
    node.finish_blend(1, "a")
    await run_iterations()
    assert (node.replies, len(node.blends)) == ({"a": [1]}, 1)


async def test_a_revocation_between_the_blend_and_its_reply_withholds_it(node):
    await request_first_blend(node)
    node.finish_blend(1, "a")
    node.revoked_site_ids.add("a")
    await run_iterations()
    assert node.replies == {"a": [ErrorCode.UNAUTHORIZED]}


@pytest.mark.parametrize("is_computed", [False, True])
async def test_a_client_that_disconnects_gets_no_reply_and_no_computation(node, is_computed):
    call = await request_first_blend(node)
    if is_computed:
        node.finish_blend(1, "a")
    call.end()
    await run_iterations()
    assert (node.replies, node.blends[1, "a"].cancelled()) == ({}, not is_computed)


async def test_a_loss_of_the_log_refuses_waiting_polls_but_not_chosen_versions(node):
    node.start_poll("b")
    await request_first_blend(node)
    node.failure = "no quorum"
    node.round_signal.notify()
    await run_iterations()
    node.finish_blend(1, "a")
    await run_iterations()
    assert node.replies == {"a": [1], "b": [ErrorCode.UNAVAILABLE]}


async def test_a_wait_that_expires_during_the_computation_still_gets_the_blend(node):
    node.start_poll("b", wait_seconds=0.06)
    await request_first_blend(node, wait_seconds=0.05)
    await wait_until(lambda: node.replies, 20, 0.01)
    node.finish_blend(1, "a")
    await run_iterations()
    assert node.replies == {"a": [1], "b": [None]}


async def test_a_blend_that_never_arrives_is_refused(node, monkeypatch):
    monkeypatch.setattr(long_poll, "_COMPUTE_TIMEOUT_SECONDS", 0.05)
    await request_first_blend(node, wait_seconds=0.01)
    await wait_until(lambda: node.replies, 20, 0.01)
    assert (node.replies, node.blends[1, "a"].cancelled()) == ({"a": [ErrorCode.UNAVAILABLE]}, True)


async def test_a_lost_blend_is_reported_only_to_a_site_outside_the_open_round(node):
    node.close_round("ab")
    node.open_site_ids.add("a")
    for site_id in "ab":
        node.start_poll(site_id)
    await run_iterations()
    for blend in node.blends.values():
        blend.set_exception(ProblemError(ErrorCode.BLEND_EXPIRED, "lost"))
    await run_iterations()
    node.close_round("a")
    await run_iterations()
    node.finish_blend(2, "a")
    await run_iterations()
    assert node.replies == {"a": [2], "b": [ErrorCode.BLEND_EXPIRED]}


async def test_a_handover_during_a_release_answers_each_poll_once(node):
    site_ids = [f"site-{index}" for index in range(2000)]
    for site_id in site_ids:
        node.start_poll(site_id)
    await run_iterations()
    node.close_round(site_ids)
    while not node.blends:
        await run_iterations(1)
    node.delivery.refuse_waiting_polls(1.0, "stopping")
    await run_iterations()
    for key in node.blends:
        node.finish_blend(*key)
    await run_iterations()
    assert 0 < len(node.blends) < len(site_ids)
    assert node.replies == {
        site_id: [1 if (1, site_id) in node.blends else ErrorCode.UNAVAILABLE]
        for site_id in site_ids
    }


@pytest.mark.parametrize("is_log_stalled", [False, True])
async def test_no_iteration_of_the_loop_serves_a_whole_fleet(node, is_log_stalled):
    async def get_largest_step(results):
        counts = [0]
        while counts[-1] < len(site_ids):
            await run_iterations(1)
            counts.append(len(results))
        return max(later - earlier for earlier, later in itertools.pairwise(counts))

    site_ids = [f"site-{index}" for index in range(3000)]
    if is_log_stalled:
        node.is_log_readable.clear()
    for site_id in site_ids:
        node.start_poll(site_id)
        await run_iterations(1)
    await run_iterations()
    node.close_round(site_ids)
    node.is_log_readable.set()
    assert await get_largest_step(node.blends) <= 2 * MAX_STEPS_PER_ITERATION
    for key in node.blends:
        node.finish_blend(*key)
    assert await get_largest_step(node.replies) <= 2 * MAX_STEPS_PER_ITERATION


@pytest.mark.parametrize("is_computed", [False, True])
async def test_the_retry_of_a_fetch_gets_the_blend_that_its_first_attempt_began(node, is_computed):
    (await request_first_blend(node, wait_seconds=0)).end()
    if is_computed:
        node.finish_blend(1, "a")
    node.start_poll("a", wait_seconds=0)
    await run_iterations()
    if not is_computed:
        node.finish_blend(1, "a")
    await run_iterations()
    assert node.replies == {"a": [1]}


async def test_behind_many_slow_fetches_only_ready_blends_are_served(node, monkeypatch):
    monkeypatch.setattr(abandoned_fetches, "time", clock := Clock())
    site_ids = [f"site-{index}" for index in range(200)]
    node.close_round([*site_ids, "new", "polling"])
    await run_iterations()
    calls = [node.start_poll(site_id, wait_seconds=0) for site_id in site_ids]
    await run_iterations()
    for call in calls:
        call.end()
    clock.seconds += 2
    node.finish_blend(1, "site-7")
    for site_id, wait_seconds in {"site-7": 0, "site-8": 0, "new": 0, "polling": 60}.items():
        node.start_poll(site_id, wait_seconds=wait_seconds)
    await run_iterations()
    assert node.replies == {"site-7": [1], "site-8": ["overloaded"], "new": ["overloaded"]}
    assert not node.blends[1, "new"].done()
    node.close_round([])
    await wait_until(node.blends[1, "new"].cancelled, 20, 0.01)


async def test_one_failed_read_of_the_log_refuses_only_some_of_many_polls(node):
    for index in range(1500):
        node.start_poll(f"site-{index}")
    await run_iterations()
    node.failure = "no quorum"
    for expected_count in (1024, 1500):
        node.round_signal.notify()
        await run_iterations()
        assert len(node.replies) == expected_count
