"""The round numbers, times and node options of a restored or recovered cluster."""

import re
import shutil

import pytest

from protoblend.admin.backup import restoration
from protoblend.admin.backup.backups import RestoreOptions, restore_backup
from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning import bundles
from protoblend.admin.provisioning.addresses import create_address
from protoblend.config.node import load_node_bundle
from protoblend.replication.voters import Membership, Voter
from tests.unit.control.state.test_machine import create_commit


def test_versions_rise_through_quick_restores_that_cannot_read_each_other(machine, prod):
    first_backup, first_rounds = prod.create_backup(), []
    prod.stop()
    second = machine.restore_backup(first_backup, prod)
    second_backup = second.create_backup()
    prod.delete_directory()
    second.delete_directory()
    for backup in (second_backup, second_backup, first_backup):
        restored = machine.restore_backup(backup, trusts=True)
        first_rounds.append(restored.first_round)
        restored.delete_directory()
    assert second.first_round < first_rounds[0] < first_rounds[1] < first_rounds[2]


@pytest.mark.parametrize("loss", ["stop", "lose_disk", "delete_directory"])
def test_versions_rise_after_a_restore_under_a_fast_clock(machine, prod, loss):
    backup = prod.create_backup()
    prod.stop()
    machine.now += 3600
    second = machine.restore_backup(backup, prod)
    for _ in range(3):
        second.close_round()
    getattr(second, loss)()
    machine.now -= 3600
    assert machine.restore_backup(backup, prod, trusts=True).first_round > second.state.round


def test_two_restores_of_a_backup_from_the_future_share_no_version(machine, prod):
    machine.now += 3600
    prod.stop()
    second = machine.recover_cluster(prod)
    backup = second.create_backup()
    second.delete_directory()
    machine.now -= 3600
    third, fourth = (machine.restore_backup(backup, trusts=True) for _ in range(2))
    assert second.first_round < third.first_round < fourth.first_round


def test_recovery_reports_the_time_of_the_state_and_not_of_its_files(machine, prod):
    prod.close_round()
    closed_at = machine.now
    prod.stop()
    machine.now += 3600
    machine.recover_cluster(prod)
    assert machine.restoration.saved_at == closed_at


@pytest.mark.parametrize("is_directory_lost", [False, True])
def test_node_options_and_the_operators_certificate_are_kept(machine, prod, is_directory_lost):
    authority_directory = machine.create_path("authority")
    bundles.create_cluster(authority_directory, ["127.0.0.1"])
    certificate_path = authority_directory / "node1/server.pem"
    certificate = certificate_path.read_bytes()
    options = {
        "listen_host": "localhost",
        "server_certificate": certificate_path,
        "server_key": authority_directory / "node1/server.key",
        "data_directory": prod.data_directory,
    }
    path = prod.directory / "node1/node.toml"
    for key, value in options.items():
        path.write_text(re.sub(rf"(?m)^{key} = .*", f'{key} = "{value}"', path.read_text()))
    backup = prod.create_backup()
    prod.stop()
    if is_directory_lost:
        prod.delete_directory()
        certificate_path.unlink()
    restored = machine.restore_backup(backup, trusts=is_directory_lost)
    bundle = load_node_bundle(restored.directory / "node1")
    assert bundle.config.listen_host == "localhost"
    assert bundle.resolve_path(bundle.config.files.server_certificate).read_bytes() == certificate
    assert f"data_directory = '{prod.data_directory}'" in machine.restoration.notes[0]


@pytest.mark.parametrize("event", [None, "revoke", "exclude", "lost disk"])
def test_restore_voids_blends_only_if_a_site_may_have_been_withdrawn(machine, prod, event):
    prod.issue_token("peer")
    backup = prod.create_backup()
    prod.state.apply(create_commit(1, "peer"))
    prod.close_round()
    if event in ("revoke", "exclude"):
        prod.change_site(event, "peer")
    prod.stop()
    if event == "lost disk":
        prod.lose_disk()
    restored = machine.restore_backup(backup, prod, trusts=event == "lost disk")
    expected_round = {None: 0, "lost disk": restored.first_round}.get(event, 2)
    assert restored.state.first_valid_round == expected_round


def test_a_cluster_that_ran_after_its_recovery_is_recognized_with_a_slow_clock(machine, prod):
    prod.stop()
    machine.recover_cluster(prod).delete_directory()
    machine.now -= 3600
    token = prod.issue_token("later-site")
    assert token in machine.recover_cluster(prod).list_tokens()


@pytest.mark.parametrize("source", ["cluster.toml", "membership"])
def test_an_outdated_directory_restores_the_last_nodes(machine, prod, monkeypatch, source):
    copy = shutil.copytree(prod.directory, machine.create_path("copy"))
    node = create_address("127.0.0.1:9000", "aggregator", prod.cluster.nodes)
    if source == "membership":
        voters = {node.name: Voter(node, "disk")}
        prod.state.membership = Membership(voters=voters, removed_names=("node1",))
    else:
        bundles.update_cluster(prod.cluster, nodes=[node], removed_node_names=["node1"])
    backup, options = prod.create_backup(), RestoreOptions(None, copy, True)
    prod.delete_directory()
    with monkeypatch.context() as patch:
        patch.setattr(restoration, "is_listening", lambda host, port: port == node.port)
        with pytest.raises(AdminError, match=r"node2 .* still listens"):
            restore_backup(backup, machine.create_path("refused"), options)
    result = restore_backup(backup, machine.create_path("restored"), options)
    assert result.cluster.nodes == [node]
    assert "last nodes were node2" in result.notes[0]
