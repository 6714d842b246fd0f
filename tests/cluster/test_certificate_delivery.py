"""Renewals and installations on nodes that run on other machines than the command."""

import asyncio
import dataclasses
import re
import ssl
import subprocess
import sys
import time

import pytest
from msgspec.structs import replace

from protoblend.admin.client.api import AdminClient
from protoblend.admin.provisioning import certificates
from protoblend.admin.provisioning.bundles import update_cluster
from protoblend.admin.provisioning.handshakes import fetch_served_certificate
from protoblend.admin.provisioning.ports import allocate_ports
from protoblend.admin.provisioning.renewal import renew_certificates
from protoblend.config.ca_signatures import sign_certificate_change
from protoblend.config.cluster import load_cluster
from protoblend.protocol.admin import CertificateChange
from protoblend.protocol.errors import ProblemError
from tests.cluster.test_dashboard import wait_until_listening
from tests.cluster.test_directory_copies import copy_directory
from tests.cluster.test_refused_keys import read_key_files, renew_and_distribute
from tests.support.certificates import DAY_SECONDS, is_token_sent
from tests.support.cluster import create_own_certificate, run_cli, run_cli_json
from tests.support.credentials import list_open_ports
from tests.support.operations import enroll_sites, run_round
from tests.support.released import ROOT


def list_served(cluster):
    return [fetch_served_certificate(node.host, node.port) for node in cluster.nodes]


def format_options(chain_path, key_path, ca_path):
    return "--certificate", chain_path, "--key", key_path, "--ca", ca_path


def test_an_outdated_directory_renews_the_keys_that_the_nodes_have(start_cluster, tmp_path):
    machines = start_cluster(1, 1)
    current, outdated = (copy_directory(machines, tmp_path / name) for name in ("a", "b"))
    tokens, outdated_files = enroll_sites(current), read_key_files(outdated.directory)
    run_cli("secrets", "rotate", "nodes", "--cluster", current.directory)
    for operator in (outdated, current):
        old_certificates = list_served(operator)
        output = run_cli("certificates", "renew", "--cluster", operator.directory).stdout
        assert output == "The new certificates are in use on node1, worker1.\n"
        for old, new in zip(old_certificates, list_served(operator), strict=True):
            assert new.serial_number != old.serial_number
            assert (new.public_key(), list(new.extensions)) == (
                old.public_key(),
                list(old.extensions),
            )
        run_round(current, tokens)
    assert read_key_files(outdated.directory) == outdated_files
    assert read_key_files(current.directory) == read_key_files(machines.directory)
    run_cli("status", "--check", "--cluster", outdated.directory)


def test_a_bundle_from_behind_a_balancer_follows_another_directorys_rotation(
    start_cluster, tmp_path
):
    machines = start_cluster(1, 1)
    url = machines.cluster.urls[0]
    nodes = [
        replace(node, port=allocate_ports(4), public_url=url) for node in machines.cluster.nodes
    ]
    outdated = update_cluster(copy_directory(machines, tmp_path / "outdated"), nodes=nodes)
    run_cli("secrets", "rotate", "nodes", "--cluster", machines.directory)
    option = "--cluster", outdated.directory
    run_cli("nodes", "add", "--worker", "--host", f"127.0.0.1:{allocate_ports(4)}", *option)
    assert len(list_open_ports(machines.cluster, outdated.directory / "worker2")) == 4
    assert asyncio.run(is_token_sent(outdated.directory / "worker2", machines.cluster.ca_path))
    assert "--files-only" in run_cli("certificates", "renew", *option, expected_status=1).stderr


def test_a_command_fails_unless_every_node_serves_its_certificate(start_cluster, tmp_path):
    machines = start_cluster(1, 1)
    operator = copy_directory(machines, tmp_path / "operator")
    option, paths = (
        ("--cluster", operator.directory),
        create_own_certificate(tmp_path / "own", "127.0.0.1"),
    )
    commands = ("certificates", "renew"), ("certificates", "install", *format_options(*paths))
    machines.kill_node("worker1")
    for command in commands:
        error = run_cli(*command, *option, expected_status=1).stderr
        assert "worker1 does not answer" in error
        assert "Nodes with new certificates: node1." in error
    machines.start_node("worker1")
    machines.wait_until_ready(["worker1"])
    run_cli(*commands[1], *option)
    assert list_served(operator) == certificates.load_certificates(paths[0]) * 2
    assert read_key_files(operator.directory) == read_key_files(machines.directory)
    assert run_cli_json("audit", *option)[-1]["action"] == "certificates install"

    machines.stop()
    expected = {path: path.read_bytes() for path in operator.directory.rglob("*.*")}
    for command in (
        *commands,
        ("certificates", "issue", "lb", "--output", operator.directory / "lb.pem"),
        ("nodes", "set-public-url", "https://localhost"),
        ("nodes", "add", "--worker", "--host", "127.0.0.1:7990"),
    ):
        assert "no node answers" in run_cli(*command, *option, expected_status=1).stderr
    assert {path: path.read_bytes() for path in operator.directory.rglob("*.*")} == expected


def test_an_installation_on_every_node_refuses_a_directory_that_lacks_one(start_cluster, tmp_path):
    machines = start_cluster(1, 1)
    operator = copy_directory(machines, tmp_path / "operator")
    update_cluster(operator, nodes=operator.nodes[:1])
    options = format_options(*create_own_certificate(tmp_path / "own", "127.0.0.1"))
    command = "certificates", "install", *options, "--cluster", operator.directory
    assert "does not list worker1" in run_cli(*command, expected_status=1).stderr
    assert "in use on node1." in run_cli(*command, "node1").stdout
    # Neither command changes the certificate that sites now get from node1.
    update_cluster(load_cluster(operator.directory), nodes=operator.nodes)
    for command in (("certificates", "renew"), ("nodes", "set-public-url", "https://localhost")):
        output = run_cli(*command, "--cluster", operator.directory).stdout
        assert "Certificates of your own CA are unchanged." in output


@pytest.mark.parametrize("is_local", [False, True])
def test_a_renewal_is_the_way_out_of_expired_certificates(start_cluster, tmp_path, is_local):
    machines = start_cluster(1)
    tokens = enroll_sites(machines.cluster)
    outdated = copy_directory(machines, tmp_path / "outdated")
    run_cli("secrets", "rotate", "nodes", "--cluster", machines.directory)
    authority = certificates.load_authority(machines.directory)
    issue_time = time.time() - 731 * DAY_SECONDS
    renew_certificates(machines.cluster, dataclasses.replace(authority, issue_time=issue_time))
    machines.stop()
    machines.start_node("node1")
    wait_until_listening(machines.cluster.nodes[0])
    command = "certificates", "renew", "--cluster"
    if is_local:
        assert "in use on node1" in run_cli(*command, machines.directory).stdout
    else:
        operator = copy_directory(machines, tmp_path / "operator")
        assert "--files-only" in run_cli(*command, operator.directory, expected_status=1).stderr
        result = run_cli(*command, outdated.directory, "--files-only", expected_status=1)
        assert "a rotation has replaced" in result.stderr
        assert renew_and_distribute(operator, machines) == {"node.pem", "server.pem"}
        machines.wait_until_ready()
    run_round(machines.cluster, tokens)


async def test_a_node_takes_only_a_signed_and_usable_change(start_cluster, tmp_path):
    local = start_cluster(1)
    (node,), expected = local.cluster.nodes, read_key_files(local.directory)
    key, cluster_id = (
        certificates.load_authority(local.directory).key,
        local.cluster.config.cluster_id,
    )
    chain_path, key_path, _ = create_own_certificate(tmp_path / "own", "127.0.0.1")
    pair = CertificateChange(
        server_certificate=chain_path.read_text(), server_key=key_path.read_text()
    )
    async with AdminClient(local.cluster) as admin:
        key_id = (await admin.get_node_key_state(node)).key_id
        for change, signer, message in (
            (pair, (certificates.generate_key(), cluster_id, key_id), "ca_signature"),
            (pair, (key, "other", key_id), "ca_signature"),
            (pair, (key, cluster_id, "replaced"), "ca_signature"),
            (replace(pair, server_key=""), (key, cluster_id, key_id), "do not match"),
            (replace(pair, server_certificate=""), (key, cluster_id, key_id), "not PEM"),
            (replace(pair, node_certificate="text"), (key, cluster_id, key_id), "not PEM"),
        ):
            signature = sign_certificate_change(*signer, change)
            with pytest.raises(ProblemError, match=message):
                await admin.change_certificates(node, replace(change, ca_signature=signature))
    assert read_key_files(local.directory) == expected


def test_the_health_check_of_compose_passes_with_an_own_certificate(start_cluster, tmp_path):
    local = start_cluster(1)
    options = format_options(*create_own_certificate(tmp_path / "own", "127.0.0.1"))
    run_cli("certificates", "install", *options, "--cluster", local.directory)
    text = (ROOT / "deploy/compose.yaml").read_text()
    program = " ".join(re.search(r"- >-\n((?: {8}.*\n)+)", text)[1].split())
    program = program.replace("https://localhost:7443", local.cluster.urls[0])
    subprocess.run([sys.executable, "-c", program], check=True)
    local.stop()
    assert subprocess.run([sys.executable, "-c", program], capture_output=True).returncode == 1


def issue_with_openssl(directory, name, issuer, *extensions):
    command = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256"]
    command += ["-nodes", "-subj", f"/CN={name}", "-keyout", f"{name}.key", "-out", f"{name}.pem"]
    command += ["-CA", f"{issuer}.pem", "-CAkey", f"{issuer}.key"] if issuer else []
    command += [item for extension in extensions for item in ("-addext", extension)]
    subprocess.run(command, cwd=directory, capture_output=True, check=True)


async def test_commands_and_sites_accept_the_same_certificates(
    start_cluster, tmp_path, monkeypatch
):
    """The CAs have no key usage. From Python 3.13 on, the default context refuses that."""
    local = start_cluster(1)
    issue_with_openssl(tmp_path, "root", None)
    issue_with_openssl(tmp_path, "issuer", "root")
    names = "basicConstraints=CA:FALSE", "subjectAltName=IP:127.0.0.1"
    issue_with_openssl(tmp_path, "server", "issuer", *names)
    with (tmp_path / "server.pem").open("a") as file:
        file.write((tmp_path / "issuer.pem").read_text())
    for name, is_accepted in (("issuer.pem", False), ("root.pem", True)):
        options = format_options(*(tmp_path / item for item in ("server.pem", "server.key", name)))
        command = "certificates", "install", *options, "--cluster", local.directory
        run_cli(*command, expected_status=0 if is_accepted else 1)
        assert await is_token_sent(tmp_path, tmp_path / name) == is_accepted
    monkeypatch.delattr(ssl, "create_default_context")
    async with AdminClient(load_cluster(local.directory)) as admin:
        assert (await admin.get_status()).name == "node1"
