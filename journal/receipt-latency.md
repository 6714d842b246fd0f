# Receipt latency against CPU time

This supersedes the pacing of [commit-log-cpu.md](commit-log-cpu.md). [batch-spacing.md](batch-spacing.md) replaces its minimum of 8 ms.

## Problem

Receipts and the storm were 15% to 40% slower than in 0.2.0 ([release-comparison.md](release-comparison.md)).

## Causes

These are single runs with 2,400 sites on three nodes of 3 cores, on a shared Intel Xeon machine. Only
the first two rows had their histories checked, and each of those used its own driver.

| Storm, ms | Live receipt p50, p99 | Reconnection to blend p99 | To receipt p50, p99 | A node's CPU, s |
|---|---|---|---|---|
| 0.2.0 | 18, 85 | 238 | 321, 1,106 | 35 |
| Paced at 20 ms, with reads that wait for the next append | 34, 122 | 702 | 581, 1,888 | 30 |
| 0.2.0 with the new driver, without the final lookups | 19, 100 | 211 | 262, 1,126 | 28 |
| No pacing and no wait | 23, 93 | 240 | 322, 1,039 | 27 |
| That, with a client on httptools instead of aiohttp | 17, 112 | 233 | 315, 1,104 | 26 |

So pacing was the cause. A reconnecting client makes five requests in turn that each need the log, and
each waited. The new client took the event loop from 0.44 to 0.35 of a core at the same load.

| Steady full uploads | Receipt p50, ms | A node's CPU, s |
|---|---|---|
| 0.2.0 | 20 | 18.1 |
| Batches 6 ms apart | 20 | 16.0 |
| The same with two etcd threads | 19 | 16.7 |
| 6 ms, and reads wait 8 ms for an append | 21 | 14.3 |
| 10 ms | 19 | 14.2 |
| 10 ms, and reads wait 12 ms | 20 | 10.9 |
| 10 ms, and reads wait only if an upload is queued | 22 | 12.6 |

The last row cost the storm's receipts 2 to 3 ms in two further pairs of runs. The three rows before
it had stalls of 0.2 to 0.35 s, which were not traced.

## Decision

Batches are 8 ms apart, and reads do not wait. A node paces both, by up to 150 ms, only after a second
of delivering blends or of having no idle front end. A queue of 48 uploads is never paced: pacing it
gave 7,432 receipts of 8,000 offered a second, against 7,784 to 7,871. A duplicate that a commit finds
needs no further read; that change was not timed by itself.

**This gives up CPU time:** a node uses 17% less than 0.2.0, where it used 31% less.

## Against 0.2.0

`c976f8a` and `99dd9d5` ran alternately on a 32-core AMD EPYC machine, with the commands of
[docs/performance.md](../docs/performance.md). Both used the new driver and SDK (`--node-python`), and
every history passed. The host was contended in the last new run: its CPUs waited 153 s, against at most 8.

| Each run | 0.2.0 | 0.3.0 |
|---|---|---|
| Storm: live receipt p50, ms | 30, 33, 26 | 29, 24, 28 |
| Storm: live receipt p99, ms | 160, 156, 133 | 157, 119, 163 |
| Storm: reconnection to blend p50, ms | 72, 87, 64 | 81, 59, 95 |
| Storm: reconnection to blend p99, s | 0.44, 0.56, 0.35 | 0.39, 0.39, 0.53 |
| Storm: reconnection to receipt p50, s | 0.35, 0.43, 0.27 | 0.37, 0.28, 0.49 |
| Storm: reconnection to receipt p99, s | 1.24, 1.40, 1.09 | 1.11, 0.97, 1.44 |
| Storm: close to blend p99, s | 0.75, 0.84, 0.66 | 0.67, 0.74, 0.96 |
| SDK: receipt p50, ms | 34, 36, 33 | 30, 27, 28 |
| SDK: receipt p99, ms | 59, 61, 57 | **73, 71, 65** |
| SDK: close to blend p99, s | 0.55, 0.59, 0.52 | 0.33, 0.31, 0.40 |
| SDK: mean CPU of a node, s | 33.2, 32.7, 31.9 | 27.9, 27.2, 26.7 |
| SDK: peak memory, MiB | 920, 927, 920 | 821, 815, 819 |
| Plain: receipt p50, ms | 41, 38, 42 | 40, 36, 85 |
| Plain: receipt p99, ms | 74, 62, 68 | **99, 95, 190** |
| Plain: close to blend p99, s | 0.92, 1.00, 0.90 | 0.70, 0.62, 0.88 |

**The receipt p99 is still worse, and its cause is not known.** No site missed the first round of a burst
(`--scenario burst --interval 6 --warmup-rounds 0`) in two runs. A timeout of the whole series cut off a third.

On the Xeon, with 25,000 uploads a second offered, the nodes acknowledged 7,222, 7,898 and 8,175, against
7,665, 7,838 and 8,367 for 0.2.0. With 8,000 offered the rates were equal, but the p99 was **306 to 391 ms**
against 170 to 247. Front ends there used a fifth more CPU time than in 0.2.0.

## Memory and enrollment

- The cache of recent payloads held up to 256 MiB, which with 5 s rounds was several rounds. It now holds
  half a round at most: 704 MiB became 546, against 570 for 0.2.0. With long rounds and 1,500 full uploads a
  second it still fills, and a node then holds about 150 MiB more than in 0.2.0.
- Enrolling 200,000 sites took 9.9 and 10.3 s, against 8.9 s. A profile showed no single new cost, but
  29% of the nodes' samples were in deriving each token twice. It is now derived once, and
  one further pair took 9.1 s against 9.9 s. The difference is within this machine's noise.

## What gained nothing

| Trial | Result |
|---|---|
| Prefetching every 0.2 s instead of every second | Receipt p99 42 ms against 43. Not kept |
| Counting the loaded kernel in the collector's baseline | It adds only 5% to the heap's blocks, so it starts no full collection. Not kept |
| Fetching a plain client's blend from its owner after the node's own sites | Close to blend p99 0.37 to 0.39 s against 0.36 to 0.41. Kept, because a node computes half as many blends: 2.1 s instead of 4.3 s with 25,000 sites |

## Upload throughput afterwards

Three later runs of `benchmarks/ingest.py` on `8fc1c84` stored 6,214, 7,381 and 8,460 new uploads a second,
against 8,526 to 8,728 before these changes. The overload and unchanged rates held. The two commits did
not alternate on one machine, so neither noise nor the new pacing is ruled out.
