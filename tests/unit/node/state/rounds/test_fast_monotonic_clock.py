"""One aggregator's monotonic clock runs fast, as it does while NTP slews a slow wall clock."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from protoblend.node.state.rounds import clock
from tests.support.promises import BrokenPromiseError, check_promise
from tests.support.scripted import Clock
from tests.unit.commit_log.test_state import create_state

FAST_RATE_XFAIL = pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="fast_monotonic_clock_closes_early: one aggregator's timer is enough for a close",
)


@pytest.mark.parametrize("rate", [1.0, pytest.param(1.08, marks=FAST_RATE_XFAIL)])
async def test_the_rate_of_one_clock_closes_no_round_early(monkeypatch, rate):
    monkeypatch.setattr(clock, "time", time := Clock())
    state, elapsed_seconds = create_state(), 0
    follower = AsyncMock(state=state, submit=AsyncMock(side_effect=state.apply))
    # The other aggregators' wall clocks and countdowns are correct.
    heartbeats = SimpleNamespace(
        find_round_deadline=lambda _: time.monotonic() + 600 - elapsed_seconds,
        get_cluster_time=lambda **_: elapsed_seconds,
    )
    round_clock = clock.RoundClock(follower, heartbeats)
    await round_clock.close_round_when_due()
    assert (state.round, state.open_round.record.closes_at) == (1, 600)
    elapsed_seconds = 560
    time.seconds += rate * elapsed_seconds
    await round_clock.close_round_when_due()
    with check_promise():
        assert state.round == 1
