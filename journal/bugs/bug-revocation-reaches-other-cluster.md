# An admin command changed another cluster

**Found.** An independent test of the operator's tools found it. `sites revoke` exited with 0 after
it had reached a restored cluster at an address of the named one. A backup through the old directory
likewise saved the new cluster under the old identifier, so a later restore ignored the lost
successor and revived a token.

**Cause.** A restored cluster has its source's CA and tokens, and only `status` compared the
`cluster_id`.

**Fix.** Each admin request names the `cluster_id` in a header. Another cluster's node answers 421,
and the client tries the next node. Nodes of release 0.3.0 ignore the header, so the client reads
their status before it changes sites, settings or operators.

**Cost.** After a restore, each operator needs the new `cluster.toml`.

**Test.** `test_no_change_reaches_a_restored_cluster_from_the_old_directory` in
`tests/cluster/test_directory_copies.py`.
