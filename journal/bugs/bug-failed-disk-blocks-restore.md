# A failed disk that was still mounted blocked `recover` and `restore`

**Found by** an independent test of disks. With two data directories on file systems that had shut down,
both commands ended with `node.pid: Input/output error`.

**Cause.** The search for a node's process and the listing of its segments expected a disk to be either
readable or absent.

**Fix.** A disk that cannot be listed counts as lost. Its node may still run and must be stopped, so an
unreadable pid file does not mean that there is none: the holder of the file's lock is found in `/proc`.

**Test.** `tests/unit/admin/backup/test_failed_disks.py`.
