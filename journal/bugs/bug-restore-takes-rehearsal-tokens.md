# A restore took the tokens and addresses of a rehearsal

**Found.** An independent test of backups found it. After a rehearsal with changed credentials,
`restore --cluster prod` had the rehearsal's admin and node count, and prod's tokens got 401.

**Cause.** Every restored directory counted as a successor, and the one with the highest revision
won.

**Fix.** The link to a restored directory records how it was made. A rehearsal supplies only round
numbers, and addresses come only from the named directory. See
[restore-sources.md](../restore-sources.md).

**Cost.** `successors.json` has format version 2. A restore refuses if a copy was changed after the
named cluster last ran.

**Test.** `test_a_rehearsal_changes_nothing_once_the_cluster_has_run_on` in
`tests/unit/admin/backup/test_later_registry.py`.
