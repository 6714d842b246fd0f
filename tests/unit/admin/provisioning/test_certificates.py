import os
import subprocess
import time

import pytest
from cryptography import x509

from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning import certificates
from protoblend.admin.provisioning.bundles import create_cluster
from protoblend.admin.provisioning.certificates import load_certificates
from protoblend.admin.provisioning.nodes import add_node
from protoblend.admin.provisioning.renewal import (
    add_extra_names,
    renew_certificates,
)
from protoblend.config.cluster import load_cluster
from protoblend.config.node import load_node_bundle
from tests.support.certificates import install_files
from tests.support.cluster import create_own_certificate


@pytest.fixture
def cluster(tmp_path):
    return create_cluster(tmp_path / "cluster", ["a.example"])


def is_valid(cluster, name, *options):
    command = ["openssl", "verify", "-x509_strict", "-CAfile", cluster.directory / "ca.pem"]
    path = cluster.directory / "node1" / name
    return subprocess.run([*command, *options, path], capture_output=True).returncode == 0


@pytest.mark.parametrize("name", ["node.pem", "server.pem"])
def test_certificates_pass_strict_verification_with_a_wrong_clock(cluster, name):
    for offset_seconds in (-86_400, 86_400):
        timestamp = str(int(time.time()) + offset_seconds)
        assert is_valid(cluster, name, "-purpose", "sslserver", "-attime", timestamp)
    assert is_valid(cluster, name, "-verify_ip", "127.0.0.1")
    assert is_valid(cluster, name, "-verify_hostname", "localhost")
    assert is_valid(cluster, name, "-verify_hostname", "a.example")
    assert not is_valid(cluster, name, "-verify_hostname", "b.example")


def test_only_the_node_certificate_identifies_a_node(cluster):
    assert is_valid(cluster, "node.pem", "-purpose", "sslclient")
    assert not is_valid(cluster, "server.pem", "-purpose", "sslclient")


def test_renewal_keeps_the_keys(cluster):
    paths = [cluster.directory / "node1" / name for name in ("node.pem", "server.pem")]
    old_certificates = [certificates.load_certificates(path)[0] for path in paths]
    assert renew_certificates(cluster) == paths
    for path, old in zip(paths, old_certificates, strict=True):
        new = certificates.load_certificates(path)[0]
        assert new.serial_number != old.serial_number
        assert new.public_key() == old.public_key()
        assert list(new.extensions) == list(old.extensions)


def test_own_certificate_is_trusted_by_clients_only_and_survives_renewal(cluster, tmp_path):
    chain_path, key_path, ca_path = create_own_certificate(tmp_path / "own", "a.example")
    install_files(cluster, chain_path, key_path, ca_path)
    assert [path.name for path in renew_certificates(cluster)] == ["node.pem"]
    assert (cluster.directory / "node1/server.pem").read_bytes() == chain_path.read_bytes()
    assert ca_path.read_bytes() in load_cluster(cluster.directory).ca_path.read_bytes()
    assert ca_path.read_bytes() not in (cluster.directory / "node1/ca.pem").read_bytes()


def test_unusable_own_certificate_changes_nothing(cluster, tmp_path):
    chain_path, key_path, ca_path = create_own_certificate(tmp_path / "own", "a.example")
    other_paths = create_own_certificate(tmp_path / "other", "b.example")
    contents = {path: path.read_bytes() for path in cluster.directory.rglob("*.*")}
    for paths, message in [
        (other_paths, "Hostname mismatch"),
        ((chain_path, other_paths[1], ca_path), "is not the key"),
        ((chain_path, key_path, other_paths[2]), "would refuse"),
        ((key_path, key_path, ca_path), "holds no PEM certificate"),
    ]:
        with pytest.raises(AdminError, match=message):
            install_files(cluster, *paths)
    assert {path: path.read_bytes() for path in cluster.directory.rglob("*.*")} == contents


def test_files_that_root_writes_keep_the_owner_of_their_directory(cluster, tmp_path, monkeypatch):
    if os.geteuid() == 0:
        subprocess.run(["chown", "-R", "65534:65534", cluster.directory], check=True)
    expected = cluster.directory.stat()
    paths = create_own_certificate(tmp_path / "own", "a.example")
    monkeypatch.setattr(os, "geteuid", lambda: 0)
    install_files(cluster, *paths)
    renew_certificates(load_cluster(cluster.directory))
    statuses = [path.stat() for path in cluster.directory.rglob("*")]
    assert {(item.st_uid, item.st_gid) for item in statuses} == {(expected.st_uid, expected.st_gid)}


def test_a_balancer_and_extra_names_are_in_every_server_certificate(tmp_path):
    urls, names = ["https://lb.example"], ["10.0.0.9"]
    cluster = create_cluster(tmp_path, ["a", "b", "c"], public_urls=urls, extra_names=names)
    cluster = add_extra_names(cluster, ["LB2.example"])
    renew_certificates(cluster)
    assert add_node(load_cluster(tmp_path), "worker", "d").url == "https://lb.example"
    for name in ("node1", "worker1"):
        certificate = load_certificates(tmp_path / name / "server.pem")[0]
        extension = certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName)
        expected = {"lb.example", "lb2.example", "10.0.0.9"}
        assert expected <= {str(entry.value) for entry in extension.value}
        assert load_node_bundle(tmp_path / name).config.poll_limit_seconds < 50
