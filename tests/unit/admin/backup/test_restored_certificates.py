"""The certificates and node options of a restore from an incomplete or outdated directory."""

import shutil

import pytest

from protoblend.admin.backup.backups import RestoreOptions, restore_backup
from protoblend.admin.backup.recovery import recover_cluster
from protoblend.admin.client.tls import save_cutoff_times
from protoblend.admin.provisioning import bundles, certificates
from protoblend.admin.provisioning.nodes import change_public_url
from protoblend.admin.provisioning.renewal import install_certificate
from protoblend.config.cluster import load_cluster
from protoblend.config.generations import get_cutoff_time
from protoblend.config.node import NodeFiles, load_node_bundle
from tests.cluster.test_refused_keys import set_node_options
from tests.support.cluster import create_own_certificate


def install_own_certificate(prod, directory, host="127.0.0.1"):
    paths = create_own_certificate(directory, host)
    install_certificate(load_cluster(prod.directory), [], *paths)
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
    save_cutoff_times(prod.directory, {authority.name: authority.next_cutoff_time})
    restore_cluster(prod, tmp_path / "new", cluster_directory=directory)
    for name in ("ca.pem", "trusted.pem"):
        certificate = certificates.load_certificates(tmp_path / "new" / name)[0]
        assert get_cutoff_time(certificate) == authority.next_cutoff_time
