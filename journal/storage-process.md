# A storage process

[upload-path.md](upload-path.md) supersedes the path of payloads, the verdict on direct I/O and the overload rules described here.

## The problem

The state process wrote, sent, received and read back every payload. In an earlier prototype's profile, the three state
processes spent 474 microseconds on a new 21 KB upload and 735 on an unchanged one. One core each therefore limited a cluster
to about 6,600 and 3,900 a second. The targets are 16,000 and 20,000 on three nodes of 4 cores, which is 750 and 600
microseconds for an upload, on all nodes together.

Unless noted, each figure is **one run** on a shared 32-core Xeon with a load average of 15 to 45, from
`python -m benchmarks.fleet_load --interval 15 --sdk-sites 1`. CPU time is summed over three nodes. Runs at a load average
above 48 collapsed or timed out, and are left out.

## The roofline

| Step for 21.7 KB | CPU, microseconds | Wall time |
|---|---|---|
| SHA-256 | 17 | |
| Buffered append and fdatasync, in groups of 100; of 10 | 6.9; 13.7 | 15; 41 |
| The same with direct I/O | 2.6; 9.4 | 10; 36 |
| A random read from the device: `pread` | 30.5 | 84 |
| With direct I/O; with Linux AIO | 25.3; 15.2 | 77; 29 |
| **`POSIX_FADV_WILLNEED` for 100 ranges, then `pread`** | **12.7** | **18** |
| A front end's Python for one request, with warm caches and no sockets | 107 before; 93 now, and 89 if unchanged | |

An earlier prototype put the roofline of a new upload at 98 to 135 microseconds. An unchanged one also needs two reads and three
hashes, which are 76.

## The design

The storage process owns the upload segments, their indexes and the payload cache. The state process gives it a batch and the
membership. It writes the batch, sends it to the other storage processes, and answers once a quorum of disks has.

| Question | Option | Verdict |
|---|---|---|
| Who replicates? | Each front end | A node of 400,000 sites has 24 front ends with 9 uploads a second each, so every batch would be one upload. Their low priority would delay it |
| | **The node's storage process** | One batch for each node, at the normal priority |
| How does a payload reach it? | Shared memory | A cancelled call could free a slot that is being read, and a receipt would name other bytes |
| | Front end to storage process, with the receipt sent apart | Needs staging, its expiry, and a rule for an order that overtakes its payload |
| | **Through the state process, which only forwards it** | Chosen against the plan. At 7,000 uploads a second, its channels took about 11% of that process's event loop, without the reads of their sockets. That is 2% of all CPU time. The other two were not built |
| Which port? | A new one | Every firewall and bundle would change |
| | **`peer_port`** | One byte before the handshake marks a link, and the state process passes the socket on |
| Which disk acknowledged? | Ask the state process for each write | Two more calls for each batch |
| | **The identifier in the last ping, before and after the write** | A ping over 1 s old lets no write count. The entry still names the membership's epoch, and each token's generation |
| Direct I/O | Rejected | It saves 4 microseconds for each replica, and needs padding or a second write path |
| Feature level 4 | **The call that manifests use** | `choose_upload_writer` in `wiring.py` is the whole adapter |

The repairer stays in the state process, because it needs the receipts. It calls the store's methods through the same channel.

## What each change gained

| Change | Before | After |
|---|---|---|
| The storage process alone, at 5,000 new uploads a second on 4 cores each | State 0.65 ms, all 1.21 | State 0.47, storage 0.35, all **1.45** |
| Pacing by fleet size, at 700 unchanged uploads a second, with the limit forced | 5.95 ms, p99 0.04 s | 1.85 ms, p99 0.17 s |
| Receipts overtake new uploads, at 11,000 new ones a second on 2 cores each | 6,018 receipts a second; 23,157 never acknowledged | 7,850; 2,094 |

So the process by itself costs CPU time, and only lifts the limit of one core. A profile showed 30% of it in page faults, so it
now keeps freed memory until it is idle. These changes were measured only together: that one, requesting all ranges of a
confirmation at once, hashing without the GIL, sending only the digest of a repeated body, and direct reads by the compute process.
So was confirming a large batch on the fastest quorum alone, with which the storage processes' time for an unchanged upload fell
from 0.16 to 0.13 ms.

| 10,000 sites, **2 cores** and 2 front ends for each node | Receipts a second | p99 | CPU, ms: front ends, storage, state, compute, etcd |
|---|---|---|---|
| 7,000 new a second | 6,768 | 0.42 s | 0.26, 0.24, 0.17, 0.07, 0.06 |
| 8,000 new | 7,594 | 0.62 s | 0.24, 0.23, 0.14, 0.06, 0.05 |
| 10,000 unchanged | 9,878 | 0.47 s | 0.23, 0.13, 0.14, 0.02, 0.05 |

Every upload of these runs was acknowledged; the rate counts only the receipts within the 6 s of the offer. The machine left the
driver too few cores for nodes of 4.

## The collapse under overload

On another machine with nodes of 4 cores, `1ce30131` gave 6,361, 2,808 and 5,160 receipts a second at 16,000 offered, and 11,222,
1,877 and 10,880 at 20,000 unchanged. The second runs had heavy steal time. In the best run, half of the requests were refused.

- The driver's sites were still making their standby handshakes. It now connects them over the whole first round.
- One pass of a saturated front end's loop served up to 1,024 ready sockets, but only 256 replies. Admission counted the waiting
  receipts as a queue, and limits the queue to the recent completions, so each refusal caused more. A front end now exchanges
  messages with the state process after every 32 uploads.

Requests that wait in their sockets are still invisible to admission. Above the capacity they wait for over a second, and sites
then hedge, which adds work.

## Against version 0.3.1

a183d6f6 and 25f8a496 ran alternately on a 32-core AMD EPYC virtual machine that ran nothing else, with `--cores-per-node 4 --sites 30000
--interval 30 --blend-timeout 10`. [Performance](../docs/performance.md#uploads) has each run's rate and latency. No run had a violation,
and the driver's lag stayed below 50 ms. Three of the twelve planned runs were skipped for lack of time, among them 16,000 unchanged uploads a second.

**Both targets were missed.** New uploads reached half of 16,000 a second, and unchanged ones 82% of 20,000, with a p99 far above 0.5 s.

| Commit, offered a second | Receipts a second | CPU for each offered upload, ms: all (front ends, storage, state, compute, etcd) | Responses `overloaded` | Timeouts | Largest peak PSS, MiB | Steal time, s |
|---|---|---|---|---|---|---|
| a183d6f6, 6,000 new | 3,608 | 1.37 (0.74, none, 0.55, none, 0.08) | 149,059 | 0 | 2,899 | 23 |
| The same | 5,049 | 1.18 (0.57, none, 0.53, none, 0.09) | 45,594 | 0 | 2,912 | 7 |
| 25f8a496, 12,000 new | 7,756 | 0.95 (0.50, 0.24, 0.12, 0.05, 0.04) | 269,268 | 0 | 3,343 | 4 |
| 25f8a496, 14,000 new | 5,908 | 0.80 (0.44, 0.20, 0.09, 0.05, 0.03) | 318,217 | 30,883 | 3,342 | 20 |
| 25f8a496, 16,000 new | 8,026 | 0.73 (0.41, 0.17, 0.09, 0.04, 0.03) | 310,567 | 36,045 | 3,383 | 12 |
| a183d6f6, 3,500 unchanged | 3,102 | 1.73 (0.60, none, 1.01, none, 0.12) | 18,605 | 0 | 2,092 | 23 |
| The same | 3,234 | 1.72 (0.57, none, 1.03, none, 0.12) | 9,969 | 0 | 2,164 | 7 |
| 25f8a496, 18,000 unchanged | 14,870 | 0.64 (0.36, 0.13, 0.11, 0.01, 0.03) | 125,785 | 0 | 2,306 | 12 |
| 25f8a496, 20,000 unchanged | 16,470 | 0.59 (0.33, 0.12, 0.10, 0.01, 0.02) | 162,205 | 0 | 2,321 | 20 |

Steal time is summed over all cores and over a sequence of two or three loads, which took 150 to 260 s. In every run of 25f8a496, the nodes used
over 11 of their 12 cores, and front ends took more than half of that. They also pay for each refusal and retry, so a lower offered rate may give more receipts.
Nodes of 4 cores gave hardly more new uploads than those of 2 cores above, which had a third of the sites and were barely overloaded.

Under the lighter driver `benchmarks/ingest.py --cores-per-node 4 --processes 12 --seconds 6`, with 4,000 sites, version 0.3.1 had given these
medians and ranges of three runs. Version 0.4.0 was not measured with it here.

| Offered a second | Receipts a second | Receipt p99 |
|---|---|---|
| 12,000 new | 6,432 (6,276 to 7,002) | 1.11 s (0.90 to 1.17) |
| 50,000 new | 5,587 (5,209 to 6,117) | 1.94 s (1.94 to 2.53) |
| 19,000 unchanged | 3,890 (3,785 to 4,050) | 2.03 s (1.64 to 2.58) |

## What failed

| Trial | Result |
|---|---|
| Merging reads only across 32 KB instead of 128 KB | A slow disk got more reads, and `test_workers_load_from_slow_aggregators_after_every_node_restarts` failed. Only confirmations use 32 KB now |
| Sleeping 25 ms after an upload, so that a front end wakes for several | 0.52 to 0.43 ms, while the unchanged processes fell by 7%. It would slow handshakes, so it was dropped |
| Pausing the prefetch while CPU time is short | The compute process fell from 0.06 to 0.04 ms, but the run collapsed to 6,498 receipts a second, against 7,594. That was before the fix above, and it was not repeated |
| Cheaper validation | 13% of a warm request. A real one takes 0.23 ms at saturation and 0.5 to 0.75 at a low rate, so system calls and cold caches matter more than Python's steps |

## Costs

The process takes about 30 MiB. With 4,000 sites, a node's peak PSS was 474 to 491 MiB before the compute process was added,
against 429 to 447 for 0.3.1. Receipts of a fleet of 200,000 sites or more take up to 150 ms longer.
