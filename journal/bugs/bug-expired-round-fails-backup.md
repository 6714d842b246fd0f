# `backup` failed for missing records, and named none

**Found by** an independent test of backups with 1 s rounds, while a node was down.

**Cause.** Retention deleted a round during the backup, and the node that was down could have held it. That round was
left out of the list of losses, but still set the exit status.

**Fix.** Unreachable records count only if a retained round lacks one.

**Test.** `test_unreachable_records_of_expired_rounds_fail_no_backup` in `tests/unit/admin/backup/test_backups.py`.
