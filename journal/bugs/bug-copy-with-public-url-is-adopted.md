# A restore took the changes of a test copy that had the cluster's public URL

**Found.** An independent test of the operator's tools found it. A site that was deleted only in the
copy got 401 after the restore.

**Cause.** Any shared URL made a copy the cluster's replacement, also while the cluster kept serving
it.

**Fix.** A copy that was made beside a running cluster, which then ran on, is undecided. Its changes
make `restore` refuse.

**Cost.** After a move behind a balancer, later restores must name the new directory.

**Test.** `test_a_copy_with_the_public_url_of_a_cluster_that_runs_on_needs_a_decision` in
`tests/unit/admin/backup/test_later_registry.py`.
