# A second recovery revived a token

**Found.** An independent test of backups found it. A site was revoked in a recovered cluster. A
second `recover` of the old cluster gave its token 200, and printed that no revocation was missing.

**Cause.** `recover` had its own code to find the registry, which wrote `successors.json` but never
read it.

**Fix.** `recover` and `restore` share that code. See [restore-sources.md](../restore-sources.md).

**Cost.** None.

**Test.** `test_a_second_recovery_keeps_the_revocations_of_the_first` in
`tests/unit/admin/backup/test_later_registry.py`.
