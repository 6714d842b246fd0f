# Kernel speed

## Problem

`peer` runs between a round's close and its blends. The target is twice the speed of a well-written
float32 NumPy FedAPA on one core, at 4,000 sites and dimension 256, preparation included. The design
study's exact kernel took 5.4 s, against 0.95 s (9 classes) and 4.2 s (21) for NumPy (design-study
figures).

All figures below come from an AMD EPYC (Zen 5) machine with 32 virtual CPUs that other jobs kept
busy, with a load average of 5 to 120. The same code varied by up to 2x in CPU time. So variants ran
alternately in one process, and only figures within one row or table are comparable.

## Roofline

One core, 4,000 sites, at the best measured product rates
([exact-arithmetic.md](exact-arithmetic.md)) and an assumed 64 bytes a cycle from L2 at 2.6 GHz.

| Step | Work, 9 classes | Work, 21 classes | Limit, 9 / 21 classes |
|---|---|---|---|
| Products, int8 | 20 G multiply-adds | 86 G | 0.07 / 0.30 s |
| The same with AVX2, int16 | | | 0.30 / 1.28 s |
| Pooling the products in float64 | 80 M terms | 336 M | 0.01 / 0.05 s |
| Averaging 32 rows and 32 summaries a class | 5 GB | 6 GB | 0.03 / 0.04 s |
| Alignment and calibration | 0.7 G multiply-adds | 1.1 G | 0.02 / 0.03 s |
| Reading uploads, writing blends, at 10 GB/s | 0.2 GB | 0.35 GB | 0.02 / 0.04 s |
| Total, AVX-512 | | | 0.15 / 0.46 s |
| NumPy FedAPA's two float32 products | 40 G multiply-adds | 172 G | 0.75 / 3.2 s |

At 100,000 full sites the products are 54,000 G multiply-adds and the rest is small. On 120 cores
that is 1.6 s with VNNI and 6.7 s with AVX2.

## First version (commit b186155)

It already had int16 products that skip absent classes, selection without a full sort, and uploads
read in place. It took 0.96 s for 9 classes (NumPy 1.04 s) and 1.80 s for 21 (NumPy 4.11 s). A
profile put the product at about 100 G multiply-adds/s, near its limit, so tuning that loop could
not help.

## Each change by itself

Milliseconds of CPU in the step that changed, before and after. The rule then blended 64 holders.

| Change | Step | 9 classes, clustered | 9, unclustered | 21, clustered | Kept |
|---|---|---|---|---|---|
| Select by vector comparisons instead of copying keys | blend | 295 to 311 | 393 to 363 | 316 to 323 | Yes, for unclustered fleets |
| One record for each holder; multiply instead of divide | blend | 311 to 290 | 363 to 339 | 323 to 309 | Yes |
| Sum the evidence outside the product loop | distances | 372 to 399 | 385 to 394 | 1,184 to 1,111 | Yes, for full uploads |
| Sum eight rows at a time in float32 | blend | 276 to 250 | 321 to 295 | 291 to 263 | Yes |
| Group peers by recursive splits on their classes | distances | 399 to 362 | 418 to 397 | no effect | Yes |
| int8 products | distances | 362 to 259 | 397 to 280 | 1,252 to 808 | Yes |

With the later rule (32 holders, alignment, calibration), on clustered fleets:

| Change | Step | 9 classes | 21 classes | Kept |
|---|---|---|---|---|
| Order sites by their nearest surveyed site | blend | 402 to 321 | 433 to 369 | Yes |
| Tiles of 96 or 384 sites instead of 192 | all | 614 to 648 or 627 | 1,011 to 1,149 or 1,122 | No |
| Chunks of 128 or 512 peers instead of 256 | distances | 233 to 247 or 250 | 579 to 610 or 627 | No |

Tile and chunk sizes made no difference beyond the noise.

Peers are multiplied in groups of 16, and a group pays for every class that any of its sites holds.
Products computed for each useful one, with 9 classes:

| Order of peers | Clustered | Unclustered |
|---|---|---|
| By site id | 2.09 | 1.70 |
| Sorted by class mask, rarest class first | 1.47 | 1.33 |
| Greedy, from the next 256 in mask order | 1.34 | 1.29 |
| Greedy, from all peers | 1.42 | 1.28 |
| Recursive split on the most balanced class | 1.47 | 1.32 |
| Recursive split on the rarest class (chosen) | 1.30 | 1.27 |

Wrong guesses: I expected vector selection to halve that step and float32 sums to halve the
averaging. Each gave 10% of the blend step or less. I also expected the separate evidence sum to
help typical uploads most; it cost them 2% to 7%.

## Result (commit 4128d80)

`benchmarks/kernel.py --clock cpu`, seconds, median (range) of three alternating runs:

| CPU features | Classes | Fleet | `peer` | NumPy FedAPA | Ratio |
|---|---|---|---|---|---|
| AVX-512 | 9 | clustered | 0.97 (0.88 to 1.03) | 1.12 (1.07 to 1.15) | 1.15 |
| AVX-512 | 9 | unclustered | 1.04 (0.93 to 1.06) | 1.24 (1.20 to 1.40) | 1.19 |
| AVX-512 | 21 | clustered | 1.42 (1.34 to 1.57) | 4.13 (4.08 to 4.19) | 2.90 |
| AVX-512 | 21 | unclustered | 1.39 (1.36 to 1.45) | 4.23 (4.14 to 4.32) | 3.03 |
| AVX2 | 9 | clustered | 1.63 (1.48 to 1.68) | 1.61 (1.43 to 1.66) | 0.98 |
| AVX2 | 9 | unclustered | 1.71 (1.59 to 1.90) | 1.74 (1.73 to 1.79) | 1.02 |
| AVX2 | 21 | clustered | 3.17 (3.09 to 3.36) | 6.74 (6.00 to 6.75) | 2.12 |
| AVX2 | 21 | unclustered | 3.20 (3.11 to 3.53) | 6.52 (5.70 to 6.75) | 2.04 |

**The target is met for 21 classes and missed for 9.** FedAPA's work shrinks with the square of the
classes that a site holds, and it pads the others with one mean. `peer` still fills, aligns and
calibrates about 21 classes for every site, which is over half of its time with 9 classes. That step
is about five times its roofline on the busy machine.

One node's part of a round, in wall time, clustered:

| Case | Preparation | With its share of blends | One more site |
|---|---|---|---|
| 4,000 typical sites, 4 threads, 1/3 | 0.15 s | 0.33 s (0.25 to 0.56) | 2 ms |
| 4,000 full sites, 4 threads, 1/3 | 0.19 s | 0.41 s (0.33 to 0.48) | 6 ms |
| 100,000 full sites, 8 threads, 1/15 | 0.99 s | 5.3 s (4.5 to 7.8) | 54 ms |

Peak memory was 0.34 GiB and 4.5 GiB, including one round of uploads.

`fedapa` was not tuned yet. Its weighted sum over all holders ran in float64 in a fixed order, and
took 3.5 to 4 times as long as NumPy's.

## Second attempt at 9 classes (commit 49af295)

It gained 7% and left the target missed. Every variant gave the same digest on 4,000 sites.

**Method.** Whole runs in turn varied by 15%, which hid every change. So each variant ran in its own
process, all pinned to one CPU, and they took turns after every tile. One source of noise was left:
glibc returns a round's blends to the system or keeps them, depending on the heap's layout, so a
process had about 0, 11,000 or 23,000 page faults a round. That made two variants look 6% and 13%
faster than they were. The table below was measured with `MALLOC_TRIM_THRESHOLD_` and
`MALLOC_MMAP_THRESHOLD_` set high, which removes the faults.

**Profile before** (`perf`, 9 classes, clustered). No step is large enough to give 2x by itself:

| Step | Share |
|---|---|
| Products and pooling | 21% |
| Averaging rows and summaries | 14% |
| Alignment and calibration | 17% |
| Operating system, mostly page faults | 13% |
| Selection and weights | 10% |
| Python and NumPy | 9% |
| Evidence and keys | 6% |
| Clearing and copying | 5% |
| Quantizing, packing and summarizing | 5% |

**Each change by itself.** Median milliseconds of CPU in the step, 9 classes, clustered, five or
seven runs. Equal code differed by up to about 5 ms.

| Change | Step | Before, after | Kept |
|---|---|---|---|
| Average with the sums in registers | blend | 311, 296 | Yes |
| Sum the evidence in registers, from dense weights | distances | 217, 218 | Yes; AVX2 gave 727, 696 |
| Pad the row stride off a power of two; drop the clearing passes | blend | 290, 279 | Yes |
| Order the surveyed sites so that cohorts are consecutive | blend | 279, 273 | Yes |
| Average a site's summaries in blocks of 64 columns | blend | 274, 265 | Yes |
| Prefetch the next site's rows while quantizing | preparation | 65, 57 | Yes; not seen in the total below |
| Prefetch the site's own and the next site's rows while aligning | blend | 274, 273 | No |
| Pool products row by row, not panel by panel | distances | 235, 223 | Yes |
| One product for a block of 2 or 3 panels | distances | 235, 227 | Yes |
| All kept changes | preparation | 64, 64 | |
| | distances | 247, 242 | |
| | blend | 357, 314 | |
| | all | 725, 673 | |

The changes to preparation and distances are near the noise and did not add up. With page faults,
tiles of 96 or 384 sites took 781 and 806 ms, against 734 for 192.

Wrong guesses: I expected registers to halve the averaging, and an L1-sized block to halve it again
for summaries. Together they saved about a quarter of it. The rows come from L2 or memory, and the
fixed order of additions allows no fused multiply-add.

**Page faults.** The faults of a round are the 86 MB of `Blend.prototypes`, not scratch space: 21,000
pages at about 4 microseconds, or 85 ms. A process that reuses its heap has under 50 faults a
round, so a buffer pool would save nothing. NumPy's rival writes one array, for which NumPy requests
huge pages. A tile above NumPy's 4 MiB threshold for that did not reduce the faults, and
`glibc.malloc.hugetlb=1` did not improve the ratio (1.09). Raising the trim threshold removes them,
but a node would then keep its peak memory for good. Scratch space is about 13 MB a thread, computed
from the array shapes.

**Compilation** took 26 s of CPU: 8.3 s in LLVM's passes, 5.4 s in code generation, 1.7 s in garbage
collection and the rest in Numba's Python. Numba optimizes and emits each subroutine again in every
caller. Avoiding that needs its private library classes, so it is unchanged. A process that compiles
peaks at 260 MiB, and one that loads the cache at 160 MiB.

**Result.** `benchmarks/kernel.py --clock cpu`, as above:

| CPU features | Classes | Fleet | `peer` | NumPy FedAPA | Ratio |
|---|---|---|---|---|---|
| AVX-512 | 9 | clustered | 0.88 (0.72 to 0.90) | 1.15 (0.94 to 1.18) | 1.31 |
| AVX-512 | 9 | unclustered | 0.91 (0.75 to 0.94) | 1.18 (1.05 to 1.19) | 1.30 |
| AVX-512 | 21 | clustered | 1.22 (1.01 to 1.34) | 3.88 (3.80 to 3.97) | 3.18 |
| AVX-512 | 21 | unclustered | 1.06 (1.05 to 1.15) | 3.38 (3.29 to 4.03) | 3.20 |
| AVX2 | 9 | clustered | 1.51 (1.34 to 1.62) | 1.52 (1.33 to 1.92) | 1.01 |
| AVX2 | 9 | unclustered | 1.44 (1.39 to 1.63) | 1.69 (1.69 to 1.84) | 1.18 |
| AVX2 | 21 | clustered | 2.54 (2.48 to 2.91) | 5.50 (4.95 to 6.12) | 2.17 |
| AVX2 | 21 | unclustered | 2.25 (2.21 to 3.03) | 5.30 (4.69 to 6.24) | 2.35 |

Three more runs of the first row gave 1.19, 1.14 and 1.09, alternating with 1.16, 1.15 and 0.89 for
the code before. So the ratio for 9 classes is 1.1 to 1.3.

## Third attempt (commits 431231d and 4bf8c18)

`peer` gained 7% to 9% with AVX2 and 20% or more with AVX-512, and still misses the target for 9
classes. `fedapa` takes about half the time.

**Each change by itself**, 9 classes, clustered, on the busy machine. Median milliseconds of CPU in
the step. Rows marked * compare two processes that shared one CPU. The others compare separate runs,
which differ by up to 30% for equal code, so they are weak evidence.

| Change | Step | Before, after | Kept |
|---|---|---|---|
| `fedapa`: float32 sums in registers, 6 sites by 64 holders, with the blocks added in float64 | all | 3,492, 1,771 | Yes |
| `fedapa`: copy each block's rows to aligned memory * | all | 1,588, 1,405 | Yes |
| `fedapa`: fused multiply-add | all | 1,411, 1,311 and 1,642, 1,283 | No: see [exact-arithmetic.md](exact-arithmetic.md) |
| Average, align and calibrate in float32 (fastest runs) | blend | 398, 339 | Yes |
| Add each holder's summary to its row once for a tile, not once for each site | sums | about 110, 57 | Yes |
| Load a class's holders in one pass, inline hot calls, prefetch the next site's keys * | blend | 265, 248 | Yes |
| Sum the evidence of four groups at a time, list each site's classes once * | distances | 224, 232 | Yes, but no gain was shown |
| Build the site table and reduce the survey in kernels * | preparation | 51, 43 | Yes |
| Inline every subroutine * | all | 675, 656 | No: compiles 5 s longer |
| Forbid unrolling of the register loops * | all | 641, 643 | No |
| Start the integer sums from zero, to remove register copies * | distances | 278, 288 | No |
| Tiles of 96 or 384 sites instead of 192 * | all | 658, 704 or 660 | No |

Wrong guesses: the product loop has 18 register copies for every 24 or 48 multiplications, and I
expected that to matter. It already runs at about 270 G multiply-adds/s, against a best of 287 in
the cache. I also expected the page faults to explain the gap, but a node's malloc settings did not
clearly improve the ratio (1.41 and 2.11, against 1.65 and 1.77): NumPy gains from them too.

**What is left**, of about 0.43 s on a quiet AVX-512 core: distances 0.17 s, of which half is the
product at its limit; selection, weights, sums, alignment and calibration 0.18 s, with no loop above
0.02 s and many of them waiting for memory; preparation 0.04 s; `Blend` objects 0.035 s. With AVX2 the
product alone takes about half of the time, so 2x would leave almost nothing for the rest.

**Result**, one core, 4,000 sites. Seconds, median (range) of three runs that alternated with commit
cff858f. The AVX2 machine was an idle AMD EPYC (Zen 3), and the AVX-512 one the busy Zen 5.

| CPU | Case | Before | After | NumPy FedAPA | Ratio before, after |
|---|---|---|---|---|---|
| AVX2 | 9 classes, clustered | 0.82 | 0.75 (0.70 to 0.76) | 0.94 | 1.13, 1.29 |
| AVX2 | 9, unclustered | 0.90 | 0.84 (0.78 to 0.86) | 1.21 | 1.30, 1.44 |
| AVX2 | 21, clustered | 2.12 | 1.98 (1.84 to 2.09) | 4.81 | 2.26, 2.50 |
| AVX2 | `fedapa`, 9 | 2.67 | 1.51 (1.40 to 1.53) | 0.98 | 0.36, 0.64 |
| AVX-512 | 9, clustered | 0.69 | 0.44 (0.40 to 0.62) | 0.81 | 1.27, 1.62 |
| AVX-512 | 9, unclustered | 0.57 | 0.45 (0.42 to 0.57) | 0.79 | 1.47, 1.76 |

One node's fifteenth of 100,000 full sites with `fedapa` takes 31 s (29 to 33) on 8 AVX2 cores. One
run of the same work for each core on the busy machine gave 58 s before and 26 s after.

**Preparation** of full uploads, in wall time on the idle machine:

| Sites | Threads | Before | After |
|---|---|---|---|
| 4,000 | 4 | 68 ms (57 to 72) | 50 ms (43 to 54) |
| 40,000 | 8 | 0.49 s (0.38 to 0.84) | 0.33 s (0.31 to 0.34) |
| 100,000 | 8 | 0.95 s (0.88 to 2.01) | 0.79 s (0.77 to 0.83) |

A node had measured 140 ms at 4,000 sites. A Python thread that holds the GIL, as a busy event loop
does, reproduces that: every NumPy call that releases the GIL then waits 0.5 ms to get it back. With
such a thread, preparation fell from 134 ms to 108 ms. Of the rest, about 14 ms is the start of
threads, and much of the remainder is reading the `Upload` objects in Python.

## Fourth attempt: narrow levels (algorithm version 3)

With AVX2 the products took half of the time. The earlier plan, 7-bit levels with `vpmaddubsw`, still
needs a second multiplication to widen each sum, and the CPU has two multipliers. But sums that stay
in int16 need none. Wrapping sums are exact if the final value fits, and the Cauchy-Schwarz inequality
guarantees that once each half of a row has a norm of at most 181. At dimension 256 that multiplies
the squared rounding error by about 7. The test of the 8-bit levels applies unchanged, and a space
that fails it falls back to 8 bits or more. VNNI multiplies the same levels as before, and gains nothing.

**Each change by itself,** 9 classes, clustered, as the fastest of six runs on a busy Zen 5:

| Change | Step | Milliseconds before, after |
|---|---|---|
| Narrow levels, compiled for AVX2 | distances | 690, 361 |
| Order reference sites by the survey's own keys, and copy their stored levels | planning tiles | 19, 6 |

The fleet deviations and the room types are now prepared beside the rest, contributors to a cold start
are counted in a kernel, and class tuples are shared. I did not time these by themselves.

**Result** on an idle Zen 3 (AVX2), one core, 4,000 sites. Seconds, as the median (range) of three
runs of three repeats, alternating with 0.2.0:

| Case | Before | After | Ratio to NumPy before, after |
|---|---|---|---|
| 9 classes, clustered | 0.90 (0.85 to 1.04) | 0.66 (0.59 to 0.74) | 1.20, 1.71 (1.53 to 1.76) |
| 9, unclustered | 0.99 (0.87 to 1.07) | 0.66 (0.62 to 0.68) | 1.22, 1.90 (1.87 to 2.11) |
| A third of the blends on 4 threads | 0.178 (0.151 to 0.184) | 0.126 (0.118 to 0.132) | |

**Twice NumPy's speed is still missed for 9 classes.** The profile with AVX2 is now 36% products and
pooling, 13% page faults, 7% averaging and 7% Python, and nothing else is above 6%.

**Start time.** Loading a cached kernel called Numba's `refresh`, which imports its whole compiler and
SciPy. Without it, loading takes 0.34 s of CPU instead of 0.65. A node checks only the newest
algorithm version at its start (0.4 s), and another before its first round of that version.

## Fifth attempt: algorithm version 5, at 4,000 and 400,000 sites

The screening of version 4 had made the kernel no faster than NumPy. In a round of 400,000 sites, a node needed 43 CPU
seconds for its third of the blends, so the kernel alone exceeded the target of 10 s on four cores.

**Method.** A shared Xeon (Sapphire Rapids or later) at a load of 20 to 50, where equal code varied by 40%. So the tables
give each step's own time from `perf`. Every change kept the golden digests, and the blends and explanations of 391 fleets in
two versions each. That comparison caught one bug: a selection changed keys that a cold start had cached.

**Roofline** for one site of the load driver's fleet, at 2.8 GHz. It is compared with about 4,500 candidates, and half as many
peers again are compared for the local scales.

| Step | Work | Microseconds |
|---|---|---|
| Products and pooling | 21,000 pairs of rows, at 2 and 0.5 cycles | 19 |
| Keys | 7,000 divisions at 2 cycles | 5 |
| Sums | 650 rows at 18 cycles | 4 |
| Alignment | 21 by 21 by 256, without fused operations | 3 |
| Memory | About 100 KB at 10 GB/s | 10 |
| Total | | 41 |

For 4,000 typical sites the same sum is 0.15 s, of which the products and keys are 0.10 s.

**Each change by itself.** Microseconds for each site at 400,000, and milliseconds for the round at 4,000.

| Change | Step | 400,000 | 4,000 |
|---|---|---|---|
| Prove a class clean from the 8-bit levels, and screen exactly only without a proof | screening | 102 to 14 | 187 to 46 |
| Sum and screen a cell's 768 sites at once, not 192 | loading holders | 16 to 6 | |
| | screening | 14 to 11 | |
| Keep each holder's distance from an earlier site's median | screening | 11 to 6 | 38 to 20 |
| Apply the room type rules in the selection's pass, and find the nearest keys as they are written | passes over keys | 25 to 14 | |
| Return early when no peer of another type is left | type rules | 13 to 6 | |
| Skip the groups without an unfilled class, and rank a batch in vectors | selection | 24 to 14 | |
| Drop the far keys first, if they are most | selection | | 25 to 17 |
| Compare no curves where the size of the cohort decides | local scales | 9 to 0 | |
| Build keys in vectors, with the evidence in the same loop | keys | within the noise | 37 to 31 |
| Prefetch the next site's outputs | sums | 19 to 15 | 52 to 47 |
| Compute fleet deviations only if a site asks for them | preparation | | 12 to 0, without such sites |
| Add curve variances in vectors, and in the defining order only near a tie | all, `small-cohorts` | | 3,880 to 1,750 |

The proof uses two bounds. A level is within half a step of its value. And in each coordinate, two of three rows are at
least as far from any point as their median is. A fleet of identical sites has no slack for it, and is no faster than before.

**No gain:** 512-bit vectors for the compiler's own loops, tiles of 96 or 384 sites, prefetching the selection's lists or
four holders ahead, and four masking distances in one loop. Indexing each tag once, a compiled standardization and arrays built in place
together took the preparation and planning of 400,000 sites from 3.3 s to between 2.1 and 3.0 s.

**Wrong guesses.** I expected the first proof to cost 9 ms at 4,000 sites, and it cost 46: each of 1.5 million short products needs its
own horizontal sum. I also expected to skip most local scales, because a limit matters only where it binds. It was below the cutoff, or
might have been, for about 70% of the sites that need one.

**Result,** CPU seconds, median (range). Old and new code ran in turn at 4,000 sites, and side by side at more.

| Case | Before | After | Ratio |
|---|---|---|---|
| 4,000 typical, 20 cohorts (9 runs) | 0.74 (0.66 to 1.03) | 0.47 (0.45 to 0.73) | 1.6 |
| 4,000 typical, one cohort (9 runs) | 0.87 (0.68 to 1.17) | 0.44 (0.44 to 0.70) | 1.6 by the fastest runs |
| 4,000 full (3 runs, sharing one core) | 1.31 (1.21 to 1.34) | 0.94 (0.94 to 1.04) | 1.4 |
| Dimension 16, and 1,024 (the same) | 0.33, and 2.55 | 0.26, and 1.82 | 1.3, and 1.4 |
| A third of 400,000 (3 runs) | 43.4 (42.3 to 44.7) | 20.0 (18.8 to 21.1) | 2.2 |
| A third of a million (1 run) | 102.6 | 45.7 | 2.2 |

All but the first two rows precede the last changes of the table above. On four threads, a third of 400,000 takes 6.6 s of wall
time, of which 1.2 s is preparation and planning, and a third of 4,000 takes 0.10 s instead of 0.13.
Compiling takes 39 s instead of 32, and a start from the cache still takes 1.4 s. Peak memory grew by 1% to 3%.

**Twice the speed is missed at 4,000 sites,** where the kernel takes three times its roofline. A quarter is the products, at
the CPU's limit. A fifth is Python, copies and page faults, and no other step is above a tenth. At 400,000 sites it takes about three times its roofline too.

**The versions** are one table of flags in `versions.py`. A table of functions would have put every stage's module below the table and
above it at once, and a compiled kernel can read a flag but cannot call a Python function.

## Sixth attempt: what remains is spread thinly

A shared Zen 5, `perf` without hardware counters. A site of the load driver's fleet is compared with 4,400 candidates, of which 2,900 are within
its cutoff. It takes 630 rows from 370 peers. Of its 21,000 pairs of rows, 9,000 are for the local scales. Every change kept the digest of all compared blends.

| Change | Step | Before, after | Kept |
|---|---|---|---|
| Take the pivot from each lane's minimum, and rank 32-bit keys | Selection, as a share of the tiles' time | 10.8%, 7.7% | Yes |
| Prefetch the next site's keys at once, not while collecting | Type rules | 1.1%, 2.1% | No |
| Parts of 384 sites instead of 192 | User time of all tiles | 21.2 s, 19.9 s | Yes, with the freed memory kept. Without that, page faults took most of the gain |
| Tiles of 1,536 sites | The same | 21.5 s, 20.8 s | No: twice the scratch space |
| The product in its own function, with inline assembly | The same | 1% to 2% less | No |
| Compare curves only up to the site's own limit, not four times it | Tiles of 60,000 sites in cohorts of ten | 5.7 s, 2.2 s | Yes |

The last change took a site of a small cohort from 14,600 comparisons of curves to 220. Only a site with few labels searches that far, and for it nothing changed.

| CPU seconds, side by side or in turn | Before | After |
|---|---|---|
| A third of 400,000 (3 runs) | 19.8 (18.9 to 20.7) | 16.6 (15.9 to 17.1) |
| A third of 60,000 in cohorts of ten (1 run) | 38.3 | 17.5 |
| 4,000 typical (medians of three times 5 runs) | 0.41, 0.52, 0.49 | 0.43, 0.42, 0.52 |

"After" leaves out [describing the uploads](job-start.md), which takes 0.6 s for that third and 0.02 s for 4,000. **The kernel is no faster at 4,000 sites.**

**What stands in the way.** At 400,000 sites a site takes about 115 microseconds, against a roofline of 41. Products and keys are 23% of the tiles' time,
sums and loading holders 14%, selection 8%, screening 6%, and Python with NumPy and copies 20%. Outside the products, no loop exceeds 3%.

**Small cohorts without tags still cost almost four times as much.** Each is compared with 16,384 candidates, and the preparation compares every reference with 8,192 to find its links.
The preparation is 9 of the 17 s above, on every node. A bound from some of the dimensions excludes nobody, because unrelated sites are only just beyond the limit.

## Seventh attempt: encoding, AMX and cache misses

**Method.** A shared Xeon (Emerald Rapids), on which equal code took 127 to 200 microseconds a site, apparently with the load on a core's other hardware thread.
Separate runs, and even runs side by side on different cores, hid gains of 10%. So old and new code ran **on the same core at the same time**, which repeats within 1%.
Rows marked * are shares from `perf`, or runs on different cores. A run computed a third of the load driver's 400,000 sites and wrote them to a board, with a node's allocator settings.
Every change kept the digest of all encoded blends.

A site is compared with 4,444 candidates in 11,500 pairs of rows. The local scales add 1,500 keys and 6,600 pairs. It takes 628 rows, of which 15 are new to its tile.

| Change | Gain by itself | Kept |
|---|---|---|
| Encode from templates in a kernel, and compact into the output | 7% *, most of it under the GIL | Yes |
| Store a chunk's products, and pool each site's rows in registers | None without AMX: 4,000 full sites took as long as before. AMX needs this order | Yes |
| Products on AMX | 7% of the tiles. Products, pooling and keys went from 24% to 19% * | Yes |
| Multiply a block of about 1,024 rows at a time | 5% for full uploads, none for the load driver's | Yes |
| No division where the evidence is 1, as between two means | 1% * | Yes |
| Tiles of up to 1,344 sites instead of 768: 241 instead of 303 | 6% *, for about 30 MB more scratch space in each thread | Yes |
| Huge pages for the heap, through `glibc.malloc.hugetlb=1` | 2% to 4%, and 5% *. An idle process takes 1 MB more | Yes |
| Three passes over the keys for the type rules, not six | 1% * | Yes |
| Find the dominant holder by an integer maximum | 0.5% * | Yes |
| Compare references with centroids from their stored levels, and remote ones only once | 11% of the preparation, also for small cohorts | Yes |
| 512-bit vectors for the compiler's own loops | 1.7% | No: Numba can set this only for the whole process |
| An allocator arena for each thread | About 4% with four threads * | No: each keeps its own peak |
| Parts of 192 or 768 sites instead of 384 | Within 2% * | No |
| Bound the holders of several sites at once, so that their cache misses overlap | The screening grew from 5.5% to 6.2% * | No |
| One record for each loaded holder, one pass over the known bounds, and a longer prefetch | 0.6% together | No |
| A masked addition in the ranking | LLVM emits the same code | No |

**The templates repeat almost nothing of the wire format.** msgspec encodes one blend for each combination of shared fields, id length and class count. The offsets of a site's
own values are where the bytes change with those values. `Blend` objects are now decoded from these bytes, so the golden digests check what sites get.

**Wrong guesses.** AMX multiplies eight times as fast as VNNI, so I expected 3 us for the products. They take 7: a part reads 6 MB of panels from the L3 cache, and a rare class fills a
fraction of a register's 16 rows. I also expected the division to hide behind the pooling, and it still takes 3 us. And I took the screening's time for the latency of single cache misses,
but a tile of labelled sites changes its pivot about 1,000 times, and each change discards the bounds that were computed ahead.

**Result** against 874798d7, in CPU seconds on one shared core. The new code has huge pages, as in a node.

| Fleet | Preparation and planning: before, after | Tiles: before, after |
|---|---|---|
| A third of the load driver's 400,000 (4 runs, within 1%) | 1.71, 1.33 | 16.1, 12.9 |
| A third of 200,000, 80% unlabelled | 1.76, 1.47 | 9.9, 8.3 |
| A third of 120,000, 10% faulty | 1.28, 1.03 | 4.7, 3.7 |
| A third of 60,000 in cohorts of ten | 7.8, 5.5 | 8.5, 7.2 |
| A third of 40,000 full uploads | 1.30, 0.99 | 1.85, 1.51 |
| All of the load driver's 4,000 | 0.08, 0.07 | 0.31, 0.26 |
| All of 4,000 typical; full | 0.05, 0.05; 0.09, 0.09 | 0.40, 0.35; 0.70, 0.53 |

All but the first row are one run. On four threads, `benchmarks/kernel.py` takes 0.16 s for a third of 4,000 sites, as before.

With AVX2 alone the tiles of 400,000 take 8% to 10% less, and with VNNI 12% to 13%, both without huge pages. Full uploads at 4,000 sites are then no faster.
The digests also agreed for all eight kinds of fleet at 4,000 sites, and for versions 1 to 5 with four fleets of up to 40,000.

**Owners.** Of the 4,096 shards, the default nodes owned 1,344, 1,449 and 1,303. With each node's ranks as its scores, they own 1,352, 1,405 and 1,339, so the largest is 2.9% above the mean instead of 6.1%.
For 300 random triples of names, the median excess fell from 2.1% to 1.3%. Only 1.3% of the shards move, and a failure still moves only the failed node's.
More shards would be more even, but would give two thirds of the sites another owner during an upgrade. Moving the excess to standbys would move shards between survivors at each failure.

**What stands in the way.** A site takes about 100 us on a quiet core, against the roofline of 41. No loop exceeds 6%.

| Step | Microseconds * | Why |
|---|---|---|
| Products, pooling and keys | 22 | 47 KB of keys for each site go through the L3 cache. Sites of a cohort differ mostly by noise in all dimensions, so I found no bound that excludes a candidate |
| Type rules and selection | 20 | Several passes over those keys |
| Weights, sums and loading holders | 19 | The sums themselves are 5. The rest is scalar work for each of 628 holders |
| Screening, alignment and calibration | 14 | |
| Packing candidates, and encoding | 10 | Memory |
| Python, NumPy, the allocator and Linux | 17 | About 1,500 calls for each tile |

In a real node of two cores with 40,000 sites, the compute process took 100 us for each site after the close, of which about nine tenths were preparation and tiles. So its other work was not changed.

## Not built

- **Exact pruning by bounds.** In the typical fleet, cohorts are only about twice the distance limit apart. So neither a ball around a
  tile nor the first half of the dimensions excludes a peer for less than its product costs. This is an estimate.
- **Symmetry** would halve the products, but only where one node computes both sites of a pair. A
  node has 1/3 to 1/15 of the sites, so it would save 1/6 to 1/30, and it needs quadratic memory.
- **Pruning by partial distances** needs peers grouped by cohort, which conflicts with grouping them
  by class, and it gains nothing on unclustered fleets.
- **Panels without absent lanes** would save an estimated 5% to 8% at 4,000 sites and 9 classes, and
  less in larger fleets, whose groups are more uniform.
- **Preparing while the round is open.** Centres and feature weights depend on the closed round.
  [Only an upload's description](job-start.md) does not.
