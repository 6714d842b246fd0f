"""Receipts that refer to payloads of earlier rounds, while the disks that hold those change."""

import pytest

from protoblend.admin.client.api import AdminClient
from protoblend.admin.provisioning.nodes import remove_node
from protoblend.admin.verification import verify_round
from protoblend.storage.segments import SegmentStore
from protoblend.storage.uploads import split_by_segment
from tests.support.api_client import ApiClient
from tests.support.cluster import wait_until
from tests.support.deltas import put_delta, put_whole
from tests.support.faults.load import run_load
from tests.support.faults.scenarios import create_matrix
from tests.support.operations import enroll_sites, run_round

RETENTION_ROUNDS = 6


async def assert_disk_holds_payloads(cluster, load, name):
    """The node's disk must hold every payload of the newest round, and most must be older."""

    async def find_round_of_references():
        manifest = await cluster.admin.get_manifest(await load.get_open_round() - 1)
        return 2 * len(manifest.list_stored_digests()) < manifest.upload_count and manifest

    manifest = await wait_until(find_round_of_references)
    store = SegmentStore(cluster.get_data_directory(name) / "segments")
    groups = split_by_segment(manifest.iterate_payload_keys(), manifest.upload_count)
    await wait_until(lambda: all(store.list_digests(key) >= set(group) for key, group in groups))
    assert (await verify_round(cluster.admin, manifest.record.round)).is_verified


async def restart_cluster(cluster, load, names):
    """Kill every node, so that no payload stays in memory, and go on with `names`."""
    with load.declare_outage():
        await cluster.kill_nodes(*filter(cluster.local.get_pid, cluster.local.node_names))
        cluster.start_nodes(*names)
        await cluster.wait_until_ready(*names)
    await load.wait_for_full_round()


@pytest.mark.parametrize(
    "damage", create_matrix(("empty", "segments-deleted", "segments-corrupt"), quick=["empty"])
)
async def test_rejoin_while_the_rounds_of_the_payloads_expire(create_cluster, damage):
    cluster = await create_cluster(upload_retention_rounds=RETENTION_ROUNDS)
    async with run_load(cluster, uploads="fleet", site_count=150) as load:
        faulty_node, survivor = await cluster.choose_nodes("leader", 2)
        for _ in range(RETENTION_ROUNDS // 2):
            await load.wait_for_full_round()
        await cluster.kill_nodes(faulty_node)
        await cluster.damage_disk(faulty_node, damage)
        cluster.start_nodes(faulty_node)
        await cluster.wait_until_ready()
        await assert_disk_holds_payloads(cluster, load, faulty_node)
        await restart_cluster(cluster, load, [faulty_node, survivor])


@pytest.mark.fault_matrix
async def test_no_disk_that_first_stored_the_payloads_is_needed(create_cluster):
    cluster = await create_cluster()
    async with run_load(cluster, uploads="fleet") as load:
        await load.wait_for_full_round()
        for name in cluster.names:
            await cluster.kill_nodes(name)
            await cluster.damage_disk(name, "empty")
            cluster.start_nodes(name)
            await cluster.wait_until_ready()
        await assert_disk_holds_payloads(cluster, load, name)
        await restart_cluster(cluster, load, cluster.names[1:])


@pytest.mark.fault_matrix
async def test_a_new_aggregator_replaces_one_that_holds_the_payloads(create_cluster):
    cluster = await create_cluster(start=False)
    initial_names, new_node = cluster.local.node_names, cluster.add_node("aggregator")
    cluster.start_nodes(*initial_names)
    await cluster.wait_until_ready()
    async with run_load(cluster, uploads="fleet") as load:
        removed_node, survivor = await cluster.choose_nodes("leader", 2)
        await load.wait_for_full_round()
        cluster.start_nodes(new_node)
        await cluster.wait_until_ready()
        async with AdminClient(cluster.local.cluster, retry_seconds=60) as admin:
            await remove_node(admin, removed_node)
        await assert_disk_holds_payloads(cluster, load, new_node)
        await restart_cluster(cluster, load, [new_node, survivor])


@pytest.mark.fault_matrix
async def test_rejoin_after_the_receipts_of_the_payloads_round_have_expired(create_cluster):
    """There is no load, because the history checker needs the manifest of every round."""
    cluster = await create_cluster(upload_retention_rounds=2, receipt_retention_rounds=2)
    tokens = enroll_sites(cluster.local.cluster, 130)
    for _ in range(3):
        run_round(cluster.local.cluster, tokens, is_unchanged=True)
    assert (await cluster.admin.list_rounds())[0].round == 2
    assert {key[0] for key in (await cluster.admin.get_manifest(3)).iterate_payload_keys()} == {1}
    for name in cluster.names:
        await cluster.kill_nodes(name)
        await cluster.damage_disk(name, "empty")
        cluster.start_nodes(name)
        await cluster.wait_until_ready()
    assert (await verify_round(cluster.admin, 3)).is_verified


async def test_a_delta_finds_a_base_that_another_node_has_just_committed(create_cluster):
    """The client changes node with each request, and sends a request's body after its head."""
    cluster = await create_cluster()
    api, base = ApiClient(cluster.local.cluster), cluster.create_upload()
    site_id = api.enroll_site()
    assert put_whole(api, site_id, (1, 0), base).outcome == 201
    for sequence in range(8):
        upload = cluster.create_upload()
        assert (
            put_delta(api, site_id, (1, sequence + 1), upload, (1, sequence), base).outcome == 201
        )
        base = upload
