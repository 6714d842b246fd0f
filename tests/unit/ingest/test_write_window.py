"""The window against a simulated link or disk, which stores its writes in order."""

import collections

import pytest

from protoblend.ingest.write_window import MIN_WINDOW_SIZE_BYTES, WriteWindow
from protoblend.replication.write_timeouts import WRITE_TIMEOUT_SECONDS


def saturate_window(window, bytes_per_second, latency_seconds, write_count=200):
    """Return the rate of the second half of the writes, and the duration of each write."""
    now, free_time, writes, results = 0.0, 0.0, collections.deque(), []
    while len(results) < write_count or writes:
        while window.has_room and len(results) < write_count:
            size_bytes = window.choose_batch_size_bytes(1 << 40)
            free_time = max(free_time, now) + size_bytes / bytes_per_second
            backlog_bytes = window.start_write(size_bytes)
            writes.append((now, free_time + latency_seconds, size_bytes, backlog_bytes))
        start_time, now, size_bytes, backlog_bytes = writes.popleft()
        window.end_write(size_bytes)
        window.record_duration(backlog_bytes, now - start_time, is_stored=True)
        results.append((now, size_bytes, now - start_time))
    times, sizes, durations = zip(*results, strict=True)
    middle = write_count // 2
    return sum(sizes[middle + 1 :]) / (times[-1] - times[middle]), durations


@pytest.mark.parametrize("latency_seconds", [0.002, 0.1, 1.0])
@pytest.mark.parametrize("bytes_per_second", [1e5, 1e6, 1e9])
def test_a_backlog_uses_the_capacity_and_no_write_times_out(bytes_per_second, latency_seconds):
    rate, durations = saturate_window(WriteWindow(), bytes_per_second, latency_seconds)
    assert rate > 0.9 * bytes_per_second
    assert max(durations) < WRITE_TIMEOUT_SECONDS


@pytest.mark.parametrize(("bytes_per_second", "latency_seconds"), [(1e6, 0.002), (1e8, 1.0)])
def test_the_window_follows_a_lower_rate_or_a_higher_latency(bytes_per_second, latency_seconds):
    saturate_window(window := WriteWindow(), 1e8, 0.002)
    rate, durations = saturate_window(window, bytes_per_second, latency_seconds)
    assert rate > 0.9 * bytes_per_second
    assert max(durations[8:]) < 1 + 2 * latency_seconds


def test_a_failed_write_can_only_reduce_the_window():
    window = WriteWindow()
    window.record_duration(10 << 20, 0.001, is_stored=False)
    assert window.choose_batch_size_bytes(1 << 40) == MIN_WINDOW_SIZE_BYTES / 4
    window.record_duration(10 << 20, 0.001, is_stored=True)
    window.record_duration(10 << 20, WRITE_TIMEOUT_SECONDS, is_stored=False)
    assert window.choose_batch_size_bytes(1 << 40) < 1 << 20
