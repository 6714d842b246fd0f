# The reference set

This supersedes the preparation of whole rounds in [cell-search.md](cell-search.md). Cells remain,
inside the set.

## Problem

Every node loaded and prepared the whole round: 16 of a node's 19 s at a million sites, however many
nodes there were. An earlier prototype blended against a sample of 26,000 sites, and took 8 s instead
of 53 on one of 8 nodes. In it, small cohorts that no tag marked lost 45% to 60% of accuracy.

## Design

- **Peers and recipients are separate objects,** in every algorithm version. A space is prepared from
  its reference sites, and any batch of sites is placed against it. The prototype appended a node's
  sites to the table, which would prepare the set again for each batch.
- **Peers are quantized once.** Packing a cell is now a transposition: about 4 ms, where
  [cell-search.md](cell-search.md) had 10 to 18. On a busy machine a site costs 4.9 ms alone, 460 us
  in a batch of 500, 230 us among 4,000 and 180 us among 40,000.
- **Priority is a hash of the rows, not of the site id.** No node hashes a million ids, and
  `aggregate`, which has no ids, chooses the cluster's set. Copies of one upload are numbered, so that
  they cannot fill the set. The first sketch had 12 bits of content. Accidental copies then renumbered
  each other, and a prediction from 90% of the receipts missed 8% of the set.
- **All of 100,000 labelled sites, or 50,000 of more.** One size of 100,000 would double the work that
  every node repeats, and 12 nodes would not halve the load of 4 at 250,000 sites.
- **One budget for all spaces,** in equal shares, so that 64 spaces cannot multiply the set.

A sketch takes 5 us, and choosing among a million takes 0.24 s, with a longest stall of 5 ms.

## Small cohorts

`benchmarks/accuracy/reference_set.py` adds cohorts of 10 to 250 sites to 250,000. A *foreign* cohort
has a new room and new hardware, and a *rare* one a room type that is common on other hardware.
`benchmarks/alternatives/small_cohorts.py` gives a fifth of the set to each design. The table has the
change in MAE against all pairs, for common sites and for the worst of eight untagged groups.

| Design | `latent` standard | `multipath` standard | `motion` deployment | Cost |
|---|---|---|---|---|
| Tags alone | +0.1%, +22% | +0.1%, +1.0% | +0.2%, +42% | |
| Second pass of the sites farthest from a centroid | 0.0%, +0.2% | +0.1%, +1.2% | +0.3%, +38% | A barrier over all nodes |
| A tag that a site with little support sets | +0.1%, +0.1% | +0.2%, +1.6% | +0.1%, +21% | One round late, SDK only, and a served site loses its reason for the tag |
| Rare shapes in the sketch (chosen) | 0.0%, +0.1% | +0.2%, +0.7% | -0.7%, +9.3% | 28 bits of a receipt |

The `motion` column is noisy (see below), so it does not rank the last three. The sketch won because
it is no worse and needs nothing but receipts.

How to call a shape rare, as the share of each of the eight groups that falls into the rarest 4% of
`latent` and of `motion`:

| Score | `latent` | `motion` |
|---|---|---|
| Size of a bucket of 12 bits | 9% to 100% | 0% to 18% |
| Hamming distance to the second nearest of 256 sampled sites | 58% to 100% | 0% to 66% |
| Product of the counts of six windows of 10 bits | 30% to 100% | 4% to 54% |
| The same within the stratum (chosen) | 100% | 10% to 68% |
| Windows of 14 bits within the stratum | 67% to 100% | 8% to 74% |

On `latent`, the mean row or 60 bits added little to the first row and 28 bits. On `motion` the shape
finds only part of a cohort, but there 15% of the sites hold most labels. So each further class, up to
five, doubles a site's chance, which keeps nearly all of those.

## The room type classifier was the larger loss

Wrong guess: a foreign cohort of 100 lost 65% on `motion` although it was tagged, and I blamed the
sample. But with all pairs, removing 0.1% of the *other* sites moved its MAE by 172%. The classifier
learns from 384 sites, had seen none of the cohort, and replaced right tags: 87% to 96% of the tags of
three foreign groups were right, and 30% to 76% of their inferred types.

| Rule for keeping a disputed tag | Wrong tags of common sites kept | Right types in foreign cohorts |
|---|---|---|
| None | 0% | 22% to 84% |
| Leverage above 1.5, and times the score residual above 4 | 2.5% to 2.8% | 84% to 95% |
| Poor fit, and 2 of the 3 nearest poorly fitted sites have the tag | 0.5% | 83% to 98% |
| The same with 4 of 5 | 0.1% | 68% to 96% |
| 4 of 5 in a whitened metric | 0.1% | 82% to 99% |

I built a test by leverage first. It cost common sites 2.3%, because one large room that kept the tag
of a small one lifted the class limit of its neighbours. The vote (3 of 4, without whitening) left
their MAE at 1.790, and took four foreign groups from 2.38, 3.53, 1.13 and 2.21 to 2.14, 2.99, 0.60
and 1.67. Where neighbours say nothing about the type, it upheld wrong tags and failed a unit test, so
it first tests itself on deliberately wrong tags. The class limit now also ignores holders beyond the
first full list. By itself, that took common sites from 1.832 to 1.809 under the test by leverage.

**What is left.** One or two sites with a wrong type still dominate the MAE of 50 hotel rooms. Removing
0.1% of the fleet moved one group by 64% with all pairs, and by 65% with the reference set. So on
`motion` a single run cannot show that every cohort is within 10%.

**A rare class below a common highest one can still be missed.** A sketch has room for one class. All 21 would take the bits of the hash that keeps priorities
stable. A class drawn from the site's own would show a sole holder only by chance, and a hash of the classes marks nothing in a fleet whose class sets vary.
