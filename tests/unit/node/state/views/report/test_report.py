"""The history's bounds, the report's verdicts and the cardinality of its metrics."""

import functools

import msgspec
import pytest

from protoblend.commit_log.outcomes import (
    DAY_SECONDS,
    MAX_COHORT_COUNT,
    OutcomeHistory,
    Period,
    Shortlists,
)
from protoblend.node.state.views.report.builder import build_report
from protoblend.node.state.views.report.gauges import build_metrics
from protoblend.node.state.views.report.tallies import build_period
from tests.support.site_tables import create_site_upload, create_table

ROUNDS_PER_DAY = 48
DAY_COUNT = 100


@functools.cache
def build_first_period(gains):
    uploads = [create_site_upload(room_type, (0, 1), gain=gain) for room_type, gain in gains]
    return build_period(create_table(uploads), 0.0)


def create_period(number, gains_by_room_type, round_seconds=DAY_SECONDS / ROUNDS_PER_DAY):
    gains = tuple((name, gain) for name, gains in gains_by_room_type.items() for gain in gains)
    closed_at = number * round_seconds
    return Period(number, number, 1, closed_at, closed_at, build_first_period(gains).cohorts)


@functools.cache
def create_long_history():
    """The gain falls from 0.5 to 0.1 three days before the end."""
    history = OutcomeHistory()
    for number in range(1, DAY_COUNT * ROUNDS_PER_DAY):
        gain = 0.5 if number < (DAY_COUNT - 3) * ROUNDS_PER_DAY else 0.1
        history.add_round(create_period(number, {"bus": [gain - 0.01, gain, gain + 0.01]}), [])
    return history


def test_the_history_keeps_every_round_of_90_days_in_bounded_space():
    history = create_long_history()
    report = build_report(history.list_periods(), Shortlists(), (DAY_COUNT - 90) * DAY_SECONDS)
    assert [period.round_count for period in report.fleet.history] == [ROUNDS_PER_DAY] * 90
    assert history.days[0].first_closed_at > 5 * DAY_SECONDS
    encoded = msgspec.msgpack.encode(history)
    assert len(encoded) < 16_000
    assert msgspec.msgpack.decode(encoded, type=OutcomeHistory) == history


@pytest.mark.parametrize(
    ("day_count", "gain", "trend", "period_count"),
    [(0.25, 0.1, "steady", 12), (2, 0.1, "steady", 48), (6, 0.3, "worsening", 70)],
)
def test_the_period_selects_the_rounds_and_their_unit(day_count, gain, trend, period_count):
    periods = create_long_history().list_periods()
    fleet = build_report(periods, Shortlists(), (DAY_COUNT - day_count) * DAY_SECONDS).fleet
    assert (fleet.gain, fleet.trend, len(fleet.history)) == (gain, trend, period_count)


def test_a_repeated_or_late_summary_changes_nothing():
    history = OutcomeHistory()
    for number, gain in [(2, 0.5), (2, 0.7), (1, 0.7)]:
        history.add_round(create_period(number, {"bus": [gain]}), [])
    assert history.list_periods() == [create_period(2, {"bus": [0.5]})]


@pytest.mark.parametrize(
    ("gains", "verdict"),
    [
        ([0.3, 0.35, 0.4], "helping"),
        ([-0.3, -0.35, -0.4], "hurting"),
        ([0.5, -0.3, 0.1], "unclear"),
        ([0.0, 0.0], "unclear"),
        ([0.9], "unclear"),
        (["inf", "", -50], "unmeasured"),
    ],
)
def test_repeating_the_same_gains_adds_no_confidence(gains, verdict):
    periods = [create_period(number, {"bus": gains}) for number in range(1, 100)]
    assert build_report(periods, Shortlists(), 0).fleet.verdict == verdict


def test_tags_that_change_in_every_round_create_a_bounded_number_of_series():
    history, room_types = OutcomeHistory(), set()
    for number in range(1, 8):
        gains = {f"{number}-{index}": [-0.1] for index in range(100)} | {"bus": [0.5] * 100}
        history.add_round(create_period(number, gains), [])
        samples = [sample for family in build_metrics(history) for sample in family.samples]
        room_types |= {s.labels["room_type"] for s in samples if "room_type" in s.labels}
    assert "bus" in room_types
    assert len(room_types) == MAX_COHORT_COUNT
    report = build_report(history.list_periods(), Shortlists(), 0)
    assert (report.fleet.participating_site_count, report.fleet.gain) == (200, 0.2)
    assert [cohort.scope for cohort in report.cohorts] == ["cohort"] * MAX_COHORT_COUNT + ["other"]


def test_the_summary_says_which_sites_the_verdict_leaves_out():
    uploads = [create_site_upload("bus")] * 3
    uploads.append(create_site_upload("bus", (0, 1), gain=-0.1, mode="fallback"))
    summary = " ".join(
        build_report([build_period(create_table(uploads), 0.0)], Shortlists(), 0).summary
    )
    assert "75% of the sites share no labels" in summary
    assert "25% of the sites stopped using blends" in summary
