"""Which sites, operators and tokens a restored or recovered cluster starts with."""

import asyncio
import contextlib
import errno
import json
import shutil
from types import SimpleNamespace

import pytest

from protoblend.admin.backup import lineage
from protoblend.admin.backup.recovery import recover_cluster
from protoblend.admin.client.saved_registry import save_registry
from protoblend.admin.errors import AdminError
from protoblend.admin.provisioning.bundles import create_cluster, plan_cluster
from protoblend.config.cutoffs import read_cutoff_times
from protoblend.control.log.sqlite_log import SqliteLog
from protoblend.control.membership.disk.identity import Disk, DiskRecord, Progress
from protoblend.control.state import commands
from protoblend.control.state.sites import SiteRecord
from protoblend.control.state.snapshots import encode_state
from protoblend.protocol.tokens import create_operator_token
from protoblend.replication.voters import Membership, Voter

# Level 4 stores no hash of a withdrawn token.
pytestmark = pytest.mark.parametrize("feature_level", [4, 5])


def change_credentials(cluster):
    cluster.issue_token("a")
    cluster.change_site("delete", "b")
    cluster.change_operator("operators add", "trainee")


@pytest.mark.parametrize("is_deleted", [False, True])
@pytest.mark.parametrize("is_prod_running", [False, True])
def test_a_rehearsal_that_changed_no_token_needs_no_option(
    machine, prod, is_prod_running, is_deleted
):
    backup, prod.is_running = prod.create_backup(), is_prod_running
    rehearsal = machine.restore_backup(backup, prod, "nodes")
    rehearsal.close_round()
    rehearsal.delete_directory() if is_deleted else rehearsal.stop()
    change_credentials(prod)
    prod.issue_token("later-site")
    prod.stop()
    restored = machine.restore_backup(backup, prod)
    assert restored.list_tokens() == prod.list_tokens()
    assert restored.state.operators == prod.state.operators
    assert restored.cluster.urls == prod.cluster.urls
    assert machine.restoration.later.differences == []


@pytest.mark.parametrize("is_deleted", [False, True])
def test_the_changes_of_a_deleted_or_ignored_rehearsal_do_not_count(machine, prod, is_deleted):
    rehearsal = machine.restore_backup(backup := prod.create_backup(), prod, "nodes")
    change_credentials(rehearsal)
    rehearsal.delete_directory() if is_deleted else rehearsal.stop()
    prod.stop()
    restored = machine.restore_backup(backup, prod, ignored=[] if is_deleted else [rehearsal])
    assert restored.list_tokens() == prod.list_tokens()
    assert list(restored.state.operators) == ["admin"]
    restored.stop()
    assert machine.restore_backup(backup, restored).list_tokens() == prod.list_tokens()


def test_a_withdrawal_in_a_rehearsal_needs_a_decision(machine, prod):
    rehearsal = machine.restore_backup(backup := prod.create_backup(), prod, "nodes")
    rehearsal.change_site("revoke", "a")
    with pytest.raises(AdminError, match=f"--ignore {rehearsal.directory}"):
        machine.restore_backup(backup, prod, "nodes")


def test_only_a_linked_cluster_can_be_ignored(machine, prod):
    for ignored in (machine.create_cluster(), prod):
        with pytest.raises(AdminError, match="is not among the other clusters"):
            machine.restore_backup(prod.create_backup(), prod, "nodes", ignored=[ignored])


@pytest.mark.parametrize("addresses", ["nodes", "host"])
def test_a_changed_copy_that_sites_may_use_needs_a_decision(machine, prod, addresses):
    backup = prod.create_backup()
    copy = machine.restore_backup(backup, prod, addresses)
    prod.close_round()
    prod.stop()
    change_credentials(copy)
    with pytest.raises(AdminError, match=f"changed in {copy.directory}"):
        machine.restore_backup(backup, prod)
    assert machine.restore_backup(backup, copy, "nodes").list_tokens() == copy.list_tokens()
    ignoring = machine.restore_backup(backup, prod, "nodes", ignored=[copy])
    assert ignoring.list_tokens() == prod.list_tokens()
    assert machine.restore_backup(backup, prod, trusts=True).list_tokens() == set()


def test_the_backup_of_a_changed_rehearsal_needs_a_decision(machine, prod):
    rehearsal = machine.restore_backup(prod.create_backup(), prod, "nodes")
    change_credentials(rehearsal)
    backup = rehearsal.create_backup()
    rehearsal.delete_directory()
    with pytest.raises(AdminError, match=f"changed in {rehearsal.directory}"):
        machine.restore_backup(backup, prod, "nodes")


def test_a_rehearsal_is_no_proof_for_a_lost_disk(machine, prod):
    backup = prod.create_backup()
    machine.restore_backup(backup, prod, "nodes").close_round()
    prod.change_site("revoke", "a")
    prod.lose_disk()
    with pytest.raises(AdminError, match="cannot find every revocation"):
        machine.restore_backup(backup, prod)


@pytest.mark.parametrize("format_version", [1, 2])
def test_another_cluster_at_the_path_of_a_successor_is_not_read(machine, prod, format_version):
    backup = prod.create_backup()
    prod.stop()
    second = machine.restore_backup(backup, prod)
    if format_version == 1:
        links = [{"directory": str(second.directory), "age_order": [3, 4], "format_version": 1}]
        (prod.directory / "successors.json").write_text(json.dumps(links))
    second.delete_directory()
    other = machine.create_cluster(second.directory)
    for site_id in "uvwxyz":
        other.issue_token(site_id)
    restored = machine.restore_backup(backup, prod, trusts=True)
    assert restored.list_tokens() == prod.list_tokens()
    assert restored.cluster.ca_path.read_bytes() == prod.cluster.ca_path.read_bytes()


def test_a_successor_that_release_0_3_0_recorded_is_followed(machine, prod):
    backup = prod.create_backup()
    prod.stop()
    second = machine.restore_backup(backup, prod)
    second.change_site("revoke", "a")
    second.stop()
    links = [{"directory": str(second.directory), "age_order": [3, 4], "format_version": 1}]
    (prod.directory / "successors.json").write_text(json.dumps(links))
    (second.directory / "predecessors.json").unlink(missing_ok=True)
    assert machine.restore_backup(backup, prod).list_tokens() == second.list_tokens()


@pytest.mark.parametrize("addresses", [None, "host"])
def test_a_lost_successor_needs_trust(machine, prod, addresses):
    backup = prod.create_backup()
    prod.stop()
    second = machine.restore_backup(backup, prod, addresses)
    second.delete_directory()
    with pytest.raises(AdminError, match=f"{second.directory} was restored from this cluster"):
        machine.restore_backup(backup, prod)
    assert (
        machine.restore_backup(backup, prod, ignored=[second]).list_tokens() == prod.list_tokens()
    )


def test_a_second_recovery_keeps_the_revocations_of_the_first(machine, prod):
    prod.stop()
    second = machine.recover_cluster(prod)
    second.change_site("revoke", "a")
    second.stop()
    assert machine.recover_cluster(prod).list_tokens() == second.list_tokens()


def diverge_clusters(machine, prod, change_prod):
    """Return a backup with the changes of `change_prod`, and a cluster that lacks them."""
    older_backup = prod.create_backup()
    change_prod()
    newer_backup = prod.create_backup()
    prod.delete_directory()
    return newer_backup, machine.restore_backup(older_backup, trusts=True)


def test_withdrawals_of_a_newer_backup_count_and_its_other_changes_are_printed(machine, prod):
    for site_id in "cdef":
        prod.issue_token(site_id)

    def change_prod():
        for site_id in "agf":
            prod.issue_token(site_id)
        prod.change_site("revoke", "c")
        prod.change_site("delete", "d")
        prod.change_site("exclude", "e")
        prod.change_operator("operators add", "ana")

    backup, second = diverge_clusters(machine, prod, change_prod)
    second.change_site("revoke", "b")
    own_token = second.issue_token("f")
    second.stop()
    third = machine.restore_backup(backup, second)
    assert third.list_tokens() == {own_token, *(t for t in prod.list_tokens() if t[0] == "e")}
    assert (third.state.excluded_sites, list(third.state.operators)) == (set(), ["admin"])
    assert [line.split(". ")[0] for line in machine.restoration.later.differences] == [
        "Revoked, because the backup has withdrawn or replaced their tokens: a, c, d",
        "Not kept: the tokens that only the backup has for the sites: a, f, g",
        "Not kept: the tokens that only the backup has for the operators: ana",
        "Not excluded, although the backup excludes them: e",
    ]


def test_an_operator_that_another_source_removed_stays_removed(machine, prod):
    prod.change_operator("operators add", "ana")
    backup, second = diverge_clusters(
        machine, prod, lambda: prod.change_operator("operators remove", "ana")
    )
    second.change_operator("operators add", "bo")
    second.stop()
    third = machine.restore_backup(backup, second)
    assert list(third.state.operators) == ["admin", "bo"]
    assert (third.state.audit_log[-1].action, third.state.audit_log[-1].detail) == (
        "operators remove",
        "ana",
    )
    [difference] = machine.restoration.later.differences
    assert "ana. Run `protoblend secrets rotate sites`" in difference
    third.change_operator("operators add", "ana")
    third.stop()
    assert machine.restore_backup(backup, third).state.operators == third.state.operators


@pytest.mark.parametrize("trusts", [False, True])
def test_an_admin_token_that_another_source_withdrew_is_replaced_once(machine, prod, trusts):
    backup, second = diverge_clusters(machine, prod, prod.rotate_admin_token)
    second.stop()
    third = machine.restore_backup(backup, second, trusts=trusts)
    assert third.accepts_admin_token()
    assert third.state.operators["admin"].verifier != second.state.operators["admin"].verifier
    assert third.state.site_key_count == second.state.site_key_count + 1
    [difference] = machine.restoration.later.differences
    assert difference.startswith("Replaced, because the backup has withdrawn its token: admin.")
    third.stop()
    assert machine.restore_backup(backup, third).state.operators == third.state.operators


def test_a_withdrawn_admin_token_is_needed_for_the_site_keys(machine, prod):
    backup, second = diverge_clusters(machine, prod, prod.rotate_admin_token)
    second.stop()
    path = second.directory / "admin.token"
    token = path.read_text()
    path.write_text(create_operator_token())
    with pytest.raises(AdminError, match=f"put it into {path}"):
        machine.restore_backup(backup, second, trusts=True)
    path.write_text(token)
    assert machine.restore_backup(backup, second).accepts_admin_token()


@pytest.mark.parametrize("action", ["revoke", "delete"])
def test_a_site_that_another_source_removed_with_an_older_token_is_printed(machine, prod, action):
    backup, second = diverge_clusters(machine, prod, lambda: prod.change_site(action, "a"))
    token = second.issue_token("a")
    second.stop()
    assert token in machine.restore_backup(backup, second).list_tokens()
    [difference] = machine.restoration.later.differences
    assert "the backup has revoked or deleted them with another token: a." in difference


def test_a_revocation_without_an_audit_entry_is_kept(machine, prod):
    def change_prod():
        prod.state.sites["a"] = SiteRecord(1, revoked=True)
        prod.state.has_all_token_hashes = False

    backup, second = diverge_clusters(machine, prod, change_prod)
    second.issue_token("c")
    second.stop()
    assert not machine.restore_backup(backup, second).state.has_token("a")


def test_the_log_of_a_one_node_cluster_is_read_but_not_changed(machine, prod):
    async def append_entries(command):
        path = prod.data_directory / "commit-log.sqlite"
        with contextlib.closing(SqliteLog(path, prod.cluster.config.cluster_id)) as log:
            for index in range(prod.log_index + 1):
                await log.append(commands.encode_command(command), index)

    backup, token = prod.create_backup(), commands.TokenRecord("c", 1, b"verifier")
    asyncio.run(append_entries(commands.IssueTokens(key_index=0, tokens=[token], cohorts={})))
    prod.stop()
    paths = {path: path.stat().st_mtime_ns for path in prod.data_directory.rglob("*")}
    assert ("c", b"verifier") in machine.restore_backup(backup, prod).list_tokens()
    assert {path: path.stat().st_mtime_ns for path in prod.data_directory.rglob("*")} == paths


def test_an_old_copy_of_the_directory_gets_the_newer_admin_token_and_cutoff(machine, prod):
    copy = SimpleNamespace(directory=machine.create_path("copy"))
    shutil.copytree(prod.directory, copy.directory, ignore=shutil.ignore_patterns("data"))
    prod.rotate_admin_token()
    (prod.directory / "certificates.cutoff").write_text("[times]\nca = 5\n")
    backup = prod.create_backup()
    prod.delete_directory()
    restored = machine.restore_backup(backup, copy, trusts=True)
    assert restored.accepts_admin_token()
    assert read_cutoff_times(restored.directory) == {"ca": 5}


def test_a_read_only_source_is_restored_with_a_note(machine, prod, monkeypatch):
    def write_file(path, content, write_file=lineage.write_file):
        if path.parent == prod.directory:
            raise OSError(errno.EROFS, "Read-only file system")
        write_file(path, content)

    monkeypatch.setattr(lineage, "write_file", write_file)
    backup = prod.create_backup()
    prod.stop()
    restored = machine.restore_backup(backup, prod)
    assert restored.list_tokens() == prod.list_tokens()
    assert f"Pass {restored.directory} as --cluster" in machine.restoration.notes[0]


def test_a_restore_that_stops_before_its_last_step_can_be_repeated(machine, prod, monkeypatch):
    def record_and_stop(*arguments, record_successor=lineage.record_successor):
        record_successor(*arguments)
        raise KeyboardInterrupt

    backup = prod.create_backup()
    prod.stop()
    with monkeypatch.context() as patch:
        patch.setattr(lineage, "record_successor", record_and_stop)
        with pytest.raises(KeyboardInterrupt):
            machine.restore_backup(backup, prod)
    assert machine.restore_backup(backup, prod).list_tokens() == prod.list_tokens()


@pytest.mark.parametrize("evidence", ["backup", "saved registry"])
def test_an_old_copy_of_the_disks_is_no_proof(machine, prod, evidence):
    backup = prod.create_backup()
    old_copy = shutil.copytree(prod.data_directory, machine.create_path("data"))
    for _ in range(2):
        prod.close_round()
    if evidence == "backup":
        backup = prod.create_backup()
    else:
        save_registry(prod.cluster, encode_state(prod.state))
    prod.change_site("revoke", "a")
    prod.lose_disk()
    old_copy.rename(prod.data_directory)
    with pytest.raises(AdminError, match="cannot find every revocation"):
        machine.restore_backup(backup, prod)


@pytest.mark.parametrize("action", ["sites rotate", "sites rotate --keep-uploads"])
def test_disks_that_lack_a_saved_rotation_are_an_old_copy(machine, prod, action):
    backup = prod.create_backup()
    old_copy = shutil.copytree(prod.data_directory, machine.create_path("data"))
    token = commands.TokenRecord("a", prod.state.get_next_generation("a"), bytes(16))
    fields = {"key_index": prod.state.site_key_count - 1, "tokens": [token], "cohorts": {}}
    prod.apply_command(commands.IssueTokens, action, "a", **fields)
    save_registry(prod.cluster, encode_state(prod.state))
    prod.lose_disk()
    old_copy.rename(prod.data_directory)
    with pytest.raises(AdminError, match="cannot find every revocation"):
        machine.restore_backup(backup, prod)


def test_a_workers_disk_does_not_count_toward_the_majority(machine, prod):
    hosts = [f"127.0.0.1:{port}" for port in range(9000, 9040, 10)]
    cluster = create_cluster(machine.create_path("cluster"), hosts[:3], hosts[3:])
    voters = {node.name: Voter(node, "disk") for node in cluster.aggregators}
    prod.state.membership = Membership(voters=voters)
    prod.close_round()

    def recover_from(*names):
        directories = [cluster.directory / name for name in names]
        for directory in directories:
            shutil.copytree(prod.data_directory, directory / "data", dirs_exist_ok=True)
        recover_cluster(cluster, directories, machine.create_path("new"), None, trusts_tokens=False)

    with pytest.raises(AdminError, match="--trust-survivor-tokens"):
        recover_from("node3", "worker1")
    recover_from("node2", "node3")


def test_a_cluster_that_release_0_3_0_recorded_as_its_own_successor_is_restored(machine, prod):
    backup = prod.create_backup()
    prod.stop()
    links = [{"directory": str(prod.directory), "age_order": [3, 4], "format_version": 1}]
    (prod.directory / "successors.json").write_text(json.dumps(links))
    assert machine.restore_backup(backup, prod).list_tokens() == prod.list_tokens()


@pytest.mark.parametrize("loss", ["lose_disk", "delete_directory"])
def test_a_lost_cluster_to_which_sites_may_have_moved_needs_trust(machine, prod, loss):
    backup = prod.create_backup()
    moved = machine.restore_backup(backup, prod, "host")
    prod.close_round()
    prod.stop()
    moved.change_site("revoke", "a")
    getattr(moved, loss)()
    with pytest.raises(AdminError, match=f"{moved.directory} was restored from this cluster"):
        machine.restore_backup(backup, prod)


def test_a_copy_with_the_public_url_of_a_cluster_that_runs_on_needs_a_decision(
    machine, prod, monkeypatch
):
    backup, config = prod.create_backup(), plan_cluster(["127.0.0.1:9000"], [], prod.cluster.urls)
    with monkeypatch.context() as patch:
        patch.setattr(machine, "_plan_addresses", lambda option: config)
        copy = machine.restore_backup(backup, prod)
    change_credentials(copy)
    with pytest.raises(AdminError, match=f"changed in {copy.directory}"):
        machine.restore_backup(backup, prod, "nodes")


@pytest.mark.parametrize(
    ("copied_progress", "is_majority"),
    [
        (None, False),
        (Progress("disk of node3"), False),
        (Progress("replaced disk"), False),
        (Progress("disk of node2"), True),
        (Progress("rejoining disk", disk_epoch=5), False),
    ],
)
def test_a_disk_counts_once_and_only_for_its_own_node(machine, prod, copied_progress, is_majority):
    """Each `node.toml` has one absolute path, at which this machine has the disk of node3."""
    hosts = [f"127.0.0.1:{port}" for port in range(9000, 9030, 10)]
    cluster, volume = (
        create_cluster(machine.create_path("cluster"), hosts),
        machine.create_path("disk"),
    )
    voters = {node.name: Voter(node, f"disk of {node.name}") for node in cluster.nodes}
    prod.state.membership = Membership(epoch=4, voters=voters)
    prod.close_round()
    for path in cluster.directory.glob("*/node.toml"):
        path.write_text(path.read_text().replace('directory = "data"', f'directory = "{volume}"'))
    disks = {volume: Progress("disk of node3"), cluster.directory / "node2/data": copied_progress}
    for path, progress in disks.items():
        if progress is not None:
            cluster_id = cluster.config.cluster_id
            record = DiskRecord(cluster_id=cluster_id, phase="active", progress=progress)
            Disk(shutil.copytree(prod.data_directory, path), cluster_id).save(record)
    restoration = recover_cluster(cluster, [], machine.create_path("new"), None, trusts_tokens=True)
    assert restoration.later.is_complete == is_majority
