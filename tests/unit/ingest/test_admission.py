"""Admission control against a simulated server, on a simulated clock."""

import collections
import math

import pytest

from protoblend.ingest.admission import MAX_UPLOAD_COUNT, UploadAdmission
from protoblend.protocol.errors import ErrorCode, ProblemError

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
    server = Server(capacity=1000)
    server.offer_uploads(rate, 3)
    refusal_count, latencies = server.offer_uploads(rate, 10)
    assert len(latencies) == 10_000
    assert refusal_count == pytest.approx(10 * (rate - 1000), abs=10)
    assert max(latencies) < 0.3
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
