# `restore` ignored `PROTOBLEND_CLUSTER`

**Found.** An independent test of backups found it. It refused, and with the suggested option
revived a token whose revocation the named directory held.

**Cause.** `restore` declares its own optional `--cluster`, which lacked the variable.

**Fix.** The option reads the variable.

**Cost.** With the variable set, `restore` no longer falls back to the directory that the backup was
made from.

**Test.** `test_restore_reads_the_directory_in_the_cluster_variable` in
`tests/cluster/test_operations_backup.py`.
