# A read error stopped a node that had everything in memory

**Found by** an independent test of disk faults. After ext4 had shut down on one aggregator, that node
refused all sites. With two such disks, the healthy node did too.

**Cause.** When the etcd member exits, the node reads its disk again. Any error of that read ended the disk's
approval, so its commit record counted for no read of the log.

**Fix.** An `OSError` leaves an approved disk approved. The record in memory has every vote that the node has
cast, and a further vote needs an fsync. Unreadable files make the disk `lost` only once it takes a write,
without which it could not rejoin anyway.

**Test.** `test_blends_are_served_while_a_majority_can_neither_read_nor_write` in
`tests/faults/test_unwritable_disks.py`.
