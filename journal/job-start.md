# The start of a job, and what can precede the close

## The problem

At 400,000 sites on three nodes of 4 cores, a node published its first blend 4 to 6 s after the close, and its compute process used
34 CPU seconds, of which 9 were system time. The nodes were 95% busy, so a step that merely overlaps another gains nothing: work had
to move before the close, or go away.

Unless stated, figures are from a shared AMD EPYC (Zen 5) virtual machine at a load of 30 to 100, on which equal code varied by a factor of two.

## Blends cannot be computed while uploads arrive

The plan was that a late upload discards only the blends that depend on it. In the load driver's fleet of 400,000 sites, all of them do:

| Late uploads | The reference set stays the same in | Trials |
|---|---|---|
| 1 | 85% | 200 |
| 4 | 60% | 60 |
| 16 | 0% | 60 |
| 64 | 0% | 20 |

When one reference was added, **each of 1,000 sampled blends changed**, in six of six trials. The centres, feature weights, cells and
room type classifier come from evenly spaced samples, which one insertion shifts.

| Option | Why it was not built |
|---|---|
| Predict that absent sites will repeat their uploads | With uploads spread over the round, about three references a second really change. Sites that go offline would be wrong predictions too |
| Stable samples in algorithm version 5, and a repair of single blends | The samples have at least 600 of 51,000 references, so 20 changed references discard everything in a fifth to two fifths of the rounds, and the p99 stays. A reference is a candidate in 9% of the cells, so a repair would have to track single holders. These are estimates |
| Statistics from the previous round, or references by arrival time | A blend would no longer be a function of its round's acknowledged uploads (P2) |

So the [early job](compute-process.md#computing-before-the-close) helps only a fleet that is nearly silent before the close.

## What a late upload leaves

At first, one late upload discarded the early job. Keeping it was rejected, because it survives only a few: if each site reconnects once a day, about 40 did so during a job. With a job of
4 s that is 18, which is still too many. But a smaller number is now cheap. **If the round's record and the references' digests are unchanged, the next job copies the early blends** of all sites with
unchanged uploads, and replaces their input digest. The copies are ordinary tiles, so order, retries and publication are as before, and nothing depends on how the two jobs' inputs arose.

| A third of 400,000 sites on four threads, one run | Wall time | CPU time |
|---|---|---|
| Preparing and planning, which both need | 0.56 s | 1.5 s |
| Computing the tiles | 3.25 s | 12.2 s |
| Comparing the inputs, and copying | 0.47 s | 1.0 s |

In 40 new trials each, the reference set survived 1, 4, 16 and 64 late uploads in 93%, 53%, 8% and 0%. Up to 100,000 labelled sites, each of them is a reference, so only a late unlabelled site can leave it unchanged.
**With uploads until the last moment, nothing can be kept:** 1,900 a second are 7,600 during a job. No early job starts then.

On three real nodes with 25 sites, a site without labels uploaded 0.1 to 0.35 s before each of four closes. A temporary log line showed that the other 24 blends were copied each time, and all equalled their recomputation.

Later, 150 sites ran for 130 s, with several late uploads before each close and 13 kills and pauses. 55 jobs copied 2,978 blends, and all served blends equalled a computation without the cluster.
`tests/unit/rounds/test_late_uploads.py` mixes late uploads with failovers at random steps of the early job.

A discarded job used to finish its preparation on every thread, which after a late upload just before the close competed with the real one. It now stops at its next range of sites.
Its board lives until the next job has copied or refused it, so three boards can exist for that time. Sharing one file between both jobs would save that and the copy, but a discarded job's running tiles still write to it.

## What does move before the close

| Change | Step, for a third of 400,000 sites | Before | After |
|---|---|---|---|
| Describe an upload when it is read, and build a table for each tile, not for all sites | Planning, CPU seconds | 1.5 to 1.7 | 0.3 to 0.4 |
| The same | Memory of a plan | 111 MB | Under 20 MB |
| Allocate the board's pages before the close | System time of a third of the tiles, 3 runs | 0.32 to 0.40 s | 0.16 to 0.26 s |

A description has the addresses, classes and sample counts as bytes, and one shared object for the tags that the kernel reads. It
costs 3 microseconds, once for each changed upload. An index takes unchanged uploads from the previous one by array operations, which
replaced the cache by site. Parsing stored payloads in a kernel would also have saved their decoding, but needed a second path for callers with `Upload` objects.

**Page faults were the surprise.** This virtual machine returns free pages to its host after 2 s. A new page then costs about 4 ms for each MB, which was
45% of the first preparation, and 12% of the tiles' time for the board. A later preparation reuses the pages that the previous round has just freed. The
old board is freed only after the new one is full, so the new one is written with zeros before the close. That leaves the peak memory as it was.
In the table's runs the host still had the pages, so the gain with new pages, which cost up to 3.5 s for a board, was not measured.

**A flood of uploads** made a node read and decode uploads that were replaced a moment later. A site's second upload in a round is now
prefetched only near the close. A test counts the reads; the saved CPU time was not measured.

## Memory

| Part of the compute process at 400,000 sites, estimated from sizes | GB |
|---|---|
| References, own and standby shards | 1.3 |
| Two boards around a close | 1.8 |
| The prepared round, and scratch space | 0.6 |
| The state, indexes, summaries and the program | 0.5 |

A failed node adds up to 1.4 GB. **These were not reduced.** Without standby shards, a failover would wait for 67,000 random reads. A board could
shrink before the close to the sites that have not uploaded yet, but a client that repeats its request would then cost a computation, just before the peak.

In a small fleet the program dominates. Cached kernels kept their LLVM bitcode, and without it the anonymous memory after the golden round is 71 MB
instead of 94. Tiles are smaller if a thread would get fewer than four, which also halves the scratch space at 4,000 sites.

## Workers and etcd

Workers read the commit records, but still append to etcd, and poll it twice a second while idle. The plan was to send their appends through an aggregator.
The table has the sums of three members' own counters over 15 s, with uploads to random nodes.

| Uploads a second | Workers | Calls a second | KB sent a second | Cores |
|---|---|---|---|---|
| 0 | 0 | 42, 42 | 2.2, 2.1 | 0.09, 0.10 |
| 0 | 3 | 51, 51 | 2.5, 2.6 | 0.11, 0.13 |
| 100 | 0 | 135 | 31 | 0.45 |
| 100 | 3 | 136, 138 | 84, 85 | 0.50, 0.51 |

A second run without workers reached only 85 uploads a second, and is left out. The bytes grow with the writers, because each append reads the others' entries.
The calls do not, because the spacing of batches grows with the nodes. At 400,000 sites etcd has 3% of the nodes' CPU time. A relay would move those
reads to the aggregators' state processes, which are nearer to their limit, and add a hop to each receipt. **It was not built.** More than three workers were not measured.

## Faults during the first load

The preload and the single pass start only in large fleets. `tests/faults/test_large_rounds.py` lowers their limits to 40 sites, stalls the replay, and then kills or pauses
a node during either step, while another has damaged or missing uploads. All 16 cases passed once. With a defect that used preloaded uploads without comparing their digests,
both quick cases failed.
