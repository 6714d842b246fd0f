# A worker used another cluster's data directory

**Found by** an independent test of the cluster's core. A worker that started on the data directory of
an earlier cluster used what it found there.

**Cause.** Only an aggregator's progress file named its cluster. The saved operators, the blend cache
and the embedded log did not.

**Fix.** Each of the three now does. The first two are ignored if they are foreign, and the log is
refused. One owner file for the directory was built too, and dropped: it missed a cluster that is
founded again under the same identifier, and files that are copied one by one.

**Test.** `test_the_saved_operators_of_another_cluster_are_not_used`,
`test_the_blend_cache_serves_no_blend_of_another_cluster` and
`test_the_log_of_another_cluster_is_refused`.
