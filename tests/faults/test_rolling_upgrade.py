"""Every node goes from 0.3.1 or 0.4.0 to this version while sites of both keep running."""

import asyncio
import contextlib
import functools
import itertools
import sys

import pytest

from protoblend.admin.client.api import AdminClient
from protoblend.admin.provisioning.bundles import plan_cluster
from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.control.state.commands import NEWEST_VERSIONS
from protoblend.protocol.admin import Versions
from protoblend.simulation.history.files import History
from protoblend.simulation.load.simulation import check_against_cluster
from tests.support.api_client import ApiClient
from tests.support.cluster import MANUAL_ROUND_SECONDS, print_node_logs, run_cli, wait_until
from tests.support.deltas import put_delta, put_whole
from tests.support.faults.cluster import FaultCluster
from tests.support.faults.load import run_load
from tests.support.faults.scenarios import create_matrix
from tests.support.released import create_released_environment

SEQUENCES = itertools.count()
RELEASED_VERSIONS = {"0.2.0": Versions(2, 2), "0.3.1": Versions(4, 4), "0.4.0": Versions(5, 5)}
# Prints a line once the sites run, and ends them at the end of its input.
RELEASED_DRIVER = """
import asyncio, pathlib, sys
from protoblend.simulation.load.options import SimulationOptions
from protoblend.simulation.load.simulation import Simulation

async def main(cluster_directory, history_directory):
    options = {"site_count": 12, "site_prefix": "released", "plain_fraction": 0.25}
    options |= {"uploads": "typical", "round_count": 1000}
    simulation = Simulation(
        SimulationOptions(cluster_directory=cluster_directory, **options)
    )
    task = asyncio.create_task(simulation.record_history(history_directory))
    print(await simulation.wait_for_round(0), flush=True)
    await asyncio.to_thread(sys.stdin.read)
    simulation.finish_after(1)
    await task

asyncio.run(main(*map(pathlib.Path, sys.argv[1:])))
"""


@contextlib.asynccontextmanager
async def run_released_sites(environment, cluster_directory, history_directory):
    command = sys.executable, "-c", RELEASED_DRIVER, cluster_directory, history_directory
    pipes = dict.fromkeys(["stdin", "stdout"], asyncio.subprocess.PIPE)
    process = await asyncio.create_subprocess_exec(*command, env=environment, **pipes)
    try:
        assert await process.stdout.readline()
        yield
        process.stdin.close()
        assert await process.wait() == 0
    finally:
        if process.returncode is None:
            process.kill()
            await process.wait()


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
    create_matrix(["stop", "kill"], ["first", "last"], quick=["stop-last", "kill-first"]),
)
async def test_an_upgrade_loses_nothing_and_fails_no_round(tmp_path, seed, stop, worker_order):
    await verify_upgrade(tmp_path, seed, "0.3.1", stop, worker_order)


@pytest.mark.parametrize(
    ("stop", "worker_order"),
    create_matrix(["stop", "kill"], ["first", "last"], quick=["kill-last"]),
)
async def test_an_upgrade_from_0_4_0_loses_nothing(tmp_path, seed, stop, worker_order):
    await verify_upgrade(tmp_path, seed, "0.4.0", stop, worker_order)


async def verify_upgrade(tmp_path, seed, release, stop, worker_order):
    directory, environment = tmp_path / "cluster", create_released_environment(release)
    histories = [directory / "history", tmp_path / "released-history"]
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
            async with (
                run_load(cluster, round_interval_seconds=4, uploads="mixed") as load,
                run_released_sites(environment, directory, histories[1]),
            ):
                await load.wait_for_full_round()
                for name in names:
                    versions = await admin.get_versions()
                    assert versions.current == RELEASED_VERSIONS[release]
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
        report = await asyncio.to_thread(check_against_cluster, histories, local.cluster)
        assert report.passed, report.violations
    finally:
        local.stop()
        print_node_logs(local)
    # An upload that misses the last round enters the next one, whose blends nobody waits for.
    last_round = History(directory / "history").read_header().last_round
    assert all(row.checked_blend_count for row in load.report.rounds if row.round <= last_round)


@pytest.mark.fault_matrix
async def test_a_cluster_founded_by_0_1_0_upgrades_through_later_releases(tmp_path, seed):
    """Its log, checkpoints and bundles still hold what the first release wrote."""
    directory = tmp_path / "cluster"
    arguments = "--workers", 1, "--round-interval", MANUAL_ROUND_SECONDS, "--detach"
    run_cli("cluster", "up", directory, *arguments, env=create_released_environment("0.1.0"))
    local = LocalCluster(directory)

    def restart_node(name, environment):
        local.stop([name])
        local.start_node(name, environment)
        local.wait_until_ready([name])

    async def upgrade_nodes(environment, expected_versions):
        for name in local.node_names:
            await load.wait_for_moment("before-close")
            await asyncio.to_thread(restart_node, name, environment)
            await load.wait_for_full_round()
        await wait_until(lambda: not list(directory.glob("*/token.secret")))
        await load.wait_for_full_round()
        assert (await admin.get_versions()).current == expected_versions

    try:
        async with (
            AdminClient(local.cluster, retry_seconds=60) as admin,
            run_load(FaultCluster(local, admin, None, seed)) as load,
        ):
            for release, versions in RELEASED_VERSIONS.items():
                await upgrade_nodes(create_released_environment(release), versions)
            await upgrade_nodes(None, NEWEST_VERSIONS)
    finally:
        local.stop()
        print_node_logs(local)
