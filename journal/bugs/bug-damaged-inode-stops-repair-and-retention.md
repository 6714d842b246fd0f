# One damaged inode stopped a node's repair and retention

**Found by** an independent test of the cluster's core. With one byte of a segment's ext4 inode changed,
the node fetched no missed round. After that segment had expired, it deleted no later one, and reported
itself healthy.

**Cause.** `stat`, `open` and `unlink` of such a file fail with EBADMSG. The repairer read the status of
all files in one expression, and retention stopped at the first failed deletion, which was always the
same file. The search for an earlier checkpoint, a worker's cache limit and a damaged index file had the
same flaw.

**Fix.** Each of these loops goes on with the other files. EBADMSG and EUCLEAN lead to a replacement as
EIO does, and `status` names the segment that cannot be repaired. Only `fsck` can remove the damaged
file itself, so the segment continues at once in a file whose name ends with `.replacement`. That file
is used until the segment expires, also after `fsck`, because it may hold later uploads.

**Test.** `tests/unit/replication/test_damaged_inodes.py`.
