"""A step of the wall clocks does not shorten the open round."""

import asyncio
import math
from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest
from msgspec.structs import replace

from protoblend.commit_log.commands import ShiftDeadline
from protoblend.membership import heartbeats as heartbeats_module
from protoblend.node.state.rounds import clock
from tests.support.promises import BrokenPromiseError, check_promise
from tests.support.scripted import Clock
from tests.unit.commit_log.test_state import create_address, create_state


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
        find_round_deadline=lambda _: None,
        get_cluster_time=lambda is_upper_bound=False: second_time if is_upper_bound else first_time,
    )
    round_clock = clock.RoundClock(SimpleNamespace(state=create_state()), heartbeats)
    first_seconds = round_clock.get_seconds_until_close()
    heartbeats.get_cluster_time = lambda **_: second_time
    assert [first_seconds, round_clock.get_seconds_until_close()] == expected_seconds
    assert round_clock.get_overdue_seconds() == (0 if expected_seconds[1] else 3000)


def test_round_is_not_due_when_clocks_step_forward_after_a_restart(monkeypatch):
    monkeypatch.setattr(clock, "time", Clock())
    heartbeats = SimpleNamespace(
        find_round_deadline=lambda _: None, get_cluster_time=lambda **_: 200
    )
    round_clock = clock.RoundClock(SimpleNamespace(state=create_state()), heartbeats)
    assert round_clock.get_seconds_until_close() == 400
    heartbeats.get_cluster_time = lambda **_: 3600
    remaining_seconds = round_clock.get_seconds_until_close()
    assert remaining_seconds == 395


async def test_a_node_that_restarts_after_a_step_learns_the_age_of_the_round(monkeypatch):
    def start_node(name):
        address = create_address(name)
        fields = {"address": address, "pid": 1, "ready": True, "detail": ""}
        detector = heartbeats_module.FailureDetector(
            address,
            SimpleNamespace(call=lambda *arguments: survivor.answer_heartbeat(address)),
            lambda: heartbeats_module.Heartbeat(unix_time=time.time(), **fields),
            lambda: list(map(create_address, "ab")),
        )
        return detector, clock.RoundClock(SimpleNamespace(state=create_state()), detector)

    time = Clock()
    for module in (clock, heartbeats_module):
        monkeypatch.setattr(module, "time", time)
    time.time = lambda: 0
    survivor, survivor_clock = start_node("a")
    assert survivor_clock.get_seconds_until_close() == 600
    time.time, time.seconds = lambda: 3600, time.seconds + 200
    restarted, restarted_clock = start_node("b")
    await restarted.send_heartbeats()
    await asyncio.sleep(0)
    assert restarted_clock.get_seconds_until_close() == 395
    time.seconds += 395
    assert restarted_clock.get_seconds_until_close() == 0


async def test_a_full_restart_after_a_step_keeps_the_round_open(monkeypatch):
    monkeypatch.setattr(clock, "time", Clock())
    state = create_state()
    follower = AsyncMock(state=state, submit=AsyncMock(side_effect=state.apply))
    heartbeats = SimpleNamespace(find_round_deadline=lambda _: None, get_cluster_time=lambda **_: 0)
    round_clock = clock.RoundClock(follower, heartbeats)
    await round_clock.close_round_when_due()
    heartbeats.get_cluster_time = lambda **_: 3600
    await round_clock.close_round_when_due()
    assert clock.RoundClock(follower, heartbeats).get_seconds_until_close() >= 595


@pytest.mark.parametrize(
    ("cluster_time", "upper_bound", "other_seconds", "feature_level", "expected"),
    [
        pytest.param(3600, 3600, 600, 4, 4195, id="step"),
        pytest.param(8, 8, 600, 4, 600, id="small-step"),
        pytest.param(300, 300, 300, 4, 600, id="suspended-machine"),
        pytest.param(3600, math.inf, 600, 4, 600, id="unheard-majority"),
        pytest.param(3600, 3600, 600, 3, 600, id="rolling-upgrade"),
    ],
)
async def test_only_a_step_shifts_the_deadline_and_the_close_stays_in_time(
    monkeypatch, cluster_time, upper_bound, other_seconds, feature_level, expected
):
    monkeypatch.setattr(clock, "time", time := Clock())
    state = create_state()
    state.feature_level = feature_level
    follower = AsyncMock(state=state, submit=AsyncMock(side_effect=state.apply))
    heartbeats = SimpleNamespace(
        find_round_deadline=lambda _: time.monotonic() + other_seconds,
        get_cluster_time=lambda **_: 0,
    )
    round_clock = clock.RoundClock(follower, heartbeats)
    await round_clock.close_round_when_due()
    heartbeats.get_cluster_time = lambda is_upper_bound=False: (
        upper_bound if is_upper_bound else cluster_time
    )
    remaining_seconds = round_clock.get_seconds_until_close()
    for _ in range(2):
        await round_clock.close_round_when_due()
    assert follower.submit.call_count == (expected != 600)
    assert state.open_round.record.closes_at == expected
    assert round_clock.get_seconds_until_close() == remaining_seconds
    # The clocks are corrected.
    heartbeats.get_cluster_time, time.seconds = lambda **_: 600, time.seconds + 600
    assert round_clock.get_seconds_until_close() == 0


def test_a_late_shift_changes_nothing():
    state = create_state()
    for number, previous_closes_at in ((0, 600), (1, 500)):
        state.apply(
            ShiftDeadline(round=number, previous_closes_at=previous_closes_at, closes_at=9000)
        )
    assert state.open_round.record.closes_at == 600


@pytest.mark.parametrize(
    ("interval_seconds", "delay_seconds", "expected_seconds"),
    [(2, 1.5, 1.8), (2, 0.1, 1.9), (600, 1.5, 598.5)],
)
def test_a_slow_close_does_not_use_up_a_short_round(
    monkeypatch, interval_seconds, delay_seconds, expected_seconds
):
    monkeypatch.setattr(clock, "time", Clock())
    state = create_state()
    state.settings = replace(state.settings, round_interval_seconds=interval_seconds)
    heartbeats = SimpleNamespace(find_round_deadline=lambda _: None, get_cluster_time=lambda **_: 0)
    round_clock = clock.RoundClock(SimpleNamespace(state=state), heartbeats)
    round_clock.get_seconds_until_close()
    state.start_round(2, -delay_seconds, interval_seconds - delay_seconds)
    assert round_clock.get_seconds_until_close() == pytest.approx(expected_seconds)


async def test_a_node_that_missed_a_step_does_not_undo_its_shift(monkeypatch):
    monkeypatch.setattr(clock, "time", Clock())
    state = create_state()
    follower = AsyncMock(state=state, submit=AsyncMock(side_effect=state.apply))
    stale_heartbeats = SimpleNamespace(
        find_round_deadline=lambda _: None, get_cluster_time=Mock(return_value=0)
    )
    round_clock = clock.RoundClock(follower, stale_heartbeats)
    await round_clock.close_round_when_due()
    state.apply(ShiftDeadline(round=1, previous_closes_at=600, closes_at=4200))
    await round_clock.close_round_when_due()
    assert state.open_round.record.closes_at == 4200


@pytest.mark.xfail(
    reason="corrected_step_delays_close: a deadline is shifted only forward",
    raises=BrokenPromiseError,
    strict=True,
)
async def test_a_corrected_step_restores_the_deadline(monkeypatch):
    monkeypatch.setattr(clock, "time", Clock())
    state = create_state()
    follower = AsyncMock(state=state, submit=AsyncMock(side_effect=state.apply))
    heartbeats = SimpleNamespace(find_round_deadline=lambda _: None)
    round_clock = clock.RoundClock(follower, heartbeats)
    for cluster_time in (0, 86_400, 0):
        heartbeats.get_cluster_time = Mock(return_value=cluster_time)
        await round_clock.close_round_when_due()
    with check_promise():
        assert state.open_round.record.closes_at == pytest.approx(600, abs=10)


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="step_during_full_restart_closes_round: only the wall clocks measure an outage",
)
async def test_a_step_during_a_full_restart_keeps_the_round_open(monkeypatch):
    monkeypatch.setattr(clock, "time", time := Clock())
    state = create_state()
    follower = AsyncMock(state=state, submit=AsyncMock(side_effect=state.apply))

    async def measure_seconds_until_close(cluster_time):
        heartbeats = SimpleNamespace(
            find_round_deadline=lambda _: None, get_cluster_time=lambda **_: cluster_time
        )
        round_clock = clock.RoundClock(follower, heartbeats)
        remaining_seconds = round_clock.get_seconds_until_close()
        await round_clock.close_round_when_due()
        return remaining_seconds

    assert await measure_seconds_until_close(0) == 600
    # Every node is down for 20 s, and no machine reboots.
    time.seconds += 20
    assert await measure_seconds_until_close(20) == 580
    remaining_seconds = await measure_seconds_until_close(3620)
    with check_promise():
        assert remaining_seconds >= 570
