# A restore after one under a fast clock lowered blend versions

**Found.** An independent test of backups found it. A restored node first started with its clock an
hour ahead. The next restore, with a correct clock, served lower versions.

**Cause.** `restore` read the old cluster's state, but kept only its registry and not its round.

**Fix.** `restore` and `recover` reserve a first round above every round that they read, and record
it in the old directory. See [restored-round-numbers.md](../restored-round-numbers.md).

**Cost.** `restore.snapshot` has a placeholder as its open round. Earlier snapshots still open.

**Test.** `test_versions_rise_after_a_restore_under_a_fast_clock` in
`tests/unit/admin/backup/test_restoration.py`.
