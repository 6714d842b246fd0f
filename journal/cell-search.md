# The search by cells

Cells now divide a bounded [reference set](reference-set.md), whose quantized rows are stored.

## Problem

Comparing all pairs is quadratic: 13 times the time for 4 times the sites, and 15 nodes of 8 cores
for 100,000 sites. A design study ran the unchanged kernel on one candidate list for each cell of
similar sites, and was 5 to 18 times faster with the same error (design-study figures). It left four
gaps: tiny cohorts lost classes, sites far from every centroid were compared pairwise without bound,
the centroid pass was quadratic, and it kept two quantized copies of all rows. The same study
rejected sketches, exact lower bounds and FAISS.

## Design

- **No stored copy.** A tile packs its cell's candidates from the uploads, for 10 to 18 ms. The
  survey reads the peers in blocks, and gives the same quantizer and fleet scale as with all pairs.
- **At most 1,024 centroids**, so the pass is linear. Sites are the queries and centroids the panels.
- **Thresholds from a sample.** Keeping each centroid's nearest 2,048 exactly needs state that all
  threads share. Ranks in the training sample give thresholds instead, and the pass is a filter.
- **Hash shards stay.** Sharding by cell would send blends between nodes, because a site polls its
  owner before its cell is known. Each node packs every cell instead, about 15 core-seconds at most.

## Small cohorts: what failed

The test puts cohorts of five into 4,000 sites, with lists scaled down 16 times, near and far from a
large cohort, with and without 10% unrelated sites.

| Attempt | Result |
|---|---|
| One outlier list for each centroid, filled by rank | With 10% unrelated sites, a member lost all four peers. The lists overflowed |
| Remote sites get their own lists, by medians of arbitrary groups | Far cohorts pass. Near ones still lose peers |
| The outlier bound at 1.3 fleet scales instead of 2, and lists that reach past it | One cohort of eight still splits: a centroid sat on three of its members, which made them ordinary |
| An ordinary list also holds the centroid's own outliers | All pass |

Ordinary sites were 0.5 to 0.6 fleet scales from their centroid in that fleet, so 1.3 costs little.

A fleet of 5,000 unrelated cohorts of about ten is the hardest. Medians of unrelated sites are near
every site, so one cell took 16,429 of 50,000. Calling a site remote at a third of the typical
distance raised the filled classes from 12.3 to 14.7, against 17.3 with all pairs, and doubled the
list size. That gap is open. Its classes are independent random vectors, so two sites with different
classes do not agree on a direction.

Wrong guess: I turned off the preferences of sites with few labels for remote sites, whose candidates
I took for faulty ones. In the `motion` deployment 12% of the sites are remote, and cells then cost
1.4% of MAE, and one cohort 23%. With the preferences, the share of all sites whose highest class is
over two lower than with all pairs fell from 2% to 0.07%. Also widening the remote bound added
nothing, and cost small cohorts peers.

## Speed

Packing costs 430 to 510 ns a row on a busy machine, where I had guessed 200: half is arithmetic and
half is memory. Rounding by addition and 32-bit sums took it from 220 to 198 ns in the cache, which
is within the noise; it stayed because it removes a buffer.

At 4,000 sites nothing changed for the better. On an idle Zen 3, version 2 takes 0.78 to 1.01 s
against 0.70 to 0.74 s for version 1 (three alternating runs), and NumPy FedAPA 0.92 to 1.10 s. It
adds the fleet deviations, and orders sites by a pass of their own so that unlabelled ones are
ordered too. Twice NumPy's speed is out of reach with AVX2: the products alone take half of the time
([kernel-speed.md](kernel-speed.md)). 7-bit levels would save a quarter of the multiply instructions
at four times the squared error; I did not build them.

At a million sites, preparation is 16 of a node's 19 s, and about half of it reads `Upload` objects
in Python on one thread. Filling the table as uploads arrive is the next step.

## Reading the uploads

The serial part of preparation mostly waits for memory, it seems: a pass that reads one field of
200,000 uploads takes 0.05 to 0.1 s, and the same passes cost about half as much over blocks of 256
uploads as over blocks of 8,192. The table gives CPU seconds, median (range), for 200,000 typical
sites on a busy machine, with old and new code in turn. The uploads were 20,000 distinct ones, each
decoded ten times, in random order as on a node. Both golden digests are unchanged.

| Change | Step | Before | After | Kept |
|---|---|---|---|---|
| Read all fields of 256 uploads at a time (7 runs) | Site table, `clustered` | 0.50 (0.45 to 0.61) | 0.37 (0.35 to 0.47) | Yes |
| | `unlabelled` | 0.45 (0.40 to 0.65) | 0.32 (0.28 to 0.40) | |
| | `clustered`, allocated in site order | 0.43 (0.29 to 0.62) | 0.39 (0.31 to 0.62) | |
| Read the offset-only tag for each tile, so only for the node's own sites (3 runs) | `_describe_fleet`, calling thread | 0.27 (0.20 to 0.29) | 0.01 | Yes |
| Both (3 runs) | Calling thread, `clustered` | 2.50 (1.98 to 2.57) | 2.22 (1.76 to 2.23) | |
| | `unlabelled` | 1.99 (1.48 to 2.01) | 1.49 (1.44 to 1.57) | |
| Group by space in blocks (6 runs) | Grouping | 0.14 | 0.11 to 0.17 | No: no gain |
| Look up uploads with `itemgetter` (6 runs) | Lookup | 0.06 to 0.10 | 0.04 | No: small |
| Addresses from `id`, not `ctypes` (7 runs) | Site table, `clustered` | 0.55 (0.36 to 0.59) | 0.54 (0.36 to 0.57) | No: depends on the layout of `bytes` |
| | `unlabelled` | 0.45 (0.42 to 0.53) | 0.38 (0.33 to 0.47) | |

The kernel that fills the table still runs once for 8,192 uploads, since each call releases the GIL.

**The gain is too small to show in the total.** `benchmarks/kernel.py --sites 200000 --nodes 24
--threads 4 --no-numpy --clock cpu` prepared typical clustered sites in 9.0 s (8.9 to 10.3) before
and 9.2 s (7.2 to 9.6) after, with stalls of at most 60 and 66 ms. Most of the serial part remains.
To remove it, a node must keep its uploads' fields in arrays as they arrive.

At 4,000 sites, two thirds of the time is in `_compute_keys` and `_blend_tile`, and no Python function
has over 5%. Nothing there was changed.

`peer/deviations.py` keeps its own matrix product. `multiply_exactly` rounds its factors: on 64
sites it changed 253 of the 1,024 bytes of the steps and one of the 4,096 values.

## The kernel cache

Numba's cache unpickles whatever it finds, raises on an empty file, and raises at import if no
directory is writable. Catching those errors would still execute a flipped bit. `native/cache.py`
replaces it with one checksummed file for each kernel, signature and CPU.

## Cohorts of five at full size

The unit test has 4,000 sites and smaller lists. The same construction ran with 100,000 sites of
dimension 64, default parameters and 20 cohorts of five. Cells kept every pair of a class and a cohort
member that all pairs found.

| Unrelated sites | Distance from a large cohort | Pairs kept | Classes filled, against all pairs |
|---|---|---|---|
| None | 1.0 | 4,216 of 4,216 | 1,694 and 1,694 |
| 10% | 1.0 | 4,248 of 4,248 | 1,716 and 1,716 |
| 10% | 0.4 | 4,248 of 4,248 | 2,045 and 2,048 |
