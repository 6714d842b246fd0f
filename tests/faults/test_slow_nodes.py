"""One node is slow but alive, so that no election starts. The others must not wait for it."""

import asyncio
import contextlib
import statistics
import time

import pytest

from tests.support.faults.cluster import log_step
from tests.support.faults.etcd import get_raft_term
from tests.support.faults.load import run_delta_load
from tests.support.faults.scenarios import create_matrix, verify_recovery
from tests.support.faults.slowness import SLOWDOWNS

# The promise of docs/guarantees.md.
RECOVERY_SECONDS = 10.0
# Sites that upload to the slow node need rounds that are longer than its receipts take.
ROUND_SECONDS = 5.0
# Seconds of a one-way delay, a flush or a pause. The default election timeout is 0.6 s.
SEVERITIES = {"link": (0.1, 0.5, 0.9, 2.0), "disk": (0.1, 0.5), "cpu": (0.15, 0.45)}
CASES = [
    case
    for resource, severities in SEVERITIES.items()
    for case in create_matrix(
        (3, 5),
        ["leader"],
        [resource],
        severities,
        quick=["3-leader-link-0.9"] if resource == "link" else [],
    )
    + create_matrix([3], ["follower"], [resource], [severities[0], severities[-1]])
]


@pytest.mark.parametrize(("node_count", "role", "resource", "seconds"), CASES)
async def test_the_majority_does_not_wait_for_a_slow_node(
    create_cluster, node_count, role, resource, seconds
):
    cluster = await create_cluster(node_count, has_proxies=resource == "link")
    async with run_delta_load(cluster, round_interval_seconds=ROUND_SECONDS) as load:
        (slow_name,) = await cluster.choose_nodes(role)
        healthy_names = cluster.list_others(slow_name)
        onset_time = time.time()
        log_step(f"slowing the {resource} of {slow_name}")
        async with SLOWDOWNS[resource](cluster, slow_name, seconds):
            await asyncio.sleep(onset_time + RECOVERY_SECONDS - time.time())
            term = await get_raft_term(cluster, *healthy_names)
            summaries = await asyncio.gather(*map(cluster.get_own_summary, healthy_names))
            assert any(summary.is_etcd_leader for summary in summaries)
            await load.wait_for_full_round()
            assert await get_raft_term(cluster, *healthy_names) == term
            end_time = time.time()
        await verify_recovery(cluster, load, slow_name)
    urls = {cluster.local.cluster.get_node(name).url for name in healthy_names}
    uploads = [
        item
        for item in load.list_exchanges()
        if item.kind == "upload" and item.node_url in urls and item.finished_at < end_time
    ]
    later_uploads = [item for item in uploads if item.started_at > onset_time + RECOVERY_SECONDS]
    assert not [item for item in later_uploads if item.status >= 500]
    latencies = [item.finished_at - item.started_at for item in later_uploads if item.status == 201]
    # A receipt that waits for the slow node takes longer than its delay.
    assert statistics.median(latencies) < seconds


@pytest.mark.parametrize(
    ("node_count", "resource", "seconds"),
    [
        *create_matrix((3, 5), ["link"], [0.04]),
        *create_matrix([3], ["disk"], [0.1]),
        *create_matrix([3], ["cpu"], [0.08]),
    ],
)
async def test_a_uniformly_slow_cluster_keeps_its_leader(
    create_cluster, node_count, resource, seconds
):
    cluster = await create_cluster(node_count, has_proxies=resource == "link")
    async with (
        run_delta_load(cluster, round_interval_seconds=ROUND_SECONDS) as load,
        contextlib.AsyncExitStack() as stack,
    ):
        for name in cluster.names:
            await stack.enter_async_context(SLOWDOWNS[resource](cluster, name, seconds))
        await asyncio.sleep(2 * RECOVERY_SECONDS)
        await load.wait_for_full_round()
    assert not any(cluster.count_log_lines(name, "transferring etcd's") for name in cluster.names)


@pytest.mark.fault_matrix
async def test_a_leader_with_short_repeated_stalls_is_replaced(create_cluster):
    """Each stall is too short for the window of 16 samples."""
    cluster = await create_cluster()
    async with run_delta_load(cluster, round_interval_seconds=ROUND_SECONDS) as load:
        (slow_name,) = await cluster.choose_nodes("leader")
        deadline = time.monotonic() + 300
        while await cluster.choose_nodes("leader") == [slow_name]:
            assert time.monotonic() < deadline
            async with SLOWDOWNS["cpu"](cluster, slow_name, 0.3):
                await asyncio.sleep(1.2)
            await asyncio.sleep(4.8)
        log_step(f"{slow_name} no longer leads")
        await load.wait_for_full_round()
    assert any(cluster.count_log_lines(name, "transferring etcd's") for name in cluster.names)
