# A rejoin waited for a node that might hold a record's last copy

**Found by** the fault tests.

**Symptom.** Of five nodes, one is down, one has an empty disk, and the third holder of an upload has lost
its copy. The empty node never votes, so one more failure stops the cluster.

**Cause.** A backfill ended only when each record was fetched, or lacking on every aggregator. That was kept
at first, because a ready node tells the operator that the next disk may be replaced.

**Fix.** Voting and the status are separate. An admission goes on without records that a majority lacks,
since waiting adds no copy. The node keeps looking for them, and `status` shows it as not ready until then.

A removal still waits, because it may take the last copy away. The cluster serves meanwhile, and starting
the absent node with an empty disk ends the wait.

**Test.** `tests/faults/test_absent_holder.py`.
