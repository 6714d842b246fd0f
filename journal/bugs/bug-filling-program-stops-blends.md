# Restarts use up the reserve while another program keeps the disks full

**Fixed in 0.4.0** by [the commit record](../commit-record.md). The text below describes 0.3.1. The test is now
`test_last_blend_is_served_after_each_restart_on_disks_that_take_no_write`.

**Found by** an independent test of disks. A program wrote up to 50 MiB/s to each disk. After
the third restart of each node, etcd could not start, and every blend request got 503. Nothing was lost.
At 1 MiB/s, blends were still served after three restarts.

**Cause.** Each start on a full disk releases half of [the reserve](bug-full-disks-stop-blends.md). The
other program takes that space, and the reserve grows again only above `min_free_disk_bytes`.

**Fix, in part.** Smaller releases, or taking back the unused part, still race with the other program. So a
start now needs no new block. etcd itself needed none, against our guess: only the guard's two `progress`
files did. Each has a spare file, which on a full disk is overwritten and atomically exchanged with it. With
that, blends were served after each of six restarts of every node, on ext4.

**Second fix, in part.** etcd wrote a snapshot file every 5,000 entries, and exited if it could not. A member that
starts on a full disk now waits for 100,000, and keeps those entries in memory until then. It also keeps the next log
file that it has allocated: it is stopped with SIGKILL, because SIGTERM frees that file. A leader then cannot hand
over. On ext4, with the reserve used up, etcd committed 10,000 entries, and every node served blends after a rolling
and a full restart.

**What remains.** At each start, etcd truncates its log file and allocates it again, and the other program can take
blocks in between. After five restarts, one member's two log files had 41 and 31 of their 64 MB. Only a change to
etcd could prevent that, and no finite reserve lasts while rounds keep closing. Once etcd stops, running nodes serve
blends [without it](bug-stalled-majority-serves-no-blend.md), but restarted ones do not count toward the majority.

**Tests.** `test_a_member_on_a_full_disk_needs_no_new_file`, and `test_the_guard_records_a_start_without_free_space` in
`tests/unit/control/membership/disk/test_reserve.py`. The test of the reserve beside it is expected to fail.
