"""The history checker must fail when a real node has a deliberate bug."""

import collections
import contextlib

import pytest

from protoblend.simulation.history.files import History, HistoryError
from protoblend.simulation.history.violations import Rule
from tests.support.cluster import wait_until
from tests.support.faults.load import run_load
from tests.support.faults.scenarios import isolate_recent_uploads


async def start_defective_cluster(create_cluster, defect):
    """Every node has the defect, which stays inactive until the test sets the fault `defect`."""
    cluster = await create_cluster(start=False)
    for injector in cluster.injectors.values():
        injector.environment["FAULT_DEFECT"] = defect
    cluster.start_nodes(*cluster.local.node_names)
    await cluster.wait_until_ready()
    return cluster


def run_failing_load(cluster, **options):
    # A site whose upload is lost waits for its blend forever.
    return run_load(
        cluster, expects_violations=True, stall_timeout_seconds=5, plain_fraction=0.8, **options
    )


def append_segments(source_directory, target_directory):
    for path in (source_directory / "segments").iterdir():
        if not path.name.endswith("-index"):
            with (target_directory / "segments" / path.name).open("ab") as file:
                file.write(path.read_bytes())


def count_old_blends(cluster):
    """Count the outdated blends recorded so far, by rule, without the checker's code."""
    exchanges, counts = [], collections.Counter()
    # The site process may be writing the last batch.
    with contextlib.suppress(HistoryError):
        for batch in History(cluster.local.directory / "history").get_part(0).read_batches():
            exchanges += batch.exchanges
    blends = [item for item in exchanges if item.kind == "blend" and item.status == 200]
    receipts = [item for item in exchanges if item.kind == "upload" and item.is_success]

    def list_earlier_rounds(answers, request, site_id=None):
        earlier = (item for item in answers if item.finished_at < request.started_at)
        return [item.answer_round for item in earlier if site_id in (None, item.site_id)]

    for blend in blends:
        closed_round = max(list_earlier_rounds(blends, blend), default=0)
        joined_rounds = list_earlier_rounds(receipts, blend, blend.site_id)
        held_round = max(list_earlier_rounds(blends, blend, blend.site_id), default=0)
        counts[Rule.VERSION_REGRESSION] += blend.answer_round < held_round
        counts[Rule.STALE_BLEND] += any(
            blend.answer_round < round_number <= closed_round for round_number in joined_rounds
        )
    return counts


async def test_acknowledgement_before_replication_is_caught(create_cluster):
    cluster = await start_defective_cluster(create_cluster, "early-acknowledgement")
    faulty_node = cluster.random.choice(cluster.names)
    async with run_failing_load(cluster) as load:
        await cluster.injectors[faulty_node].inject_faults(defect=True)
        await load.wait_for_moment("before-close")
        await cluster.kill_nodes(faulty_node)
    assert Rule.LOST_UPLOAD in load.report.violation_counts


async def test_blend_from_a_partial_round_is_caught(create_cluster):
    cluster = await start_defective_cluster(create_cluster, "partial-round")
    async with run_failing_load(cluster) as load:
        await cluster.injectors[cluster.random.choice(cluster.names)].inject_faults(defect=True)
    assert {Rule.PARTIAL_ROUND, Rule.WRONG_BLEND} <= load.report.violation_counts.keys()


@pytest.mark.fault_matrix
@pytest.mark.parametrize(
    ("defect", "rule"),
    [
        ("ignored-means", Rule.WRONG_BLEND),
        ("wrong-delta-base", Rule.UNEXPECTED_ANSWER),
        ("stale-reference", Rule.LOST_UPLOAD),
    ],
)
async def test_defect_that_needs_mixed_uploads_is_caught(create_cluster, defect, rule):
    cluster = await start_defective_cluster(create_cluster, defect)
    async with run_failing_load(cluster, uploads="mixed") as load:
        await cluster.injectors[cluster.random.choice(cluster.names)].inject_faults(defect=True)
    assert rule in load.report.violation_counts


async def test_stale_read_is_caught(create_cluster):
    cluster = await start_defective_cluster(create_cluster, "stale-read")
    faulty_node = cluster.random.choice(cluster.names)
    rules = Rule.STALE_BLEND, Rule.VERSION_REGRESSION

    async def miss_one_close():
        """Return whether the defect took effect. On a busy machine, no site may ask in time."""
        await load.wait_for_moment("before-close")
        await cluster.injectors[faulty_node].inject_faults(defect=True)
        await load.wait_for_moment("at-close")
        cluster.injectors[faulty_node].set_faults()
        await load.wait_for_full_round()
        counts = count_old_blends(cluster)
        return all(counts[rule] for rule in rules)

    async with run_failing_load(cluster) as load:
        await wait_until(miss_one_close)
    expected_counts = count_old_blends(cluster)
    for rule in rules:
        assert load.report.violation_counts[rule] >= expected_counts[rule] > 0


async def test_vote_from_an_empty_disk_is_caught(create_cluster):
    cluster = await start_defective_cluster(create_cluster, "empty-disk-vote")
    async with run_failing_load(cluster) as load:
        with load.declare_outage():
            faulty_node, copy, _, laggards = await isolate_recent_uploads(cluster, load)
            # The laggard may have a receipt without its payload. The empty node would then rightly
            # wait for the third node, which has the only other copy and stays down.
            append_segments(copy, cluster.get_data_directory(*laggards))
            await cluster.damage_disk(faulty_node, "empty")
            cluster.injectors[faulty_node].set_faults(defect=True)
            cluster.start_nodes(faulty_node, *laggards)
            await wait_until(lambda: cluster.injectors[faulty_node].was_triggered("defect"))
            await cluster.wait_until_ready()
    assert Rule.LOST_UPLOAD in load.report.violation_counts
