"""Full, slow, stalled and failing disks."""

import asyncio
import resource
from concurrent.futures import ThreadPoolExecutor

import pytest

from tests.support.api_client import ApiClient
from tests.support.cluster import wait_until
from tests.support.deltas import put_delta, put_whole
from tests.support.faults.load import run_delta_load
from tests.support.faults.scenarios import create_matrix, verify_recovery

DISK_FAULTS = {
    "nearly-full": {"free_disk_bytes": 1 << 20},
    "full": {"fsync_error": "ENOSPC"},
    "failed-fsync": {"fsync_error": "EIO"},
    "stalled": {"fsync_stall": True},
    "stalled-reads": {"read_stall": True},
    "slow": {"fsync_delay_seconds": 2.0},
}
REFUSAL_CODES = {
    "nearly-full": "disk_full",
    "full": "disk_full",
    "failed-fsync": "unavailable",
    "stalled": "unavailable",
}


async def inject_faults(cluster, names, **faults):
    await asyncio.gather(*(cluster.injectors[name].inject_faults(**faults) for name in names))


def end_faults(cluster):
    for injector in cluster.injectors.values():
        injector.set_faults()


@pytest.mark.parametrize(
    ("node_count", "fault", "role"),
    create_matrix([3], DISK_FAULTS, ("leader", "follower"), quick=["3-failed-fsync-leader"])
    + create_matrix([5], DISK_FAULTS, ["leader"]),
)
async def test_disks_of_a_minority_fail(create_cluster, node_count, fault, role):
    cluster = await create_cluster(node_count)
    async with run_delta_load(cluster, site_count=100) as load:
        faulty_nodes = await cluster.choose_nodes(role, node_count // 2)
        await inject_faults(cluster, faulty_nodes, **DISK_FAULTS[fault])
        for _ in range(2):
            await load.wait_for_full_round()
        end_faults(cluster)
        for name in faulty_nodes:
            await cluster.wait_for_replica(name)
        await verify_recovery(cluster, load, *faulty_nodes)


@pytest.mark.parametrize(("node_count", "fault"), create_matrix((3, 5), REFUSAL_CODES))
async def test_disks_of_a_majority_fail(create_cluster, node_count, fault):
    cluster = await create_cluster(node_count)
    async with run_delta_load(cluster, round_interval_seconds=10) as load:
        faulty_nodes = cluster.random.sample(cluster.names, node_count // 2 + 1)
        healthy = cluster.list_others(*faulty_nodes)
        blend_round = await cluster.commit_probe_upload(load.get_open_round)
        expected_blend = await cluster.fetch_probe_blend(healthy[0], blend_round, wait_seconds=30)
        with load.declare_outage():
            await inject_faults(cluster, faulty_nodes, **DISK_FAULTS[fault])
            round_number = await load.get_open_round()
            await cluster.require_refusal(healthy[0], round_number, REFUSAL_CODES[fault])
            for name in cluster.names:
                assert await cluster.fetch_probe_blend(name, blend_round) == expected_blend
            end_faults(cluster)
        # Whatever was acknowledged meanwhile must be on the failing disks too.
        await cluster.kill_nodes(*healthy)
        await load.wait_for_full_round()


@pytest.mark.parametrize("node_count", create_matrix((3, 5)))
async def test_every_disk_is_slow(create_cluster, node_count):
    cluster = await create_cluster(node_count)
    async with run_delta_load(cluster) as load:
        await inject_faults(cluster, cluster.names, fsync_delay_seconds=0.2)
        for _ in range(2):
            await load.wait_for_full_round()


@pytest.mark.parametrize("role", create_matrix(("leader", "follower")))
async def test_no_file_can_be_written(create_cluster, role):
    """A file size limit of zero makes the kernel fail the writes of the node and of etcd."""
    cluster = await create_cluster()
    async with run_delta_load(cluster) as load:
        (faulty_node,) = await cluster.choose_nodes(role)
        node_pid, etcd_pid = cluster.local.get_pid(faulty_node), cluster.get_etcd_pid(faulty_node)
        limits = resource.prlimit(node_pid, resource.RLIMIT_FSIZE)
        for pid in (node_pid, etcd_pid):
            resource.prlimit(pid, resource.RLIMIT_FSIZE, (0, limits[1]))
        await wait_until(lambda: cluster.get_etcd_pid(faulty_node) != etcd_pid)
        for _ in range(3):
            await load.wait_for_full_round()
        resource.prlimit(node_pid, resource.RLIMIT_FSIZE, limits)
        await cluster.wait_for_replica(faulty_node)
        await verify_recovery(cluster, load, faulty_node)


@pytest.mark.fault_matrix
async def test_node_that_must_rejoin_cannot_write(create_cluster):
    """Its attempts to rejoin must not starve the commits of the others, whose disks are slow."""
    cluster = await create_cluster()
    async with run_delta_load(cluster) as load:
        (faulty_node,) = await cluster.choose_nodes("follower")
        await cluster.kill_nodes(faulty_node)
        await cluster.damage_disk(faulty_node, "etcd-deleted")
        await inject_faults(cluster, cluster.list_others(faulty_node), fsync_delay_seconds=0.3)
        cluster.injectors[faulty_node].set_faults(fsync_error="ENOSPC")
        cluster.start_nodes(faulty_node)
        await wait_until(lambda: cluster.injectors[faulty_node].was_triggered("fsync_error"))
        for _ in range(3):
            await load.wait_for_full_round()
        end_faults(cluster)
        await verify_recovery(cluster, load, faulty_node)


@pytest.mark.fault_matrix
async def test_deltas_on_a_stalled_disk_do_not_stop_that_nodes_blends(create_cluster):
    """Sites under load fail over, so only a request to the faulty node shows this."""
    cluster = await create_cluster()
    api, url = ApiClient(cluster.local.cluster), cluster.local.cluster.get_node("node1").url
    uploads = {f"site-{index}": cluster.create_upload() for index in range(64)}
    api.change_sites(uploads)
    for site_id, upload in uploads.items():
        assert put_whole(api, site_id, (1, 1), upload).status == 201
    api.close_round()
    # Afterwards no base is in the node's memory.
    await cluster.stop_nodes("node1")
    cluster.start_nodes("node1")
    await cluster.wait_until_ready()
    cluster.injectors["node1"].set_faults(fsync_stall=True, read_stall=True)
    await wait_until(lambda: cluster.injectors["node1"].was_triggered("fsync_stall"))
    changed = cluster.create_upload()

    def send_delta(site_id):
        answer = put_delta(api, site_id, (2, 1), changed, (1, 1), uploads[site_id], url)
        if answer.status != 201:
            assert answer.message["code"] == "base_upload_missing"
            assert put_whole(api, site_id, (2, 1), changed, url).status == 201

    with ThreadPoolExecutor(len(uploads)) as executor:
        list(executor.map(send_delta, uploads))
    api.close_round()
    assert {api.get_blend(site_id, url=url).message["round"] for site_id in uploads} == {2}
    end_faults(cluster)


@pytest.mark.fault_matrix
async def test_stalled_caches_of_all_compute_processes_cost_no_blend(create_cluster):
    """The site `absent` uploads once, so its blend should move from a board to the caches."""
    cluster = await create_cluster()
    api, injectors = ApiClient(cluster.local.cluster), cluster.injectors.values()
    api.change_sites(["absent"])
    for injector in injectors:
        injector.set_faults(blend_cache_stall=True)
    assert put_whole(api, "absent", (1, 1), cluster.create_upload()).status == 201
    api.close_round()
    expected_blend = api.get_blend("absent").message
    async with run_delta_load(cluster) as load:
        await wait_until(lambda: all(item.was_triggered("blend_cache_stall") for item in injectors))
        for _ in range(2):
            await load.wait_for_full_round()
        for node in cluster.local.cluster.nodes:
            answer = await asyncio.to_thread(api.get_blend, "absent", url=node.url)
            assert answer.message == expected_blend
        end_faults(cluster)


@pytest.mark.parametrize("fault", create_matrix(DISK_FAULTS))
async def test_a_worker_with_a_failing_disk_still_computes(create_cluster, fault):
    cluster = await create_cluster(worker_count=1)
    async with run_delta_load(cluster) as load:
        await load.wait_for_full_round()
        # Only after a restart does a worker read its disk.
        await cluster.stop_nodes("worker1")
        faults = {"upload_read_stall": True} if fault == "stalled-reads" else {}
        cluster.injectors["worker1"].set_faults(**faults)
        cluster.start_nodes("worker1")
        await cluster.wait_until_ready()
        await inject_faults(cluster, ["worker1"], **DISK_FAULTS[fault])
        round_number = await load.get_open_round()
        await load.wait_for_full_round()
        site_ids = set((await cluster.admin.get_manifest(round_number)).site_ids)
        digests = await cluster.admin.get_blend_digests(round_number, site_ids, "worker1")
        assert digests.keys() == site_ids != set()
        end_faults(cluster)
