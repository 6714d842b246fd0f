# Completely full disks stopped all blends

**Found by** an independent test of storage. After another file took the last byte of two of three
disks, every node answered 503 within 20 s. A one-node cluster could not restart on a full disk.

**Cause.** `min_free_disk_bytes` restrains only the node's own uploads. etcd's database is a sparse
file, so its next commit failed and etcd exited, and a start needs new files. Every blend needs a read
of the log.

**Fix.** `DiskReserve` holds space in two ways. It allocates the holes of etcd's database, and 32 MiB
beyond its end, which no other program can take. It also keeps a file `reserve` of 128 MiB, and shortens
it only when the node or its etcd member starts with under 64 MiB free. The sizes are fractions of
`min_free_disk_bytes`, and no allocation leaves less than that free.

| Rejected option | Reason |
|---|---|
| Only a file, deleted when space runs low | A program that keeps writing takes that space too |
| Close no round while disks are full | Elections and revocations write as well |

The reserve is finite. etcd writes a small snapshot file every 5,000 entries, which on a full disk costs
a restart and half of the file, if the other program keeps taking what is freed. File systems that copy
on write, such as ZFS and Btrfs, may not honor the allocation, and were not tested.

**Test.** `tests/unit/control/membership/disk/test_reserve.py`, and
`test_etcd_has_reserved_blocks_and_restarts_with_the_reserve_file` in
`tests/faults/test_unwritable_disks.py`. Filling a real file system needs root, so that ran once outside
CI: with two full disks and 2 s rounds, every blend request in 75 s got 200.
Clusters of one and of three nodes also served blends after every node was killed and restarted on a
full disk.
