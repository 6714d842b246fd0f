"""A step of the wall clocks does not shorten the open round."""

import math
from types import SimpleNamespace

import pytest

from protoblend.node.state.rounds import clock
from tests.support.scripted import Clock
from tests.unit.commit_log.test_state import create_state


@pytest.mark.parametrize(
    ("first_time", "second_time", "expected_seconds"),
    [
        pytest.param(0, 3600, [600, 595], id="step"),
        pytest.param(0, 2, [600, 598], id="drift"),
        pytest.param(-math.inf, 3600, [600, 0], id="restart-after-the-deadline"),
        pytest.param(200, 300, [400, 300], id="restart-beside-a-slow-clock"),
    ],
)
def test_wall_clocks_shorten_only_a_round_whose_start_the_node_missed(
    monkeypatch, first_time, second_time, expected_seconds
):
    monkeypatch.setattr(clock, "time", Clock())
    # At first, one clock is unheard.
    heartbeats = SimpleNamespace(
        get_cluster_time=lambda is_upper_bound=False: second_time if is_upper_bound else first_time
    )
    round_clock = clock.RoundClock(SimpleNamespace(state=create_state()), heartbeats)
    first_seconds = round_clock.get_seconds_until_close()
    heartbeats.get_cluster_time = lambda **_: second_time
    assert [first_seconds, round_clock.get_seconds_until_close()] == expected_seconds
    assert round_clock.get_overdue_seconds() == (0 if expected_seconds[1] else 3000)


def test_round_is_not_due_when_clocks_step_forward_after_a_restart(monkeypatch):
    monkeypatch.setattr(clock, "time", Clock())
    heartbeats = SimpleNamespace(get_cluster_time=lambda **_: 200)
    round_clock = clock.RoundClock(SimpleNamespace(state=create_state()), heartbeats)
    assert round_clock.get_seconds_until_close() == 400
    heartbeats.get_cluster_time = lambda **_: 3600
    remaining_seconds = round_clock.get_seconds_until_close()
    assert remaining_seconds == 395
