# Restarts use up the reserve while another program keeps the disks full

**Found by** an independent test of disks. A program wrote up to 50 MiB/s to each disk. After
the third restart of each node, etcd could not start, and every blend request got 503. Nothing was lost.
At 1 MiB/s, blends were still served after three restarts.

**Cause.** Each start on a full disk releases half of [the reserve](bug-full-disks-stop-blends.md). The
other program takes that space, and the reserve grows again only above `min_free_disk_bytes`.

**Fix, in part.** Smaller releases, or taking back the unused part, still race with the other program. So a
start now needs no new block. etcd itself needed none, against our guess: only the guard's two `progress`
files did. Each has a spare file, which on a full disk is overwritten and atomically exchanged with it. With
that, blends were served after each of six restarts of every node, on ext4.

**What remains.** The restarts still use up the reserve. etcd writes a snapshot file every 5,000 entries, and
exits if it cannot. No finite reserve prevents that. Running nodes then serve blends
[without etcd](bug-stalled-majority-serves-no-blend.md), but restarted ones do not count toward the majority.

**Tests.** `test_the_guard_records_a_start_without_free_space` in
`tests/unit/membership/disk/test_reserve.py`. The test of the reserve beside it is expected to fail.
