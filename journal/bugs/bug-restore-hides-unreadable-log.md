# `restore` did not name a disk or commit log that it could not read

**Found by** an independent reading of the restore code.

**Cause.** Only `recover` printed those failures. They cannot revive a token, because a majority stores a checkpoint before a
withdrawal is confirmed. But a node of 0.3.0 may hold a confirmed enrollment only in its log.

**Fix.** `restore` prints them too, for the named cluster and those that replaced it.

**Test.** `test_a_restore_names_a_disk_that_it_cannot_read` in `tests/unit/admin/backup/test_failed_disks.py`.
