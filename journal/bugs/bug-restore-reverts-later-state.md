# A restore reverted withdrawn keys, definitions and change ids

**Found by** an independent test of backups. After a backup of 0.3.1, `certificates install` accepted a stolen key. A replaced definition of a space returned. A repeated `change_id` took effect again, which was a known issue.

**Cause.** Only the registry came from the old cluster. The withdrawn keys were merged, but the upgrade of a level-4 state then started a new key record.

**Fix.** [The rules](../restore-state-rules.md) name a source for each field, and the state is upgraded before the merge.

**Test.** `tests/unit/admin/backup/test_state_rules.py`.
