# One start with swapped data directories stops the cluster

**Found by** an independent test of the core. Two of three aggregators ran for 12 s with each other's data directory.
After they got their own back, both reported a lost disk, and no node became ready. 0.3.0 did the same.

**Cause.** `DiskRecord` did not name its node. The guard took the other `disk_id` for an old disk, and durably marked it as lost.

**Fix.** The record has `node_name`, which a node writes only once the commit log lists that `disk_id` under its name.
For any other node, the disk is lost only in memory: the node starts no member, leaves the record unchanged, and names the
owner as its waiting reason. If a quorum admits it, it rejoins as before, so a copy of another node's directory still works.

**Rejected.**

- Asking the other aggregators whose disk it is. Two swapped nodes have no record of each other under the right names, so
  they confirm each other while the third is down.
- Waiting even with a quorum. A node that got a copy, or the directory of a removed node, would need an operator.

**Cost.** One optional field in `progress`, which earlier releases ignore.

**Limit.** A disk of an earlier release has no name until its node has run this version with a quorum. A swap in exactly that
first start still marks both disks as lost, and needs `recover`.

**Tests.** `test_swapped_data_directories_work_once_they_are_swapped_back` and
`test_a_node_rejoins_with_a_copy_of_another_nodes_data_directory` on real nodes, and the tests of another node's disk in
`tests/unit/control/membership/test_supervisor.py`, where the limit is expected to fail.

**The limit was removed in 0.4.0.** Every release has recorded the voters, and the progress of each of them except the
disk's own node. So a disk without a name reveals its owner, and no other node has to answer.
