"""Requests share a batch only while the checks of the state process take long."""

from unittest.mock import Mock

import pytest

from protoblend.delivery import check_queue


@pytest.fixture
def loop(monkeypatch):
    loop = Mock(monotonic=Mock(return_value=100.0))
    monkeypatch.setattr(check_queue, "asyncio", Mock(get_running_loop=lambda: loop))
    monkeypatch.setattr(check_queue, "time", loop)
    return loop


@pytest.mark.parametrize(("latency_seconds", "expected_seconds"), [(0.08, 0.02), (9, 0.05)])
def test_the_next_batch_waits_for_a_bounded_part_of_the_latency(
    loop, latency_seconds, expected_seconds
):
    queue = check_queue.CheckQueue((batches := []).append)
    queue.record_answer(100.0 - latency_seconds)
    queue.add_item("first")
    loop.call_soon.call_args.args[0]()
    queue.add_item("second")
    queue.add_item("third")
    ((delay_seconds, flush),) = [call.args for call in loop.call_later.call_args_list]
    assert delay_seconds == pytest.approx(expected_seconds)
    flush()
    assert batches == [["first"], ["second", "third"]]


def test_nothing_waits_after_a_pause_or_after_a_fast_answer(loop):
    queue = check_queue.CheckQueue((batches := []).append)
    for latency_seconds, pause_seconds in (9, 0), (9, 0.06), (0.002, 0.001):
        loop.monotonic.return_value += pause_seconds
        queue.record_answer(loop.monotonic() - latency_seconds)
        queue.add_item(pause_seconds)
        loop.call_soon.call_args.args[0]()
    loop.call_later.assert_not_called()
    assert batches == [[0], [0.06], [0.001]]
