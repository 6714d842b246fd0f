# A lagging node served no blend while the other disks stalled

**Found by** a fault test that failed only under load: a node that had been cut off answered 503 until the stall
ended. The same test had accepted 503 after a restart of the stalled nodes.

**Cause.** Under load, the close and the revocation each got a checkpoint. In the failed run, the node was at
checkpoint 12, and the others had deleted their entries before 25. Only etcd named the newest checkpoint, and etcd
had no quorum. After a restart there was a second cause: a new process flushed each segment before its first read.

**Fix.** An aggregator that has deleted the requested entries names its newest checkpoint in its answer, and the
node loads that. The field is optional, and 0.4.0 ignores it. A read for a blend or for another node needs no
flush, because it verifies the digest. Whatever counts as a stored copy still does.

**Cost.** After a start, the part of a segment that no index file covers can be scanned twice.

**Test.** `test_close_and_revocation_hold_on_a_node_that_missed_them_before_a_stall` in
`tests/faults/test_unwritable_disks.py` now forces the compaction in two more cases, and requires 200 from every node.
