"""A whole fleet connects at once. Slow handshakes make a few hundred sites an overload."""

import asyncio
import collections
import re

import pytest

from tests.support.api_client import ApiClient
from tests.support.faults.load import run_load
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
    ("client", "handshake_seconds"), create_matrix(("sdk", "plain"), (0, 0.06), quick=["sdk-0.06"])
)
async def test_fleet_reconnects_after_every_node_restarts(
    create_cluster, client, handshake_seconds
):
    cluster, site_count = await create_cluster(node_options=NODE_OPTIONS), 450
    options = {"plain_fraction": float(client == "plain"), "round_interval_seconds": 5}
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


@pytest.mark.fault_matrix
async def test_new_sites_in_a_burst_need_no_second_handshake(create_cluster):
    cluster = await create_cluster(node_options=NODE_OPTIONS)
    options = {"scenario": "burst", "plain_fraction": 0, "round_interval_seconds": 4}
    async with run_load(cluster, site_count=200, round_count=1, **options) as load:
        await load.wait_for_first_close()
    requests = [exchange for exchange in load.list_exchanges() if exchange.kind != "receipt"]
    assert 200 <= len({(each.site_id, each.node_url) for each in requests if each.site_id}) < 220
