# Restarts use up the reserve while another program keeps the disks full

**Found by** an independent test of disks. **Open.** A program wrote up to 50 MiB/s to each disk. After
the third restart of each node, etcd could not start, and every blend request got 503. Nothing was lost.
At 1 MiB/s, blends were still served after three restarts.

**Cause.** Each start on a full disk releases half of [the reserve](bug-full-disks-stop-blends.md). The
other program takes that space, and the reserve grows again only above `min_free_disk_bytes`.

**No fix was tried.** Smaller releases, or taking back the unused part, still race with the other
program. A start would have to create no file at all, which needs changes to every atomic write of a
start and to etcd. A file system that only the node uses avoids the bug.

**Test.** `test_every_restart_has_space_while_another_program_fills_the_disk`, expected to fail.
