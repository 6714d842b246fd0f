"""A restore identifies a disk or a directory by its content, and not by its path."""

import asyncio
import contextlib
import shutil
from types import SimpleNamespace

import msgspec
import pytest

from protoblend.admin.client.saved_registry import REGISTRY_FILE, save_registry
from protoblend.admin.errors import AdminError
from protoblend.cli.backup import _describe_credentials
from protoblend.config.cluster import load_cluster
from protoblend.config.node import RESTORE_FILE, NodeFiles
from protoblend.control.log.sqlite_log import SqliteLog
from protoblend.control.membership.disk.history import delete_restore_snapshot
from protoblend.control.state import commands
from protoblend.control.state.snapshots import encode_state
from protoblend.protocol.joins import JoinTokenSummary
from protoblend.protocol.site_settings import SiteSettings
from tests.cluster.test_refused_keys import set_node_options
from tests.support.offline_clusters import OfflineCluster
from tests.support.promises import BrokenPromiseError, check_promise


def write_log(cluster, entry_count=0):
    path = cluster.data_directory / "commit-log.sqlite"
    entry = commands.encode_command(commands.PinRetention(pin_id="pin"))
    with contextlib.closing(SqliteLog(path, cluster.cluster.config.cluster_id)) as log:
        for index in range(entry_count):
            asyncio.run(log.append(entry, index))


@pytest.mark.parametrize("has_log", [False, True])
@pytest.mark.parametrize("has_own_disk", [False, True])
def test_another_clusters_disk_at_the_configured_path_is_not_read(
    machine, prod, has_log, has_own_disk
):
    staging = machine.create_cluster()
    for site_id in "abcd":
        staging.issue_token(site_id)
    if has_log:
        write_log(staging)
    files = NodeFiles(data_directory=str(staging.data_directory))
    set_node_options(prod.directory / "node1", files=files)
    backup = prod.create_backup()
    prod.stop()
    if not has_own_disk:
        prod.lose_disk()
        with pytest.raises(AdminError, match="cannot find every revocation"):
            machine.restore_backup(backup, prod)
        with pytest.raises(AdminError, match="has another cluster's data"):
            machine.recover_cluster(prod, trusts=True)
    restored = machine.restore_backup(backup, prod, trusts=not has_own_disk)
    assert restored.list_tokens() == prod.list_tokens()
    assert restored.state.operators == prod.state.operators


@pytest.mark.parametrize("has_log", [False, True])
def test_a_predecessors_disk_does_not_pass_for_the_successors(machine, prod, has_log):
    backup = prod.create_backup()
    if has_log:
        write_log(prod)
    prod.stop()
    successor = machine.restore_backup(backup, prod)
    successor.change_site("revoke", "a")
    successor.lose_disk()
    (successor.directory / REGISTRY_FILE).unlink()
    shutil.copytree(prod.data_directory, successor.data_directory)
    with pytest.raises(AdminError, match="cannot find every revocation"):
        machine.restore_backup(backup, successor)


def test_a_rehearsals_disk_without_its_log_does_not_pass_for_the_clusters(machine, prod):
    rehearsal = machine.restore_backup(backup := prod.create_backup(), prod, "nodes")
    token = rehearsal.issue_token("new")
    rehearsal.stop()
    prod.lose_disk()
    shutil.copytree(rehearsal.data_directory, prod.data_directory)
    restored = machine.restore_backup(backup, prod, trusts=True, ignored=[rehearsal])
    assert token not in restored.list_tokens()


@pytest.mark.parametrize("has_snapshot", [False, True])
def test_a_later_restore_of_the_same_backup_does_not_pass_for_an_earlier_one(
    machine, prod, has_snapshot
):
    backup = prod.create_backup()
    first, second = (machine.restore_backup(backup, prod, "nodes") for _ in range(2))
    token = second.issue_token("new")
    for cluster in (prod, second):
        cluster.stop()
    if not has_snapshot:
        delete_restore_snapshot(second.data_directory)
    first.lose_disk()
    shutil.copytree(second.data_directory, first.data_directory)
    restored = machine.restore_backup(backup, first, trusts=True, ignored=[second])
    assert token not in restored.list_tokens()


@pytest.mark.parametrize("content", [None, b"damaged"])
def test_a_restored_clusters_disk_is_its_own_despite_a_later_restore(machine, prod, content):
    backup = prod.create_backup()
    first, second = (machine.restore_backup(backup, prod, "nodes") for _ in range(2))
    token = first.issue_token("new")
    for cluster in (prod, first, second):
        cluster.stop()
    (first.directory / REGISTRY_FILE).unlink()
    if content is not None:
        (first.data_directory / RESTORE_FILE).write_bytes(content)
    restored = machine.restore_backup(backup, first, trusts=True, ignored=[second])
    assert token in restored.list_tokens()


def create_operator_directory(cluster):
    """Return the directory of a scheduled backup, which has no bundle."""
    (directory := cluster.machine.create_path("operator")).mkdir()
    for name in ("cluster.toml", "ca.pem", "ca.key", "admin.token"):
        shutil.copy(cluster.directory / name, directory)
    return SimpleNamespace(**{**vars(cluster), "directory": directory})


def create_scheduled_backup(cluster):
    return OfflineCluster.create_backup(create_operator_directory(cluster))


def test_a_backups_directory_does_not_hide_a_successors_revocation(machine, prod):
    successor = machine.restore_backup(prod.create_backup(), prod, "host")
    prod.stop()
    backup = create_scheduled_backup(successor)
    successor.change_site("revoke", "a")
    successor.stop()
    assert not machine.restore_backup(backup, prod).state.has_token("a")


def test_a_backups_directory_does_not_hide_a_predecessors_revocation(machine, prod):
    successor = machine.restore_backup(backup := create_scheduled_backup(prod), prod, "host")
    prod.change_site("revoke", "a")
    prod.stop()
    successor.stop()
    assert not machine.restore_backup(backup, successor).state.has_token("a")


def test_a_backups_directory_does_not_bring_back_an_ignored_cluster(machine, prod):
    rehearsal = machine.restore_backup(prod.create_backup(), prod, "nodes")
    rehearsal.change_site("revoke", "a")
    backup = create_scheduled_backup(rehearsal)
    assert machine.restore_backup(backup, prod, "host", ignored=[rehearsal]).state.has_token("a")


def test_a_revocation_from_the_backups_directory_exposes_an_old_copy_of_the_disk(machine, prod):
    backup = OfflineCluster.create_backup(operator := create_operator_directory(prod))
    old_copy = shutil.copytree(prod.data_directory, machine.create_path("data"))
    prod.change_site("revoke", "a")
    save_registry(load_cluster(operator.directory), encode_state(prod.state))
    prod.lose_disk()
    old_copy.rename(prod.data_directory)
    with pytest.raises(AdminError, match="cannot find every revocation"):
        machine.restore_backup(backup, prod)
    assert not machine.restore_backup(backup, prod, trusts=True).state.has_token("a")


@pytest.mark.parametrize("has_cluster_id", [False, True])
def test_a_predecessors_saved_registry_is_not_taken_for_the_successors(
    machine, prod, has_cluster_id
):
    """An operator's directory gets only the new `cluster.toml` after a move."""
    successor = machine.restore_backup(backup := prod.create_backup(), prod, "host")
    token = successor.issue_token("new")
    for site_id in "cde":
        prod.issue_token(site_id)
    save_registry(prod.cluster, encode_state(prod.state))
    fields = msgspec.msgpack.decode((prod.directory / REGISTRY_FILE).read_bytes())
    if not has_cluster_id:
        del fields["cluster_id"]
    (successor.directory / REGISTRY_FILE).write_bytes(msgspec.msgpack.encode(fields))
    successor.stop()
    assert token in machine.restore_backup(backup, successor).list_tokens()


def test_a_running_cluster_can_be_restored_to_other_hosts_repeatedly(machine, prod):
    backup = prod.create_backup()
    for _ in range(3):
        machine.restore_backup(backup, prod, "host").lose_disk()
    assert machine.restoration.later.conflicts == []


@pytest.mark.parametrize("lost_pattern", [None, "commit-log.sqlite*", "log-head"])
def test_tokens_are_current_only_with_the_whole_log(machine, prod, lost_pattern):
    token = JoinTokenSummary(
        token_id="12ab",
        max_use_count=1,
        expires_at=2e9,
        created_by="admin",
        prefix="",
        settings=SiteSettings(),
    )
    prod.apply_command(commands.AddJoinToken, "create", verifier=bytes(32), token=token)
    write_log(prod, prod.log_index + 1)
    prod.stop()
    for path in prod.data_directory.glob(lost_pattern) if lost_pattern else ():
        path.unlink()
    machine.recover_cluster(prod)
    output = "\n".join(_describe_credentials(machine.restoration.later))
    assert ("are current" in output) == (lost_pattern is None)
    assert ("joins with the join tokens 12ab" in output) == (lost_pattern is not None)


@pytest.mark.xfail(strict=True, raises=BrokenPromiseError, reason="restore_lacks_unseen_revocation")
@pytest.mark.parametrize("has_old_copy", [False, True])
def test_a_revocation_that_no_source_has_is_kept(machine, prod, has_old_copy):
    """Another directory made it after the backup. Without a copy, the backup is trusted."""
    backup = prod.create_backup()
    old_copy = shutil.copytree(prod.data_directory, machine.create_path("data"))
    prod.change_site("revoke", "a")
    prod.lose_disk()
    if has_old_copy:
        old_copy.rename(prod.data_directory)
    restored = machine.restore_backup(backup, prod, trusts=not has_old_copy)
    assert restored.state.has_token("b")
    with check_promise():
        assert not restored.state.has_token("a")
