# Algorithm version 6: statistics that a few sites cannot distort

## Problem

Three wrong answers had one kind of cause: a statistic that needs several like sites was taken from fewer.

| Case | Statistic |
|---|---|
| [Cohorts of up to three learn from unlike hardware](bugs/bug-small-cohorts-learn-from-unlike-hardware.md) | The third smallest distance is one to another cohort |
| [A wrong feature of one of two peers enters every blend](bugs/bug-faulty-feature-of-two-peers-enters-blends.md) | The median over pairs is the faulty pair's own difference |
| [A bus without a mean gets hotel peers](bugs/bug-bus-without-mean-gets-hotel-peers.md) | A distance over one or two noisy classes is no evidence of a room type |

Each table gives the change of the MAE against version 5, for the same sites and rows. ± is the standard error over
sites, which understates the error between fleets. Sites counted in order, after one round.

## Small cohorts

| Option | Result |
|---|---|
| Remove other cohorts beyond 1, 2 or 4 times the distance of the nearest site of the own one | +0.001, +0.000 and +0.005 in `standard` with 20 and 50 sites. It needs a new constant. It also removed the peers that turn on the penalty for other room types, whose weight rose from 8% to 17% in `motion` |
| **End the bandwidth at the last site of the own cohort among the nearest three** | +0.000 there. The cutoff then follows as it does in a large cohort |
| Without tags: end it at any gap of 16 times | Healthy untagged fleets of `small_cohorts.py` lost 3% to 6% of their classes, since empty rooms are much nearer to each other than to holders |
| The gap must also lead to an unlike curve | They lost about 1% with a ratio of 4. The ratio 16 was kept |
| Compare curves across hardware if most sites are in cohorts of up to three | The weight of other room types rose from 17% to 44% in `latent` with 20 sites |
| **Compare curves across cohorts if most sites are alone in theirs** | +0.000 in `standard` with 20 sites. A sole site gets no blend from independent curves |

The first complete design was neutral on its development seeds, and raised the MAE by 0.10 ± 0.06 on a new `motion` `deployment`
fleet of 100 sites. Two causes showed. A cohort's sites with one or two classes had displaced well-labelled sites of
other hardware. And gaps at a minority of the sites had moved the median bandwidth. So only well-labelled sites end a
bandwidth, and gaps count only if they lower the fleet scale 16 times. The three fleets of that kind then changed by +0.006 ± 0.008.

Wrong guess: that the peers on other hardware caused errors in counts. In the project's generators they do no measurable harm,
and help single sites. The site model distrusts a curve that does not fit its labels. Version 6 keeps the promise, and gains no accuracy.

## Two peers

The weight of a feature needs a unit that one site cannot inflate. The feature's magnitude is one, but it would hide faults in
decibels. A median over classes would miss a feature that is wrong in every class. Neither was built. The smaller of the two
sites' own ranges covers both. A squared difference of over 64 times the expected one is replaced by the expected one, so healthy pairs keep their weights.

That made the fault visible, but the distance to the faulty site was still the fleet scale. So two peers that are over 32 steps apart have no
fleet scale, and no limit exceeds 1,024 of the site's own steps. The second rule stops a local scale from admitting a similar curve with a constant feature of 2^32.

Of 1,152 blends in spaces with a fault of 3,000 to 1e30, of six kinds and in 8 to 64 dimensions, 428 had an error of over 30, and then 8. All 8 have the
error 3,000, in features whose units span four orders of magnitude. Healthy pairs kept all of their classes.

## Room types without a mean

The penalty for other room types applied only to sites with an unlabelled mean. With means, 0 of 17 buses with 10 labels had a hotel peer. These are `motion`
fleets of buses and hotel rooms without means:

| Other types are removed if the limit holds | Buses with a hotel peer | MAE | MAE if every bus has 10 labels |
|---|---|---|---|
| Version 5 | 76% | | |
| Two sites of the own type | 11% | +0.013 ± 0.014 | +0.100 ± 0.062 |
| Two, of which one is within twice the nearest other type's distance | 22% | +0.005 ± 0.012 | +0.003 ± 0.003 |
| **Two well-labelled ones** (with a second fleet, where version 5 has 67% in all) | 7% | +0.003 ± 0.016 | 0 |

So buses keep hotel peers where no two buses near them are well labelled. Removing those left them under three classes.

## Counts on new seeds

These fleets, from seed 4,001, were scored once, after the last change. A row has the three generators `latent`, `motion` and `multipath`.

| Fleets | Change of MAE | Weight from other hardware, before and after |
|---|---|---|
| `six_sites`, 4 fleets each | +0.002, -0.001, +0.004 | 63%, 38% |
| `standard`, 50 sites | +0.000, -0.006, +0.003 | 50%, 29% |
| `deployment`, 30 sites | 0, 0, 0 | 68%, 68% |
| `deployment`, 100 sites | -0.001, +0.001, +0.002 | 62%, 61% |
| `deployment`, 400 sites | +0.003, +0.000, +0.000 | 24%, 23% |

The generators' kinds of hardware overlap, and most cohorts of a small `deployment` have no well-labelled site. So much weight still comes from other hardware.

On Wi-CaL's `links`, with one to three labelled links in each room and 0, 10 or 30 labels, 192 sites changed by +0.004 on average. The worst group, two
links and no labels, changed by +0.033 ± 0.027. With three links and 30 labels, the weight from the other room fell from 28% to 0.

These counts come from the site model of 0.4.0. With the later rule of trust, one fleet was compared: `multipath` `correlated`, 40 sites, seed 401.
Sharing gained 0.046 with version 5 and 0.025 with version 6. One classroom with the classes 0 and 19 accounts for that. It now has only the one peer
of its own hardware, which is five times nearer than the others, and lacks their low counts.

Blends fill fewer classes in small fleets: 12.2 instead of 14.0 in `standard` with 50 sites, and 5.2 instead of 8.6 in `six_sites`.

## Cost

CPU seconds for 4,000 synthetic uploads, as the median and range of 9 alternating runs on a busy machine:

| Uploads | Version 5 | Version 6 |
|---|---|---|
| `typical` | 0.88 (0.78-0.95) | 0.88 (0.81-0.91) |
| `fleet` | 0.59 (0.52-0.63) | 0.56 (0.51-0.63) |
| `full` | 1.37 (1.25-1.46) | 1.37 (1.30-1.45) |
| `typical` with random room types, in which nearly every blend changes | 0.79 (0.73-0.84) | 0.81 (0.73-0.91) |

No blend of the first three changed. One run each of the first compilation and the golden rounds took 60 s before and 65 s after.

## A sole holder's wrong lowest class

Two more rules were tried on 1,500 fleets of `small_cohorts.py --empty-counts 0 1`, and discarded.

| Rule | Blends with a gross error, of 8,356 | Classes in healthy fleets |
|---|---|---|
| Version 6 | 9 | 71,554 |
| No limit exceeds 32 of the site's steps | 8 | 71,481 |
| No limit exceeds 8 of them | 8 | 71,067 |
| A class below the cohort's lowest common one gets the range of a class as far above it | 7 | 71,540 |

None removes the kind, and each takes classes from healthy saturating curves, which send the same bytes. This case and [the four others that no rule can
decide](algorithm-version-5.md#what-no-rule-can-decide) have strict expected failures again.
