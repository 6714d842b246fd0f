# A third restore lowered blend versions

**Found.** An independent test of backups found it. Three restores within 17 minutes, with correct
clocks, served the versions 1799471058315, 1799472106892 and 1799471071708, and an SDK site refused
every node.

**Cause.** The first round was at least the backup's round plus 2^20. A restored cluster's rounds
are milliseconds already, so restoring its backup went 17.5 minutes ahead of the clock, and the next
restore fell back to the clock.

**Fix.** The gap applies only if the clock is not above every round that the restore has read. See
[restored-round-numbers.md](../restored-round-numbers.md).

**Cost.** None.

**Test.** `test_versions_rise_through_quick_restores_that_cannot_read_each_other` in
`tests/unit/admin/backup/test_restoration.py`.
