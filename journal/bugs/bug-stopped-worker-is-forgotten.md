# An upgrade did not wait for some workers, and waited for removed ones

**Found.** The design of [feature levels](../feature-levels.md) left both gaps.

**Cause.** The cluster knows a stopped worker only as a writer of the log, and release 0.1.0 told it
of no removal.

**Fix.** A worker that has never written appends an entry that changes nothing. `cluster restart`
records the removals in `cluster.toml` that the cluster lacks. A worker that only ever ran an
earlier release has left no trace, but `cluster restart` refuses while it is stopped.

**Cost.** One etcd key for each worker.

**Test.** `test_upgrade_waits_for_a_stopped_worker_that_accepted_no_upload` and
`test_a_restart_records_the_workers_that_release_0_1_0_removed` in
`tests/cluster/test_absent_nodes.py`.
