"""A restore unites the withdrawals of clusters whose audit logs lack their oldest entries."""

import pytest

from protoblend.admin.errors import AdminError
from protoblend.control.state import registry

pytestmark = pytest.mark.parametrize("feature_level", [4, 5])


@pytest.fixture(autouse=True)
def limit_audit_log(monkeypatch):
    monkeypatch.setattr(registry, "MAX_AUDIT_ENTRY_COUNT", 20)


def enroll_sites(cluster, prefix, site_count):
    for index in range(site_count):
        cluster.issue_token(f"{prefix}-{index}")


def withdraw_token(cluster, action):
    if action == "rotate":
        cluster.issue_token("old")
    else:
        cluster.change_site(action, "old")


def restore_without_disk(machine, backup, cluster):
    """The disk, with the changes since `backup`, returns after the restore."""
    cluster.stop()
    disk = cluster.data_directory.rename(machine.create_path("disk"))
    restored = machine.restore_backup(backup, cluster, trusts=True)
    disk.rename(cluster.data_directory)
    return restored


@pytest.mark.parametrize("action", ["delete", "rotate"])
@pytest.mark.parametrize("is_in_successor", [False, True])
@pytest.mark.parametrize(("first_count", "second_count"), [(25, 30), (25, 0), (1, 30)])
def test_old_divergence_revives_no_token(
    machine, prod, action, is_in_successor, first_count, second_count
):
    recent_token = prod.issue_token("recent")
    token, backup = prod.issue_token("old"), prod.create_backup()
    if not is_in_successor:
        withdraw_token(prod, action)
    enroll_sites(prod, "first", first_count)
    prod.change_site("delete", "recent")
    second = restore_without_disk(machine, backup, prod)
    if is_in_successor:
        withdraw_token(second, action)
    enroll_sites(second, "second", second_count)
    second.stop()
    assert (token in second.list_tokens()) != is_in_successor
    tokens = machine.restore_backup(backup, second, trusts=True).list_tokens()
    assert tokens.isdisjoint([token, recent_token])
    assert {item for item in second.list_tokens() if item[0].startswith("second")} <= tokens


def test_recent_divergence_is_resolved_although_older_entries_are_dropped(machine, prod):
    enroll_sites(prod, "first", 30)
    old_token, backup = prod.issue_token("old"), prod.create_backup()
    prod.change_site("delete", "old")
    second = restore_without_disk(machine, backup, prod)
    new_token = second.issue_token("new")
    second.stop()
    tokens = machine.restore_backup(backup, second).list_tokens()
    assert new_token in tokens
    assert old_token not in tokens


@pytest.mark.parametrize("names_predecessor", [False, True])
def test_old_backup_and_old_predecessor_need_no_shared_entry(machine, prod, names_predecessor):
    prod.issue_token("old")
    backup = prod.create_backup()
    enroll_sites(prod, "first", 30)
    prod.stop()
    second = machine.restore_backup(backup, prod)
    second.change_site("delete", "old")
    enroll_sites(second, "second", 30)
    second.stop()
    if names_predecessor:
        with pytest.raises(AdminError, match=f"tokens were changed in {second.directory}"):
            machine.restore_backup(backup, prod)
    assert machine.restore_backup(backup, second).list_tokens() == second.list_tokens()


def test_predecessor_whose_disk_was_lost_needs_no_shared_entry(machine, prod):
    prod.issue_token("old")
    backup = prod.create_backup()
    prod.stop()
    prod.data_directory.rename(machine.create_path("disk"))
    second = machine.restore_backup(backup, prod, trusts=True)
    enroll_sites(second, "second", 30)
    backup = second.create_backup()
    second.stop()
    assert machine.restore_backup(backup, second).list_tokens() == second.list_tokens()
