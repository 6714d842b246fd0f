# A removed node that led etcd stayed a member

**Found by** an independent test of the cluster's core. After the removal of the aggregator whose member
was the leader, etcd kept that member, and counted it in its majority.

**Cause.** Only the leader's node removes members, and a removed node took no step at all.

**Fix.** A removed leader removes the removed members, its own last.

**Test.** `test_a_removed_leader_leaves_etcd` in `tests/faults/test_damaged_members.py`.
