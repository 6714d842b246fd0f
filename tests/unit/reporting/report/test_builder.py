"""The history's bounds, the report's verdicts and the cardinality of its metrics."""

import functools
import random

import msgspec
import pytest

from protoblend.control.state.commands import RecordOutcomes, decode_command, encode_command
from protoblend.control.state.outcomes import (
    DAY_SECONDS,
    MAX_COHORT_COUNT,
    OutcomeHistory,
    Period,
    Shortlists,
)
from protoblend.reporting.report.builder import build_report
from protoblend.reporting.report.gauges import build_metrics
from protoblend.reporting.report.recorder import summarize_round
from protoblend.reporting.report.tallies import build_period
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


def build_fleet_report(*tables):
    history = OutcomeHistory()
    for number, table in enumerate(tables, 1):
        command = summarize_round(table._replace(round=number), 600.0 * number, 4)
        history.add_round(command.period, command.shortlists)
    return build_report(history.list_periods(), history.get_shortlists(), 0)


def test_the_report_has_the_absolute_error_by_cohort_and_the_unreliable_sites():
    uploads = [create_site_upload("bus", gain=0, error=error) for error in (0.5, 0.7, "nan", -1)]
    uploads += [create_site_upload("hotel", gain=0, error=error) for error in (2.0, 2.8, 3.6)]
    uploads += [create_site_upload("hotel", status=name) for name in ("uncalibrated", "stuck")]
    report = build_fleet_report(create_table(uploads))
    assert {c.room_type: (c.error, c.unreliable_share) for c in report.cohorts} == {
        "bus": (0.6, 0),
        "hotel": (2.8, 0.8),
    }
    assert "no clear effect" in report.summary[0]
    assert "error is 1.92 people" in report.summary[1]
    assert "from 0.60 for bus to 2.80 for hotel" in report.summary[1]
    assert "unreliable at 4 of" in report.summary[2]
    assert [(site.site_id, site.reason) for site in report.unreliable_sites] == [
        ("site-0008", "Its sensor is stuck or dead"),
        ("site-0006", "Its held-out error is 3.60 people"),
        ("site-0005", "Its held-out error is 2.80 people"),
        ("site-0007", "It has too few labels to calibrate its counts"),
    ]


def test_sites_that_were_enrolled_without_tags_leave_no_cohort_behind():
    uploads = [create_site_upload("bus")] * 150 + [create_site_upload("hotel")] * 50
    enrolled, running = create_table([], silent_count=200), create_table(uploads)
    report = build_fleet_report(create_table([]), enrolled, enrolled, running, running)
    assert [
        (group.room_type, group.site_count, group.enrolled_site_count, group.participation)
        for group in (report.fleet, *report.cohorts)
    ] == [("", 200, 200, 1), ("bus", 150, 150, 1), ("hotel", 50, 50, 1)]


@pytest.mark.parametrize("room_type_count", [3, 200])
def test_the_cohorts_of_a_changing_fleet_add_up_to_the_total(room_type_count):
    rng = random.Random(0)
    uploads = [create_site_upload(f"room-{n}", gain=0.1) for n in range(room_type_count)]
    tables = [
        create_table(rng.choices(uploads, k=rng.choice([0, 2, 150])), 1, rng.choice([0, 90]))
        for _ in range(45)
    ]
    for round_count in (1, 5, 6, 7, 45):
        report = build_fleet_report(*tables[:round_count])
        assert report.fleet.site_count == len(tables[round_count - 1].sites.site_ids)
        for prefix in ("", "enrolled_", "participating_", "measured_"):
            groups = report.fleet, *report.cohorts
            total, *parts = (getattr(group, f"{prefix}site_count") for group in groups)
            assert sum(parts) == pytest.approx(total, abs=0.01)


@pytest.mark.parametrize("round_seconds", [15, 600, 3600, 6 * 3600])
def test_the_chart_always_spans_the_history_with_enough_points(round_seconds):
    history = OutcomeHistory()
    for number in range(1, 400):
        history.add_round(create_period(number, {"bus": [0.1]}, round_seconds), [])
        if number % 20 == 0:
            points = build_report(history.list_periods(), Shortlists(), 0).fleet.history
            assert min(number, 24) <= len(points) <= 120
            assert (points[0].first_round, points[-1].last_round) == (1, number)
            assert sum(point.round_count for point in points) == number


def test_a_large_change_within_a_wide_margin_is_not_steady():
    periods = [create_period(1, {"bus": [-0.5, -1.7]}), create_period(2, {"bus": [0.5, 1.7]})]
    assert build_report(periods, Shortlists(), 0).fleet.trend == "unknown"


def test_a_stored_history_of_level_2_merges_with_level_3():
    history, table = OutcomeHistory(), create_table([create_site_upload("bus", gain=1, error=3)])

    def add_rounds(numbers, feature_level):
        for number in numbers:
            command = summarize_round(table._replace(round=number), float(number), 4)
            if feature_level == 2:
                cohorts = tuple((key, values[:12]) for key, values in command.period.cohorts)
                period = msgspec.structs.replace(command.period, cohorts=cohorts)
                command = RecordOutcomes(period=period, visits=command.shortlists.visits)
            history.add_round(*msgspec.structs.astuple(decode_command(encode_command(command)))[:2])

    add_rounds(range(1, 41), 2)
    stored = msgspec.msgpack.decode(msgspec.msgpack.encode(history))
    assert list(stored) == ["days", "hours", "rounds", "visits"]
    tally = [4, 4, 4, 4, 4, 0, 0, 0, 0, 0, 4.0, 4.0]
    assert stored["hours"] == [[1, 4, 4, 1.0, 4.0, [[["bus", ""], tally]]]]
    history = msgspec.convert(stored, OutcomeHistory)
    assert [visit.site_id for visit in history.get_shortlists().visits] == ["site-0000"]
    add_rounds(range(41, 81), 3)
    report = build_report(history.list_periods(), history.get_shortlists(), 0)
    assert (report.round_count, report.fleet.gain, report.fleet.error) == (80, 1, 3)
    assert (report.fleet.unreliable_share, report.unreliable_site_count) == (1, 1)


@pytest.mark.parametrize("day_count", [0, 3])
def test_a_cohort_that_its_sites_have_left_has_no_shares(day_count):
    history = OutcomeHistory()
    for number, room_type in enumerate(["typo", *["bus"] * 40], 1):
        table = create_table([create_site_upload(room_type, (0, 1), gain=1, error=3)])
        closed_at = number + (number > 1) * day_count * DAY_SECONDS
        history.add_round(build_period(table._replace(round=number), float(closed_at)), [])
    cohorts = build_report(history.list_periods(), Shortlists(), 0).cohorts
    assert {c.room_type: (c.site_count, c.unreliable_share, c.helped_share) for c in cohorts} == {
        "bus": (1, 1, 1),
        "typo": (0, None, None),
    }


def test_the_gain_of_an_uncalibrated_site_counts_as_unmeasured():
    uploads = [create_site_upload("bus", (0, 1), gain=0.2, status="ok")] * 3
    uploads.append(create_site_upload("bus", (9,), gain=-9, status="uncalibrated"))
    fleet = build_fleet_report(create_table(uploads)).fleet
    assert (fleet.gain, fleet.unmeasured_share) == (0.2, 0.25)
