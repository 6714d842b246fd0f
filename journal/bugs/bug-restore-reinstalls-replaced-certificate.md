# A restore brought back a certificate that the commit log had as replaced

**Found by** an independent test of backups. The replacement had run from a copy of the cluster directory.

**Cause.** The restore read replacements only from directories.

**Fix.** It also reads those of every state. [The rules](../restore-state-rules.md) explain how it keeps a certificate that was installed again.

**Test.** `test_the_commit_log_shows_a_replacement_from_another_directory` in `tests/unit/admin/backup/test_restored_certificates.py`.
