"""A whole fleet connects at once. Slow handshakes make a few hundred sites an overload."""

import asyncio
import collections
import re
import shutil

import pytest

from protoblend.storage.segments import SegmentKey, SegmentStore
from tests.support.api_client import ApiClient
from tests.support.cluster import wait_until
from tests.support.deltas import put_whole
from tests.support.faults.load import run_delta_load, run_load
from tests.support.faults.process_faults import PROCESS_FAULTS
from tests.support.faults.scenarios import create_matrix

NODE_OPTIONS = {"front_end_count": 1}


def count_connections(cluster, names):
    """Return the nodes' new connections since their start, by outcome."""
    api, counts = ApiClient(cluster.local.cluster), collections.Counter()
    for name in names:
        url = cluster.local.cluster.get_node(name).url
        text = api.send_request("GET", "/metrics", url=url).body.decode()
        for outcome, count in re.findall(r'connections_total\{outcome="(\w+)"\} (\S+)', text):
            counts[outcome] += float(count)
    return counts


@pytest.mark.parametrize(
    ("client", "handshake_seconds"),
    create_matrix(("sdk", "plain", "plain-without-backoff"), (0, 0.06), quick=["sdk-0.06"]),
)
async def test_fleet_reconnects_after_every_node_restarts(
    create_cluster, client, handshake_seconds
):
    cluster, site_count = await create_cluster(node_options=NODE_OPTIONS), 450
    options = {"plain_fraction": float(client != "sdk"), "round_interval_seconds": 5}
    options["plain_backs_off"] = client == "plain"
    async with run_load(cluster, site_count=site_count, **options) as load:
        await load.wait_for_first_close()
        with load.declare_outage():
            async with PROCESS_FAULTS["kill"](cluster, *cluster.names):
                for injector in cluster.injectors.values():
                    injector.set_faults(handshake_delay_seconds=handshake_seconds)
                await asyncio.sleep(2)
        await cluster.wait_until_ready()
        await load.wait_for_full_round()
        for injector in cluster.injectors.values():
            injector.set_faults()
    assert not handshake_seconds or count_connections(cluster, cluster.names)["shed"] > 0


@pytest.mark.parametrize("worker_disks", create_matrix(("kept", "emptied")))
async def test_workers_load_from_slow_aggregators_after_every_node_restarts(
    create_cluster, worker_disks
):
    cluster = await create_cluster(
        worker_count=4, node_options=NODE_OPTIONS, parameters={"reference_count": 6}
    )
    async with run_delta_load(cluster, site_count=120, round_interval_seconds=5) as load:
        await load.wait_for_full_round()
        await load.wait_for_moment("before-close")
        with load.declare_outage():
            async with PROCESS_FAULTS["kill"](cluster, *cluster.local.node_names):
                for name in cluster.local.node_names:
                    if name in cluster.names:
                        cluster.injectors[name].set_faults(upload_read_delay_seconds=0.4)
                    elif worker_disks == "emptied":
                        shutil.rmtree(cluster.get_data_directory(name))
        await cluster.wait_until_ready()
        await load.wait_for_full_round()
        for name in cluster.names:
            assert cluster.injectors[name].was_triggered("upload_read_delay_seconds")
            cluster.injectors[name].set_faults()


@pytest.mark.parametrize("fault", create_matrix(("stalled", "deleted"), quick=["stalled"]))
async def test_a_restarted_worker_needs_no_upload_from_the_aggregators(create_cluster, fault):
    cluster = await create_cluster(worker_count=1, node_options=NODE_OPTIONS)
    api, key = ApiClient(cluster.local.cluster), SegmentKey("uploads", 1)
    api.change_sites(site_ids := [f"site-{index}" for index in range(10)])
    for site_id in site_ids:
        assert put_whole(api, site_id, (1, 1), cluster.create_upload()).status == 201
    api.close_round()

    def open_store(name):
        return SegmentStore(cluster.get_data_directory(name) / "segments")

    expected = await cluster.admin.get_blend_digests(1, site_ids, "node1")
    await wait_until(lambda: len(open_store("worker1").list_digests(key)) == len(site_ids))
    async with PROCESS_FAULTS["kill"](cluster, *cluster.local.node_names):
        for name in cluster.names:
            if fault == "stalled":
                cluster.injectors[name].set_faults(upload_read_stall=True)
            else:
                open_store(name).delete_segment(key)
    await cluster.wait_until_ready()
    assert await cluster.admin.get_blend_digests(1, site_ids, "worker1") == expected
    if fault == "deleted":
        assert await cluster.admin.get_blend_digests(1, site_ids, "node1") == expected
        await wait_until(lambda: len(open_store("node1").list_digests(key)) == len(site_ids))


@pytest.mark.parametrize(
    ("fault", "role"), create_matrix(("kill", "pause"), ("leader", "follower"))
)
async def test_sdk_sites_replace_a_failed_owner_on_open_connections(create_cluster, fault, role):
    cluster, site_count = await create_cluster(node_options=NODE_OPTIONS), 150
    options = {"plain_fraction": 0, "round_interval_seconds": 10, "warmup_round_count": 1}
    async with run_load(cluster, site_count=site_count, **options) as load:
        faulty_nodes = await cluster.choose_nodes(role)
        round_number, others = await load.get_open_round(), cluster.list_others(*faulty_nodes)
        await asyncio.sleep((await cluster.admin.get_current_round()).seconds_until_close - 0.4)
        previous_count = count_connections(cluster, others)["accepted"]
        async with PROCESS_FAULTS[fault](cluster, *faulty_nodes):
            await load.wait_for_blends(round_number)
            new_count = count_connections(cluster, others)["accepted"] - previous_count
    # A third of the sites have lost their owner.
    assert new_count < site_count / 6


async def test_a_plain_client_whose_poll_of_a_paused_node_times_out_is_served_by_another(
    create_cluster,
):
    """The paused node's connection is as silent as that of a node that holds the poll."""
    cluster = await create_cluster(node_options=NODE_OPTIONS)
    api = ApiClient(cluster.local.cluster)
    site_id, (paused_name, *other_names) = api.enroll_site(), cluster.names
    assert put_whole(api, site_id, (1, 1), cluster.create_upload()).status == 201
    request = (
        f"GET /v1/sites/{site_id}/blend?after=0&wait=40 HTTP/1.1\r\nHost: node\r\n"
        f"Authorization: Bearer {api.tokens[site_id]}\r\n\r\n"
    )
    with api.open_connection() as stream:
        stream.sendall(request.encode())
        async with cluster.pause_nodes(paused_name):
            url = cluster.local.cluster.get_node(other_names[0]).url
            path, token = "/v1/admin/rounds/1/close", api.cluster.admin_token
            await wait_until(
                lambda: api.send_request("POST", path, token=token, url=url).status == 200
            )
            stream.settimeout(1)
            with pytest.raises(TimeoutError):
                stream.recv(1)
            for name in other_names:
                url = cluster.local.cluster.get_node(name).url
                assert api.get_blend(site_id, "after=0&wait=30", url=url).message["round"] == 1


@pytest.mark.fault_matrix
async def test_new_sites_in_a_burst_need_no_second_handshake(create_cluster):
    cluster = await create_cluster(node_options=NODE_OPTIONS)
    options = {"scenario": "burst", "plain_fraction": 0, "round_interval_seconds": 4}
    async with run_load(cluster, site_count=200, round_count=1, **options) as load:
        await load.wait_for_first_close()
    requests = [exchange for exchange in load.list_exchanges() if exchange.kind != "receipt"]
    assert 200 <= len({(each.site_id, each.node_url) for each in requests if each.site_id}) < 220
