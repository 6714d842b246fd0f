"""How long a site waits for its blend after nodes have lost their power."""

import dataclasses
import math
import random

import pytest

from tests.support.promises import BrokenPromiseError, check_promise
from tests.unit.site.client.simulated_outage import (
    CLOSE_TIME,
    URLS,
    Outage,
    draw_outage,
    simulate_outage,
)


@pytest.mark.parametrize(
    ("expected_blend_seconds", "overload_seconds", "limit_seconds"),
    [(0.3, 0, 20), (2, 0, 20), (12, 0, 30), (2, 20, 45)],
)
def test_every_blend_arrives_well_before_its_deadline(
    expected_blend_seconds, overload_seconds, limit_seconds
):
    for seed in range(60):
        seconds, _ = simulate_outage(draw_outage(seed, expected_blend_seconds, overload_seconds))
        assert seconds < limit_seconds, seed


@pytest.mark.parametrize(
    "expected_blend_seconds",
    [
        0.3,
        pytest.param(
            12,
            marks=pytest.mark.xfail(
                strict=True,
                raises=BrokenPromiseError,
                reason="late_poll_waits_for_paused_node: after a restart, a large fleet's site "
                "waits up to 40 s for its only node, however late its handshake was",
            ),
        ),
    ],
)
def test_a_node_that_is_paused_just_after_a_late_handshake_is_left_in_time(
    monkeypatch, expected_blend_seconds
):
    monkeypatch.setattr(random, "uniform", max)
    monkeypatch.setattr(random, "shuffle", list.sort)
    outage = Outage(
        power_off_time=CLOSE_TIME - 10,
        power_on_time=CLOSE_TIME,
        overload_seconds=30,
        shed_fraction=1,
        expected_blend_seconds=expected_blend_seconds,
    )
    seconds, attempts = simulate_outage(outage)
    assert 25 < seconds < 45
    url = next(item.node_url for _, item in attempts if item.status and b"site" in item.body)
    pause_time = outage.ready_time + seconds - 0.05
    seconds, _ = simulate_outage(dataclasses.replace(outage, paused_url=url, pause_time=pause_time))
    with check_promise():
        assert seconds < 60


@pytest.mark.parametrize("expected_blend_seconds", [0.3, 1])
def test_aggregators_are_found_in_time_after_eight_workers_have_lost_power(expected_blend_seconds):
    urls = tuple(f"https://worker{index}" for index in range(8))
    outage = Outage(CLOSE_TIME - 2, math.inf, usual_seconds=1, urls=urls, surviving_urls=URLS)
    outage.expected_blend_seconds = expected_blend_seconds
    for seed in range(60):
        random.seed(seed)
        assert simulate_outage(outage)[0] < 55, seed


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="large_fleet_tries_silent_workers_in_turn: a large fleet's site hedges no handshake "
    "before its timeout, so each silent node costs 10 s",
)
def test_a_large_fleet_finds_aggregators_in_time_after_eight_workers_have_lost_power():
    urls = tuple(f"https://worker{index}" for index in range(8))
    outage = Outage(CLOSE_TIME - 2, math.inf, usual_seconds=1, urls=urls, surviving_urls=URLS)
    outage.expected_blend_seconds = 12
    for seed in range(150):
        random.seed(seed)
        seconds, _ = simulate_outage(outage)
        with check_promise():
            assert seconds < 60, seed
