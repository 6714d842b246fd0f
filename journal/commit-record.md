# The aggregators keep their own record of the log

**Problem.** etcd's files were the evidence of what was committed. About 1,400 lines parsed its write-ahead log and
its database, asked for witnesses, and re-read entries in each Raft term. Seven bugs were still open, and one of them
[gave a wrong answer](bugs/bug-damage-erases-last-vote.md): damage that erases a vote gives etcd two leaders in one term.
That entry shows that no rule which reads only etcd's files can prevent it.

**Decision.** etcd proposes the order, and nothing else. Each node holds a chain of entries with a running SHA-256.
An aggregator votes for an entry by fsyncing it, and a majority of votes confirms it.
[Architecture](../docs/architecture.md#the-commit-log) has the rules, and `control/log/record/rules.py` the code.

## Options

Only the chosen ones were built. The others were rejected by argument, so they have no numbers.

| Question | Option | Verdict |
|---|---|---|
| Who orders? | Our own Raft, without etcd | A leader of our own adds a hop to each batch, and a second election to tune. It remains possible, because safety no longer needs etcd |
| | **etcd, with any node as the proposer** | One etcd transaction and one round trip for a batch |
| Two entries at one index | Ballots, with the Raft term as the ballot | The erased vote repeats a term, so one ballot can still have two entries |
| | **A vote changes only to a confirmed entry, or to the lowest entry once all voters are known to tie** | No second phase and no stored ballot. A loser can only lose votes, so it never reaches a majority |
| etcd contradicts a confirmed entry | Stop until the member is rebuilt | The damaged member can form etcd's majority with one that lagged, so etcd as a whole is wrong |
| | **Skip etcd's entry, and write fillers until etcd's revision passes the record** | The state machine already allows lost and repeated appends |
| Who votes? | A majority of the old and of the new voters, as for uploads | A dead joining node would block the entry that cancels its join |
| | **The voters in the state before the entry** | Counting stops at each `ConfirmBackfill` until that is applied |
| Reads | A linearizable etcd read on a majority of members | It fails with etcd, and trusts etcd's revision |
| | **Ask a majority of records for their last vote** | The same message as an append. Workers use it too |
| Blends while writes fail | Serve if a majority has not voted for the close | Fails if one aggregator is down, one cannot write, and the third has voted |
| | **Keep the second, in-memory step for closes and admin changes** | A node counts only for entries that it has voted for, so after a restart its files bound what it has said |
| A lost tail | Flush the entries, then flush a head file | Two fsyncs for each batch |
| | Flush both with one fsync | A power failure can store the head alone, on every node at once. All disks would look damaged |
| | **Write the head after the fsync, without flushing it** | It is exact after a crash of the process. After a power failure, `progress` bounds it to one second |
| A node that lags past a compaction | Vote at once | `recover` could find votes without the state before them |
| | **Store a checkpoint on its own disk first** | One encoding of the state, unless the disk has a recent checkpoint |

**What cannot be decided.** A has voted for x, B for y, and C is down. C may have voted for either and applied it, and A
and B receive the same messages in both cases. So they wait for C. This needs damage to etcd and a second fault at once.

## The simulation

`tests/support/record_simulation.py` runs the rules on 2 to 5 aggregators and a worker, with up to three etcd
histories. Messages are lost, repeated and delayed. Nodes pause, crash, lose power and lose disks, flushes fail, and
the voters change. It checks agreement, durability on a majority, current reads, and progress once the faults end.
20,000 seeds of 1,500 steps pass (`RECORD_SEED_COUNT=20000`), and it caught each of ten seeded defects.

| What a test found | Fix |
|---|---|
| Seed 8349: a node with a long losing tail never loaded a checkpoint, because its last index was not below the others' first | Compare the confirmed index |
| Truncating every byte of the files: a first file that was cut to its magic bytes went unnoticed | Every file but the newest must hold a frame |
| Real nodes: a full restart just after a rejoin needed a majority of the earlier voters, because no file said that the change was published | That publication gets a frame of its own |
| Real nodes: after damage to the end of one log, all three etcd members differed. None was used, so none could be replaced, and every node answered 503 | If no majority is equal, one member is used. Any order is safe now |

The last one was a wrong guess: we had expected etcd always to keep an equal majority. Release 0.3.1 noticed that damage
before the member started.

## What an independent test found

| Finding | Fix |
|---|---|
| Three real full disks (tmpfs) and a restart: etcd could not repair its log, which counts as damage. Two nodes marked their disks as lost within one second, and the cluster needed `recover`. Each had seen a quorum, because a failure of etcd takes seconds to show | A crashing member's disk stays intact, and votes, until the others have committed its admission |
| A record that was truncated in use was read only by the next start. Two such disks made a full restart a lost majority | Verify the files every 10 s, and write them again from memory. A rejoin would also work, but only for a minority |
| After a disk had failed across a compaction, its record started at a checkpoint that no other node had. Without that file, the node waited for the next checkpoint | A base frame holds the whole chain, which starts at a shared checkpoint |
| That failing disk appended the whole state 20 times a second | The retry delay doubles, up to 8 s |
| A node that reached etcd but no other record collected entries without a limit | It stops polling at 1,000 unconfirmed entries |
| `recover` kept 0 of 30 receipts from a disk of 0.3.1 with 64 damaged bytes in etcd's log. Release 0.3.1 kept all | Read the database with an empty log |
| The simulation missed two defects of the publication in 1,200 seeds, because only a read in a short interval shows them | It checks each publication directly, and catches both. It also cuts messages short |

The first one shows the limit of injected errors: they reach the node's writes, but not etcd's.

## What a second independent test found

| Finding | State |
|---|---|
| A dead worker keeps a cluster at level 4, and only `settings show` said so | `status` names the level, its risk, the node and the remedy |
| For commits that etcd had compacted, `recover` printed etcd's raw error | It names the log indexes and `recover` of 0.3.1. A test follows that advice, and gets the last receipt |
| `recover` loses a round that was sealed while the survivor was down, with the receipts that the survivor had confirmed | Fixed, as follows. Release 0.3.1 has it too |

In the last one, the restarted node stores a checkpoint, which has only the digest of that round's manifest, before it
fetches the manifest. `recover` starts at the newest checkpoint. A kill at the first new checkpoint file showed it in
each of three runs: two at the rise to level 5, and one on 0.3.1. Six runs with a kill at a fixed time did not show it.
In those, a survivor lacked only the newest receipts, which other nodes had sent.

A first fix replayed the log from an earlier checkpoint, and failed. The node had already deleted that checkpoint or those
entries, and one that was down across a compaction has no record of the close at all.

| Option | Verdict |
|---|---|
| Store no checkpoint before its manifests | Other nodes write checkpoints to this disk, and a node that waits for a manifest cannot vote |
| `recover` prefers the earlier checkpoint | It then loses what the survivor confirmed after its restart |
| **Keep the earlier checkpoint and record, and take only the missing rounds from them** | Chosen |

The repairer declares `archived_index`: the disk has the manifest of every seal up to there. Retention deletes checkpoints
and record files only below a checkpoint at or before that index. `recover` starts at the newest checkpoint, as before. For
each round without a manifest, it replays the earlier checkpoints, also through the chains that a base frame has replaced.
A round whose close the survivor never saw keeps the receipts that it had, as an open round does.

That rule needed one more change. A repair pass ended at the first upload that a full disk refused, so after a restart it
never reached the older manifests, and checkpoints would have filled the reserve. It now skips only the uploads.

One run of the test of earlier releases read 3 receipts where it expected 2. The test was wrong: it sent its last uploads
1.4 to 1.6 s after a close, and the checkpoint that follows the seal came 1.2 to 2.0 s after it. A checkpoint between them
holds the third receipt. The test now waits for that checkpoint, and asserts that it holds none.

## A diverged member

The proof from two write-ahead logs is gone with their parser. Such a member answers nothing after a restart, so the
evidence is now indirect. It follows no leader in six checks over about half a minute, while the log advances without
it, its disk works, and its node gets an answer from the leader's etcd peer port. The last condition keeps
[a member behind a cut link](bugs/bug-partial-cut-discards-healthy-member.md). A wrong verdict costs one rejoin.

## The upgrade

| Option for feature level 4 | Verdict |
|---|---|
| Keep the witnesses, and their parser | About 900 lines for a few minutes of each cluster's life |
| Start the record at once | A minority of upgraded nodes confirms nothing |
| Trust etcd's commit, and keep only the publication | Built first, in 78 lines. It was worse than 0.3.1, as follows |
| Let a majority of upgraded nodes use the record among themselves | A node of 0.3.1 applies whatever etcd returns, so it would answer from a history that the record has overruled |
| **Be a real witness, without the parser** | Chosen. About 400 lines in two files named `level_4.py`, which the next release can delete |

We had guessed that a few minutes with the protection of 0.3.0 would do. But a dead worker keeps a cluster at level 4
for any length of time, and tests then showed three regressions from 0.3.1.

| Regression | Fix |
|---|---|
| Damage to the last second of one etcd log lost an acknowledged upload | A witness stores a checksum of the log up to its end, and the guard verifies it before the member starts |
| Upgraded nodes served no blends while etcd had no quorum | They answer and make the call `read-published-log` |
| `recover` lacked the commits that etcd had compacted on a full disk | An aggregator copies the confirmed entries to `level-4/`, in the record's file format |

Release 0.3.1 parsed the log to learn whether it holds a Raft index. The witness now asks the member. etcd handles Raft's
batches one at a time, and a linearizable read is answered from a later batch than any that began before it. So one read
shows the revision, a second that its entry is written, and a third that the last frame which the witness saw is complete.

Release 0.3.1 also applied entries before they were witnessed, and needed rules to notice one that etcd had undone. An
upgraded node applies only witnessed entries, and reads them again after the witnesses have answered. That costs one more
read for each page, and only until the level rises. With 4,000 sites in rounds of 10 s, on a busy machine, the median
receipt took 0.4 s at level 4, against 0.12 s with 0.3.1 (one run each), and no site missed a round.
With one aggregator still on 0.3.1, a run on a starved machine dropped handshakes and had up to 732 sites miss a round. On a
quieter one, the same mix missed none, with a median of 0.08 to 0.12 s.

The copy for `recover` lags by half a second, because etcd's own log still has the newest entries. Commits that a process of
0.3.1 made on a full disk are in no copy. `recover` [reads those from etcd's log](bugs/bug-recover-lacks-compacted-commits.md).

The guard's checksum of etcd's log stays at level 5, because it keeps most damaged members from splitting etcd.

`recover` reads a disk below level 5 by starting etcd with `--force-new-cluster` on a copy. etcd drops the last entry
there, because it logs a commit only with the next entry. That entry may have a receipt, so a search of the log's bytes
for our own key and checksum adds it.
On a killed node of 0.2.0, 0.3.0 and 0.3.1, with its database rolled back, the last receipt was kept.
This ran only with etcd 3.4.23.

## Cost

`python benchmarks/commit_record.py /tmp` runs three aggregators' rules, encoding and files in one thread, without
sockets or etcd. A receipt counts as 64 bytes. These are three runs, on 32 shared cores with a load average of 44:

| Receipts in a batch | Receipts a second | CPU microseconds for a receipt, on all three |
|---|---|---|
| 100 | 14,000, 61,000, 50,000 | 10.2, 6.1, 9.6 |
| 2,000 | 320,000, 650,000, 574,000 | 1.1, 0.8, 1.0 |
| 10,000 | 993,000, 1,241,000, 1,290,000 | 0.6, 0.6, 0.6 |

These are three alternating runs of the commits before and at `ebc2253e`, on the same busy machine, with
`benchmarks/ingest.py --sites 1000 --connections 200 --processes 1 --rates 500 --seconds 8 --size typical`. They show
no cost above the noise. The highest rate was not measured.

| | Before | With the record |
|---|---|---|
| Median receipt, ms | 128, 46, 39 | 53, 33, 31 |
| 99th percentile, ms | 470, 202, 184 | 812, 99, 189 |
| CPU seconds of the three nodes | 16.6, 27.5, 28.8 | 18.7, 25.9, 26.2 |

An aggregator flushes once for a batch, where a witness flushed twice. A read now costs the aggregators' state
processes a call, where it cost etcd one. Each node still polls etcd twice a second, for entries whose writer has died.

We had expected the source to shrink. It grew by about 150 lines: the parsers and witnesses are gone, but the record
has its own files, and the adapter for level 4 and the reader of older disks are new.
