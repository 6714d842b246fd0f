# On some full disks, no round closed

**Found by** independent tests of storage and of platforms.

| Case | Cause | Fix |
|---|---|---|
| A one-node cluster closed no round | Nothing was allocated ahead for SQLite | Its write-ahead log gets 32 MiB ahead, and a failed write releases the reserve |
| On XFS, or without inodes, each etcd member was stopped after its start | The guard needed a new sentinel file | It keeps a valid sentinel while it can create none |
| There, etcd itself did not start | It creates files, and the reserve had been released seconds earlier, to the other program | For 3 s after a start, the node keeps 1 MiB and one inode free, from the reserve |
| Without inodes, a commit record of 16 MiB took no further frame | Only free bytes decided whether to start the next file | It continues in the newest file |
| A node with an emptied, full disk exited with 1 | Nothing caught the error | It waits for space |

Two attempts to start etcd failed first. Hard links in place of its test files did not suffice: it tests one
directory twice, and on XFS it allocates the rest of its write-ahead log again. One release just before each start
worked only on the third or fourth attempt, because the other program allocated five times a second. With a
release every 5 ms, six of six members started at once. A program that takes every freed block within
milliseconds still wins, and then only blends are served.

While a sentinel is kept, it cannot show a restore into the existing files from that period. The commit record's
end file and the other nodes' counters still do.

**Test.** `tests/unit/control/membership/disk/test_reserve.py`,
`test_the_counter_advances_while_no_file_can_be_created` in `test_identity.py` beside it,
`test_the_newest_file_continues_without_a_free_inode` in `tests/unit/control/log/record/test_files.py`, and
`test_a_node_with_an_emptied_full_disk_waits_for_space` in `tests/faults/test_unwritable_disks.py`. Real ext4 and
XFS file systems need root, so they ran outside CI.
