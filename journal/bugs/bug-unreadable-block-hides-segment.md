# One unreadable block hid a whole segment

**Found by** an independent test of the cluster's core, on Btrfs.

**Symptom.** On a one-node cluster, a block of the open round's segment returned EIO. Every upload got 503, no
site got a blend, and `backup` failed.

**Cause.** The error ended the scan, so the segment had no index. A repair replaces such a file only if other
nodes hold all of its records.

**Fix.** An unreadable block reads as zeros, so it costs only its records, as silent damage does. If none of a
file's first 64 blocks can be read, the error is raised as before, because the records may be intact.

**Test.** `tests/unit/storage/test_blocks.py`.
