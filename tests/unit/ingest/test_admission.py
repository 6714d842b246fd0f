"""Admission control against a simulated server, on a simulated clock."""

import collections
import heapq
import math
import random
import time

import pytest

from protoblend.ingest.admission import MAX_UPLOAD_COUNT, UploadAdmission
from protoblend.protocol.errors import ProblemError
from protoblend.site.client.failover import MIN_HEDGE_DELAY_SECONDS
from tests.support.promises import BrokenPromiseError, check_promise
from tests.support.scripted import Clock

STEP_SECONDS = 0.001


def test_a_full_queue_refuses_uploads_and_replays_for_a_moment():
    clock = Clock()
    admission = UploadAdmission(clock.monotonic)
    admission.admit_replay()
    with pytest.raises(ProblemError, match="too many uploads"):
        admission.refuse_queued_upload(math.inf)
    with pytest.raises(ProblemError, match="too many uploads"):
        admission.admit_upload("site", 0.0, math.inf)
    clock.seconds += 0.1
    admission.admit_upload("site", 0.0, math.inf)
    with pytest.raises(ProblemError, match="served first"):
        admission.admit_replay()
    clock.seconds += 1
    admission.admit_replay()


def test_a_stall_is_queued_up_to_the_memory_bound():
    clock = Clock()
    admission = UploadAdmission(clock.monotonic)
    for _ in range(MAX_UPLOAD_COUNT):
        clock.seconds += 0.005
        admission.admit_upload("site", 0.0, math.inf)
        admission.start_upload()
    with pytest.raises(ProblemError, match="too many uploads"):
        admission.admit_upload("site", 0.0, math.inf)


class FrontEnd:
    """Reads uploads from its sockets in order. Each takes 1 ms, and a refusal a sixth of that."""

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
                self.now += STEP_SECONDS / 6
                self.retry_seconds.append(error.retry_after_seconds)
                delay_seconds = error.retry_after_seconds + generator.uniform(0, 0.2)
                if is_retried:
                    heapq.heappush(queue, (self.now + delay_seconds, site_id))
            else:
                self.now += STEP_SECONDS
                self.admission.record_commit(site_id)
                self.commits.append((self.now, site_id))


def test_retries_and_full_sockets_do_not_collapse_the_throughput():
    front_end = FrontEnd()
    front_end.serve_uploads(1500, 10)
    counts = collections.Counter(int(time) for time, _ in front_end.commits)
    assert min(counts[second] for second in range(10)) > 600
    assert sum(counts[second] for second in range(10)) > 7000
    assert len(front_end.commits) == 15_000
    assert max(front_end.delays) < 0.6


def test_retries_after_a_burst_leave_little_idle_time():
    front_end = FrontEnd()
    front_end.serve_uploads(5000, 1)
    work_seconds = STEP_SECONDS * (len(front_end.commits) + len(front_end.retry_seconds) / 6)
    assert work_seconds > 0.7 * front_end.now


def test_uploads_are_committed_even_if_refusals_alone_would_saturate_the_front_end():
    front_end = FrontEnd()
    front_end.serve_uploads(10_000, 1, is_retried=False)
    assert len(front_end.commits) > 550 * front_end.now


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
    reason="receipts_fall_far_above_capacity: a refusal costs a sixth of an upload, so uploads "
    "wait in their sockets until their sites send copies",
)
def test_three_times_the_capacity_causes_no_copies():
    front_end = FrontEnd()
    front_end.serve_uploads(3000, 10)
    assert len(front_end.commits) == 30_000
    with check_promise():
        assert max(front_end.delays) < MIN_HEDGE_DELAY_SECONDS
