# A node with an old disk never rejoined

**Found by** an independent test of storage. The disk was 70% full of expired segments, and the backfill
retried for good for lack of space.

**Cause.** Expired segments were deleted only by a node that had finished its rejoin.

**Fix.** Retention also runs from the disk's admission on.

**Test.** `test_old_disk_that_expired_segments_fill_rejoins` in `tests/faults/test_unwritable_disks.py`.
