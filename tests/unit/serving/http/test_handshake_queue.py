"""The queue under a simulated overload: 100 handshakes a second, and clients that retry."""

import heapq
import random

import pytest

from protoblend.serving.http.handshake_queue import HandshakeQueue

RATE = 100


def simulate_recovery(client_count, timeout_seconds, max_backoff_seconds):
    """Return the time of the last success, and the handshakes of clients that then timed out."""
    random.seed(0)
    generator, queue = random.Random(0), HandshakeQueue()
    arrivals = sorted(generator.uniform(0, 3) for _ in range(client_count))
    now = wasted_count = 0

    def retry(arrival_time, failure_time):
        failure_time = min(failure_time, arrival_time + timeout_seconds)
        heapq.heappush(arrivals, failure_time + generator.uniform(0, max_backoff_seconds))

    while arrivals or queue:
        now += 1 / RATE
        while arrivals and arrivals[0] <= now:
            queue.add_connection((time := heapq.heappop(arrivals),), now, now - time)
        while connection := queue.take_excess_connection(now):
            retry(*connection, now)
        while queue:
            (arrival_time,) = queue.take_next_connection(now)
            if now < arrival_time + timeout_seconds:
                queue.count_handshake(now)
                if now + 0.2 > arrival_time + timeout_seconds:
                    wasted_count += 1
                    retry(arrival_time, now + 0.2)
                break
            retry(arrival_time, now)
    return now, wasted_count


def test_the_node_does_not_idle_while_the_last_clients_back_off():
    seconds, wasted_count = simulate_recovery(4000, 10, 5)
    assert wasted_count == 0
    assert seconds < 4000 / RATE + 1


@pytest.mark.parametrize("timeout_seconds", [3, 4.7, 5, 6, 6.6, 7, 8])
@pytest.mark.parametrize("max_backoff_seconds", [0, 15])
def test_clients_with_short_timeouts_waste_few_handshakes(timeout_seconds, max_backoff_seconds):
    assert simulate_recovery(2000, timeout_seconds, max_backoff_seconds)[1] < 0.15 * 2000


@pytest.mark.parametrize(
    ("handshake_seconds", "age_seconds", "expected_count"),
    [(0.04, 60, 0), (0.0625, 1.1, 20), (0.0625, 0.5, 0), (1, 1.1, 68)],
)
def test_the_oldest_connections_beyond_five_seconds_of_work_are_shed(
    handshake_seconds, age_seconds, expected_count
):
    """The first handshake already measures the rate, so a burst within the capacity loses none."""
    queue = HandshakeQueue()
    for index in range(100):
        queue.add_connection(index, 0, age_seconds)
    queue.count_handshake(handshake_seconds)
    shed_indexes = iter(lambda: queue.take_excess_connection(handshake_seconds), None)
    assert list(shed_indexes) == list(range(expected_count))
