# A rehearsal's disk counted as proof of current tokens

**Found.** An independent test of backups found it. With prod's disk lost, `restore` printed that
the tokens were current, and a revoked token got 200.

**Cause.** `rounds close` in the rehearsal raised its revision, so its intact disk stood in for
prod's lost one.

**Fix.** The named cluster must itself run or have an intact majority of disks. See
[restore-sources.md](../restore-sources.md).

**Cost.** A restore that names a cluster with lost disks refuses, also if its successor is intact.
Name the successor.

**Test.** `test_a_rehearsal_is_no_proof_for_a_lost_disk` in
`tests/unit/admin/backup/test_later_registry.py`.
