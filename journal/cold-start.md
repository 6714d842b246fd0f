# Restarting a large cluster

## Problem

[A million sites on twelve machines](million-sites-on-twelve-nodes.md) did not recover from a full
restart. The log took 53 to 94 s to replay, and no worker had its shards after 210 s.

**Every figure here is from one machine, and no site connects in the large runs.** Whether a million
sites now recover on separate machines is not known. Their handshakes alone take 60 s.

`benchmarks/cold_start.py --sites 1000000` writes the files of such a cluster: 3.6 GB of `fleet` uploads
on each of three aggregators, and a whole round in etcd as 111,000 entries of twelve writers. It drops
the segments from the page cache, starts twelve nodes, and at the end compares a sample of their blends.
The nodes shared 16 hardware threads and one disk.

## Each change

One run each, in order. Times count from the start of the processes, to the last node.

| Seconds | Ready | Loading and planning: aggregator, worker | All blends | CPU of all nodes |
|---|---|---|---|---|
| Before | 41 | 27, 48 | 100 | 970 |
| Wide pages read ahead; fewer hedges; tiles planned every 2 s | 25 | 31, 58 | 88 | 942 |
| Scattered reads in one call; tiles planned every 10 s | 27 | 24, 42 | 77 | 807 |
| Reads in file order; workers write their uploads | 25 | 22, 35 | 69 | 748 |
| Workers start with those uploads | 27 | 17, 12 | 55 | 685 |
| Before, again | 49 | 36, 64 | 128 | 1,215 |
| Final, with empty workers | 23 | 21, 32 | 65 | 707 |
| **Final** | 22 | 15, 10 | 48 | 596 |

The final rows also have the window of reads, a shorter path for unchanged receipts, and the new HTTP
client. The last one uses 78% of the 16 threads' time, so this machine has little more to show.

| Roofline of one node | Limit | Measured |
|---|---|---|
| Start 3 s, checkpoint 3 s, and a million receipts at 7.4 us | 13 s | 22 s |
| Index, and 133,000 uploads at about 30 us of the GIL | About 6 s | 10 to 15 s, with planning |
| Uploads that an aggregator sends | None | None, from at least 1.8 GB |
| Bytes that a worker reads; an aggregator | 0.6 GB | 0.65 GB; 5.3 GB, of which 3.7 from the disk |

## The log

I expected the state machine to dominate, but each etcd member used 65 s of CPU time. A range of history
reads all 48 keys, and was filtered to 4 entries. Windows of half the key count now come first, and
narrow ones fetch what was overwritten within them. That leaves about 20 s. A page also follows the size
of its entries, and shrinks after a failure: 200 enrollments of 400 kB could time out in every attempt.

The first read-ahead stopped at the head that the latest page reported. That page comes from one member,
which may lag, so waiting requests could be answered from a stale state. The review found it, and the
target is the linearizable read's head again.

| A million sites, CPU seconds in one process | Before | After |
|---|---|---|
| Apply a round of unchanged receipts | 8.2 | 7.4 |
| Apply the close, in one step | 0.3 to 0.5 | Under 0.01 |
| Load a checkpoint with a whole open round | 4.3 to 4.9 | 3.0 to 3.3 |

Inlining gained little, and 0.9 s of the 7.4 is the close's work, which is now spread over the next
round. The collector was already off. A second, vectorized state machine for replays was not built,
because two implementations could diverge. [The only one is now vectorized](state-in-arrays.md). A receipt in a checkpoint costs under 1 us, so a large fleet
now writes one after 25,000 entries instead of 100,000. With the pause of 150 s, a million sites then
replay about a third of a round at the close, for about one more checkpoint in a round. `--logged 0.3`
builds that case. **It was not run at this size.**

## Reading the uploads

My guess was that merging neighboring records read each segment many times. The opposite was true.
Rows were ordered by their receipts, which say nothing about where an unchanged upload lies, so each
record was one random `pread` and one release of the GIL.

| Microseconds for each random 9 kB record, four threads | `pread` | `io_submit` |
|---|---|---|
| Cached, idle process | 33 | 38 |
| Cached, beside a busy thread | 66 | 55 |
| From the disk, idle process | 60 | 42 |
| From the disk, beside a busy thread | 230 | 62 |

I had expected the second row to be as bad as the last. A short call probably takes the GIL back before
the waiter wakes. `preadv2` with the GIL held was rejected, because a stalled disk could stop the event
loop, and `mmap`, because a fault can read megabytes around each record.

**`io_submit` was removed in review** (commit ac74e58 has it). In three alternating runs on three cores,
`pread` against `io_submit` took 24 to 30 against 25 to 35 us for the first row, 22 to 29 against 40 to 43,
41 to 56 against 126 to 237, and 129 to 244 against 66 to 99. So it won only the last, and its gain in a
restart was never measured by itself: 88 to 77 s included the longer planning interval, and two runs of
the old code differed by 28 s. It also needed ctypes, system call numbers and a fallback, and it bypassed
the fault tests' stalled reads, which replace `os.pread`. The first table's later rows still include it.

Even so, an aggregator served 400,000 records besides its own 133,000, and held the GIL for 80% of the
time. That grows with every worker. So a worker now writes what it retains into ordinary segments, and
verifies it on reading like any record. It costs 0.6 GB here, more with standby shards, and at most half
of the available space. A worker's disk now holds prototypes, and needs an aggregator's protection.

With 600 sites and one worker on four shared cores (`benchmarks/round_latency.py`, three alternating
runs), the worker used 6.3 s of CPU time against 6.1 to 6.6 before. The later rounds' p99 was 0.20 to
0.23 s against 0.17 to 0.25. The first measured round was overloaded in both versions, probably by the
sites' handshakes: 2.5 to 3.1 s against 2.0 to 3.0. That difference was not traced, and the cache's cost
with a large fleet was not measured.

An aggregator still reads nearly its whole segment for a twelfth of the records. A worker with an empty
disk still causes random reads, which a disk with few IOPS would serve slowly.

## Reads that sustained the overload

- A read was hedged after a fixed delay, so a slow cluster got each three times. It is now hedged only to
  a source that is three times as fast, or if its source is silent.
- A node that was ready early loaded the shards of those that still replayed, and later took over those of
  nodes that still loaded. Its first job now leaves them alone. Sites that ask are served as before.
- The prefetch of the open round, with standby shards, competed with that job. It now waits for it, until
  the last quarter of the round, and takes references and own shards first.
- No blend was computed until all own uploads had arrived. Planning the loaded part every 2 s cost a
  worker 20% more CPU time, probably in emptier tiles. It is now every 10 s.

My first window limited only the reads of a round's inputs. The new fault test, with slow aggregators and
four emptied workers, then completed no round at all: reads of retired jobs and of timed-out deltas stayed
in the aggregators' queues. Now each source has a window, and a read that nobody awaits is never sent.

| Delay of each read, one at a time | Seconds from ready to a full round: before | After |
|---|---|---|
| 0.1 s, to which I lowered the test | 66 | 14 |
| 0.2 s | None in 70 | 50 |
| 0.4 s, which I first gave the test | Not run | None in 70 |

At 0.4 s the three disks make 37 reads in a round of 5 s. I estimate that the seven nodes need more for
the changing reference set alone, because the injected disk has no page cache.

**The review found that estimate wrong, and the test is back at 0.4 s.** A read costs the same up to 4 MB,
and a segment of 120 sites has under 1 MB. The first round needs four segments: 1.6 s if each aggregator
reads them once, and 28 reads or 3.7 s if each node does. Later uploads arrive in memory, and even without
any cache seven nodes need three segments each, 21 of the 37 reads. So a correct system passes.

A trace showed the same ranges being read again and again, for other nodes and for retries. Now a read
that takes over 0.25 s puts its uploads into the payload cache, a queued request looks there again, and
for a minute the cache keeps 20 s of uploads in short rounds too. Its limit of 256 MB is unchanged. With
emptied workers the test failed before, and then had all 120 sites in a round 15 s after the nodes were
ready, with 113 reads in all (one run each). The three parts were not measured separately, and neither was
their effect on a large fleet, where slow reads can evict new uploads.

## Steps of the state process

`benchmarks/large_fleet.py` now sends typical uploads. One node with 200,000 sites, on overloaded cores,
answered `/readyz` after up to 3.2 s, while a timer in its state process was never over 0.44 s late. So
that check also measures the front end, and the benchmark now times heartbeats. Whether this explains the
3.2 s on separate machines is not known.

| Long step | CPU seconds | Now |
|---|---|---|
| Dropping the previous round's index freed all its uploads | 0.29 | In batches |
| The close updated each site's latest round, at a million sites | 0.3 to 0.5 | In batches |
| Encoding a manifest, and sending a snapshot | Not timed | In chunks |
| A full garbage collection | 0.20 | Unchanged |
| Queueing the tiles of 200,000 own sites | 0.13 | Unchanged |

Three nodes with 200,000 sites and 2,000 waiting polls then stalled for at most 0.10 s through enrollment,
two rounds of uploads and two closes. That was one run, stopped before the seal. Decoding a manifest and
loading a checkpoint still have steps that grow with the fleet, and `/readyz` took up to 0.6 s during the
start with a million sites.

## With the storage and compute processes

The same benchmark, with twelve nodes on an otherwise idle AMD EPYC virtual machine of 32 cores. The commits ran alternately.

| Seconds | b5916678 | 55139153 |
|---|---|---|
| All blends | 43.4, 43.1, 42.2 | 37.9, 40.2, 36.3 |
| CPU of all nodes | 753, 751, 736 | 650, 658, 635 |
| A worker: loading, preparing and planning | 12.2 to 13.1 | 7.2 to 8.0 |
| A worker's storage process, CPU | 10 | 4 |

In the run of 40.2 s, one aggregator was ready only after 40 s, and loaded for 13 s. The cause is not known. A first start with empty workers took 80 s (one run).

- **One pass.** Records within 128 KB share a read, so reading the references and then the own shards read nearly each segment twice.
- **One hashing thread.** `hashlib` releases the GIL for each record, and concurrent reads woke each other every time. Beside busy processes, a record took
  34 to 39 microseconds with 4 or 12 threads, and 12 with one. With a lock around the verification it took 13 to 19.
- **A preload during the replay** came after that table. The state process sends the checkpoint's latest uploads, and the compute process reads its share from its own disk.
  Three aggregators on 4 shared cores had 88% to 100% of 268,000 uploads when their jobs started, and then loaded for 3 to 4 s. Its gain with twelve nodes was not measured.
  Sending the unconfirmed state instead would also hide the snapshot's 2 s, but would replay the log twice.

**The target of 25 s is missed.** A worker is ready after 12 s, has its snapshot after 14.5 s, and needs 12.5 s for its tiles on two threads. So even without any loading it
would finish after 28 s. The tiles take 300 microseconds a site here, with 24 threads on 32 virtual cores, and 180 alone. In this fleet 2% of the sites compare
their curve with nearly every candidate, which is a sixth of that time.

`rounds replay --strategy fedapa` took 61 s on this cluster, although its nodes were mostly idle. Each of its 60 requests waited 0.9 s for reads of the log, which a large fleet spaces.
With six at a time it took 48 s, on 4 cores that three computing nodes shared (one run).

## A lost reference upload

It still costs its round, though [from 0.3.1](bugs/bug-lost-reference-upload.md) only in its space.
A record is lost only when every copy is gone, which is beyond what P1 promises.

| Option | Verdict |
|---|---|
| Blend without it | A node that still has it in memory gives other bytes (P2), from a partial round (P3) |
| Commit its exclusion to the log first | Blends with it may have been served already, under the same version |
| Commit that every reference was read, before any blend | Delays every close, and a later loss is the same problem |
| **Ask the workers too** | Each has the whole reference set on disk. Aggregators repair themselves from it |

An acknowledged upload is not derived data that a node may do without. So in that case P4 yields to P2 and
P3 for one round, and sites keep their last blend.
