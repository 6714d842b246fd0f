# A deleted rehearsal made a restore refuse intact disks

**Found.** An independent test of backups found it. The refusal named neither the rehearsal nor the
link to it.

**Cause.** A missing successor always counted as a lost source of revocations.

**Fix.** A missing successor matters only if sites may have used it, and the refusal names it. See
[restore-sources.md](../restore-sources.md).

**Cost.** None.

**Test.** `test_a_rehearsal_changes_nothing_once_the_cluster_has_run_on` in
`tests/unit/admin/backup/test_later_registry.py`.
