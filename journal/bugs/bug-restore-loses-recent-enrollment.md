# A restore lost a confirmed enrollment

**Found.** An independent test of backups found it. With 60,000 sites, a site that was enrolled 2 s
before a clean stop got 401 after a restore that called the sites current.

**Cause.** `restore` read only checkpoints. A node stored one before it confirmed a withdrawal, but
not before an enrollment or a new operator.

**Fix.** `restore` and `recover` apply a copy of a one-node cluster's log to its newest checkpoint.
etcd's files cannot be read that way
([failure-or-loss.md](../failure-or-loss.md#restore-and-withdrawn-tokens)), so a node also stores a
checkpoint on a majority before it confirms any change of sites or operators.

**Cost.** Each enrollment request waits for a checkpoint, as a revocation does.

**Test.** `test_the_log_of_a_one_node_cluster_is_read_but_not_changed` in
`tests/unit/admin/backup/test_later_registry.py`.
