import bisect
import itertools
import random

import pytest

from protoblend.node.state.ingest.pacing import BatchPacer
from protoblend.replication.follower import APPEND_INTERVAL_SECONDS


def list_batch_waits(uploads_per_second, seconds=60):
    """Return the longest wait in each batch, for Poisson arrivals."""
    generator, pacer = random.Random(0), BatchPacer()
    gaps = (generator.expovariate(uploads_per_second) for _ in range(seconds * uploads_per_second))
    arrival_times, index, waits = list(itertools.accumulate(gaps)), 0, []
    while index < len(arrival_times):
        start_time = max(arrival_times[index], pacer.get_start_time())
        waits.append(start_time - arrival_times[index])
        upload_count = bisect.bisect_right(arrival_times, start_time) - index
        index += upload_count
        pacer.record_batch(upload_count, start_time, arrival_times[index - 1])
    return waits


def test_sparse_uploads_never_wait():
    assert max(list_batch_waits(60)) == 0


def test_dense_uploads_share_batches_and_wait_one_interval_at_most():
    waits = list_batch_waits(300)
    assert len(waits) == pytest.approx(60 / APPEND_INTERVAL_SECONDS, rel=0.1)
    assert max(waits) <= APPEND_INTERVAL_SECONDS


@pytest.mark.parametrize("client_count", [1, 2, 16])
def test_clients_that_wait_for_each_receipt_are_hardly_delayed(client_count):
    pacer, now, commit_seconds = BatchPacer(), 0.0, 0.005
    for _ in range(5000):
        start_time = max(now, pacer.get_start_time())
        pacer.record_batch(client_count, start_time, now)
        now = start_time + commit_seconds
    assert now < 1.05 * 5000 * commit_seconds
