# A restore followed a cluster as its own successor

**Found.** An independent test of the operator's tools found it. After a restore under the old
directory's name was undone, the next one ended in `RecursionError`.

**Cause.** A successor was identified by its path alone, and nothing noticed a cycle.

**Fix.** A link has the `cluster_id`, and each directory is read once. See
[restore-sources.md](../restore-sources.md).

**Cost.** None.

**Test.** `test_a_cluster_that_release_0_3_0_recorded_as_its_own_successor_is_restored` in
`tests/unit/admin/backup/test_later_registry.py`.
