# The commit log in etcd

[stale-reads.md](stale-reads.md) supersedes the linearizable read, and
[commit-log-cpu.md](commit-log-cpu.md) the polling and the number of keys.

## Problem

Every node must apply the same entries in the same order, learn of a close within milliseconds, and
never give a negative answer from a lagging view. Calls time out and are retried, so an entry can
arrive twice or late. The same state machine must also run on SQLite.

## No conditions

The starting design guarded each append with a transaction: the round is open, the epoch is
unchanged, the key is new. Then a failed condition does not prove that an earlier try failed, so
the outcome must come from the log anyway, and the rules exist twice.

Appends are now unconditional. An entry names its round and epoch, and the state machine ignores it
if either has moved on. A backend only has to order bytes. Every aggregator submits the close and
the first wins, so no election of ours stands between a deadline and its close.

A later version added a condition for another reason, and lost an acknowledged upload in a fault
test: each etcd member evaluates a condition on its own database ([fault-testing.md](fault-testing.md)).
The one conditional write that remains, the checkpoint pointer, writes on both branches.

## Reading the tail

etcd applies `min_mod_revision` after it has read every key in the range. Reading the newest entry
(`benchmarks/alternatives/commit_log_tail.py`, etcd 3.4.23, one loaded machine):

| Keys in the range | 18 | 90 | 4,000 | 40,000 |
|---|---|---|---|---|
| Time | 3.2 ms | 3.8 ms | 12.3 ms | 101 ms |

So a key for each entry slows down as the round fills. Keys numbered by the writer would need a
condition. Instead an entry's index is its etcd revision, and each writer overwrites 6 keys in turn:
18 keys for 3 nodes, and 90 for 15. One range returns every new entry unless the reader is 6 entries
behind some writer. Then it reads the missing revisions from etcd's history, 120 at a time.
Compaction is the only deletion.

Revisions are consecutive, so a reader can also tell that it has missed none. Each value has a
CRC, because etcd's database has no checksums.

## No watch

A watch can stall silently, so it would need polling beside it, and a linearizable read for each
negative answer in any case. Nodes only poll, every 100 ms. That would add up to 100 ms to a close,
but aggregators submit the close themselves and the reply carries it. Only workers wait for a poll.

An append and the read that follows it were first separate calls, with a third for the head. They
are now one transaction; [node-speed.md](node-speed.md) has the gain.

## Timeouts

A call in flight when the leader stops hangs for 7 s. A second attempt therefore starts after
250 ms, on another member, which is safe because repeats are harmless. Its weakness is a slow
network: at a lossy 200 ms round trip most calls were sent twice, and a read took about 2 s. The
delay now follows the latency, from 0.25 to 1 s, and such a read takes about 0.8 s.
