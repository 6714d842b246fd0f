# Nodes that started before their disks were mounted invalidated the real disks

**Found by** reading the guard while fixing [founding](../founding.md). If every node starts before its
volume is mounted, each records the others' empty directories. When the operator then mounts and
restarts them one by one, a node that still runs on its empty directory reports another disk of the
restarted one, which marked its intact disk as lost. After the second node, no majority was left.

**Cause.** The guard took any record of a different disk for a newer one, whoever held it.

**Fix.** Against an active disk, a different disk of the same epoch counts only in the record of
another active disk. A higher counter or epoch still counts from anyone.

**Tests.** `test_disks_that_are_mounted_late_on_every_node_lose_nothing` in
`tests/cluster/test_founding.py`, and its case in `tests/unit/control/membership/disk/test_guard.py`.
