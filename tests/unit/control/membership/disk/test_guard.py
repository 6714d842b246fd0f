import msgspec
import pytest

from protoblend.control.membership.disk.guard import (
    Action,
    DiskReport,
    decide_start,
    find_fork_observer,
)
from protoblend.control.membership.disk.identity import Progress

CURRENT = {name: Progress(f"disk-{name}", counter=10) for name in "abc"}


def create_report(name, status="intact", progress=None, records=CURRENT):
    progress_by_node = {other: records[other] for other in records if other != name}
    return DiskReport(status, progress or CURRENT[name], progress_by_node)


def decide(own, **reports):
    return decide_start("a", own, "abc", reports).action


def test_a_new_disk_needs_every_other_aggregator():
    own = create_report("a", "new")
    assert decide(own, b=create_report("b")) is Action.WAIT
    assert decide(own, b=create_report("b"), c=create_report("c", records={})) is Action.WAIT
    assert decide(own, b=create_report("b"), c=create_report("c")) is Action.BOOTSTRAP


def test_two_wiped_nodes_cannot_confirm_each_other():
    wiped = Progress("wiped")
    own = create_report("a", "new", wiped)
    accomplice = create_report("b", "new", records={"a": wiped})
    assert decide(own, b=accomplice) is Action.WAIT
    assert decide(own, b=accomplice, c=create_report("c")) is Action.INVALIDATE


def test_a_normal_restart_needs_only_a_majority():
    assert decide(create_report("a")) is Action.WAIT
    assert decide(create_report("a"), b=create_report("b")) is Action.START


@pytest.mark.parametrize(
    "recorded", [Progress("disk-a", counter=11), Progress("other"), Progress("later", disk_epoch=1)]
)
def test_one_newer_record_invalidates_an_old_disk(recorded):
    observer = create_report("c", records={"a": recorded})
    assert decide(create_report("a"), b=create_report("b"), c=observer) is Action.INVALIDATE


def test_a_node_that_missed_a_rejoin_does_not_invalidate_the_new_disk():
    own = create_report("a", progress=Progress("later", disk_epoch=1, counter=1))
    assert decide(own, b=create_report("b")) is Action.START


def test_a_copied_disk_resumes_only_if_all_answer_and_none_is_behind():
    own, copied = create_report("a", "copied"), create_report("b", "copied")
    assert decide(own, b=copied, c=create_report("c", "copied")) is Action.START
    assert decide(own, b=copied, c=create_report("c")) is Action.START
    assert decide(own, b=copied) is Action.REJOIN
    assert decide(own, b=create_report("b"), c=create_report("c")) is Action.REJOIN
    assert decide(own, b=copied, c=create_report("c", "lost")) is Action.REJOIN
    behind = create_report("c", "copied", Progress("disk-c", counter=9))
    assert decide(own, b=copied, c=behind) is Action.REJOIN


@pytest.mark.parametrize(
    ("own_fields", "other_fields"),
    [
        ({"founding_obstacle": "the cluster has run before"}, {}),
        ({}, {"has_started": True}),
        ({}, {"has_snapshot": True}),
    ],
)
def test_empty_disks_do_not_found_a_cluster_that_has_run_or_was_restored(own_fields, other_fields):
    own, b, c = (create_report(name, "new") for name in "abc")
    assert decide(own, b=b, c=c) is Action.BOOTSTRAP
    own, c = msgspec.structs.replace(own, **own_fields), msgspec.structs.replace(c, **other_fields)
    assert decide(own, b=b, c=c) is Action.REJOIN


def test_a_slow_founder_bootstraps_after_the_others_have_started():
    b, c = (msgspec.structs.replace(create_report(name), has_started=True) for name in "bc")
    assert decide(create_report("a", "new"), b=b, c=c) is Action.BOOTSTRAP


@pytest.mark.parametrize("status", ["new", "lost"])
def test_a_node_whose_disk_is_not_mounted_does_not_invalidate_a_mounted_one(status):
    unmounted = create_report("b", status, Progress("empty-b"), records={"a": Progress("empty-a")})
    assert decide(create_report("a"), b=unmounted, c=create_report("c")) is Action.START
    assert find_fork_observer("a", create_report("a"), {"b": unmounted}) is None


@pytest.mark.parametrize(
    ("progress", "expected"),
    [(Progress("second-founding"), "b"), (CURRENT["a"], None), (CURRENT["c"], None)],
)
def test_another_disk_of_the_same_epoch_is_a_fork_unless_it_is_a_clone(progress, expected):
    own = create_report("a", progress=progress)
    assert find_fork_observer("a", own, {"b": create_report("b")}) == expected
