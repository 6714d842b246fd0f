# A restore ignored the lost cluster to which sites had moved

**Found.** An independent test of the operator's tools found it. After `restore --host`, the old
cluster closed one more round. Once the new one was lost, a restore from the old directory revived a
token and printed no warning.

**Cause.** A source that ran after a restore counted as proof that sites had stayed with it. But
both clusters run during a move.

**Fix.** A copy that was made with `--host` must be readable, unless the named cluster runs.

**Cost.** After a rehearsal with `--host` whose disks are gone, a restore of the stopped cluster
needs `--trust-backup-tokens`.

**Test.** `test_a_lost_cluster_to_which_sites_may_have_moved_needs_trust` in
`tests/unit/admin/backup/test_later_registry.py`.
