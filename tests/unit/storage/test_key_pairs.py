import errno
import shutil
from pathlib import Path
from unittest.mock import Mock

import msgspec
import pytest

from protoblend.admin.provisioning import bundles, certificates, renewal
from protoblend.admin.provisioning.key_files import UNCONFIRMED_KEYS_FILE
from protoblend.config.generations import Generations, create_generation
from protoblend.config.key_pairs import load_public_key_pair
from protoblend.config.node import NodeBundle, NodeFiles
from protoblend.config.tls import NodeTls
from protoblend.protocol.admin import CertificateChange, KeyPair
from protoblend.storage import key_pairs
from tests.cluster.test_refused_keys import set_node_options
from tests.support.cluster import create_own_certificate


@pytest.mark.parametrize("completed_write_count", range(1, 5))
def test_an_interrupted_installation_is_finished(tmp_path, monkeypatch, completed_write_count):
    cluster = bundles.create_cluster(tmp_path, ["host"])
    (bundle,), generation = bundles.list_bundles(cluster), create_generation()
    authority, generations = (
        certificates.load_authority(tmp_path),
        Generations(generation, [generation]),
    )
    keys = bundles.issue_node_keys(authority, cluster.config, cluster.nodes[0], generations)
    writers = iter([key_pairs.write_owned_file] * completed_write_count)
    with monkeypatch.context() as patch:
        patch.setattr(key_pairs, "write_owned_file", lambda *arguments: next(writers)(*arguments))
        with pytest.raises(StopIteration):
            key_pairs.install_keys(bundle, keys)
    key_pairs.finish_installation(bundle)
    assert NodeTls(bundle).generation == generation
    assert (bundle.directory / "server.key").read_text() == keys.server.key


@pytest.fixture
def cluster(tmp_path):
    return bundles.create_cluster(tmp_path, ["host"])


def issue_keys(cluster, authority=None):
    authority = authority or certificates.load_authority(cluster.directory)
    generation = create_generation()
    generations = Generations(generation, [generation])
    return bundles.issue_node_keys(authority, cluster.config, cluster.nodes[0], generations)


def read_files(bundle):
    return {path.name: path.read_bytes() for path in bundle.directory.iterdir()}


def fail_writes(monkeypatch, completed_write_count):
    writers = iter([key_pairs.write_owned_file] * completed_write_count)

    def fail_write(*arguments):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(
        key_pairs, "write_owned_file", lambda *items: next(writers, fail_write)(*items)
    )


@pytest.mark.parametrize("completed_write_count", range(5))
def test_a_failed_write_changes_no_file(cluster, monkeypatch, completed_write_count):
    (bundle,) = bundles.list_bundles(cluster)
    expected = read_files(bundle)
    fail_writes(monkeypatch, completed_write_count)
    with pytest.raises(OSError, match="No space"):
        key_pairs.install_keys(bundle, issue_keys(cluster))
    assert read_files(bundle) == expected


@pytest.mark.parametrize("name", ["server.key", "server.pem", "node.key", "node.pem"])
def test_a_file_that_is_a_mount_point_changes_no_other(cluster, monkeypatch, name):
    (bundle,), replace = bundles.list_bundles(cluster), Path.replace
    expected = read_files(bundle)

    def replace_unless_mounted(source, target):
        if target.name == name:
            raise OSError(errno.EBUSY, "Device or resource busy")
        return replace(source, target)

    monkeypatch.setattr(Path, "replace", replace_unless_mounted)
    with pytest.raises(OSError, match="busy"):
        key_pairs.install_keys(bundle, issue_keys(cluster))
    assert read_files(bundle) == expected


def test_keys_that_an_earlier_release_refused_do_not_prevent_a_start(cluster, monkeypatch):
    (bundle,) = bundles.list_bundles(cluster)
    expected = NodeTls(bundle).generation
    (bundle.directory / "pending-keys.json").write_bytes(msgspec.json.encode(issue_keys(cluster)))
    fail_writes(monkeypatch, 0)
    key_pairs.finish_installation(bundle)
    assert NodeTls(bundle).generation == expected


def test_pending_keys_do_not_replace_those_of_a_later_rotation(cluster):
    (bundle,), pending_keys = bundles.list_bundles(cluster), issue_keys(cluster)
    authority = certificates.load_authority(cluster.directory).prepare_cutoff()
    key_pairs.install_keys(bundle, issue_keys(cluster, authority))
    expected = read_files(bundle)
    (bundle.directory / "pending-keys.json").write_bytes(msgspec.json.encode(pending_keys))
    key_pairs.finish_installation(bundle)
    assert read_files(bundle) == expected


@pytest.mark.parametrize("completed_rename_count", range(2))
@pytest.mark.parametrize("error", [KeyboardInterrupt, OSError])
def test_an_interrupted_server_installation_leaves_a_matching_pair(
    cluster, tmp_path, monkeypatch, completed_rename_count, error
):
    (bundle,), renames = (
        bundles.list_bundles(cluster),
        iter([Path.replace] * completed_rename_count),
    )
    old_files = read_files(bundle)
    pair = KeyPair(
        *(path.read_text() for path in create_own_certificate(tmp_path / "own", "host")[:2])
    )
    with monkeypatch.context() as patch:
        patch.setattr(
            Path, "replace", lambda *paths: next(renames, Mock(side_effect=error))(*paths)
        )
        with pytest.raises(error):
            key_pairs.install_server_pair(bundle, pair)
    key_pairs.finish_installation(bundle)
    new_files = {"server.pem": pair.certificate.encode(), "server.key": pair.key.encode()}
    is_finished = error is KeyboardInterrupt and completed_rename_count == 1
    assert read_files(bundle) == old_files | (new_files if is_finished else {})


@pytest.mark.parametrize("completed_write_count", range(3))
def test_a_failed_write_of_a_server_pair_changes_no_file(
    cluster, monkeypatch, completed_write_count
):
    (bundle,), pair = bundles.list_bundles(cluster), issue_keys(cluster).server
    expected = read_files(bundle)
    fail_writes(monkeypatch, completed_write_count)
    with pytest.raises(OSError, match="No space"):
        key_pairs.install_server_pair(bundle, pair)
    assert read_files(bundle) == expected


def test_pending_keys_do_not_replace_those_of_a_later_pass(cluster):
    (bundle,), authority = (
        bundles.list_bundles(cluster),
        certificates.load_authority(cluster.directory),
    )
    names = create_generation(), create_generation()
    generations = Generations(names[1], names, names)
    pending_keys = bundles.issue_node_keys(authority, cluster.config, cluster.nodes[0], generations)
    expected = read_files(bundle)
    (bundle.directory / "node.key.pending").write_bytes(msgspec.json.encode(pending_keys))
    key_pairs.finish_installation(bundle)
    assert read_files(bundle) == expected


def test_only_the_directories_of_replaced_files_must_be_writable(cluster, tmp_path, monkeypatch):
    (bundle,) = bundles.list_bundles(cluster)
    own_directory = bundles.create_cluster(tmp_path / "own", ["host"]).directory / "node1"
    key_directory = shutil.copytree(bundle.directory, tmp_path / "keys")
    monkeypatch.setattr("os.access", lambda path, mode: path == key_directory)
    assert key_pairs.find_read_only_directory(bundle) == bundle.directory
    files = NodeFiles(
        node_certificate=f"{key_directory}/node.pem",
        node_key=f"{key_directory}/node.key",
        server_certificate=f"{own_directory}/server.pem",
        server_key=f"{own_directory}/server.key",
    )
    bundle = NodeBundle(bundle.directory, msgspec.structs.replace(bundle.config, files=files))
    assert key_pairs.find_read_only_directory(bundle) is None
    monkeypatch.setattr(
        key_pairs, "write_owned_file", write_file := Mock(wraps=key_pairs.write_owned_file)
    )
    key_pairs.install_keys(bundle, issue_keys(cluster))
    assert {call.args[0].parent for call in write_file.call_args_list} == {key_directory}


def renew_in_directory(cluster, bundle):
    renewal.renew_certificates(cluster)


def renew_with_unconfirmed_keys(cluster, bundle):
    (bundle.directory / UNCONFIRMED_KEYS_FILE).touch()
    renewal.renew_certificates(cluster)


def create_renewal(cluster, bundle):
    key = certificates.load_key(bundle.resolve_path(bundle.config.files.server_key))
    authority = certificates.load_authority(cluster.directory)
    leaf = authority.issue_certificate(key, "node1", [], certificates.SERVER_USAGES)
    return CertificateChange(server_certificate=certificates.encode_certificates([leaf]).decode())


@pytest.mark.parametrize("key_name", ["both.pem", "data/../both.pem", "link.key", "server.key"])
@pytest.mark.parametrize(
    "change_files",
    [
        renew_in_directory,
        renew_with_unconfirmed_keys,
        lambda c, bundle: key_pairs.change_certificates(bundle, create_renewal(c, bundle)),
        lambda c, bundle: renewal.copy_renewed_certificates(bundle, create_renewal(c, bundle)),
        lambda cluster, bundle: key_pairs.install_keys(bundle, issue_keys(cluster)),
        lambda cluster, bundle: key_pairs.install_server_pair(bundle, issue_keys(cluster).server),
    ],
)
def test_a_file_with_a_certificate_and_its_key_keeps_both(cluster, key_name, change_files):
    directory = cluster.directory / "node1"
    (directory / "data").mkdir()
    (directory / "link.key").symlink_to(path := directory / "both.pem")
    path.write_text("".join((directory / n).read_text() for n in ("server.key", "server.pem")))
    old_certificates = certificates.load_certificates(path)
    set_node_options(directory, files=NodeFiles(server_certificate="both.pem", server_key=key_name))
    (bundle,) = bundles.list_bundles(cluster)
    change_files(cluster, bundle)
    assert load_public_key_pair(bundle)
    (certificate,) = certificates.load_certificates(path)
    assert certificate not in old_certificates
    assert certificate.public_key() == certificates.load_key(path).public_key()
    assert path.stat().st_mode & 0o777 == 0o600
