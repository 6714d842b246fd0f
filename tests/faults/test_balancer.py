"""Sites that reach the cluster only through a TCP balancer, while one node fails."""

import asyncio
import contextlib
import ssl

import aiohttp
import pytest

from protoblend import AsyncSiteClient, create_upload
from protoblend.admin.provisioning.nodes import change_public_url
from protoblend.admin.provisioning.ports import allocate_ports
from protoblend.admin.provisioning.renewal import renew_certificates
from protoblend.config.cluster import load_cluster
from tests.support.balancer import run_balancer
from tests.support.cluster import wait_until
from tests.support.faults.scenarios import create_matrix
from tests.support.operations import call_node

DEADLINE_SECONDS = 60
UPLOAD = {"space": "test", "classes": [0], "sample_counts": [30], "prototypes": [[0.0, 1.0]]}
FAULTS = "cut", "peer-port", "state-paused", "paused", "killed"


async def inject_fault(cluster, name, fault, stack=None):
    others = cluster.list_others(name)
    if fault == "cut":
        cluster.network.partition_nodes([name], others)
    elif fault == "peer-port":
        cluster.network.block_connections([name], others, ["peer_port"])
        cluster.network.block_connections(others, [name], ["peer_port"])
    elif fault == "killed":
        await cluster.kill_nodes(name)
    else:
        await stack.enter_async_context(cluster.pause_nodes(name, front_ends=fault == "paused"))


async def send_plain_upload(session, url, site_id):
    """Resend on the kept connection, as the SDKs of earlier releases do."""
    while True:
        with contextlib.suppress(aiohttp.ClientError, TimeoutError):
            async with session.get(f"{url}/v1/rounds/current") as response:
                round_number = (await response.json()).get("round")
            if round_number is not None:
                path = f"/v1/sites/{site_id}/rounds/{round_number}/uploads/1"
                async with session.put(url + path, json=UPLOAD) as response:
                    await response.read()
                    if response.ok:
                        return
        await asyncio.sleep(0.2)


@pytest.mark.parametrize("fault", create_matrix(FAULTS, quick=["cut", "state-paused"]))
async def test_sites_leave_a_failed_node(create_cluster, fault):
    cluster = await create_cluster(has_proxies=True, start=False, round_interval_seconds=4)
    directory, port = cluster.local.directory, allocate_ports(1)
    renew_certificates(change_public_url(cluster.local.cluster, [], f"https://127.0.0.1:{port}"))
    cluster.start_nodes(*cluster.names)
    await cluster.wait_until_ready()
    site_ids = [f"bus-{index}" for index in range(12)]
    tokens = await cluster.admin.change_sites(site_ids, "enroll")
    ca_path = cluster.local.cluster.ca_path
    upload = create_upload(*UPLOAD.values())
    async with contextlib.AsyncExitStack() as stack:
        url = await stack.enter_async_context(run_balancer(load_cluster(directory), port))
        sessions, clients = {}, []
        # One after another, so that every node gets two connections of each kind.
        for site_id in site_ids[:6]:
            sessions[site_id] = await stack.enter_async_context(
                aiohttp.ClientSession(
                    connector=aiohttp.TCPConnector(
                        ssl=ssl.create_default_context(cafile=ca_path), keepalive_timeout=600
                    ),
                    headers={"Authorization": f"Bearer {tokens[site_id]}"},
                    timeout=aiohttp.ClientTimeout(15),
                )
            )
            await send_plain_upload(sessions[site_id], url, site_id)
        for site_id in site_ids[6:]:
            client = AsyncSiteClient(site_id, tokens[site_id], url, ca=ca_path, state_path=None)
            clients.append(await stack.enter_async_context(client))
            await client.send_upload(upload)
        await inject_fault(cluster, cluster.random.choice(cluster.names), fault, stack)
        await cluster.admin.close_round()
        async with asyncio.timeout(DEADLINE_SECONDS):
            blends = await asyncio.gather(
                *(client.run_round(upload) for client in clients),
                *(send_plain_upload(session, url, key) for key, session in sessions.items()),
            )
        assert all(blends[: len(clients)])


async def test_a_node_that_cannot_exchange_records_is_unready(create_cluster):
    cluster = await create_cluster(has_proxies=True)
    name = cluster.random.choice(cluster.names)
    await inject_fault(cluster, name, "peer-port")
    await wait_until(lambda: not cluster.local.is_ready(name), timeout_seconds=20)
    _, body = call_node(cluster.local.cluster, "", "GET", "/readyz", node_name=name)
    assert "peer_port" in body["detail"]
    assert all(map(cluster.local.is_ready, cluster.list_others(name)))
    cluster.network.heal_links()
    await cluster.wait_until_ready()


async def test_the_balancers_probe_fails_only_where_sites_cannot_be_served(create_cluster):
    cluster = await create_cluster(has_proxies=True)

    def list_statuses(path):
        config = cluster.local.cluster
        return [call_node(config, "", "GET", path, node_name=name)[0] for name in cluster.names]

    for name in cluster.names:
        cluster.injectors[name].set_faults(free_disk_bytes=0)
    await wait_until(lambda: list_statuses("/readyz") == [503] * 3)
    assert list_statuses("/readyz?serving=true") == [200] * 3
    await inject_fault(cluster, cluster.names[0], "cut")
    await wait_until(lambda: list_statuses("/readyz?serving=true") == [503, 200, 200], 20)


async def test_sites_leave_a_full_node_that_reaches_too_few_others(create_cluster):
    cluster = await create_cluster(has_proxies=True)
    config = cluster.local.cluster
    cluster.injectors["node1"].set_faults(free_disk_bytes=0)
    cluster.network.block_connections(["node1"], ["node2"], ["peer_port"])

    def list_statuses():
        path = "/readyz?serving=true"
        return [call_node(config, "", "GET", path, node_name=name)[0] for name in cluster.names]

    await wait_until(lambda: list_statuses() == [503, 200, 200], 20)


async def test_a_node_that_passes_the_probe_beside_a_cut_off_member_gives_receipts(create_cluster):
    cluster = await create_cluster(has_proxies=True)
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus"])
    others = cluster.list_others("node2")
    cluster.network.block_connections(["node2"], others, ["etcd_peer_port"])
    cluster.network.block_connections(others, ["node2"], ["etcd_peer_port"])
    cluster.network.block_connections(["node1"], ["node3"], ["peer_port"])
    await wait_until(lambda: not cluster.local.is_ready("node2"))
    await cluster.wait_until_ready("node3")
    for sequence in range(1, 11):
        await wait_until(
            lambda: call_node(config, "", "GET", "/readyz?serving=true", None, "node1")[0] == 200
        )
        path = f"/v1/sites/bus/rounds/1/uploads/{sequence}"
        assert call_node(config, tokens["bus"], "PUT", path, UPLOAD, "node1")[0] == 201
