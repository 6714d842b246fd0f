"""A restore merges two clusters that diverged before the oldest retained audit entry."""

import pytest

from protoblend.commit_log import registry
from tests.support.promises import BrokenPromiseError, check_promise


@pytest.mark.xfail(
    strict=True,
    raises=BrokenPromiseError,
    reason="old_divergence_revives_token: a merge misses a deletion that the audit log has dropped",
)
def test_deletion_survives_a_merge_after_its_audit_entry_is_dropped(machine, prod, monkeypatch):
    monkeypatch.setattr(registry, "MAX_AUDIT_ENTRY_COUNT", 20)
    old_token, recent_token = map(prod.issue_token, ("old", "recent"))
    backup = prod.create_backup()
    prod.change_site("delete", "old")
    for index in range(registry.MAX_AUDIT_ENTRY_COUNT):
        prod.issue_token(f"site-{index}")
    prod.change_site("delete", "recent")
    prod.stop()
    disk = prod.data_directory.rename(machine.create_path("disk"))
    second = machine.restore_backup(backup, prod, trusts=True)
    disk.rename(prod.data_directory)
    for index in range(30):
        second.issue_token(f"new-{index}")
    second.stop()
    tokens = machine.restore_backup(backup, second).list_tokens()
    assert recent_token not in tokens
    with check_promise():
        assert old_token not in tokens
