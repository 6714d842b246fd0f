# A compute process, and polls in the front ends

## The problem

With 400,000 sites on three nodes of 4 cores, version 0.3.1 needed 33 s from the close to the blend (p99,
[one run](load-driver.md)). One Python process ran the kernel's glue, held every poll, sent every blend to a
front end, and answered heartbeats. [Tuning it](close-gil-time.md) had removed only a quarter of its GIL time. In an earlier
prototype, a front end that answered from a shared file needed 48 microseconds a site instead of 222.

## The roofline

A node has 133,000 sites and 51,000 references. Alone on 4 cores, before [the kernel's own changes](kernel-speed.md):

| Step | Wall time | CPU time |
|---|---|---|
| Select the references | 0.05 s | 0.05 s |
| Prepare them | 0.87 s | 2.2 s |
| Plan 297 tiles | 0.72 s | 1.5 s |
| Compute the tiles | 10.0 s | 38.1 s |

The guess that the tiles were bound by the GIL was wrong: four threads gave 3.8 times one. So one compute process with
threads suffices, and forked workers were not built. The kernel has since fallen from 285 to about 130 microseconds a site. With
48 for the answer, that is 27 s of CPU time, so **a node cannot finish sooner than about 7 s after a close**, unless it starts before.

## Decisions

Only the chosen options were built. The others were compared by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| How does the process learn the state? | A snapshot, and then each applied entry. Reports and the dashboard moved with few changes | Calls for receipts, the registry and the history: each view would need its own messages |
| Who checks a poll's token? | The state process, for a batch of polls at their arrival. A check took about 15 microseconds on a busy machine | A table of tokens in shared memory: it needs a protocol against torn reads, and each front end would have its own rate limit |
| How does a revocation reach a held poll? | A counter of operators' commands. A poll that was checked at another value is checked again before its answer | A list of revoked sites from the state machine; checking every poll at each close |
| How do front ends learn of blends? | Through the state process, at most every 50 ms. One channel orders them after revocations | A direct channel, on which a blend could overtake a revocation |
| How is a blend read? | `preadv`; only the table of sites is mapped | Mapping the blends: each front end reads a few scattered ones, so each read would fault |
| What is stored? | The blend without its fleet deviations, which are stored once. That is about 7.7 KB instead of 11.8 | The whole response, which also differs for JSON |
| How is the file shared? | One `memfd` for each round, opened through `/proc`. The kernel frees it with its last reader | One inherited file with freed holes: a late reader could read zeros |

A front end that cannot open a board asks for each blend by itself. The same path serves earlier rounds.
A fetched or computed blend stays on the board, so the separate store for abandoned fetches is gone.

## Computing before the close

Blends depend on the whole reference set, so no part of them is exact before the last upload. But the SDK uploads in the first half of a
round. So a node starts once the inputs have been unchanged for as long as the round still lasts, and keeps the result if they
stay unchanged. A fleet whose uploads never pause starts no such job.

**One late upload discarded everything.** A real fleet of 400,000 will rarely be silent for the last 15 s, so plan with the figures
without it. The load driver's uploads end at 95% of a round by default, which favours it unless one of its SDK sites is late; `--upload-window 0.998` does not. An early job also
holds a second prepared round and a second board. One late reference changes every blend, but [other late uploads now keep them](job-start.md#what-a-late-upload-leaves).

## Measurements

`python -m benchmarks.fleet_load`, **one run each**, on a shared 32-core machine with a load of 20 to 30. Each cell lists the rounds.
All answers were right. "Before" is the parent of the commit that added the process, with the same kernel.

| `--cores-per-node 3 --sites 40000 --interval 32 --rounds 2` | Close to blend p99 | State process, and all processes: CPU for each site and round |
|---|---|---|
| Before, `--upload-window 0.98` | 3.9 s, 2.5 s | 1.26 ms, 3.63 ms |
| With the compute process | 2.1 s, 2.4 s | 0.95 ms, 3.70 ms |
| The same, `--upload-window 0.8` | 1.5 s, 2.1 s | 0.88 ms, 3.54 ms |

In the last row, the jobs that were kept started only 1 s and 0.1 s early, although the driver's uploads were due 6 s before the
close: the 20 simulated SDK sites beside it upload until 0.5 s before the close. So the process saves latency and no CPU time, and the
early start's full gain was not shown at this size.

| `--cores-per-node 4 --sites 4000 --interval 8 --rounds 4 --upload-window 0.98` | Close to blend p99 | A node's peak memory |
|---|---|---|
| Version 0.3.1 | 0.97, 0.73, 0.77, 0.41 s | 438 to 455 MiB |
| With the compute and storage processes, and the faster kernel | 0.39, 0.34, 0.55, 0.27 s | 504 to 520 MiB, without about 11 MiB for each board |

The state process no longer imports Numba, which saves 80 MB of its resident set. After those runs, the compute process began to free
25 MB that loading the kernel leaves behind.

The two versions then ran alternately on a 32-core AMD EPYC virtual machine that ran nothing else, with `--cores-per-node 4 --sites 4000
--interval 10 --rounds 3 --upload-window 0.98`. No site missed a round, no check failed, and the driver's lag stayed below 10 ms. Steal time is
summed over all cores, and includes any [upload loads](storage-process.md#against-version-031) that followed.

| Commit | Close to blend p99 of each round, s | Slowest receipt of each round, s | CPU for each site and round | Nodes' peak PSS, MiB | Steal time |
|---|---|---|---|---|---|
| a183d6f6 | 0.899, 0.775, 0.347 | 0.43, 0.50, 0.44 | 14.63 ms | 485, 485, 470 | 23 s |
| 25f8a496 | 0.355, 0.316, 0.305 | 0.26, 1.86, 1.38 | 14.22 ms | 575, 546, 557 | 20 s |
| a183d6f6 | 0.773, 0.970, 0.332 | 0.27, 0.47, 0.47 | 14.41 ms | 480, 487, 482 | 7 s |
| 25f8a496 | 0.338, 0.302, 0.286 | 0.26, 1.66, 1.83 | 14.06 ms | 576, 560, 546 | 12 s |
| a183d6f6 | 0.993, 0.880, 0.328 | 0.26, 0.66, 0.39 | 14.61 ms | 481, 506, 479 | 1 s |
| 25f8a496 | 0.373, 0.316, 0.253 | 0.35, 1.61, 1.12 | 14.19 ms | 573, 545, 547 | 4 s |

**The target of 0.3 s in no more memory was missed**: two of nine rounds met the time, and the largest node takes 18% more memory. The gain is small in a
run's last round, which no uploads follow. In each later round, the slowest receipt took over 1 s, which version 0.3.1 never did. The cause is not known.

After every node of 40,000 sites restarted, a node had its blends 6.4 s after it listened. The last site had one after 24 s, because of handshakes and backoff.

**At 400,000 sites the target of 10 s was missed.** One run of d3da8e01 on an idle machine with a noisy host, with `--cores-per-node 4 --interval 240 --rounds 1 --upload-window 0.995`
and 24 front ends on each node, gave a p50 of 12.0 s and a p99 of 19.5 s, against 19.6 s and 33.4 s for version 0.3.1 in rounds of 600 s. A node
loaded for 0.45 s, prepared for 1.9 s and planned for 1.9 s, which is over twice their times alone. Over the whole round, its compute process used 52 s
of CPU time. The 19.5 s hold 78 core-seconds, so other processes took at least a third. The roofline above leaves out their other work: every site
sent a watch, and the next round's uploads began at once. That run was not profiled. A site took 6.78 ms of CPU time (front ends 4.87, state 1.00, compute 0.39,
storage 0.35, etcd 0.17), with 2.4 handshakes and 6.2 GET requests, and a node peaked at 8.9 GiB without its boards.

Two periodic scans in the front ends were then timed by themselves, for one node's share:

| Scan | Before | Change |
|---|---|---|
| 133,000 held watches | 21 ms, four times a second | Skipped until a node's state changes or a deadline passes |
| The timeouts of 270,000 connections | 130 ms, every 2 s | Finding candidates every 8 s took 210 ms. It would save 4% of a core, and was dropped |

## What went wrong

- **A cancelled job kept its board.** A task keeps its `CancelledError`, whose frames refer to the job, and the process collects cycles rarely.
  A test now runs without the collector.
- **The benchmark missed the boards.** Their pages are in no process's proportional set size. It now adds the files' sizes.
- **Only one retired job could go on.** With slow disks it held that slot for 45 s, and each later round was cancelled at the next close. Four may now go on.
- **A reloaded state kept the old jobs.** After a majority had contradicted an applied close, the node still served its own blend of
  that round. Jobs and indexes are keyed by round, so the process is now replaced, and the cache of manifests ends with its state.
- **Refusals were counted late.** A front end reports its own four times a second, so the state process counts those that it decides.

## What remains

The front ends use almost half of the CPU time, mostly in handshakes, TLS records and wakeups. A site repeats its poll every 40 s. Requests for the open
round still cost one call to the state process each.
