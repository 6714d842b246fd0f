"""When a site sends its first request after a close."""

import math
from types import SimpleNamespace

import pytest

from protoblend.protocol.messages import CurrentRound
from protoblend.site.client import schedule
from protoblend.site.client.routing import NodeRanking
from protoblend.site.client.state import SiteState


@pytest.mark.parametrize(
    ("expected_blend_seconds", "elapsed_seconds", "failure_seconds", "expected_window"),
    [
        (0, 0.1, -math.inf, (0, 1)),
        (0.25, 0.25, -math.inf, (0.25, 4)),
        (10, 4, -math.inf, (16, 90)),
        (10, 60, 50, (10, 65)),
        (40, 5, -math.inf, (20, 87.5)),
        (10, 300, -math.inf, (0, 1)),
    ],
)
def test_window_follows_the_delivery_and_leaves_half_of_the_rest_of_the_round(
    monkeypatch, expected_blend_seconds, elapsed_seconds, failure_seconds, expected_window
):
    """A round of 200 s closes at time 0."""
    now, ranking = -150, NodeRanking("https://node")
    monkeypatch.setattr(schedule, "time", SimpleNamespace(monotonic=lambda: now))
    rounds = schedule.RoundSchedule(SimpleNamespace(ranking=ranking), SiteState(None, {}))
    rounds._record_answer(CurrentRound(1, 0, 150, 1, expected_blend_seconds, 50), 0)
    now, ranking.latest_failure_time = elapsed_seconds, failure_seconds
    assert rounds.get_request_window() == expected_window
