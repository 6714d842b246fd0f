import msgspec
import pytest

from protoblend.control.state.commands import FEATURE_LEVEL_0_3_1, FEATURE_LEVEL_0_4_0
from protoblend.reporting.report.recorder import summarize_round
from protoblend.reporting.report.visits import VISIT_COUNT, plan_visits
from tests.support.site_tables import create_site_upload, create_table


def test_visits_start_in_the_largest_unlabelled_cohort_and_then_spread():
    uploads = [create_site_upload("served", range(5))] * 20
    for room_type, site_count in {"large": 40, "small": 15, "served": 60}.items():
        uploads += [create_site_upload(room_type)] * site_count
    visits = plan_visits(create_table(uploads))
    assert visits[0].room_type == "large"
    assert visits[0].reason == "It has no labels. Labelled sites in its cohort: 0 of 40"
    assert {visit.room_type for visit in visits[:8]} == {"large", "small"}
    assert len({visit.site_id for visit in visits}) == VISIT_COUNT


def test_a_site_that_lacks_most_counts_of_its_room_type_labels_all_that_it_lacks():
    partial = create_site_upload("bus", range(3))
    partial = msgspec.structs.replace(partial, tags=partial.tags | {"hardware": "ap2"})
    uploads = [create_site_upload("bus", range(9)), partial] * 10
    uploads += [create_site_upload("bus", range(21))]
    uploads += [create_site_upload("hotel", range(3)), create_site_upload("hotel")]
    visits = plan_visits(create_table(uploads))
    assert {(visit.room_type, visit.hardware, visit.counts) for visit in visits} == {
        ("bus", "ap2", tuple(range(3, 21))),
        ("hotel", "", tuple(range(21))),
    }


def test_labels_in_another_space_do_not_serve_a_cohort():
    uploads = [create_site_upload("bus", range(5)), create_site_upload("bus")] * 20
    uploads += [create_site_upload("bus", space="other")] * 5
    assert plan_visits(create_table(uploads))[0].site_id == "site-0040"


def test_excluded_silent_and_faulty_sites_are_not_visited_but_a_moved_one_is():
    uploads = [
        create_site_upload("excluded"),
        create_site_upload("stuck", mode="stuck"),
        create_site_upload("moved", range(5), mode="moved"),
    ]
    table = create_table(uploads, silent_count=3)
    table.sites.is_excluded[0] = True
    assert [visit.room_type for visit in plan_visits(table)] == ["moved"]
    assert plan_visits(create_table([])) == []


def test_sites_with_open_requests_come_first_in_their_cohort():
    uploads = [create_site_upload("bus", requests=text) for text in ("0", "-1", "999", "x", "4.0")]
    uploads += [create_site_upload("bus", [0], requests=3)]
    visits = plan_visits(create_table(uploads))
    assert (visits[0].site_id, visits[0].open_request_count) == ("site-0005", 3)
    assert [visit.open_request_count for visit in visits[1:]] == [0] * 5


@pytest.mark.parametrize(("level", "count"), [(FEATURE_LEVEL_0_3_1, 0), (FEATURE_LEVEL_0_4_0, 3)])
def test_open_requests_enter_the_log_only_if_every_node_stores_them(level, count):
    table = create_table([create_site_upload("bus", requests=3)])
    [visit] = summarize_round(table, 0.0, level, table).shortlists.visits
    assert visit.open_request_count == count
    assert (b"open_request_count" in msgspec.msgpack.encode(visit)) == bool(count)
