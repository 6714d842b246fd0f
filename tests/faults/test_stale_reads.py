"""A node that has missed a close or a revocation must not answer from what it knew before."""

import asyncio
import contextlib
import http.client
import json
import ssl
import time

import msgspec
import pytest

from protoblend.admin.processes import list_child_pids
from protoblend.control.etcd import client as etcd_client
from protoblend.protocol.messages import MSGPACK_MEDIA_TYPE
from protoblend.protocol.spaces import SpaceDefinition
from protoblend.protocol.uploads import encode_upload
from protoblend.runtime.tasks import spawn_task
from tests.support.cluster import wait_until
from tests.support.faults.cluster import pause_process, resume_process
from tests.support.faults.etcd import open_etcd_client
from tests.support.faults.scenarios import create_matrix
from tests.support.operations import call_node, enroll_sites, run_round, send_uploads


class Connection(http.client.HTTPSConnection):
    """Is opened before a node's pause, so that a request can be waiting when the node resumes."""

    def __init__(self, config, name):
        node, context = config.get_node(name), ssl.create_default_context(cafile=config.ca_path)
        super().__init__(node.host, node.port, timeout=60, context=context)
        self.connect()

    def send_request(self, token, method, path, body=None):
        headers = {"Authorization": f"Bearer {token}", "Content-Type": MSGPACK_MEDIA_TYPE}
        self.request(method, path, body, headers | {"Accept": "application/json"})

    def read_answer(self):
        response = self.getresponse()
        return response.status, json.loads(response.read() or "null")


async def call_until_success(*arguments):
    def get_success():
        answer = call_node(*arguments)
        return answer[0] == 200 and answer

    return (await wait_until(get_success, interval_seconds=0.03))[1]


@contextlib.asynccontextmanager
async def depose_leader_unnoticed(cluster, leader, follower):
    """Pause `leader` during the block. It then gets an old confirmation of its leadership.

    A follower repeats an unanswered ReadIndex request after 0.5 s, with the same identifier. An
    affected etcd takes the acknowledgement of the first copy for that of the second, and with it
    confirms every read that is queued before the second.
    """
    network, node_pid = cluster.network, cluster.local.get_pid(leader)
    etcd_pid, front_end_pids = cluster.get_etcd_pid(leader), list_child_pids(node_pid)
    async with open_etcd_client(cluster, follower) as etcd:
        await etcd.call("kv/range", {"key": b"k"}, dict)
        network.block_data([leader], [follower])
        spawn_task(etcd.call("kv/range", {"key": b"k"}, dict))
        await asyncio.sleep(0.2)
        network.block_data([follower], [leader])
        await asyncio.sleep(0.45)
        network.unblock_data(leader, follower)
        # A poll from before the pause would occupy the member's only ReadIndex request.
        network.block_data([leader], [leader])
        await asyncio.sleep(0.13)
    pause_time = time.monotonic()
    try:
        await asyncio.gather(*map(pause_process, [node_pid, *front_end_pids]))
        network.unblock_data(leader, leader)
        await asyncio.sleep(0.05)
        await pause_process(etcd_pid)
        network.partition_nodes([leader], cluster.list_others(leader))
        yield
    finally:
        for pid in [etcd_pid, *front_end_pids]:
            resume_process(pid)
        await asyncio.sleep(0.02)
        resume_process(node_pid)
    await asyncio.sleep(0.08)
    network.unblock_data(follower, leader, sent_before=pause_time)
    await asyncio.sleep(0.12)
    network.heal_links()


@pytest.mark.parametrize("attempt_count", create_matrix([2, 8], quick=["2"]))
async def test_blend_version_is_monotonic_after_a_leader_pause(create_cluster, attempt_count):
    cluster = await create_cluster(has_proxies=True)
    config = cluster.local.cluster
    tokens = enroll_sites(config, 3)
    run_round(config, tokens)
    request = tokens["bus-0"], "GET", "/v1/sites/bus-0/blend"
    for _ in range(attempt_count):
        await cluster.wait_until_ready()
        # Each node then asks its own member first again.
        await asyncio.sleep(etcd_client._PREFERENCE_SECONDS + 1)
        leader, follower, other = await cluster.choose_nodes("leader", 3)
        round_number = send_uploads(config, tokens)[0]["round"]
        close_path = f"/v1/admin/rounds/{round_number}/close"
        with contextlib.closing(Connection(config, leader)) as connection:
            async with depose_leader_unnoticed(cluster, leader, follower):
                await call_until_success(
                    config, config.admin_token, "POST", close_path, None, other
                )
                blend = await call_until_success(config, *request, None, other)
                assert blend["round"] == round_number
                connection.send_request(*request)
            status, body = connection.read_answer()
        assert status == 503 or (status, body["round"]) == (200, round_number)


@pytest.mark.parametrize(
    "fault", create_matrix(["pause", "slow-links", "partition"], quick=["pause"])
)
async def test_a_revoked_token_gets_nothing_from_a_lagging_node(create_cluster, fault):
    cluster = await create_cluster(has_proxies=True)
    config = cluster.local.cluster
    revoker, laggard, other = await cluster.choose_nodes("leader", 3)
    tokens, body = enroll_sites(config, 2), encode_upload(cluster.create_upload())
    # Without a value it is a lookup, which commits nothing.
    definition = SpaceDefinition("test", "columns", "")
    for site_id, token in tokens.items():
        await cluster.wait_until_ready()
        upload_path = f"/v1/sites/{site_id}/rounds/1/uploads/"
        requests = [
            ("PUT", upload_path + "1", body),
            ("GET", upload_path + "1"),
            ("GET", "/v1/rounds/current"),
            ("GET", f"/v1/sites/{site_id}/blend"),
            ("PUT", upload_path + "2", body),
            ("PUT", f"/v1/sites/{site_id}/space-definition", msgspec.msgpack.encode(definition)),
        ]
        with contextlib.ExitStack() as stack:
            connections = [Connection(config, laggard) for _ in requests]
            for connection in connections:
                stack.callback(connection.close)

            def is_acknowledged(connection=connections[0], request=(token, *requests[0])):
                connection.send_request(*request)
                return connection.read_answer()[0] in (200, 201)

            await wait_until(is_acknowledged)
            if fault == "slow-links":
                cluster.network.degrade_links(0.1, 0.0)
            elif fault == "partition":
                cluster.network.partition_nodes([laggard], [revoker, other])
            async with cluster.pause_nodes(*[laggard] * (fault == "pause")):
                change = {"action": "revoke", "site_ids": [site_id]}
                await call_until_success(
                    config, config.admin_token, "POST", "/v1/admin/sites", change, revoker
                )
                for connection, request in zip(connections, requests, strict=True):
                    connection.send_request(token, *request)
            statuses = [connection.read_answer()[0] for connection in connections]
        cluster.network.heal_links()
        assert set(statuses) <= {401, 503}, statuses
