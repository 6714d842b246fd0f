# The commit log's CPU time, start time and stalls

[receipt-latency.md](receipt-latency.md) supersedes the pacing described here.

## Problem

With 4,000 sites and 10 s rounds, etcd had 38% of a node's CPU time, and an idle node used 12% of a
core. Nodes polled ten times a second, every long poll started a read, and a batch held one or two
uploads. Above 7 workers, the log was read another way.

## One policy

- A node polls after 0.5 s without another call. It announces every entry except receipts to the
  other nodes, so a worker still learns of a close at once.
- A long poll that will wait shares the next append or poll. On a busy node, other requests wait up
  to 45 ms for the next append.
- From about 150 uploads a second on a node, batches start 40 ms apart. A full batch never waits.
- Every writer has 4 keys, and a node's reads are 10 ms apart for each worker.
- etcd gets one thread for every 4 CPUs, half as many Raft heartbeats and 500 ms database batches.
  Status checks share one call, and periodic timers share their wake-ups.

A fixed spacing would limit a client that waits for each receipt to 25 uploads a second, so pacing
stops while waiting gathers nothing. The first pacer counted batches alone, and so would have
delayed a storm's 33 uploads a second. It now charges a small batch less.

## Measurements

Three nodes of 4 cores ran on an idle 32-core AMD EPYC machine, beside a second cluster on the same
disk. These are three alternating runs of `benchmarks/round_latency.py --uploads full --interval 10
--rounds 2` and `benchmarks/node_lifecycle.py`, with the first pacer. They include the release's
other changes.

| | 0.2.0 | After |
|---|---|---|
| CPU seconds of a node | 45.8 to 49.7 | 26.0 to 28.5 |
| Of these, etcd | 17.2 to 21.5 | 3.4 to 4.7 |
| Of these, front ends | 7.0 to 8.2 | 10.6 to 12.2 |
| Close to blend p99 | 0.53 to 0.62 s | 0.52 to 0.61 s |
| Upload to receipt, p50 | 22 to 26 ms | 43 to 50 ms |
| Upload to receipt, p99 | 40 to 58 ms | 106 to 237 ms |
| Idle node, of a core | 9.6% to 14.2% | 4.3% to 4.9% |
| Start to ready, on one core | 3.3 to 6.1 s | 2.4 to 2.8 s |

Pacing explains the slower median receipt. It explains at most 40 ms of the p99, and the rest was
not traced.

Single runs of each step, in order:

| Step | CPU seconds of a node | Of these, etcd |
|---|---|---|
| Announcements, shared reads, 4 keys, fewer heartbeats and checks | 38.8 to 40.7 | 9.6 to 11.8 |
| With two etcd threads and `GOGC=400` | 40.5 to 42.3 | 9.5 to 11.0 |
| With one thread and `GOGC=400` | 37.7 to 38.2 | 7.4 to 7.6 |
| With batches 30 ms apart instead | 31.2 to 31.9 | 7.5 to 7.8 |
| With both, and 500 ms database batches | 29.5 to 30.1 | 5.4 to 6.3 |

One thread and the database batches took an idle node from 5.7% to 4.5%. `GOGC` was left alone,
because it would multiply the memory of a large fleet's Raft log. Disabling Python's collector
during the imports gained nothing measurable. A start is now about 1 s of imports and 1.3 s of the
golden check; the guard and etcd finish meanwhile.

## A shorter interval

The interval is now 20 ms, from two receipts in a batch. One run each of the same benchmark, with 16
driver processes, on an idle machine:

| | 0.2.0 | 40 ms | 20 ms |
|---|---|---|---|
| Upload to receipt, p50 and p99 | 29 and 80 ms | 45 and 103 ms | 31 and 86 ms |
| CPU seconds of a node | 52.3 to 58.6 | 30.5 to 31.8 | 33.3 to 36.3 |
| Close to blend p99 | 0.62 s | 0.40 s | 0.37 s |

An earlier series ran on a contended host, which made its latencies useless. There 40 ms took 36 s
of CPU time, 15 ms with two etcd threads 41 to 44 s, and no pacing 44 s.

## Stalls

The follower yields after 20 ms of entries, and decodes a checkpoint in a thread. The thread alone
left a stall of 2.0 s at a million sites, because one call decoded all sites with the GIL held. The
large maps are now decoded in slices. `benchmarks/follower_stalls.py`, on a busy machine:

| Longest stall | 200,000 sites | A million |
|---|---|---|
| Replay of a round's receipts | 0.02 s | 0.09 s |
| Close | 0.07 s | 0.68 s |
| Checkpoint with two rounds | 0.05 s | 0.51 s |
