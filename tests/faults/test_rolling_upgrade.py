"""Every node goes from 0.2.0 to this one while sites keep running."""

import asyncio
import functools
import itertools

import pytest

from protoblend.admin.client.api import AdminClient
from protoblend.admin.provisioning.bundles import plan_cluster
from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.commit_log.commands import NEWEST_VERSIONS
from protoblend.protocol.admin import Versions
from protoblend.simulation.history.files import History
from tests.support.api_client import ApiClient
from tests.support.cluster import MANUAL_ROUND_SECONDS, print_node_logs, run_cli, wait_until
from tests.support.deltas import put_delta, put_whole
from tests.support.faults.cluster import FaultCluster
from tests.support.faults.load import run_load
from tests.support.faults.scenarios import create_matrix
from tests.support.released import create_released_environment

SEQUENCES = itertools.count()


async def assert_deltas_are_accepted(cluster, urls):
    """The load's sites would hide a refusal, because they then send the whole upload."""
    api, base = ApiClient(cluster.local.cluster), cluster.create_upload()
    await asyncio.to_thread(api.change_sites, ["delta-probe"])

    def send_upload(put_upload, *arguments):
        key = api.get_open_round(), next(SEQUENCES)
        return put_upload(api, "delta-probe", key, *arguments).status == 201 and key

    send_in_thread = functools.partial(asyncio.to_thread, send_upload)
    for url in urls:
        base_key = await wait_until(functools.partial(send_in_thread, put_whole, base))
        arguments = put_delta, cluster.create_upload(), base_key, base, url
        await wait_until(functools.partial(send_in_thread, *arguments))


@pytest.mark.parametrize(
    ("stop", "worker_order"),
    create_matrix(["stop", "kill"], ["first", "last"], quick=["stop-last"]),
)
async def test_an_upgrade_loses_nothing_and_fails_no_round(tmp_path, seed, stop, worker_order):
    directory, environment = tmp_path / "cluster", create_released_environment("0.2.0")
    nodes = plan_cluster([None] * 3, [None]).nodes
    hosts = [f"--host={node.host}:{node.port}" for node in nodes[:3]]
    options = f"--worker={nodes[3].host}:{nodes[3].port}", "--round-interval", MANUAL_ROUND_SECONDS
    run_cli("cluster", "init", directory, *hosts, *options, env=environment)
    local = LocalCluster(directory)
    try:
        for name in local.node_names:
            local.start_node(name, environment)
        local.wait_until_ready()
        async with AdminClient(local.cluster, retry_seconds=60) as admin:
            cluster = FaultCluster(local, admin, None, seed)
            names = cluster.random.sample(cluster.names, 3)
            names.insert(0 if worker_order == "first" else 3, nodes[3].name)
            # `mixed` sites send deltas, unchanged uploads and unlabelled means.
            async with run_load(cluster, round_interval_seconds=4, uploads="mixed") as load:
                await load.wait_for_full_round()
                for name in names:
                    assert (await admin.get_versions()).current == Versions(2, 2)
                    await load.wait_for_moment("before-close")
                    await (cluster.stop_nodes if stop == "stop" else cluster.kill_nodes)(name)
                    cluster.start_nodes(name)
                    await cluster.wait_until_ready()
                    await assert_deltas_are_accepted(cluster, [local.cluster.get_node(name).url])
                    await load.wait_for_full_round()

                async def is_upgraded():
                    return (await admin.get_versions()).current == NEWEST_VERSIONS

                await wait_until(is_upgraded)
                await assert_deltas_are_accepted(cluster, local.cluster.urls)
                await load.wait_for_full_round()
    finally:
        local.stop()
        print_node_logs(local)
    # An upload that misses the last round enters the next one, whose blends nobody waits for.
    last_round = History(directory / "history").read_header().last_round
    assert all(row.checked_blend_count for row in load.report.rounds if row.round <= last_round)
