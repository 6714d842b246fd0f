# Two restores of one backup served one version

**Found.** An independent test of backups found it. Both clusters served round 1799472106488, with
different prototypes.

**Cause.** The backup's round plus 2^20 was above the clock, so the first round was a constant of
the backup.

**Fix.** The first round is above every cluster that can be read, and always depends on the time of
the restore. See [restored-round-numbers.md](../restored-round-numbers.md).

**Cost.** None.

**Test.** `test_two_restores_of_a_backup_from_the_future_share_no_version` in
`tests/unit/admin/backup/test_restoration.py`.
