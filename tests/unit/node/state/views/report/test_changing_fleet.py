"""The report stays true while sites come, go and start to measure, and with many cohorts."""

import itertools

import pytest

from protoblend.commit_log.outcomes import MAX_COHORT_COUNT
from protoblend.node.state.views.report.builder import build_report, select_shortlists
from protoblend.protocol.sketches import STRATUM, compute_sketch
from tests.support.promises import BrokenPromiseError, check_promise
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


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="report_margin_ignores_new_gains: the sample size is divided by rounds in which no "
    "site had a gain",
)
async def test_verdict_follows_sites_that_have_just_started_to_measure():
    measured = [create_cohort("bus", 12, gain=-1)] * 2
    assert (await run_rounds(measured)).fleet.verdict == "hurting"
    report = await run_rounds([create_cohort("bus", 12)] * 24 + measured)
    with check_promise():
        assert report.fleet.verdict == "hurting"


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="absent_cohort_loses_verdict: the sample size is divided by rounds that the cohort "
    "missed",
)
async def test_cohort_keeps_its_verdict_while_it_is_absent():
    hotels = create_cohort("hotel", 5, gain=0.1)
    buses = {f"bus-{n}": create_site_upload("bus", (0, 1), gain=-0.35 - n / 20) for n in range(3)}
    assert find_cohort(await run_rounds([hotels | buses] * 4), "bus").verdict == "hurting"
    report = await run_rounds([hotels | buses] * 4 + [hotels] * 2)
    with check_promise():
        assert find_cohort(report, "bus").verdict == "hurting"


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="absent_sites_change_trend: the trend compares the means of different sets of sites",
)
async def test_absent_sites_do_not_change_the_trend():
    hotels, buses = create_cohort("hotel", 20, gain=0.05), create_cohort("bus", 20, gain=0.5)
    assert (await run_rounds([hotels | buses] * 8)).fleet.trend == "steady"
    report = await run_rounds([hotels | buses] * 4 + [hotels] * 4)
    with check_promise():
        assert report.fleet.trend in ("steady", "unknown")


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="restart_empties_site_lists: a restarted node forgets the absent sites whose uploads "
    "have expired",
)
async def test_restart_keeps_the_absent_sites_in_the_lists_of_the_last_day():
    rounds = [create_cohort("bus", 9, gain=0.1, error=3)] + [create_cohort("hotel", 3)] * 4
    expected = await run_rounds(rounds, upload_retention_rounds=2)
    assert expected.unreliable_site_count == 9
    report = await run_rounds(rounds, restart_index=4, upload_retention_rounds=2)
    with check_promise():
        assert report.unreliable_site_count == 9


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="error_range_omits_pooled_cohorts: the summary's range leaves out the cohorts beyond "
    "the 64 largest",
)
async def test_error_range_covers_the_pooled_cohorts():
    report = await run_rounds([create_largest_cohorts() | create_cohort("ferry", 1, 0.1, error=8)])
    assert [cohort.error for cohort in report.cohorts if cohort.scope == "other"] == [8]
    (sentence,) = (line for line in report.summary if "counting error is" in line)
    with check_promise():
        assert "to 0.50" not in sentence


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="untagged_enrollment_lowers_participation: a new untagged site brings back the rounds "
    "before the fleet's first upload",
)
async def test_enrolling_untagged_sites_lowers_the_participation_only_by_their_share():
    buses = create_cohort("bus", 100)
    rounds = [{}, {}, *[buses] * 4]
    assert (await run_rounds(rounds)).fleet.participation == 1
    report = await run_rounds(rounds, silent_ids=["new-0", "new-1"])
    with check_promise():
        assert report.fleet.participation > 0.95


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="silent_site_joins_wrong_cohort: a silent site's cohort is recovered from an 11-bit "
    "hash of its tags",
)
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
    with check_promise():
        assert site_counts == {3}


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="old_uncalibrated_gain_distorts_verdict: a site of release 0.2.0 sends no status, so "
    "its uncalibrated gain counts",
)
async def test_gain_of_a_site_with_one_class_and_no_status_does_not_change_the_verdict():
    buses = create_cohort("bus", 6, gain=0.2)
    uncalibrated = create_site_upload("bus", (9,), gain=-9, status="uncalibrated")
    assert (await run_rounds([buses | {"old": uncalibrated}])).fleet.verdict == "helping"
    report = await run_rounds([buses | {"old": create_site_upload("bus", (9,), gain=-9)}])
    with check_promise():
        assert report.fleet.verdict == "helping"
