"""The round clock of a scripted node, with given clocks of the aggregators."""

import math
from types import SimpleNamespace

import pytest

from protoblend.commit_log.commands import FEATURE_LEVEL, CloseRound
from protoblend.node.state.rounds.clock import RoundClock
from tests.support.scripted import ScriptedCluster


def create_clock(follower, lower_bound, upper_bound):
    def get_cluster_time(*, is_upper_bound=False):
        return upper_bound if is_upper_bound else lower_bound

    return RoundClock(follower, SimpleNamespace(get_cluster_time=get_cluster_time))


async def test_a_close_that_an_outage_delayed_opens_no_overdue_round(tmp_path):
    async with ScriptedCluster(tmp_path, feature_level=FEATURE_LEVEL) as cluster:
        follower = cluster.nodes["a"].follower
        clock = create_clock(follower, 1300.0, 1300.0)
        await cluster.submit(CloseRound(round=1, closed_at=600.0, is_scheduled=True))
        await clock.close_round_when_due()
        current = clock.get_current_round()
        assert (current.round, current.closes_at) == (2, 1800)


@pytest.mark.parametrize(("upper_bound", "expected"), [(1300.0, 1300.0), (math.inf, 100.0)])
def test_one_slow_clock_does_not_date_a_manual_close(upper_bound, expected):
    assert create_clock(None, 100.0, upper_bound).create_manual_close(1, None).closed_at == expected
