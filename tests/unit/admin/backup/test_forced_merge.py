"""`--trust-backup-tokens` merges clusters that diverged before the oldest audit entry."""

from protoblend.commit_log import registry
from tests.unit.admin.backup.test_truncated_audit_log import enroll_sites, restore_without_disk


def test_forced_merge_keeps_a_deletion_that_has_an_audit_entry(machine, prod, monkeypatch):
    monkeypatch.setattr(registry, "MAX_AUDIT_ENTRY_COUNT", 20)
    recent_token, backup = prod.issue_token("recent"), prod.create_backup()
    enroll_sites(prod, "first", 20)
    prod.change_site("delete", "recent")
    second = restore_without_disk(machine, backup, prod)
    enroll_sites(second, "second", 30)
    second.stop()
    assert recent_token in second.list_tokens()
    assert recent_token not in machine.restore_backup(backup, second, trusts=True).list_tokens()
