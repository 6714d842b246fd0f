# A rejoin waited for a node that might hold a record's last copy

**Found by** the fault tests.

**Symptom.** Of five nodes, one is down, one has an empty disk, and the third holder of an upload has lost
its copy. The empty node never votes, so one more failure stops the cluster.

**Cause.** A backfill ended only when each record was fetched, or lacking on every aggregator. That was kept
at first, because a ready node tells the operator that the next disk may be replaced.

**Tried, and undone.** An admission went on without records that a majority lacked, and `status` showed the
node as not ready until it had them. An independent test of that change found that a restart made the node
ready without the record. From reading, two emptied nodes also counted each other toward that majority, and
so could both vote without an acknowledged upload.

**Decision.** A node catches up before it votes. The wait costs no data, the cluster serves meanwhile, and it
ends when the absent node returns, also with an empty disk. A removal waits for the same reason.

**Test.** `tests/faults/test_absent_holder.py` has its earlier assertions again.
