# `recover` dropped the uploads after the survivor's checkpoint

**Found by** a review of the documented limits.

**Symptom.** After the loss of two of three disks, `recover` kept none of the open round's six
receipts, although the survivor had acknowledged them. A round that had closed since the last
checkpoint was lost too. A one-node cluster replayed its log, but then dropped the open round as well.

**Cause.** Nothing read the survivor's etcd files, and a restored state replaced its open round by a
placeholder.

**Fix.** `restore` and `recover` apply the committed entries after the checkpoint, from each surviving
voter in turn. `recover` then closes the open round, which keeps its receipts and uploads.

| Way to read the log | Verdict |
|---|---|
| Make receipts from the upload segment | A payload is stored before its commit, which may never happen or be refused |
| Run etcd with `--force-new-cluster` on a copy | Not built. It needs a matching etcd on the operator's machine, and a port |
| Read etcd's database alone | It is written twice a second, so it lacks the last commits of a killed survivor |
| **Read the database, and then the write-ahead log up to its recorded commit index** | Chosen |

- No receipt is invented. Every item has our checksum, revisions must be consecutive, and the replay
  ends at the first gap or damage, which the output names. It also ends at an etcd alarm, under which a
  committed Raft entry has no effect.
- No credential is revived: the entries are the cluster's own history, and the rules for
  `--trust-survivor-tokens` are unchanged.
- No blend version is reused. The lost majority may have closed that round with more uploads, so the new
  cluster serves no blend of it, as of no other restored round.
- The replay skips seals, because the survivor may lack the manifest. The new cluster seals again.

**What no fix can keep.** An upload that only the lost majority logged is on no disk. An entry that the
survivor logged just before it stopped, without hearing of its commit, leaves the same bytes whether it
was acknowledged or replaced by a new leader. Keeping it would invent a receipt in the second case.
In 20 kills of all three nodes during appends, with up to five log files, each of the 60 disks alone gave
all acknowledged entries except at most two. [A later fix](bug-recover-lacks-last-commits.md) keeps those that the
survivor witnessed. Only etcd 3.4.23 was tried.

**Tests.** `test_recovery_keeps_the_open_round_of_the_survivor`, and `tests/faults/test_lost_majority.py`
for an uncommitted entry, an old database and checkpoint, and a damaged entry.
