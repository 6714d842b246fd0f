"""The certificates and node options of a restore from an incomplete or outdated directory."""

import dataclasses
import itertools
import shutil
from datetime import timedelta

import pytest

from protoblend.admin.backup.backups import RestoreOptions, restore_backup
from protoblend.admin.backup.recovery import recover_cluster
from protoblend.admin.client.tls import save_cutoff_times
from protoblend.admin.provisioning import bundles, certificates
from protoblend.admin.provisioning.handshakes import verify_handshake
from protoblend.admin.provisioning.nodes import change_public_url
from protoblend.admin.provisioning.renewal import issue_balancer_certificate
from protoblend.admin.provisioning.replacements import (
    compute_fingerprint,
    list_fingerprints,
    read_served_fingerprints,
)
from protoblend.config.cluster import load_cluster
from protoblend.config.generations import get_cutoff_time, get_start_time
from protoblend.config.node import ConfigError, NodeFiles, load_node_bundle
from protoblend.control.state.commands import RecordKeys
from protoblend.protocol.admin import KeyEpoch
from tests.cluster.test_refused_keys import set_node_options
from tests.support.certificates import install_files
from tests.support.cluster import create_own_certificate
from tests.support.promises import BrokenPromiseError, check_promise


def install_own_certificate(prod, directory, host="127.0.0.1"):
    paths = create_own_certificate(directory, host)
    install_files(load_cluster(prod.directory), *paths)
    set_node_options(prod.directory / "node1", max_poll_seconds=20.0)
    return paths[0].read_bytes()


def create_operator_directory(prod, directory):
    directory.mkdir()
    for pattern in ("cluster.toml", "*.pem", "admin.token"):
        for path in prod.directory.glob(pattern):
            shutil.copy(path, directory)
    return directory


def restore_cluster(prod, directory, **options):
    backup = prod.create_backup()
    prod.delete_directory()
    return restore_backup(backup, directory, RestoreOptions(trusts_backup_tokens=True, **options))


def assert_node_is_kept(cluster, certificate):
    assert (cluster.directory / "node1/server.pem").read_bytes() == certificate
    assert load_node_bundle(cluster.directory / "node1").config.max_poll_seconds == 20


@pytest.mark.parametrize("is_outdated", [False, True])
@pytest.mark.parametrize("has_remote_paths", [False, True])
def test_the_backup_supplies_a_missing_bundle(prod, tmp_path, is_outdated, has_remote_paths):
    outdated = create_operator_directory(prod, tmp_path / "outdated")
    certificate = install_own_certificate(prod, tmp_path / "own")
    if has_remote_paths:
        files = NodeFiles(server_certificate=f"{tmp_path}/a.pem", server_key=f"{tmp_path}/a.key")
        set_node_options(prod.directory / "node1", files=files)
    directory = outdated if is_outdated else create_operator_directory(prod, tmp_path / "current")
    cluster = restore_cluster(prod, tmp_path / "new", cluster_directory=directory).cluster
    assert_node_is_kept(cluster, certificate)
    assert (tmp_path / "own/ca.pem").read_bytes() in cluster.ca_path.read_bytes()


def test_a_survivor_supplies_a_missing_bundle(prod, tmp_path):
    certificate = install_own_certificate(prod, tmp_path / "own")
    prod.stop()
    survivor = (prod.directory / "node1").rename(tmp_path / "survivor")
    old_cluster = load_cluster(prod.directory)
    result = recover_cluster(old_cluster, [survivor], tmp_path / "new", None, trusts_tokens=True)
    assert_node_is_kept(result.cluster, certificate)


def test_new_hosts_keep_a_wildcard_certificate_and_each_loss_is_named(prod, tmp_path):
    change_public_url(prod.cluster, [], "https://old.blend.example")
    certificate = install_own_certificate(prod, tmp_path / "own", "*.blend.example")
    config = bundles.plan_cluster(["a.blend.example", "b.blend.example", "c.other.example"])
    restoration = restore_cluster(prod, tmp_path / "new", config=config)
    assert_node_is_kept(restoration.cluster, certificate)
    assert "own CA was found for node3." in " ".join(restoration.notes)
    assert "public URL https://old.blend.example" in " ".join(restoration.notes)


def test_an_outdated_ca_file_gets_the_cutoff_time_of_the_backup(prod, tmp_path):
    install_own_certificate(prod, tmp_path / "own")
    directory = create_operator_directory(prod, tmp_path / "operator")
    authority = certificates.load_authority(prod.directory).prepare_cutoff()
    save_cutoff_times(prod.directory, {authority.name: authority.start_time})
    restore_cluster(prod, tmp_path / "new", cluster_directory=directory)
    for name in ("ca.pem", "trusted.pem"):
        certificate = certificates.load_certificates(tmp_path / "new" / name)[0]
        assert get_cutoff_time(certificate) == authority.start_time


def test_a_directory_from_before_the_installation_does_not_supersede_the_backup(prod, tmp_path):
    outdated = shutil.copytree(prod.directory, tmp_path / "outdated")
    certificate = install_own_certificate(prod, tmp_path / "own")
    restore_cluster(prod, tmp_path / "new", cluster_directory=outdated)
    assert (tmp_path / "new/node1/server.pem").read_bytes() == certificate


@pytest.mark.parametrize("has_remote_paths", [False, True])
def test_a_replaced_certificate_does_not_return_from_the_backup(prod, tmp_path, has_remote_paths):
    certificate = install_own_certificate(prod, tmp_path / "own")
    if has_remote_paths:
        files = NodeFiles(server_certificate=f"{tmp_path}/a.pem", server_key=f"{tmp_path}/a.key")
        set_node_options(prod.directory / "node1", files=files)
    backup, cluster, path = (
        prod.create_backup(),
        load_cluster(prod.directory),
        tmp_path / "pair.pem",
    )
    issue_balancer_certificate(certificates.load_authority(prod.directory), ["127.0.0.1"], path)
    install_files(cluster, path, path, prod.directory / "ca.pem")
    prod.stop()
    restore_backup(backup, tmp_path / "new", RestoreOptions(cluster_directory=prod.directory))
    assert (tmp_path / "new/node1/server.pem").read_bytes() != certificate


@pytest.mark.parametrize("is_directory_lost", [False, True])
@pytest.mark.parametrize("host", ["a.blend.example", "b.blend.example"])
def test_a_configured_path_counts_only_with_a_certificate_for_the_node(
    prod, tmp_path, monkeypatch, is_directory_lost, host
):
    change_public_url(prod.cluster, [], "https://a.blend.example")
    with monkeypatch.context() as patch:
        patch.setattr(certificates, "_LOOPBACK_HOSTS", ())
        installed = install_own_certificate(prod, tmp_path / "own", "a.blend.example")
        chain_path, key_path, _ = create_own_certificate(tmp_path / "tls", host)
    files = NodeFiles(server_certificate=str(chain_path), server_key=str(key_path))
    set_node_options(prod.directory / "node1", files=files)
    directory = None if is_directory_lost else shutil.copytree(prod.directory, tmp_path / "copy")
    restore_cluster(prod, tmp_path / "new", cluster_directory=directory)
    expected = chain_path.read_bytes() if host == "a.blend.example" else installed
    assert_node_is_kept(load_cluster(tmp_path / "new"), expected)


@pytest.mark.parametrize("is_installed", [False, True])
def test_a_survivors_certificate_replaces_an_expired_or_generated_one(
    prod, tmp_path, monkeypatch, is_installed
):
    def copy_pair(paths, directory):
        for path, name in zip(paths[:2], ("server.pem", "server.key"), strict=True):
            shutil.copy(path, directory / name)

    prod.stop()
    survivor = shutil.copytree(prod.directory / "node1", tmp_path / "survivor")
    copy_pair(create_own_certificate(tmp_path / "own", "127.0.0.1"), survivor)
    if is_installed:
        with monkeypatch.context() as patch:
            patch.setattr(certificates, "CERTIFICATE_LIFETIME", timedelta(days=-1))
            paths = create_own_certificate(tmp_path / "expired", "127.0.0.1")
        copy_pair(paths, prod.directory / "node1")
    recover_cluster(prod.cluster, [survivor], tmp_path / "new", None, trusts_tokens=True)
    expected = (survivor / "server.pem").read_bytes()
    assert (tmp_path / "new/node1/server.pem").read_bytes() == expected


def test_a_damaged_record_of_issued_certificates_blocks_only_a_rotation(prod, tmp_path):
    (prod.directory / "certificates.issued").write_bytes(b"\xff\0")
    cluster = restore_cluster(prod, tmp_path / "new").cluster
    with pytest.raises(ConfigError, match="from a backup, or delete it"):
        certificates.load_authority(cluster.directory).prepare_cutoff()


def test_a_certificate_that_a_successor_replaced_does_not_return(machine, prod, tmp_path):
    install_own_certificate(prod, tmp_path / "first")
    backup = prod.create_backup()
    prod.stop()
    successor = machine.restore_backup(backup, prod)
    certificate = install_own_certificate(successor, tmp_path / "second")
    successor.stop()
    restored = machine.restore_backup(backup, prod)
    assert (restored.directory / "node1/server.pem").read_bytes() == certificate
    trusted = (restored.directory / "trusted.pem").read_bytes()
    assert all((tmp_path / name / "ca.pem").read_bytes() in trusted for name in ("first", "second"))


@pytest.mark.parametrize("is_installed_again", [False, True])
def test_a_restore_keeps_the_latest_installation_of_a_successor(
    machine, prod, tmp_path, is_installed_again
):
    first, second = (create_own_certificate(tmp_path / name, "127.0.0.1") for name in "ab")
    for paths in (first, second):
        install_files(load_cluster(prod.directory), *paths)
    backup = prod.create_backup()
    prod.stop()
    successor = machine.restore_backup(backup, prod)
    installations = [first, second] if is_installed_again else [first]
    for paths in installations:
        install_files(load_cluster(successor.directory), *paths)
    successor.stop()
    restored = machine.restore_backup(backup, prod)
    expected = installations[-1][0].read_bytes()
    assert (restored.directory / "node1/server.pem").read_bytes() == expected


def test_a_damaged_record_of_replacements_blocks_no_installation_or_restore(prod, tmp_path):
    (prod.directory / "certificates.replaced").write_bytes(b"\xff\0")
    certificate = install_own_certificate(prod, tmp_path / "own")
    (prod.directory / "certificates.replaced").write_bytes(b"\xff\0")
    assert_node_is_kept(restore_cluster(prod, tmp_path / "new").cluster, certificate)


@pytest.mark.parametrize("is_replaced_in_successor", [False, True])
def test_a_certificate_that_was_replaced_by_hand_does_not_return(
    machine, prod, tmp_path, is_replaced_in_successor
):
    install_own_certificate(prod, tmp_path / "first")
    backup = prod.create_backup()
    prod.stop()
    successor = machine.restore_backup(backup, prod)
    chain_path, key_path, _ = create_own_certificate(tmp_path / "second", "127.0.0.1")
    directory = (successor if is_replaced_in_successor else prod).directory
    shutil.copy(chain_path, directory / "node1/server.pem")
    shutil.copy(key_path, directory / "node1/server.key")
    successor.stop()
    restored = machine.restore_backup(backup, prod)
    assert (restored.directory / "node1/server.pem").read_bytes() == chain_path.read_bytes()


@pytest.mark.parametrize("is_renewed_on_machine", [False, True])
def test_a_recovery_keeps_a_renewed_certificate(prod, tmp_path, is_renewed_on_machine):
    install_own_certificate(prod, tmp_path / "first")
    prod.stop()
    survivor = shutil.copytree(prod.directory / "node1", tmp_path / "survivor")
    paths = create_own_certificate(tmp_path / "second", "127.0.0.1")
    if is_renewed_on_machine:
        shutil.copy(paths[0], survivor / "server.pem")
        shutil.copy(paths[1], survivor / "server.key")
    else:
        install_files(load_cluster(prod.directory), *paths)
    old_cluster = load_cluster(prod.directory)
    result = recover_cluster(old_cluster, [survivor], tmp_path / "new", None, trusts_tokens=True)
    assert_node_is_kept(result.cluster, paths[0].read_bytes())


@pytest.mark.parametrize(("host", "expected"), [("*.blend.example", "second"), ("old", "first")])
def test_a_moved_cluster_keeps_an_own_certificate(prod, tmp_path, host, expected):
    install_own_certificate(prod, tmp_path / "first", "*.blend.example")
    backup = prod.create_backup()
    prod.stop()
    config = bundles.plan_cluster(["a.blend.example"])
    restore_backup(backup, tmp_path / "moved", RestoreOptions(config=config))
    install_own_certificate(prod, tmp_path / "second", host)
    options = RestoreOptions(cluster_directory=tmp_path / "moved", trusts_backup_tokens=True)
    cluster = restore_backup(backup, tmp_path / "new", options).cluster
    served = (cluster.directory / "node1" / name for name in ("server.pem", "server.key"))
    verify_handshake("a.blend.example", *served, tmp_path / expected / "ca.pem")
    assert (tmp_path / expected / "ca.pem").read_bytes() in cluster.ca_path.read_bytes()


def withdraw_served_certificate(prod, directory):
    """List node1's certificate in the `trusted.pem` of `directory`, as a rotation does."""
    authority = certificates.load_authority(prod.directory).prepare_cutoff()
    authority = dataclasses.replace(authority, cutoff_time=authority.start_time)
    fingerprints = read_served_fingerprints(prod.directory / "node1")
    certificates.publish_cutoff_time(authority, [directory / "trusted.pem"], fingerprints)


@pytest.mark.parametrize("source", ["trusted.pem", "commit log"])
def test_a_withdrawn_certificate_does_not_return(prod, tmp_path, source):
    certificate = install_own_certificate(prod, tmp_path / "own")
    directory = create_operator_directory(prod, tmp_path / "operator")
    if source == "trusted.pem":
        withdraw_served_certificate(prod, directory)
    else:
        fingerprints = sorted(read_served_fingerprints(prod.directory / "node1"))
        prod.state.apply(RecordKeys(withdrawn_fingerprints=fingerprints))
    notes = restore_cluster(prod, tmp_path / "new", cluster_directory=directory).notes
    assert (tmp_path / "new/node1/server.pem").read_bytes() != certificate
    assert "The certificate of the old node1 is withdrawn, and was not kept." in notes
    assert "own CA was found for node1." in notes[-1]


def test_a_withdrawal_that_no_source_has_is_left_to_the_operator_to_check(prod, tmp_path):
    install_own_certificate(prod, tmp_path / "own")
    [certificate, *_] = certificates.load_certificates(prod.directory / "node1/server.pem")
    withdraw_served_certificate(prod, create_operator_directory(prod, tmp_path / "elsewhere"))
    note = restore_cluster(prod, tmp_path / "new").notes[-1]
    assert note.startswith("Kept for node1: your own CA's certificate")
    assert f"serial number {certificate.serial_number:X}," in note
    assert "Check that you have not replaced or withdrawn it since the backup" in note
    assert "`protoblend certificates install --files-only`" in note


def record_logged_installation(prod, old_paths, new_paths, has_fingerprint):
    """Commit what a node does for `certificates install`. One of 0.4.0 audits only its name."""
    old, new = (certificates.load_certificates(paths[0])[0] for paths in (old_paths, new_paths))
    detail = f"node1 {compute_fingerprint(new)}" if has_fingerprint else "node1"
    replaced = sorted(list_fingerprints(old))
    prod.apply_command(RecordKeys, "certificates install", detail, replaced_fingerprints=replaced)


@pytest.mark.parametrize(
    ("own_names", "other_names", "has_fingerprint", "is_kept"),
    [
        ("a", "b", False, False),
        ("a", "b", True, False),
        ("aba", "", False, True),
        ("aba", "", True, True),
        ("aba", "b", True, False),
        ("a", "ba", True, True),
    ],
)
def test_the_commit_log_shows_a_replacement_from_another_directory(
    prod, tmp_path, own_names, other_names, has_fingerprint, is_kept
):
    pairs = {name: create_own_certificate(tmp_path / name, "127.0.0.1") for name in "ab"}
    for name in own_names:
        install_files(load_cluster(prod.directory), *pairs[name])
    for old_name, new_name in itertools.pairwise(own_names + other_names):
        record_logged_installation(prod, pairs[old_name], pairs[new_name], has_fingerprint)
    notes = restore_cluster(prod, tmp_path / "new").notes
    served = (tmp_path / "new/node1/server.pem").read_bytes()
    assert (served == pairs["a"][0].read_bytes()) == is_kept
    assert ("The certificate of the old node1 was replaced, and was not kept." in notes) != is_kept


@pytest.mark.parametrize("is_in_backup", [False, True])
def test_a_rotation_from_another_directory_stays_in_force(machine, prod, is_in_backup):
    start_time = certificates.load_authority(prod.directory).prepare_cutoff().start_time
    backup = prod.create_backup()
    prod.apply_command(RecordKeys, "secrets rotate nodes", start_time=start_time)
    if is_in_backup:
        backup = prod.create_backup()
        prod.lose_disk()
    prod.stop()
    restored = machine.restore_backup(backup, prod, trusts=is_in_backup)
    assert restored.state.key_record.epoch.start_time == start_time
    for name in ("ca.pem", "node1/server.pem"):
        certificate = certificates.load_certificates(restored.directory / name)[0]
        assert get_cutoff_time(certificate) == start_time


@pytest.mark.xfail(
    strict=True, raises=BrokenPromiseError, reason="restore_keeps_unrecorded_replacement"
)
def test_a_certificate_that_was_replaced_only_on_its_machine_does_not_return(prod, tmp_path):
    certificate = install_own_certificate(prod, tmp_path / "own")
    machine_bundle = shutil.copytree(prod.directory / "node1", tmp_path / "machine")
    chain_path, key_path, _ = create_own_certificate(tmp_path / "second", "127.0.0.1")
    shutil.copy(chain_path, machine_bundle / "server.pem")
    shutil.copy(key_path, machine_bundle / "server.key")
    restore_cluster(prod, tmp_path / "new")
    served = (tmp_path / "new/node1/server.pem").read_bytes()
    with check_promise():
        assert served != certificate


@pytest.mark.parametrize("has_move", [False, True])
def test_a_rotation_refuses_a_rehearsals_certificates_unless_the_cluster_moves(
    machine, prod, has_move
):
    backup = prod.create_backup()
    restored = machine.restore_backup(backup, prod, "host" if has_move else "nodes")
    machine.restore_backup(backup, prod, "nodes")
    certificate = certificates.load_certificates(restored.directory / "node1/server.pem")[0]
    authority = certificates.load_authority(prod.directory).prepare_cutoff(KeyEpoch())
    assert (get_start_time(certificate) < authority.start_time) == (not has_move)
