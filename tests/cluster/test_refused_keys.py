"""Rotations and renewals with nodes that cannot write their keys, or keep them at other paths."""

import re
import shutil
import time
from datetime import timedelta
from pathlib import Path

import pytest
from msgspec.structs import replace

from protoblend.admin.client.api import AdminClient
from protoblend.admin.client.status import wait_for_status
from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning import certificates, node_rotation
from protoblend.admin.provisioning.bundles import update_cluster
from protoblend.admin.provisioning.launcher import LocalCluster
from protoblend.admin.provisioning.node_rotation import rotate_node_keys
from protoblend.admin.provisioning.nodes import add_node, remove_node
from protoblend.admin.provisioning.ports import allocate_ports
from protoblend.admin.provisioning.toml import write_toml
from protoblend.config.node import NodeFiles, load_node_bundle
from protoblend.config.tls import NodeTls
from protoblend.protocol.errors import ProblemError
from tests.cluster.test_directory_copies import copy_directory
from tests.cluster.test_front_ends import pause_processes
from tests.support.certificates import set_released_clock
from tests.support.cluster import create_own_certificate, run_cli, run_cli_json
from tests.support.credentials import list_open_ports
from tests.support.operations import enroll_sites, run_round


def set_node_options(directory, **options):
    write_toml(directory / "node.toml", replace(load_node_bundle(directory).config, **options))


def read_key_files(directory):
    paths = [*directory.glob("*/*.key"), *directory.glob("*/*.pem")]
    return {path.relative_to(directory): path.read_bytes() for path in paths}


def fail_key_writes(bundle_directory):
    """No file can replace a directory, whatever the user's permissions."""
    (bundle_directory / ".node.pem.staged").mkdir()


def renew_and_distribute(operator, machines):
    command = "certificates", "renew", "--files-only", "--cluster", operator.directory
    output = run_cli(*command).stdout
    paths = list(map(Path, re.findall(r"Wrote (\S+)", output)))
    for path in paths:
        shutil.copy(path, machines.directory / path.parent.name)
    for node in operator.nodes:
        # Raises if a certificate does not match its key.
        NodeTls(load_node_bundle(machines.directory / node.name))
    return {path.name for path in paths}


@pytest.mark.parametrize("failure", ["refusal", "lost request", "lost response"])
async def test_a_renewal_after_a_failed_rotation_leaves_matching_keys(
    start_cluster, tmp_path, failure
):
    machines = start_cluster(1)
    operator = copy_directory(machines, tmp_path / "operator")
    expected = read_key_files(operator.directory)
    async with AdminClient(operator) as admin:
        set_node_keys = admin.set_node_keys

        async def set_keys_and_fail(node, keys):
            if failure == "refusal":
                fail_key_writes(machines.directory / node.name)
            if failure != "lost request":
                await set_node_keys(node, keys)
            raise InterruptedError

        admin.set_node_keys = set_keys_and_fail
        with pytest.raises(ProblemError if failure == "refusal" else InterruptedError):
            await rotate_node_keys(admin, print)
    assert read_key_files(operator.directory) == expected
    assert (read_key_files(machines.directory) == expected) == (failure != "lost response")
    assert "node.pem" in renew_and_distribute(operator, machines)


def test_a_renewal_of_files_is_refused_after_a_rotation_from_another_directory(
    start_cluster, tmp_path
):
    machines = start_cluster(1)
    first, second = (copy_directory(machines, tmp_path / name) for name in ("first", "second"))
    run_cli("secrets", "rotate", "nodes", "--cluster", first.directory)
    for command in ("certificates renew", "nodes set-public-url https://localhost"):
        result = run_cli(
            *command.split(), "--files-only", "--cluster", second.directory, expected_status=1
        )
        assert "a rotation has replaced" in result.stderr
    assert renew_and_distribute(first, machines) == {"node.pem", "server.pem"}


async def test_a_read_only_directory_stops_a_rotation_before_any_change(start_cluster):
    local = start_cluster(1, 1)
    expected = read_key_files(local.directory)
    async with AdminClient(local.cluster) as admin:
        get_state = admin.get_node_key_state

        async def get_read_only_state(node):
            state = await get_state(node)
            assert state.read_only_directory is None
            return replace(state, read_only_directory="/etc") if node.name == "node1" else state

        admin.get_node_key_state = get_read_only_state
        with pytest.raises(AdminError, match="node1 cannot write /etc"):
            await rotate_node_keys(admin, print)
    assert read_key_files(local.directory) == expected


async def test_a_node_with_a_full_disk_does_not_block_a_rotation(start_cluster, tmp_path):
    machines = start_cluster()
    operator = copy_directory(machines, tmp_path / "operator")
    tokens = enroll_sites(operator)
    machines.kill_node("node3")
    set_node_options(machines.directory / "node3", min_free_disk_bytes=1 << 60)
    fail_key_writes(machines.directory / "node3")
    machines.start_node("node3")
    async with AdminClient(operator) as admin:
        await wait_for_status(
            admin, lambda status: bool(status.get_node("node3").disk_failure), "it is full", 60
        )
    result = run_cli("secrets", "rotate", "nodes", "--cluster", operator.directory)
    assert "Continuing without node3" in result.stderr
    others = update_cluster(operator, nodes=operator.nodes[:2])
    assert list_open_ports(others, machines.directory / "node3") == []
    assert len(list_open_ports(others, operator.directory / "node3")) == 6
    run_round(others, tokens)


async def test_a_paused_node_whose_member_leads_does_not_block_a_rotation(start_cluster, tmp_path):
    machines = start_cluster()
    operator = copy_directory(machines, tmp_path / "operator")
    tokens = enroll_sites(operator)
    async with AdminClient(operator) as admin:
        status = await wait_for_status(
            admin, lambda item: any(node.is_etcd_leader for node in item.nodes), "one leads", 60
        )
    name = next(node.name for node in status.nodes if node.is_etcd_leader)
    with pause_processes(machines.get_pid(name)):
        result = run_cli("secrets", "rotate", "nodes", "--cluster", operator.directory)
        assert f"No answer from {name}" in result.stdout
        others = [node for node in operator.nodes if node.name != name]
        run_round(update_cluster(operator, nodes=others), tokens)


@pytest.mark.parametrize("name", ["worker1", "node1"])
async def test_a_node_that_dies_during_a_rotation_causes_no_timeout(
    start_cluster, monkeypatch, name
):
    local, messages = start_cluster(1, 1), []
    monkeypatch.setattr(node_rotation, "MAX_SILENCE_SECONDS", 5)
    async with AdminClient(local.cluster) as admin:
        set_node_keys = admin.set_node_keys

        async def set_keys_and_kill_node(node, keys):
            await set_node_keys(node, keys)
            admin.set_node_keys = set_node_keys
            local.kill_node(name)

        admin.set_node_keys = set_keys_and_kill_node
        if name == "node1":
            with pytest.raises(AdminError, match="must answer, but node1 did not"):
                await rotate_node_keys(admin, print)
        else:
            assert await rotate_node_keys(admin, messages.append) == [name]
            assert "Continuing without worker1: no answer for 5 s." in messages
    local.start_node(name)
    local.wait_until_ready()
    run_cli("secrets", "rotate", "nodes", "--cluster", local.directory)
    run_cli("status", "--check", "--cluster", local.directory)


async def test_a_rotation_continues_without_a_node_that_dies_just_before_its_keys(
    start_cluster, monkeypatch
):
    local, messages = start_cluster(1, 1), []
    monkeypatch.setattr(node_rotation, "MAX_SILENCE_SECONDS", 2)
    async with AdminClient(local.cluster, retry_seconds=3) as admin:
        set_node_keys = admin.set_node_keys

        async def kill_node_and_set_keys(node, keys):
            if node.name == "worker1":
                local.kill_node(node.name)
            await set_node_keys(node, keys)

        admin.set_node_keys = kill_node_and_set_keys
        assert await rotate_node_keys(admin, messages.append) == ["worker1"]
    assert "Continuing without worker1: no answer for 2 s." in messages
    local.start_node("worker1")
    local.wait_until_ready()
    run_cli("status", "--check", "--cluster", local.directory)


def test_paths_on_a_nodes_machine_do_not_block_a_rotation_or_renewal(start_cluster, tmp_path):
    machines = start_cluster(1)
    operator = copy_directory(machines, tmp_path / "operator")
    fields = "node_certificate", "node_key", "server_certificate", "server_key"
    files = NodeFiles(**{field: str(tmp_path / "absent" / field) for field in fields})
    set_node_options(operator.directory / "node1", files=files)
    old_files = read_key_files(machines.directory)
    run_cli("secrets", "rotate", "nodes", "--cluster", operator.directory)
    assert read_key_files(operator.directory) == read_key_files(machines.directory) != old_files
    assert renew_and_distribute(operator, machines) == {"node.pem", "server.pem"}


def test_a_removed_bundle_from_a_fast_clock_does_not_block_a_rotation(start_cluster, tmp_path):
    operator = copy_directory(start_cluster(1, 1), tmp_path / "operator")
    authority = set_released_clock(certificates.load_authority(operator.directory), 30)
    node = add_node(operator, "worker", f"127.0.0.1:{allocate_ports(4)}", None, authority)
    result = run_cli("nodes", "remove", node.name, "--cluster", operator.directory)
    assert "The nodes have new keys" in result.stdout
    removed = certificates.load_certificates(operator.directory / node.name / "server.pem")[0]
    revocations = certificates.load_authority(operator.directory).revocations
    assert removed.not_valid_before_utc.timestamp() in revocations
    assert min(revocations) > time.time()


async def test_status_check_fails_until_a_rotation_has_finished(start_cluster):
    local, exit_statuses = start_cluster(1), iter([1, 1, 0])
    async with AdminClient(local.cluster) as admin:
        set_node_keys = admin.set_node_keys

        async def set_keys_and_check(node, keys):
            await set_node_keys(node, keys)
            expected = next(exit_statuses)
            command = "status", "--check", "--cluster", local.directory
            assert ("unfinished" in run_cli(*command, expected_status=expected).stdout) == expected

        admin.set_node_keys = set_keys_and_check
        await rotate_node_keys(admin, print)
    assert list(exit_statuses) == []


def test_status_warns_of_a_certificate_at_a_configured_path(start_cluster, tmp_path, monkeypatch):
    machines = start_cluster(1, start=False)
    bundle_directory = machines.directory / "node1"
    set_node_options(bundle_directory, files=NodeFiles(server_certificate="public.pem"))
    operator = copy_directory(machines, tmp_path / "operator")
    monkeypatch.setattr(certificates, "CERTIFICATE_LIFETIME", timedelta(days=5))
    key = certificates.load_generated_key(bundle_directory / "server.key")
    authority = certificates.load_authority(machines.directory)
    certificate = authority.issue_certificate(key, "node1", [], certificates.SERVER_USAGES)
    certificates.write_certificates(bundle_directory / "public.pem", [certificate])
    with machines:
        for directory, source in (
            (machines.directory, "node1/public.pem"),
            (operator.directory, "the server certificate on node1"),
        ):
            output = run_cli("status", "--cluster", directory).stdout
            assert re.findall("Warning: (.*) is valid until", output) == [source]


async def interrupt_rotation(cluster):
    """Return the nodes other than the first, which alone gets new keys."""
    async with AdminClient(cluster) as admin:
        set_node_keys, unchanged_nodes = admin.set_node_keys, list(cluster.nodes)

        async def set_keys_and_fail(node, keys):
            await set_node_keys(node, keys)
            unchanged_nodes.remove(node)
            raise InterruptedError

        admin.set_node_keys = set_keys_and_fail
        with pytest.raises(InterruptedError):
            await rotate_node_keys(admin, print)
    return unchanged_nodes


async def test_a_node_reports_the_unfinished_rotation_of_another(start_cluster, tmp_path):
    local = start_cluster(1, 1)
    unchanged_nodes = await interrupt_rotation(local.cluster)
    operator = copy_directory(local, tmp_path / "operator")
    async with AdminClient(update_cluster(operator, nodes=unchanged_nodes)) as admin:
        await wait_for_status(admin, lambda item: item.has_unfinished_rotation, "it reports it", 60)


async def test_a_node_reports_the_certificate_expiries_of_another(start_cluster, tmp_path):
    local = start_cluster(1, 1)
    operator = update_cluster(
        copy_directory(local, tmp_path / "operator"), nodes=local.cluster.aggregators
    )
    certificate = certificates.load_certificates(local.directory / "worker1/server.pem")[0]
    async with AdminClient(operator) as admin:
        status = await wait_for_status(
            admin, lambda item: item.is_ready("worker1"), "it is ready", 60
        )
    expected = certificate.not_valid_after_utc.timestamp()
    assert status.certificate_expiries["worker1"]["server"] == expected


def create_cluster_with_remote_certificate(start_cluster, tmp_path):
    machines = start_cluster(1, start=False)
    chain_path, key_path, ca_path = create_own_certificate(tmp_path / "own", "127.0.0.1")
    files = NodeFiles(server_certificate=chain_path.name, server_key=key_path.name)
    set_node_options(machines.directory / "node1", files=files)
    trusted = (machines.directory / "ca.pem").read_bytes() + ca_path.read_bytes()
    (machines.directory / "trusted.pem").write_bytes(trusted)
    update_cluster(machines.cluster, trusted_certificates="trusted.pem")
    operator = copy_directory(machines, tmp_path / "operator")
    for path in (chain_path, key_path):
        shutil.copy(path, machines.directory / "node1")
    return machines, operator


def test_a_renewal_omits_the_server_pair_of_a_node_with_an_own_certificate(start_cluster, tmp_path):
    machines, operator = create_cluster_with_remote_certificate(start_cluster, tmp_path)
    with LocalCluster(machines.directory):
        assert renew_and_distribute(operator, machines) == {"node.pem"}
        command = "nodes", "set-public-url", operator.urls[0], "--cluster", operator.directory
        assert "server.pem" not in run_cli(*command).stdout
    assert (machines.directory / "node1/own.pem").read_bytes() == (
        tmp_path / "own/own.pem"
    ).read_bytes()


def test_an_outdated_directory_that_reaches_no_node_renews_no_replaced_key(start_cluster, tmp_path):
    machines = start_cluster(1)
    operator = copy_directory(machines, tmp_path / "operator")
    run_cli("secrets", "rotate", "nodes", "--cluster", machines.directory)
    machines.stop()
    expected = read_key_files(operator.directory)
    result = run_cli("certificates", "renew", "--cluster", operator.directory, expected_status=1)
    assert "no node answers" in result.stderr
    assert read_key_files(operator.directory) == expected


def test_a_renewal_omits_the_server_pair_of_a_stopped_node_with_an_own_certificate(
    start_cluster, tmp_path
):
    _, operator = create_cluster_with_remote_certificate(start_cluster, tmp_path)
    result = run_cli("certificates", "renew", "--cluster", operator.directory)
    assert re.findall(r"Wrote \S+/(\S+)", result.stdout) == ["node.pem"]


def test_an_own_certificate_without_the_public_name_blocks_no_rotation(start_cluster, tmp_path):
    machines = start_cluster(1, 1, start=False)
    chain_path, key_path, ca_path = create_own_certificate(tmp_path / "own", "127.0.0.1")
    options = "--certificate", chain_path, "--key", key_path, "--ca", ca_path
    run_cli("certificates", "install", *options, "--cluster", machines.directory)
    with LocalCluster(machines.directory):
        operator = copy_directory(machines, tmp_path / "operator")
        url = f"https://127.0.0.2:{allocate_ports(1)}"
        run_cli("nodes", "set-public-url", url, "--cluster", operator.directory)
        old_key = (machines.directory / "node1/node.key").read_bytes()
        run_cli("secrets", "rotate", "nodes", "--cluster", operator.directory)
        assert (machines.directory / "node1/node.key").read_bytes() != old_key
        rows = run_cli_json("certificates", "list", "--cluster", operator.directory)
    expiries = {row["source"]: row["expires_at"] for row in rows}
    certificate = certificates.load_certificates(machines.directory / "node1/server.pem")[0]
    expected = certificate.not_valid_after_utc.timestamp()
    assert expiries[operator.get_direct_url(operator.nodes[0])] == expected


async def test_status_check_fails_between_a_removal_and_its_rotation(start_cluster):
    local = start_cluster(1, 1)
    async with AdminClient(local.cluster) as admin:
        await remove_node(admin, "worker1")
    command = "status", "--check", "--cluster", local.directory
    assert "unfinished" in run_cli(*command, expected_status=1).stdout
    run_cli("nodes", "remove", "worker1", "--cluster", local.directory)
    run_cli(*command)


async def test_a_rotation_that_gave_keys_to_a_removed_node_does_not_finish_its_removal(
    start_cluster,
):
    local = start_cluster(1, 1)
    local.kill_node("worker1")
    async with AdminClient(local.cluster) as admin:
        set_node_keys = admin.set_node_keys

        async def remove_node_and_set_keys(node, keys):
            await admin.remove_node("worker1")
            await set_node_keys(node, keys)

        admin.set_node_keys = remove_node_and_set_keys
        await rotate_node_keys(admin, print)
        assert (await admin.get_status("node1")).has_unfinished_rotation
    run_cli("nodes", "remove", "worker1", "--cluster", local.directory)
    run_cli("status", "--check", "--cluster", local.directory)


def test_status_check_fails_after_a_removal_whose_first_keys_were_refused(start_cluster):
    local = start_cluster(1, 1)
    fail_key_writes(local.directory / "node1")
    run_cli("nodes", "remove", "worker1", "--cluster", local.directory, expected_status=1)
    result = run_cli("status", "--check", "--cluster", local.directory, expected_status=1)
    assert "unfinished" in result.stdout
