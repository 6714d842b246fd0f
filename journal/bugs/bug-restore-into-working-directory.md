# `restore FILE .` failed before it printed its warnings

**Found by** an independent test of backups. The cluster was created, and a repeat was refused.

**Cause.** The new directory replaces the working directory, after which no relative path resolves.

**Fix.** The path is resolved once, before that rename.

**Test.** `test_a_restore_can_replace_the_working_directory` in `tests/unit/admin/backup/test_backups.py`.
