"""A step of the wall clocks does not shorten the open round."""

from types import SimpleNamespace

import pytest

from protoblend.node.state.rounds import clock
from tests.support.promises import BrokenPromiseError, check_promise
from tests.support.scripted import Clock
from tests.unit.commit_log.test_state import create_state


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="stepped_majority_closes_early: the wall clocks of a majority can make a round due at "
    "any time",
)
def test_round_is_not_due_when_a_majority_of_clocks_steps_forward(monkeypatch):
    monkeypatch.setattr(clock, "time", Clock())
    heartbeats = SimpleNamespace(get_cluster_time=lambda **_: 0.0)
    round_clock = clock.RoundClock(SimpleNamespace(state=create_state()), heartbeats)
    assert round_clock.get_seconds_until_close() == 600
    heartbeats.get_cluster_time = lambda **_: 3600.0
    remaining_seconds = round_clock.get_seconds_until_close()
    with check_promise():
        assert remaining_seconds > 0
