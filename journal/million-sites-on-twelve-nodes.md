# A million sites on twelve nodes

The aim was a p99 of 20 s from the close to the blend with one node lost, for 250,000 sites on 4 nodes
and a million on 12. Both are missed, at 21.3 and 24.5 s. A million sites do not recover from a full
restart in any acceptable time. Nodes had 8 cores and 32 GiB, on separate virtual machines. Every figure
is one round of one run.

## The first runs measured the clients

With 36,000 sites on each client machine, 250,000 sites on 4 nodes had a p99 of 66 s and 100,000
connection errors a machine. My guess was that the nodes shed connections. They had shed none. A client
machine had 16,384 ephemeral ports for each node, and its cores were saturated. Later runs had 21,000
sites on a machine with 4 nodes, and 28,000 to 30,000 with 12.

The nodes' own figures from those runs (typical uploads, one node powerless at the close):

| 250,000 sites | 4 nodes | 12 nodes |
|---|---|---|
| CPU seconds after the close, median and range | 90 (79 to 96) in 30 s | 43 (36 to 75) in 24 s |
| Peak resident GiB, median | 11.0 | 5.9 |
| Seconds until the own shards were computed | 12.8 to 19.5 | 4.5 to 14.0 |

CPU time about halves. Memory falls to 54%, because the reference set and the state do not shrink.

## A million, step by step

| Run | Code | Uploads, interval | No fault: p99, maximum | One aggregator paused | History |
|---|---|---|---|---|---|
| 1 | `0508a2c` | `fleet`, 360 s | 40, 45 s | 55, 62 s | Not checked; one driver's 28,000 sites |
| 2 | `046b165` | `typical`, one a site, 520 s | 21.4, 25.4 s | 24.5, 27.1 s | Passed |
| 3 | `8f19cc9` | `fleet`, 340 s | Overloaded in its first round | | Abandoned |
| 4 | `8f19cc9` and the change of `a3810a2` | `fleet`, 480 s | | 37, 45 s, in the sites' first round | Not checked; one driver's 30,000 sites |

Run 2 had even traffic because two rounds of uneven typical uploads did not fit the disks. It lost 23 and
68 sites from its rounds, and run 4 lost 207 and 0.

Run 1 showed four faults. They were fixed together with [the GIL time of a close](close-gil-time.md), so
the gain of each alone is not known.

- Every site tested its standby connection in the last 30 s. The receipt p99 rose from 2 s to 5 to 11 s,
  and 0.34% of the sites missed the first close. The tests now spread over 180 s.
- All watches expired 20 s after the close. The surviving aggregators' log reads then timed out, they
  left the shard map for a moment, and other nodes planned again. Watches now expire over 24 to 40 s, and
  the front ends share one limit of messages for each iteration of the state process's loop.
- Two aggregators wrote checkpoints within seconds, and the compaction made a third reload the state:
  a stall of 12.5 s. The pause between checkpoints now follows any node's checkpoint.
- Stalls of 1.5 to 2 s shortly before the close were probably full garbage collections, which are now
  skipped in a round's last quarter.

Run 3 took 3,500 new uploads a second while every site opened two more connections. Run 1 had survived
3,150. One log read took over 3 s, every waiting poll was refused, and the retries kept the cluster
overloaded. A node now refuses 1,024 waiting polls for each failed read. In run 4 the aggregators lost the
log five times without a collapse, but its rate was lower, so the change is not proven at 3,500.

etcd used 1.0 to 1.6 cores in runs 3 and 4, against 0.5 in runs 1 and 2, on other machines. The cause was
not found. My guess was reads of overwritten entries from history, but run 4 had only two ranges for each
write.

Run 2 had stalls of 10 to 24 s on aggregators after the delivery. A profile in run 4 found the load
drivers: each of 33 fetched the 60 MB manifest, which was encoded on the event loop each time. It is now
encoded once. That change was not measured at this size.

## Client timeouts in run 2

In a sample of one driver process of each machine, all 56,868 timeouts came after the pause. 27,000 were
requests to the paused node. 23,276 were requests for the open round, watches among them, to nodes that
were alive, and 6,592 were the driver's final receipt lookups. Those to live nodes probably waited behind
the delivery of blends; this was not traced. None made a blend late.

## The full restart

A million handshakes at 4.3 ms take 60 s on 12 nodes with 6 free cores each. That is the limit.

| Seconds after the start | Run 1 | Run 4 |
|---|---|---|
| The log is replayed | 63 to 83, on three nodes | 53 to 94 |
| An aggregator has computed its shards | 142 to 157, on two | 144, 159, and over 210 |
| A worker has computed its shards | 209, on one | None by 210 |
| Blends served | 15% when the drivers gave up, at about 160 s | About 5% at 210 s, when the run was stopped |

In run 1, nodes spent 25 to 37 s on the round before the newest while they replayed, and read their
shards one batch at a time. Run 4 had both fixed, and was no faster. So my guess that latency limited
the reads was probably wrong. The three aggregators serve 1.6 million records from cold disks through their
state processes, while their front ends take the fleet's handshakes. What remains to be tried:

- a checkpoint shortly before the close, so that a restart replays few receipts;
- a worker's uploads on its own disk;
- aggregators that own no shards and accept no sites when there are enough workers.

## Smaller fleets on `8f19cc9`

Both had `fleet` uploads, and both histories passed.

| Fleet | No fault: p99 | One aggregator paused: p99, maximum |
|---|---|---|
| 100,000 on 3 nodes | 8.8 s | 12.8, 39.8 s |
| 250,000 on 4 nodes | 13.5 s | 21.3, 21.5 s |

With typical uploads and before the work on the GIL time, the 100,000 had a p99 of 22 to 30 s. That was
not repeated. A mistake in the timing made the power loss of this 100,000 fall 45 s before a close, and
the restart 24 s before it. 97.1% of the sites still joined that round, and all of them the next. The
restart of the 250,000 was not run.
