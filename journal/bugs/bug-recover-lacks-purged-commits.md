# `recover` lacks the commits that etcd has purged from a full disk

**Fixed in 0.4.0** by [the commit record](../commit-record.md). The text below describes 0.3.1. The test is now
`test_commits_after_the_last_checkpoint_of_a_full_disk_are_kept`. A disk that 0.3.1 wrote still has the gap, so
`test_commits_that_0_3_1_has_purged_from_a_full_disk_are_kept` in `tests/faults/test_feature_level_4.py` is expected to fail.

**Found by** a review of the limits of [an earlier fix](bug-full-disk-deletes-last-checkpoint.md).

**Symptom.** A survivor had only the checkpoints from before five rounds and a revocation. After 400 MB and
5,200 more Raft entries, etcd deleted its first log file. The survivor's disk then gave round 1 in place of 6, and the
revoked token, with "etcd revision 14 is missing". The full disk was simulated by putting back the old checkpoints.

**Cause.** A commit is in a checkpoint, in etcd's database until the cluster compacts it, and in etcd's
write-ahead log, which keeps five files of 64 MB. Checkpoints may use the reserved space. So the gap needs a
node that stores no checkpoint while its etcd member logs over 256 MB.

**No change to `recover` can close it.** A search of every file of that survivor found the receipts of rounds 1 to 3
in none of etcd's. They were only in upload segments and manifests, which a full disk does not store either. The entries
after the gap are in the database, but the missing ones decide their outcomes, so applying them could invent a receipt.

| Option | Verdict |
|---|---|
| Keep every log file (`--max-wals=0`) | With the first file kept, the test passes. But the log then grows without a limit on a disk that is full, so the member stops, and has no later commit at all |
| Compact only up to every aggregator's checkpoint | Not built. The database grows on the same full disk, and on the healthy ones until etcd's quota stops the cluster |

A disk of a fixed size cannot hold an unbounded log. Only a checkpoint bounds it, and that is the write that fails.

`recover` names the gap, and refuses a minority's disks without `--trust-survivor-tokens`.

**Test.** `test_commits_that_etcd_has_purged_from_a_full_disk_are_kept` in `tests/faults/test_lost_majority.py` is
expected to fail. It deletes the first log file itself, because etcd's purge takes over a minute to reach.
