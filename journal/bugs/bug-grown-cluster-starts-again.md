# The emptied first node of a grown cluster founded a second cluster

**Found by** an independent test of operations. A cluster grew from one aggregator to three. After a
power failure, the first node started with an empty disk, became ready in round 1 and acknowledged an
upload that was then lost. In some runs its state replaced the real one.

**Cause.** The guard bootstrapped when all aggregators in `node.toml` were new, and that list still
named one node. The follower later applied the real log to that state.

**Fix.** The bundle records that the cluster has run, and a node of a second founding stays apart.
See [founding](../founding.md). A one-node cluster with a read-only bundle, which counted from round 1
again, follows the same rule.

**Cost.** Emptying every data directory no longer gives a new cluster until `started` is deleted too.

**Tests.** `test_the_emptied_founder_of_a_grown_cluster_waits_for_the_others` and
`test_a_second_founding_never_mixes_with_the_first` in `tests/cluster/test_founding.py`, and
`tests/unit/control/membership/disk/test_founding.py`.
