"""An upgrade from 0.3.1 that a dead worker keeps at feature level 4, without a commit record."""

import asyncio
import shutil

import pytest

from protoblend.admin.client.api import AdminClient
from protoblend.admin.provisioning.bundles import plan_cluster
from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.config.cluster import load_cluster
from protoblend.control.etcd.log import EtcdLog
from protoblend.control.log.interface import CompactedError
from protoblend.control.state.commands import FEATURE_LEVEL, ChangeSites, encode_command
from protoblend.protocol.errors import UnavailableError
from protoblend.protocol.joins import create_join_token
from tests.faults.conftest import delete_wal_files
from tests.faults.test_hidden_rollbacks import check_receipt, restart_without_node1
from tests.faults.test_lost_majority import read_survivor, restore_old_checkpoints
from tests.support.api_client import ApiClient
from tests.support.cluster import MANUAL_ROUND_SECONDS, print_node_logs, run_cli, wait_until
from tests.support.faults import disks
from tests.support.faults.cluster import FaultCluster
from tests.support.faults.etcd import open_etcd_client
from tests.support.operations import (
    assert_receipts_exist,
    call_until_answered,
    run_round,
    send_uploads,
)
from tests.support.promises import BrokenPromiseError, check_promise
from tests.support.released import create_released_environment

# The aggregators that still run 0.3.1. The tests damage node2, and read from node3.
with_released_nodes = pytest.mark.parametrize(
    "released_names",
    [(), ("node1",), ("node2",), ("node3",), ("node1", "node2"), ("node1", "node3")],
    ids="+".join,
)


@pytest.fixture
def released_names():
    return ()


@pytest.fixture
async def cluster(tmp_path, seed, released_names):
    """The other aggregators run this version. worker1 has only run 0.3.1, and is stopped."""
    directory, environment = tmp_path / "cluster", create_released_environment("0.3.1")
    nodes = plan_cluster([None] * 3, [None]).nodes
    hosts = [f"--host={node.host}:{node.port}" for node in nodes[:3]]
    options = f"--worker={nodes[3].host}:{nodes[3].port}", "--round-interval", MANUAL_ROUND_SECONDS
    run_cli("cluster", "init", directory, *hosts, *options, env=environment)
    local = LocalCluster(directory)
    try:
        for name in local.node_names:
            local.start_node(name, environment)
        local.wait_until_ready()
        await wait_until(lambda: "registered this" in local.get_log_path("worker1").read_text())
        local.stop()
        async with AdminClient(local.cluster, retry_seconds=60) as admin:
            cluster = FaultCluster(local, admin, None, seed)
            for name in released_names:
                cluster.injectors[name].environment = environment
            cluster.start_nodes(*cluster.names)
            await cluster.wait_until_ready(*cluster.names)
            assert (await admin.get_versions()).current.feature_level == 4
            yield cluster
    finally:
        local.stop()
        print_node_logs(local)
        delete_wal_files(tmp_path)


async def run_rounds_until_compacted(config, tokens, etcd, revision):
    """Return the receipts."""
    receipts = []

    async def run_round_and_detect_compaction():
        receipts.extend(await asyncio.to_thread(run_round, config, tokens))
        try:
            await etcd.call("kv/range", {"key": b"x", "revision": revision}, dict)
        except CompactedError:
            return True
        return False

    await wait_until(run_round_and_detect_compaction, interval_seconds=0.5)
    return receipts


async def test_status_names_the_worker_that_blocks_the_upgrade_and_the_remedy(cluster):
    option = "--cluster", cluster.local.directory
    output = run_cli("status", *option).stdout
    assert "The upgrade is unfinished: the cluster has feature level 4" in output
    assert "Waiting for worker1: start it, or run `protoblend nodes remove`." in output
    run_cli("nodes", "remove", "worker1", *option)

    async def is_upgraded():
        return (await cluster.admin.get_versions()).current.feature_level == FEATURE_LEVEL

    await wait_until(is_upgraded)
    assert "upgrade" not in run_cli("status", *option).stdout


@pytest.mark.fault_matrix
@pytest.mark.parametrize("released_names", [(), ("node1",)], ids=["upgraded", "mixed"])
async def test_fleet_management_is_refused_with_the_cause_and_changes_nothing(cluster, tmp_path):
    option = "--cluster", cluster.local.directory
    (path := tmp_path / "sites.csv").write_text("site_id,capacity\nshop,4\n")
    tokens = await cluster.admin.change_sites(["bus"])
    audit_log = run_cli("audit", *option).stdout
    for command in (
        *("sites join-token create --uses 1", "sites join-token list", "sites list --health"),
        *("sites join-token revoke 0a", "sites configure bus --mode shadow", "spaces list"),
        *("spaces replace space --from-site bus", f"sites enroll --file {path}"),
    ):
        result = run_cli(*command.split(), *option, expected_status=1)
        assert "needs feature level 5, but the cluster has level 4" in result.stderr
    api, join_token = ApiClient(cluster.local.cluster), create_join_token()
    new_token = {"token": join_token, "max_use_count": 1, "lifetime_seconds": 60}
    groups = [{"site_ids": ["bus"], "change": {"mode": "shadow"}}]
    for method, route, *body in (
        ("PUT", "/v1/joins/shop", {"secret": "a" * 64}),
        ("POST", "/v1/admin/join-tokens", new_token),
        ("DELETE", "/v1/admin/join-tokens/0a"),
        ("PATCH", "/v1/admin/site-settings", {"groups": groups}),
        ("PUT", "/v1/admin/spaces/space", {"site_id": "bus"}),
    ):
        token = api.cluster.admin_token if "admin" in route else join_token
        response = api.send_request(method, route, *body, token=token, url=api.cluster.urls[1])
        assert "feature level 5" in response.message["detail"]
    assert run_cli("audit", *option).stdout == audit_log
    run_cli("backup", tmp_path / "backup", "--without-secrets", *option)
    assert await asyncio.to_thread(run_round, cluster.local.cluster, tokens)


@pytest.mark.fault_matrix
async def test_commits_that_etcd_has_compacted_on_a_full_disk_are_kept(cluster, tmp_path):
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus", "shop"])
    await cluster.kill_nodes("node3")
    await cluster.wait_until_ready("node1", "node2")
    copy = await cluster.copy_data_directory("node1")
    checkpoint_index = max(int(path.stem) for path in copy.glob("segments/*.checkpoint"))
    async with open_etcd_client(cluster, "node1") as etcd:
        await run_rounds_until_compacted(config, tokens, etcd, checkpoint_index + 1)
    receipts = await asyncio.to_thread(send_uploads, config, tokens)
    await cluster.admin.change_sites(["shop"], "revoke")
    # etcd writes its database only twice a second.
    await asyncio.sleep(2)
    await cluster.kill_nodes("node1", "node2")
    restore_old_checkpoints(cluster.get_data_directory("node1"), copy)
    for name in ("node2", "node3"):
        shutil.rmtree(cluster.get_data_directory(name))

    directory = tmp_path / "recovered"
    options = "--cluster", config.directory, "--trust-survivor-tokens", "--nodes=1"
    try:
        run_cli("recover", directory, *options)
        path = "/v1/sites/{site_id}/rounds/{round}/uploads/{sequence}"
        statuses = [
            call_until_answered(
                load_cluster(directory), tokens[item["site_id"]], "GET", path.format(**item)
            )[0]
            for item in receipts
        ]
    finally:
        if directory.exists():
            LocalCluster(directory).stop()
    assert statuses == [200, 401]


@pytest.mark.fault_matrix
@with_released_nodes
async def test_upload_survives_damage_to_the_last_second_of_one_write_ahead_log(cluster):
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus"])
    await cluster.kill_nodes("node3")
    await cluster.wait_until_ready("node1", "node2")
    # After this commit, the damage erases no election.
    await asyncio.to_thread(send_uploads, config, tokens)
    await asyncio.sleep(2)
    copy = await cluster.copy_data_directory("node2")
    (receipt,) = await asyncio.to_thread(send_uploads, config, tokens, 2)
    await cluster.kill_nodes("node1", "node2")
    disks.roll_back_etcd(cluster.get_data_directory("node2"), copy)
    await restart_without_node1(cluster)
    check_receipt(config, tokens["bus"], receipt, "node2")


@pytest.mark.fault_matrix
@pytest.mark.parametrize("released_names", [("node2",)])
async def test_an_upgraded_node_verifies_what_it_has_witnessed_before_its_upgrade(cluster):
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus"])
    await cluster.kill_nodes("node3")
    await cluster.wait_until_ready("node1", "node2")
    await asyncio.to_thread(send_uploads, config, tokens)
    copy = await cluster.copy_data_directory("node2")
    (receipt,) = await asyncio.to_thread(send_uploads, config, tokens, 2)
    await cluster.kill_nodes("node1", "node2")
    disks.roll_back_etcd(cluster.get_data_directory("node2"), copy)
    cluster.injectors["node2"].environment = None
    await restart_without_node1(cluster)
    check_receipt(config, tokens["bus"], receipt, "node2")


@pytest.mark.fault_matrix
@with_released_nodes
async def test_every_node_serves_the_last_blend_while_etcd_has_no_quorum(cluster):
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus", "shop"])
    await asyncio.to_thread(run_round, config, tokens)
    await asyncio.to_thread(run_round, config, tokens)
    await cluster.admin.change_sites(["shop"], "revoke")
    await asyncio.to_thread(run_round, config, {"bus": tokens["bus"]})

    def get_blend(site_id, name):
        path = f"/v1/sites/{site_id}/blend"
        return call_until_answered(config, tokens[site_id], "GET", path, None, name)

    for name in cluster.names:
        assert get_blend("bus", name)[0] == 200
    async with cluster.pause_nodes("node1", "node2", node=False):
        for name in cluster.names:
            await wait_until(lambda name=name: not cluster.local.is_ready(name))
            status, blend = get_blend("bus", name)
            assert (status, blend["round"], get_blend("shop", name)[0]) == (200, 3, 401)


@pytest.mark.fault_matrix
@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="recover_lacks_purged_commits")
@pytest.mark.parametrize("released_names", [("node1", "node2", "node3")], ids=["released"])
async def test_commits_that_0_3_1_has_purged_from_a_full_disk_are_kept(cluster, tmp_path):
    """The test deletes the write-ahead log itself, because etcd's purge needs 320 MB of writes."""
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus", "shop"])
    old_copy = await cluster.copy_data_directory("node1")
    await cluster.admin.change_sites(["shop"], "revoke")
    del tokens["shop"]
    async with open_etcd_client(cluster, "node1") as etcd:
        revision = (await etcd.call("kv/range", {"key": b"x"}, dict))["header"]["revision"]
        await run_rounds_until_compacted(config, tokens, etcd, revision)
    await cluster.kill_nodes(*cluster.names)
    restore_old_checkpoints(directory := cluster.get_data_directory("node1"), old_copy)
    for path in directory.glob("etcd/member/wal/*.wal"):
        path.unlink()
    disks = read_survivor(cluster, "node1", tmp_path)
    assert disks.log_failures
    with check_promise():
        assert not disks.state.has_token("shop")


@pytest.mark.fault_matrix
@pytest.mark.parametrize("released_names", [("node1", "node2", "node3")], ids=["released"])
async def test_commits_that_0_3_1_has_compacted_on_a_full_disk_are_kept(cluster, tmp_path):
    """They are only in the write-ahead log, after an entry that a new leader has replaced."""
    config, tokens = cluster.local.cluster, await cluster.admin.change_sites(["bus", "shop"])
    # The pause for a copy may cause an election.
    copies = {name: await cluster.copy_data_directory(name) for name in cluster.names}
    (survivor,) = await cluster.choose_nodes("leader")
    others, directory = cluster.list_others(survivor), cluster.get_data_directory(survivor)
    replaced_entry = encode_command(ChangeSites(action="revoke", site_ids=["bus"]))
    async with open_etcd_client(cluster, survivor) as etcd:
        log = EtcdLog(etcd, config.config.cluster_id, "test", lambda: 3)
        await log.write_filler()
        async with cluster.pause_nodes(*others, node=False):
            with pytest.raises(UnavailableError):
                await log.append(replaced_entry, 0)
            await cluster.kill_nodes(*cluster.names)
        for names in (others, [survivor]):
            cluster.start_nodes(*names)
            await cluster.wait_until_ready(*names)
        await cluster.admin.change_sites(["shop"], "revoke")
        revoked_token = tokens.pop("shop")
        receipts = await asyncio.to_thread(run_round, config, tokens)
        revision = (await etcd.call("kv/range", {"key": b"x"}, dict))["header"]["revision"]
        receipts += await run_rounds_until_compacted(config, tokens, etcd, revision)
    receipts += await asyncio.to_thread(send_uploads, config, tokens)
    await asyncio.to_thread(assert_receipts_exist, config, tokens, receipts, survivor)
    await cluster.kill_nodes(*cluster.names)
    restore_old_checkpoints(directory, copies[survivor])
    (wal_path,) = directory.glob("etcd/member/wal/*.wal")
    content = wal_path.read_bytes()
    assert replaced_entry in content

    wal_path.write_bytes(content.replace(bytes.fromhex(receipts[0]["digest"]), bytes(32)))
    damaged = read_survivor(cluster, survivor, tmp_path)
    assert (damaged.state.round, damaged.state.open_round.upload_count) == (1, 0)
    assert damaged.log_failures
    wal_path.write_bytes(content)

    directory = tmp_path / "recovered"
    options = "--cluster", config.directory, "--from", config.get_bundle_directory(survivor)
    try:
        output = run_cli("recover", directory, *options, "--trust-survivor-tokens", "--nodes=1")
        assert "Cannot read" not in output.stdout
        recovered = load_cluster(directory)
        await asyncio.to_thread(assert_receipts_exist, recovered, tokens, receipts)
        assert (
            call_until_answered(recovered, revoked_token, "GET", "/v1/sites/shop/blend")[0] == 401
        )
    finally:
        if directory.exists():
            LocalCluster(directory).stop()
