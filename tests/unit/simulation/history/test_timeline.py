"""A round's close is placed on the driver's clock without trusting any wall clock."""

import math

from protoblend.simulation.history.records import Exchange
from protoblend.simulation.history.timeline import Timeline


def create_answer(node_url, started_at, round_number, seconds_until_close, duration_seconds=0.5):
    times = (started_at, started_at + duration_seconds)
    answer = {"answer_round": round_number, "seconds_until_close": seconds_until_close}
    return Exchange("round", "site", node_url, *times, 200, **answer)


def test_close_time_is_the_tightest_lower_bound():
    timeline = Timeline([create_answer("a", 10, 1, 87, 3), create_answer("a", 20, 1, 80)])

    assert timeline.get_close_time(1) == 100
    assert timeline.get_close_time(2) == math.inf


def test_node_with_a_wrong_clock_does_not_move_the_close():
    correct = [create_answer("a", 10, 1, 90), create_answer("b", 20, 1, 80)]

    for wrong_seconds in (0, 1, 3670):
        assert (
            Timeline([*correct, create_answer("c", 30, 1, wrong_seconds)]).get_close_time(1) == 100
        )


def test_late_close_counts_from_the_schedule_and_early_close_from_its_evidence():
    scheduled = create_answer("a", 10, 1, 90)

    assert Timeline([scheduled, create_answer("a", 130, 2, 70)]).get_close_time(1) == 100
    assert Timeline([scheduled, create_answer("a", 40, 2, 70)]).get_close_time(1) == 40.5


def test_answer_counts_from_its_arrival_and_a_lagging_one_changes_nothing():
    timeline = Timeline([create_answer("a", 10, 5, 1), create_answer("b", 20, 4, 0)])

    assert [timeline.get_open_round(time) for time in (10.4, 10.6, 30)] == [0, 5, 5]
