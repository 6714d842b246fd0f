"""The report stays true while sites come, go and start to measure, and with many cohorts."""

import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from protoblend.control.state.outcomes import MAX_COHORT_COUNT
from protoblend.control.state.sites import SiteRecord
from protoblend.protocol.sketches import STRATUM, compute_sketch
from protoblend.reporting.reliability import rank_unreliable_sites
from protoblend.reporting.report.builder import build_report
from protoblend.reporting.report.gauges import build_metrics
from protoblend.reporting.report.shortlists import load_shortlists, select_shortlists
from tests.support.site_tables import MemoryCluster, create_site_upload


def create_cohort(room_type, site_count, gain=None, **status):
    """The sites' gains are `gain` and up to 0.04 more."""
    return {
        f"{room_type}-{index}": create_site_upload(
            room_type,
            (0, 1),
            **status,
            **({} if gain is None else {"gain": gain + index % 5 / 100}),
        )
        for index in range(site_count)
    }


async def run_rounds(rounds, silent_ids=(), restart_index=None, **settings):
    """Return the report after `rounds`. The node restarts before `rounds[restart_index]`."""
    cluster = MemoryCluster(**settings)
    cluster.enroll_sites([*itertools.chain(*rounds, silent_ids)])
    node = cluster.start_node()
    for index, uploads in enumerate(rounds):
        node = cluster.start_node() if index == restart_index else node
        await cluster.record_round(node, uploads)
    return build_report(cluster.state.outcomes.list_periods(), select_shortlists(cluster.state), 0)


def find_cohort(report, room_type):
    (cohort,) = (cohort for cohort in report.cohorts if cohort.room_type == room_type)
    return cohort


def create_largest_cohorts():
    """As many cohorts as the history keeps apart, with errors of 0.4 and 0.5."""
    return {
        site_id: upload
        for index in range(MAX_COHORT_COUNT)
        for site_id, upload in create_cohort(
            f"type{index}", 3, 0.1, error=0.4 + index % 2 / 10
        ).items()
    }


async def test_verdict_follows_sites_that_have_just_started_to_measure():
    measured = [create_cohort("bus", 12, gain=-1)] * 2
    assert (await run_rounds(measured)).fleet.verdict == "hurting"
    report = await run_rounds([create_cohort("bus", 12)] * 24 + measured)
    assert report.fleet.verdict == "hurting"


async def test_cohort_keeps_its_verdict_while_it_is_absent():
    hotels = create_cohort("hotel", 5, gain=0.1)
    buses = {f"bus-{n}": create_site_upload("bus", (0, 1), gain=-0.35 - n / 20) for n in range(3)}
    assert find_cohort(await run_rounds([hotels | buses] * 4), "bus").verdict == "hurting"
    report = await run_rounds([hotels | buses] * 4 + [hotels] * 2)
    assert find_cohort(report, "bus").verdict == "hurting"


async def test_absent_sites_do_not_change_the_trend():
    hotels, buses = create_cohort("hotel", 20, gain=0.05), create_cohort("bus", 20, gain=0.5)
    assert (await run_rounds([hotels | buses] * 8)).fleet.trend == "steady"
    report = await run_rounds([hotels | buses] * 4 + [hotels] * 4)
    assert report.fleet.trend in ("steady", "unknown")


async def test_restart_keeps_the_absent_sites_in_the_lists_of_the_last_day():
    rounds = [create_cohort("bus", 9, gain=0.1, error=3)] + [create_cohort("hotel", 3)] * 4
    expected = await run_rounds(rounds, upload_retention_rounds=2)
    assert expected.unreliable_site_count == 9
    report = await run_rounds(rounds, restart_index=4, upload_retention_rounds=2)
    assert report.unreliable_site_count == 9


async def test_error_range_covers_the_pooled_cohorts():
    report = await run_rounds([create_largest_cohorts() | create_cohort("ferry", 1, 0.1, error=8)])
    assert [cohort.error for cohort in report.cohorts if cohort.scope == "other"] == [8]
    (sentence,) = (line for line in report.summary if "counting error is" in line)
    assert "to 0.50" not in sentence


async def test_enrolling_untagged_sites_lowers_the_participation_only_by_their_share():
    buses = create_cohort("bus", 100)
    rounds = [{}, {}, *[buses] * 4]
    assert (await run_rounds(rounds)).fleet.participation == 1
    report = await run_rounds(rounds, silent_ids=["new-0", "new-1"])
    assert report.fleet.participation > 0.95


async def test_silent_site_of_a_pooled_cohort_is_not_counted_in_another():
    def get_hash(upload):
        return compute_sketch(upload) & STRATUM.pack_value(-1)

    uploads = create_largest_cohorts()
    hashes = set(map(get_hash, uploads.values()))
    candidates = (create_site_upload(f"ferry{index}", (0, 1)) for index in itertools.count())
    ferry = next(upload for upload in candidates if get_hash(upload) in hashes)
    rounds = [uploads | {"ferry": ferry}] + [uploads] * 4

    async def list_site_counts(restart_index):
        report = await run_rounds(rounds, restart_index=restart_index, upload_retention_rounds=2)
        return {cohort.site_count for cohort in report.cohorts if cohort.room_type}

    assert await list_site_counts(None) == {3}
    site_counts = await list_site_counts(4)
    assert site_counts == {3}


async def test_gain_of_a_site_with_one_class_and_no_status_does_not_change_the_verdict():
    buses = create_cohort("bus", 6, gain=0.2)
    uncalibrated = create_site_upload("bus", (9,), gain=-9, status="uncalibrated")
    assert (await run_rounds([buses | {"old": uncalibrated}])).fleet.verdict == "helping"
    report = await run_rounds([buses | {"old": create_site_upload("bus", (9,), gain=-9)}])
    assert report.fleet.verdict == "helping"


def create_buses(name, gain):
    return {f"{name}-{key}": upload for key, upload in create_cohort("bus", 20, gain).items()}


@pytest.mark.parametrize("half_round_count", [1, 4, 30])
async def test_sites_that_come_and_go_within_a_cohort_do_not_change_the_trend(half_round_count):
    day, night = create_buses("day", 0.5), create_buses("night", 0.05)
    for earlier, later in [(day | night, night), (night, day | night), (day, night)]:
        report = await run_rounds([earlier] * half_round_count + [later] * half_round_count)
        for group in (report.fleet, find_cohort(report, "bus")):
            assert (group.trend, group.gain_change) == ("steady", 0)


@pytest.mark.parametrize("restart_index", [None, 4])
async def test_falling_gains_show_although_better_sites_join(restart_index):
    later = create_buses("old", 0.1) | create_buses("new", 0.9)
    report = await run_rounds([create_buses("old", 0.5)] * 4 + [later] * 4, (), restart_index)
    assert (report.fleet.trend, report.fleet.gain_change) == ("worsening", -0.4)


async def test_change_during_an_absence_counts_once():
    before, after = (create_buses("day", gain) | create_buses("night", gain) for gain in (0.5, 0.1))
    report = await run_rounds([before] * 4 + [create_buses("night", 0.1)] + [after] * 3)
    assert report.fleet.gain_change == pytest.approx((-0.2 - 3 * 0.4) / 4)


@pytest.mark.parametrize("change_index", [1, 8, 21, 40])
async def test_merging_rounds_into_hours_keeps_the_change_of_a_constant_fleet(change_index):
    gains = [0.5] * change_index + [0.1] * (60 - change_index)
    report = await run_rounds([create_cohort("bus", 5, gain) for gain in gains])
    expected = (sum(gains[30:]) - sum(gains[:30])) / 30
    assert report.fleet.gain_change == pytest.approx(expected, abs=1e-4)


async def test_rounds_without_a_gain_do_not_change_the_margin_after_they_are_merged():
    measured, unmeasured = create_cohort("bus", 3, gain=-0.4), create_cohort("bus", 3)
    expected = (await run_rounds([measured])).fleet.gain_margin
    report = await run_rounds([unmeasured, measured] + [unmeasured] * 45)
    assert report.fleet.gain_margin == find_cohort(report, "bus").gain_margin == expected > 0


async def test_one_round_of_many_sites_adds_no_confidence_to_the_gain_of_one_site():
    single = create_cohort("bus", 1, gain=0.5)
    report = await run_rounds([single] * 35 + [create_cohort("bus", 12, gain=-0.02) | single])
    assert report.fleet.verdict == "unclear"


async def test_periods_of_level_3_compare_only_cohorts_of_equal_size():
    cluster, hotels = MemoryCluster(), create_cohort("hotel", 5, gain=0.1, error=1)
    night = hotels | create_buses("night", 0.05)
    day = night | create_buses("day", 0.5)
    cluster.enroll_sites(day)
    cluster.state.feature_level, node = 4, cluster.start_node()
    for uploads in [day] * 22 + [night] * 22:
        await cluster.record_round(node, uploads)
    # Level 3 stored at most 16 fields of a tally.
    periods = [
        replace(period, cohorts=[(key, values[:16]) for key, values in period.cohorts])
        for period in cluster.state.outcomes.list_periods()
    ]
    report = build_report(periods, select_shortlists(cluster.state), 0)
    assert (report.fleet.trend, find_cohort(report, "bus").trend) == ("steady", "unknown")


@pytest.mark.parametrize("last_error", [None, 3, 1])
async def test_restart_changes_no_list_of_more_absent_sites_than_the_report_names(last_error):
    buses = {f"bus-{n}": create_site_upload("bus", error=3 + n / 10) for n in range(30)}
    rounds = [buses] + [create_cohort("hotel", 3, error=2.5)] * 6
    if last_error:
        rounds.append(create_cohort("bus", 30, error=last_error))
    expected = await run_rounds(rounds, upload_retention_rounds=2)
    assert expected.unreliable_site_count == (3 if last_error == 1 else 33)
    assert await run_rounds(rounds, restart_index=4, upload_retention_rounds=2) == expected


@pytest.mark.parametrize(("later_gain", "trend"), [(0.5, "steady"), (0.1, "worsening")])
async def test_trend_over_several_days_of_buses_that_stop_at_night(later_gain, trend):
    cluster, hotels = MemoryCluster(), create_cohort("hotel", 20, gain=0.05)
    cluster.enroll_sites(hotels | create_cohort("bus", 20))
    node = cluster.start_node()
    for hour in range(0, 8 * 24, 2):
        buses = create_cohort("bus", 20, 0.5 if hour < 4 * 24 else later_gain)
        await cluster.record_round(node, hotels | (buses if 6 <= hour % 24 < 20 else {}), 7200)
    assert cluster.state.outcomes.days
    report = build_report(
        cluster.state.outcomes.list_periods(), select_shortlists(cluster.state), 0
    )
    assert report.fleet.trend == trend
    # The buses show their new gain only from the fourth of the later half's 48 rounds on.
    assert report.fleet.gain_change == pytest.approx((later_gain - 0.5) / 2 * 45 / 48)


@pytest.mark.parametrize("round_count", [12, 60])
async def test_fluctuation_while_sites_join_leaves_no_lasting_change(round_count):
    old, new = create_buses("old", 0.2), create_cohort("bus", 180, gain=0.2)
    rounds = [old] * 2 + [create_buses("old", 0.6) | new] + [old | new] * (round_count - 3)
    report = await run_rounds(rounds)
    old_site_change = -0.4 / (round_count / 2)
    assert old_site_change / 4 < report.fleet.gain_change < 0


async def test_change_of_many_sites_that_joined_late_is_not_magnified():
    old = create_buses("old", 0.2)
    later = [old | create_cohort("bus", 180, gain) for gain in (0.2, 0.1, 0.1, 0.1)]
    report = await run_rounds([old] * 4 + later)
    assert -0.1 < report.fleet.gain_change <= 0


@pytest.mark.parametrize("site_counts", [[5] * 2 + [50] * 6, [5] * 6 + [50] * 2, range(5, 50, 6)])
async def test_noise_in_a_growing_cohort_is_within_the_margin_of_the_trend(site_counts):
    generator, trends = np.random.default_rng(0), []
    for _ in range(20):
        rounds = [
            {
                f"bus-{index}": create_site_upload("bus", (0, 1), gain=gain)
                for index, gain in enumerate(generator.normal(0.3, 0.15, site_count).tolist())
            }
            for site_count in site_counts
        ]
        trends.append((await run_rounds(rounds)).fleet.trend)
    assert trends.count("improving") + trends.count("worsening") <= 1


@pytest.mark.parametrize("restart_index", [None, 9, 12])
async def test_absent_sites_do_not_move_the_chart(restart_index):
    """At index 12, the absent sites' uploads have expired."""
    hotels, buses = create_cohort("hotel", 3, -0.15), create_cohort("bus", 92, 0.15, error=1)
    rounds = [hotels | buses] * 8 + [hotels] * 8 + [hotels | buses]
    report = await run_rounds(rounds, restart_index=restart_index, upload_retention_rounds=2)
    for group in (report.fleet, *report.cohorts):
        assert len({(x.gain, x.error, x.helped_share) for x in group.history}) == 1
        assert (len(group.history), group.trend) == (17, "steady")


async def test_falling_gains_still_show_after_their_sites_have_left():
    def create_fleet(step):
        buses = create_cohort("bus", 60, 0.5 - 0.4 * min(step, 1))
        return (buses if step < 2 else {}) | create_cohort("hotel", 10, 0.1 + step / 10)

    report = await run_rounds([create_fleet(step) for step in (0, 0, 0, 1, 2, 2, 2, 2)])
    assert (report.fleet.trend, find_cohort(report, "bus").trend) == ("worsening", "worsening")
    assert "The gain is falling for bus (by 0.30)." in report.summary


async def test_a_falling_cohort_is_named_with_its_change_and_not_its_mean():
    rounds = [create_cohort("bus", 9, gain) | create_cohort("hotel", 3, 0) for gain in (0.9, 0.7)]
    assert "The gain is falling for bus (by 0.20)." in (await run_rounds(rounds)).summary


async def test_shares_are_those_of_the_newest_round():
    unlabelled = {f"bus-{index}": create_site_upload("bus") for index in range(10)}
    report = await run_rounds([unlabelled] * 9 + [unlabelled | create_cohort("bus", 8, 0.1)])
    assert (report.fleet.unlabelled_share, report.fleet.helped_share) == (0.2, 0.8)
    assert any(line.startswith("20% of the sites share no labels") for line in report.summary)


async def test_metrics_count_an_absent_site_as_silent_but_keep_its_gain():
    cluster, buses = MemoryCluster(), create_cohort("bus", 5, 0.1)
    cluster.enroll_sites(buses)
    node = cluster.start_node()
    for uploads in (buses, create_cohort("bus", 2, 0.1)):
        await cluster.record_round(node, uploads)
    samples = {item.name: item.samples for item in build_metrics(cluster.state.outcomes)}
    counts = {x.labels["outcome"]: x.value for x in samples["protoblend_fleet_sites"] if x.value}
    assert counts == {"helped": 2, "silent": 3}
    assert samples["protoblend_fleet_gain"][0].value == pytest.approx(0.12)


async def test_revoking_sites_beyond_the_listed_ones_lowers_the_unreliable_count():
    cluster = MemoryCluster()
    buses = {f"bus-{n}": create_site_upload("bus", error=3 + n / 10) for n in range(30)}
    cluster.enroll_sites(buses)
    await cluster.record_round(node := cluster.start_node(), buses)
    # The report lists only the 20 sites with the highest errors.
    cluster.enroll_sites([])
    cluster.state.sites.update(
        dict.fromkeys(["bus-0", "bus-1", "bus-29"], SiteRecord(1, revoked=True))
    )
    cluster.state.change_revisions.record_shared_change()
    for tables in (node.tables, cluster.start_node().tables):
        lists = await load_shortlists(cluster.state, tables)
        dashboard_rows = rank_unreliable_sites(await tables.load_table(1))
        assert lists.unreliable_site_count == len(dashboard_rows) == 27
        assert len(lists.unreliable_sites) == 20


@pytest.mark.parametrize(
    ("status", "reason"),
    [("no_data", "Its sensor sends no rows"), ("drifting", "Its status is 'drifting'")],
)
async def test_every_status_but_ok_is_unreliable_with_its_reason(status, reason):
    uploads = {name: create_site_upload("bus", status=name) for name in ("ok", status)}
    report = await run_rounds([uploads])
    assert [(site.site_id, site.reason) for site in report.unreliable_sites] == [(status, reason)]
