# `recover` lacked the commits that 0.3.1 made on a full disk

**Found by** a review of the upgrade. `recover` of 0.3.1 read these commits, so this was a regression.

**Cause.** A full disk stores no checkpoint, but etcd still compacts its database. The commits between the last checkpoint and the
compaction are then only in etcd's write-ahead log (WAL). Below feature level 5, `recover` lets etcd read a copy of its files, and
etcd serves no compacted revision. In the test, log indexes 23 to 60 were missing, with a revocation and every receipt.

| Option | Verdict |
|---|---|
| Let etcd replay the WAL into an empty database, up to each compaction | Not built. It needs the first WAL file, which etcd purges after 320 MB |
| Search the WAL's bytes for our keys and checksums | Not built. It also finds the entries that a new leader has replaced, and nothing of ours tells them apart |
| **Read each record's Raft index** | Chosen. About 100 lines, which only offline commands run |

**Fix.** `control/etcd/wal.py` reads the WAL backward, so an entry counts only if its index is one below the last. It verifies etcd's CRC-32C of
each record, and stops at damage, a gap, a leader's snapshot, an alarm or another program's write. The WAL has no revisions. So the database's
newest 64 writes must occur in it exactly once, which numbers the earlier ones. Otherwise `recover` names the gap, as before.

The checksum runs in Python: three WAL files with 146 MB took 18 s of CPU time (one run). That ran on etcd 3.4.16 and 3.4.23 only.

**Limit.** Commits that etcd has also purged from its WAL are [in no file](bug-recover-lacks-purged-commits.md).

**Tests.** `test_commits_that_0_3_1_has_compacted_on_a_full_disk_are_kept` in `tests/faults/test_feature_level_4.py`, whose WAL has a replaced
revocation. It simulates the full disk by putting back the old checkpoints. `tests/unit/admin/backup/test_wal_writes.py`, and the fuzz target `etcd-wal`.
