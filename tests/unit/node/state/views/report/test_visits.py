import numpy as np

from protoblend.node.state.views.report import visits
from protoblend.protocol.uploads import create_upload

DIMENSION = 16


def add_sites(planner, name, site_count, classes=(), *, center=None, cohort=None, **options):
    """With `center`, the sites have unlabelled means around it."""
    rng = np.random.default_rng(site_count)
    tags = options.pop("tags", None)
    for index in range(site_count):
        mean = {}
        if center is not None:
            mean = {"unlabelled_mean": rng.normal(center, 1, DIMENSION), "unlabelled_count": 300}
        prototypes = np.ones((len(classes), DIMENSION))
        upload = create_upload("test", classes, [9] * len(classes), prototypes, tags, **mean)
        planner.add_site(f"{name}-{index}", cohort or (name, name), upload, **options)


def list_names(planner):
    return [visit.site_id.split("-")[0] for visit in planner.plan_visits()]


def test_visits_start_in_the_largest_unlabelled_cohort_and_then_spread():
    planner = visits.VisitPlanner()
    add_sites(planner, "large", 40)
    add_sites(planner, "small", 15)
    add_sites(planner, "served", 60)
    add_sites(planner, "labelled", 20, range(5), cohort=("served", "served"))
    names = list_names(planner)
    assert names[0] == "large"
    assert set(names[:8]) == {"large", "small"}
    assert len({visit.site_id for visit in planner.plan_visits()}) == visits.VISIT_COUNT


def test_a_visit_labels_the_counts_that_its_room_type_has_and_the_site_lacks():
    planner = visits.VisitPlanner()
    add_sites(planner, "old", 10, range(9), cohort=("bus", "ap1"))
    add_sites(planner, "new", 10, range(3), cohort=("bus", "ap2"))
    first = planner.plan_visits()[0]
    assert (first.hardware, first.counts) == ("ap2", (3, 4, 5, 6, 7, 8))


def test_unlabelled_means_find_a_group_that_tags_hide():
    planner = visits.VisitPlanner()
    add_sites(planner, "labelled", 30, range(5), center=0, cohort=("bus", "ap1"))
    add_sites(planner, "served", 40, center=0, cohort=("bus", "ap1"))
    add_sites(planner, "hidden", 10, center=6, cohort=("bus", "ap1"))
    add_sites(planner, "huge", 1, center=1e37, cohort=("bus", "ap1"))
    assert list_names(planner)[:2] == ["hidden"] * 2


def test_excluded_and_faulty_sites_are_not_visited():
    planner = visits.VisitPlanner()
    add_sites(planner, "excluded", 5, is_shared=False)
    add_sites(planner, "stuck", 5, tags={"protoblend.mode": "stuck"})
    add_sites(planner, "moved", 1, tags={"protoblend.mode": "moved"})
    assert list_names(planner) == ["moved"]
    assert visits.VisitPlanner().plan_visits() == []


def test_a_sample_stands_for_the_whole_fleet(monkeypatch):
    monkeypatch.setattr(visits, "_MAX_SAMPLE_SIZE", 100)
    planner = visits.VisitPlanner()
    add_sites(planner, "served", 1500)
    add_sites(planner, "labelled", 10, range(5), cohort=("served", "served"))
    add_sites(planner, "needy", 500)
    assert list_names(planner)[0] == "needy"
