# The daily padding of etcd's log made nearly full disks refuse uploads

- **Found by** a review of [the rotation](../wal-rotation.md).
- **Symptom:** three aggregators had 40 MiB more free space than `min_free_disk_bytes`. The first new file took 61 MiB on each at the same moment, and all three refused uploads until an operator freed space.
- **Cause:** the padding stopped only once a disk was already full.
- **Fix:** a disk report says whether under two files' worth of space is usable, and no node then starts a file because of its age. A damaged file is still removed, because damage on a majority would need `recover`. A node of 0.4.0 does not send that flag.
- **Cost:** expired receipts stay in that log until space is freed.
- **Test:** `test_a_nearly_full_disk_gets_a_new_file_only_because_of_damage` in `tests/unit/control/membership/disk/test_wal_rotation.py`.
