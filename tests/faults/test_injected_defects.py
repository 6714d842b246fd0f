"""The history checker must fail when a real node has a deliberate bug."""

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


def has_recorded_an_older_blend(cluster):
    """Return whether a running site has received an older blend after a newer one."""
    newest_rounds = {}
    batches = History(cluster.local.directory / "history").get_part(0).read_batches()
    # The site process may be writing the last batch.
    with contextlib.suppress(HistoryError):
        for exchange in (exchange for batch in batches for exchange in batch.exchanges):
            if exchange.kind == "blend" and exchange.status == 200:
                if exchange.answer_round < newest_rounds.get(exchange.site_id, 0):
                    return True
                newest_rounds[exchange.site_id] = exchange.answer_round
    return False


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
    async with run_failing_load(cluster) as load:
        await load.wait_for_moment("before-close")
        await cluster.injectors[faulty_node].inject_faults(defect=True)
        # Do not wait for every site's blend: a site that always asks the faulty node for the open
        # round gets no receipt until the defect ends.
        await wait_until(lambda: has_recorded_an_older_blend(cluster))
        cluster.injectors[faulty_node].set_faults()
    assert {Rule.STALE_BLEND, Rule.VERSION_REGRESSION} <= load.report.violation_counts.keys()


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
