"""Agents, deltas, unlabelled means and withdrawn tokens under node faults."""

import asyncio

import pytest

from protoblend.protocol.uploads import encode_upload
from protoblend.simulation.load.http_session import format_upload_path
from protoblend.simulation.load.simulation import check_against_cluster
from tests.support.api_client import ApiClient
from tests.support.faults.agent_fleet import AgentFleet
from tests.support.faults.load import run_load
from tests.support.faults.process_faults import PROCESS_FAULTS
from tests.support.faults.scenarios import create_matrix

FAULTS = ("kill", "restart", "pause", "pause-state", "kill-etcd", "kill-front-ends")


@pytest.mark.parametrize(
    ("fault", "role"), create_matrix(FAULTS, ("leader", "follower"), quick=["kill-leader"])
)
async def test_agents_and_tokens_while_a_node_fails(create_cluster, tmp_path, fault, role):
    cluster = await create_cluster(worker_count=1, node_options={"front_end_count": 2})
    fleet = AgentFleet(cluster.admin, cluster.local.cluster, tmp_path / "agents", 3, cluster.seed)
    async with run_load(cluster, uploads="mixed") as load, fleet.run_agents():
        await load.wait_for_full_round()
        faulty_nodes = await cluster.choose_nodes(role)
        await load.wait_for_moment("before-close")
        async with PROCESS_FAULTS[fault](cluster, *faulty_nodes):
            await fleet.restart_agent(fleet.agents[0])
            await load.wait_for_full_round()
            await fleet.replace_token(fleet.agents[1])
        await cluster.wait_until_ready()
        for _ in range(2):
            await asyncio.gather(*map(fleet.send_rows, fleet.agents))
            await load.wait_for_full_round()
    report = await asyncio.to_thread(
        check_against_cluster, [fleet.history.directory], cluster.local.cluster
    )
    assert (report.violations, fleet.violations) == ([], [])
    assert min(fleet.counts["delta receipts"], fleet.counts["old token 401"]) > 0, fleet.counts


@pytest.mark.fault_matrix
async def test_a_node_that_missed_a_revocation_commits_no_upload(create_cluster):
    """The requests wait in the paused node, and reach it before it has read the log again."""
    cluster = await create_cluster()
    token = (await cluster.admin.change_sites(["stolen"]))["stolen"]
    round_number = (await cluster.admin.get_current_round()).round
    faulty_node = cluster.names[-1]
    async with cluster.open_session(faulty_node) as session:

        async def put_upload(sequence):
            path = format_upload_path("stolen", round_number, sequence)
            body = encode_upload(cluster.create_upload())
            return (await session.send_request("stolen", token, path, body, 60)).status

        assert await put_upload(1) == 201
        async with cluster.pause_nodes(faulty_node, front_ends=False, etcd=False):
            change = {"site_ids": ["stolen"], "action": "revoke"}
            client, url = ApiClient(cluster.local.cluster), cluster.local.cluster.urls[0]
            client.call_admin("POST", "/v1/admin/sites", change, url=url)
            request = asyncio.create_task(put_upload(2))
            await asyncio.sleep(0.2)
        assert await request in (401, 503)
    await cluster.admin.close_round()
    assert (await cluster.admin.get_manifest(round_number)).sequences == [1]
