# A node with a full disk deleted its last intact checkpoint

**Found by** an independent test of disks. After a disk was full for two rounds, it held only empty
checkpoint files, and `recover` could not use it. 0.3.0 was not affected, because such a node stopped
following the log.

**Cause.** Retention deleted every checkpoint older than those in the state, whether or not this disk
held them. Keeping the old one is not enough: etcd is compacted past it, so `recover` ended with
"etcd revision N is missing". A survivor with a paused state process showed that too.

**Fix.** An aggregator that holds none of the state's checkpoints keeps its newest intact one, with its
base. `recover` and `restore` take compacted entries from etcd's write-ahead log. That log has no
revisions, so they are counted backward from the database's last one. To rule out a wrong count, every
Raft entry must pass its checksum, and every item that the database still holds must match.

The first version passed its test, but failed on a really full disk: it took a request that only lists
etcd's alarms for an alarm. The replay of entries after the database had the same mistake.

**Limits.** etcd keeps [five log files of 64 MB](bug-recover-lacks-purged-commits.md). The count also cannot pass a real alarm, or a checkpoint
that a release before 0.3.1 set. `recover` then uses the old checkpoint, and names the gap. Uploads that
the full disk never stored keep their receipts, and their rounds are reported as incomplete.

**Tests.** `test_a_full_disk_keeps_its_last_intact_checkpoint` and
`test_commits_that_etcd_has_compacted_are_kept`.
