"""The estimate of the gain of sites that cannot measure it."""

import msgspec
import numpy as np
import pytest

from benchmarks.report_coverage import run_pilot
from protoblend.control.state.commands import FEATURE_LEVEL_0_3_1
from protoblend.control.state.outcomes import Shortlists
from protoblend.protocol.blends import PEERS_ONLY_TAG
from protoblend.protocol.scores import LabelScores, format_scores
from protoblend.reporting.absent_sites import AbsentSites, collect_absent_sites
from protoblend.reporting.report.recorder import summarize_round
from protoblend.reporting.site_scores import GainSource
from tests.support.site_tables import create_site_upload, create_table
from tests.unit.reporting.report.test_changing_fleet import find_cohort, run_rounds


def create_sites(room_type, site_count, scores, classes=(), **status):
    status = {"mode": "sharing"} | status | ({} if scores is None else {"scores": scores})
    upload = create_site_upload(room_type, classes, **status)
    return {f"{room_type}-{scores}-{status['mode']}-{n}": upload for n in range(site_count)}


def create_scorers(room_type, gains, site_count=4):
    """They lose 0.1 themselves."""
    scores = format_scores(LabelScores(20, (1.0,) * 4, gains))
    sites = create_sites(room_type, site_count, scores, range(9), gain=-0.1, error=0.5)
    return {f"{room_type}-scorer-{index}": upload for index, upload in enumerate(sites.values())}


BUSES = create_scorers("bus", (3, 2, 1, 0.5)) | create_sites("bus", 6, "0")


async def test_the_estimate_weights_the_scores_by_the_fleet_s_label_levels():
    uploads = BUSES | create_sites("bus", 3, "5") | create_sites("bus", 2, "no_blend")
    uploads |= create_sites("bus", 1, "1", mode="fallback")
    report = await run_rounds([uploads | {"plain-client": create_site_upload("bus")}])
    assert [(group.labels, group.site_count, group.gain) for group in report.label_groups] == [
        ("none", 6, 3),
        ("few", 3, 1),
        ("many", 4, -0.1),
        ("no_blend", 3, 0),
    ]
    fleet = report.fleet
    assert fleet.estimated_gain == pytest.approx((18 + 3 - 0.4) / 16)
    assert (fleet.gain, fleet.verdict, fleet.estimated_site_count) == (-0.1, "helping", 16)
    assert report.summary[0].startswith("Sharing helps: blends lower the counting error by 1.29")


async def test_a_cohort_takes_the_scores_of_its_own_sites_or_else_of_the_fleet():
    hotels = create_scorers("hotel", (1, 1, 0, 0)) | create_sites("hotel", 4, "0")
    report = await run_rounds([BUSES | hotels | create_sites("shop", 5, "0")])
    hotel, shop = (find_cohort(report, name) for name in ("hotel", "shop"))
    assert (hotel.estimated_gain, hotel.verdict) == (0.45, "helping")
    # Buses and hotel rooms differ, so a shop may differ from both.
    assert (shop.estimated_gain, shop.verdict) == (2, "unclear")


async def test_sites_of_release_0_3_1_count_by_their_classes_or_by_a_gain_from_many_samples():
    released = {
        "unlabelled": create_site_upload("bus", mode="sharing"),
        "short-visit": create_site_upload("bus", (3, 7), mode="sharing", gain=0, status="ok"),
        "labelled": create_site_upload("bus", range(9), mode="sharing", gain=0.4, status="ok"),
    }
    for upload in released.values():
        upload.tags[PEERS_ONLY_TAG] = "true"
    report = await run_rounds([create_scorers("bus", (3, 2, 1, 0.5)) | released])
    gains = {group.labels: (group.site_count, group.gain) for group in report.label_groups}
    assert gains == {"none": (1, 3), "few": (1, 1), "many": (5, 0)}
    assert report.fleet.measured_site_count == 5


async def test_short_visits_of_release_0_3_1_give_no_error_and_a_small_loss_is_no_verdict():
    def create_upload(classes, **status):
        upload = create_site_upload("bus", classes, mode="sharing", status="ok", **status)
        return msgspec.structs.replace(upload, tags=upload.tags | {PEERS_ONLY_TAG: "true"})

    uploads = {f"labelled-{n}": create_upload(range(9), gain=-0.02, error=0.5) for n in range(8)}
    uploads |= {f"visited-{n}": create_upload((3, 7), gain=-0.3, error=0) for n in range(4)}
    fleet = (await run_rounds([uploads])).fleet
    assert (fleet.gain, fleet.error, fleet.verdict) == (-0.02, 0.5, "unclear")


async def test_without_three_scorers_the_verdict_says_which_sites_it_leaves_out():
    report = await run_rounds([create_scorers("bus", (3,) * 4, 2) | create_sites("bus", 6, "0")])
    assert (report.fleet.estimated_gain, report.label_groups) == (None, [])
    assert "at the sites that measure it" in report.summary[0]
    assert any("needs 3 well-labelled sites" in line for line in report.summary)


@pytest.mark.parametrize(("gain", "verdict"), [(-0.04, "unclear"), (-0.9, "hurting")])
async def test_without_an_estimate_a_loss_must_outweigh_the_unmeasured_sites(gain, verdict):
    upload = create_site_upload("bus", range(9), mode="sharing", gain=gain, error=0.5)
    uploads = {f"labelled-{n}": upload for n in range(16)} | create_sites("bus", 8, None)
    report = await run_rounds([uploads])
    assert (report.fleet.gain, report.fleet.verdict) == (gain, verdict)
    assert report.summary[0].startswith("Sharing hurts") == (verdict == "hurting")


async def test_a_cohort_of_few_sites_has_no_estimate_that_would_show_their_labels():
    report = await run_rounds([BUSES | create_sites("hotel", 1, "2")])
    hotel = find_cohort(report, "hotel")
    assert (hotel.estimated_gain, hotel.history[0].estimated_gain) == (None, None)
    assert report.fleet.estimated_site_count == 11


async def test_the_verdict_and_the_trend_follow_a_fall_in_the_last_of_many_rounds():
    report = await run_rounds([BUSES] * 50 + [BUSES | create_scorers("bus", (-2, 0, 0, 0))])
    assert (report.fleet.verdict, report.fleet.trend) == ("hurting", "worsening")
    assert report.fleet.estimated_gain_change == -3


@pytest.mark.parametrize(
    ("gains", "trend"), [((2.5, 2.6, 0, 2.5), "worsening"), ((3, 3, 0, 3), "unknown")]
)
async def test_a_fall_within_the_margin_is_a_trend_only_if_the_scorers_agree(gains, trend):
    scorers = {
        f"bus-scorer-{index}": create_scorers("bus", (gain, 2, 1, 0.5))["bus-scorer-0"]
        for index, gain in enumerate(gains)
    }
    assert (await run_rounds([BUSES, BUSES | scorers])).fleet.trend == trend


async def test_a_fall_is_not_hidden_by_the_wider_margin_that_it_causes():
    scorers = {
        f"bus-scorer-{index}": create_scorers("bus", (gain, 2, 1, 0.5))["bus-scorer-0"]
        for index, gain in enumerate((-9, -9, 3.2, 3.2))
    }
    assert (await run_rounds([BUSES, BUSES, BUSES | scorers])).fleet.trend == "worsening"


async def test_sites_that_lose_their_blend_for_a_round_leave_no_trend():
    dropped = dict.fromkeys(
        create_sites("bus", 6, "0"), *create_sites("bus", 1, "no_blend").values()
    )
    fleet = (await run_rounds([BUSES, BUSES | dropped] * 3 + [BUSES])).fleet
    assert (fleet.trend, fleet.estimated_gain_change) == ("steady", 0)


@pytest.mark.parametrize("restart_index", [None, 5])
async def test_absent_sites_do_not_move_the_estimate(restart_index):
    hotels = create_scorers("hotel", (1, 1, 0, 0)) | create_sites("hotel", 4, "0")
    rounds = [BUSES | hotels] + [hotels] * 6
    fleet = (await run_rounds(rounds, (), restart_index, upload_retention_rounds=2)).fleet
    assert {period.estimated_gain for period in fleet.history} == {fleet.estimated_gain}
    assert (fleet.trend, fleet.estimated_site_count) == ("steady", 18)


async def test_new_sites_and_new_labels_cause_no_trend():
    labelled = dict.fromkeys(create_sites("bus", 6, "0"), *create_sites("bus", 1, "20").values())
    more_scorers = create_scorers("bus", (0, 0, 0, 0), 9) | BUSES
    for later in (BUSES | labelled, more_scorers):
        fleet = (await run_rounds([BUSES, later])).fleet
        assert fleet.history[1].estimated_gain < fleet.history[0].estimated_gain - 0.5
        assert (fleet.trend, fleet.estimated_gain_change) == ("steady", 0)


@pytest.mark.parametrize(
    "text", ["", "21", "-1", "3 1", "x", "3" + " nan" * 8, "3" + " 1e9" * 8, "3  pending", "٣ ٣"]
)
def test_invalid_scores_count_as_none(text):
    table = create_table([create_site_upload("bus", (0, 4), mode="sharing", scores=text)])
    assert (table.scores["source"][0], table.scores["level"][0]) == (GainSource.LABEL_LEVEL, 1)
    assert np.isnan(table.scores["gains"]).all()


def test_nothing_of_level_5_is_stored_while_nodes_of_release_0_3_1_run():
    table = create_table(list(BUSES.values()))
    command = summarize_round(table, 0.0, FEATURE_LEVEL_0_3_1, table)
    assert {len(values) for _, values in command.period.cohorts} == {22}
    assert [*msgspec.to_builtins(command.shortlists)] == [*Shortlists.__struct_fields__[:3]]


def test_the_file_of_absent_sites_keeps_scores_and_opens_without_them():
    table = create_table(list(BUSES.values()))
    saved = collect_absent_sites(table._replace(is_participating=np.zeros(len(BUSES), bool)))
    rows = np.arange(len(BUSES))
    assert saved.select_summaries(table.sites, rows).scores == table.scores.tobytes()
    fields = {
        name: value for name, value in msgspec.structs.asdict(saved).items() if name != "scores"
    }
    released = msgspec.msgpack.decode(msgspec.msgpack.encode(fields), type=AbsentSites)
    assert released.select_summaries(table.sites, rows).records == saved.records


def test_the_intervals_of_a_pilot_contain_its_true_gains():
    result = run_pilot("latent", "deployment", seed=0, site_count=40)
    assert (result.verdict, result.switched_trend) == ("helping", "worsening")
    assert result.trend not in ("improving", "worsening")
    assert result.estimate.is_covering
    assert result.measured.is_covering
    assert result.switched.is_covering
