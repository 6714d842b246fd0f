"""Admission control against a simulated server, on a simulated clock."""

import collections
import heapq
import math
import random
import time

import pytest

from protoblend.ingest.admission import MAX_UPLOAD_COUNT, UploadAdmission
from protoblend.protocol.errors import ErrorCode, ProblemError
from protoblend.site.client.failover import MIN_HEDGE_DELAY_SECONDS
from tests.support.promises import BrokenPromiseError, check_promise

STEP_SECONDS = 0.001


class Server:
    """Commits up to `capacity` uploads a second, each at least `latency_seconds` after it came."""

    def __init__(self, capacity, latency_seconds=0.01):
        self.capacity, self.latency_seconds = capacity, latency_seconds
        self.now = 0.0
        self.admission = UploadAdmission(lambda: self.now)
        self.queue = collections.deque()

    def offer_uploads(self, rate, seconds):
        """Return the number of refusals, and the latency of each commit."""
        refusal_count, latencies = 0, []
        for _ in range(round(seconds / STEP_SECONDS)):
            self.now += STEP_SECONDS
            for _ in range(round(rate * STEP_SECONDS)):
                try:
                    self.admission.admit_upload("site", 0.0, math.inf)
                except ProblemError as error:
                    refusal_count += error.code is ErrorCode.OVERLOADED
                else:
                    self.admission.start_upload()
                    self.queue.append(self.now)
            for _ in range(round(self.capacity * STEP_SECONDS)):
                if self.queue and self.now - self.queue[0] >= self.latency_seconds:
                    latencies.append(self.now - self.queue.popleft())
                    self.admission.end_upload()
                    self.admission.record_commit(f"site-{len(latencies)}", latencies[-1])
        return refusal_count, latencies


@pytest.mark.parametrize("rate", [2000, 5000])
def test_overload_keeps_the_throughput_and_a_short_delay(rate):
    """The delay is the documented 400 ms in the queue, and the 10 ms of a commit."""
    server = Server(capacity=1000)
    server.offer_uploads(rate, 3)
    refusal_count, latencies = server.offer_uploads(rate, 10)
    assert len(latencies) == 10_000
    assert refusal_count == pytest.approx(10 * (rate - 1000), abs=10)
    assert max(latencies) < 0.411
    assert server.admission.is_flooded


def test_replays_are_refused_during_overload_and_only_then():
    server = Server(capacity=1000)
    server.offer_uploads(2000, 3)
    with pytest.raises(ProblemError, match="served first"):
        server.admission.admit_replay()
    server.offer_uploads(0, 1)
    server.admission.admit_replay()
    assert server.offer_uploads(1000, 1)[0] == 0


def test_a_burst_is_queued():
    server = Server(capacity=1000)
    assert server.offer_uploads(10_000, 0.06)[0] == 0
    assert len(server.offer_uploads(0, 1)[1]) > 500


def test_a_stall_is_queued_up_to_the_memory_bound():
    server = Server(capacity=0)
    assert server.offer_uploads(1000, 1)[0] == 0
    server.offer_uploads(1000, 1)
    assert len(server.queue) == MAX_UPLOAD_COUNT


def test_a_slow_link_is_no_overload():
    assert Server(capacity=5000, latency_seconds=0.8).offer_uploads(1000, 60)[0] == 0


class FrontEnd:
    """Reads uploads from its sockets in order. Each takes 1 ms, and a refusal a quarter of that."""

    def __init__(self, closes_at=math.inf):
        self.now, self.closes_at = 0.0, closes_at
        self.admission = UploadAdmission(lambda: self.now)
        # (time, site) of each commit, each read's delay, and each `Retry-After`.
        self.commits, self.delays, self.retry_seconds = [], [], []

    def serve_uploads(self, rate, seconds, choose_site=str, is_retried=True):
        """A refused upload arrives again after its `Retry-After`."""
        generator = random.Random(0)
        queue = [(index / rate, choose_site(index)) for index in range(rate * seconds)]
        while queue:
            arrival_time, site_id = heapq.heappop(queue)
            self.now = max(self.now, arrival_time)
            self.delays.append(self.now - arrival_time)
            try:
                self.admission.admit_upload(site_id, self.delays[-1], self.closes_at)
            except ProblemError as error:
                self.now += STEP_SECONDS / 4
                self.retry_seconds.append(error.retry_after_seconds)
                delay_seconds = error.retry_after_seconds + generator.uniform(0, 0.2)
                if is_retried:
                    heapq.heappush(queue, (self.now + delay_seconds, site_id))
            else:
                self.now += STEP_SECONDS
                self.admission.record_commit(site_id, 0.01)
                self.commits.append((self.now, site_id))


def test_retries_and_full_sockets_do_not_collapse_the_throughput():
    front_end = FrontEnd()
    front_end.serve_uploads(1500, 10)
    counts = collections.Counter(int(time) for time, _ in front_end.commits)
    assert min(counts[second] for second in range(10)) > 600
    assert sum(counts[second] for second in range(10)) > 7000
    assert len(front_end.commits) == 15_000
    assert max(front_end.delays) < 0.6


def test_uploads_are_committed_even_if_refusals_alone_would_saturate_the_front_end():
    front_end = FrontEnd()
    front_end.serve_uploads(10_000, 1, is_retried=False)
    assert len(front_end.commits) > 450 * front_end.now


def test_a_refused_site_can_retry_before_the_close():
    front_end = FrontEnd(closes_at=time.time() + 5)
    front_end.serve_uploads(2000, 5, is_retried=False)
    assert max(front_end.retry_seconds) == 2


def test_busy_sites_do_not_displace_the_others():
    def choose_site(index):
        return f"busy-{index % 10}" if index % 4 else f"quiet-{index}"

    front_end = FrontEnd()
    front_end.serve_uploads(2000, 10, choose_site, is_retried=False)
    sites = [site_id for time, site_id in front_end.commits if 5 <= time < 10]
    assert sum(site_id.startswith("quiet") for site_id in sites) > 0.99 * 2500


def test_a_front_end_that_other_work_delays_refuses_no_upload():
    front_end = FrontEnd()
    for index in range(1000):
        front_end.now += 0.02
        front_end.admission.admit_upload(str(index), 2.0, math.inf)


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="receipts_fall_far_above_capacity: a refusal costs a quarter of an upload, so uploads "
    "wait in their sockets until their sites send copies",
)
def test_three_times_the_capacity_causes_no_copies():
    front_end = FrontEnd()
    front_end.serve_uploads(3000, 10)
    assert len(front_end.commits) == 30_000
    with check_promise():
        assert max(front_end.delays) < MIN_HEDGE_DELAY_SECONDS
