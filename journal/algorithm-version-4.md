# Algorithm version 4: judge a site by its own neighbours

## Problem

Independent tests found three kinds of wrong blends: one faulty site corrupted healthy classes, a
majority took away another cohort's peers, and sites learned from other room types. The first two have
one cause. Every limit came from a statistic of the whole space: the class medians, the fleet scale
and the precision. A majority sets those, and among few holders so does one site.

All fixes change bytes, so they form one version. Versions 1 to 3 keep their golden digests.

## Method

Two seeded properties, in `tests/unit/aggregation/test_isolation_properties.py`, run here with more
seeds than the tests use.

| Cases that break the property | Version 3 | Version 4 |
|---|---|---|
| A distant cohort takes no class away (1,000) | 328 | 0 |
| One upload moves a class of three healthy peers by under one person (4,000) | 1,172, up to 2e37 | 1, by 1.24 |

## Faulty sites

| Option | Verdict |
|---|---|
| Repair each fleet statistic | Not built. A minority cohort is far from every fleet median, so a limit relative to it admits large errors |
| Screen each site once against its own neighbours | Not built. Every node would compare all pairs, and the wrong rows would choose the neighbours |
| **Screen each recipient's holders, and do not align a suspect one** | Chosen. It costs one more pass over the holders' rows |

A holder that is not aligned couples no classes, so its correct rows can stay. That also settles two
holders that disagree, without deciding which is right.

Wrong guess: that the selected holders suffice. A faulty site whose shared rows have no noise is the
nearest, and pushes healthy holders past the cutoff. One case had an error of 46. Holders up to the
distance limit now serve for the check.

## Cohorts

A site that is far from its peers by the fleet scale takes the median bandwidth of its nearest sites.
Those bandwidths are computed on demand and cached, so an ordinary fleet pays little. Splitting the
space into components was not built: finding a cohort of three needs all pairs on every node.

The first local scale passed the property, and was still wrong. Nothing in it told ten one-of-a-kind
sites from a loose cohort, and 22 of 40 noisy buses got nothing beside quiet buses with the same
signal. It now applies within a room type, with a floor from the step of one person. Sites without a
type must have similar count curves.

## Other room types beside a few of a site's own

Whole days on Wi-CaL without labels, all 24 links and days, five schedules:

| Up to three sites of other types | Occupied rows | Empty rows |
|---|---|---|
| Always join, as in version 3 | 1.72 | 0.10 |
| Never join | 1.97 | 0.78 |
| **Join if their curves could be of the site's type** | 1.77 | 0.11 |

Wrong guess: that exclusion would cost the 0.09 of [new-room-types.md](new-room-types.md). With only
its three own peers, one link counted its empty room as up to 10 people. The ratio of 1.5 was the only
one tried.

## Cost

The demo's error fell from 1.975 to 1.958. MAE of generated fleets, version 3 / 4, with 300 test rows:

| Scenario | `motion` | `latent` | `multipath` |
|---|---|---|---|
| `deployment`, 200 sites | 1.825 / 1.824 | 0.952 / 0.952 | 1.087 / 1.083 |
| `standard` | 1.669 / 1.670 | 0.488 / 0.488 | 0.721 / 0.721 |
| `faulty` | 1.707 / 1.708 | 0.500 / 0.500 | 0.727 / 0.727 |
| `uneven` | 1.838 / 1.838 | 0.538 / 0.538 | 0.895 / 0.895 |
| `six_sites`, 12 seeds | 1.808 / 1.860 | 0.508 / 0.506 | 0.768 / 0.768 |
| `deployment`, 20 sites, 8 seeds | 4.113 / 4.265 | 3.223 / 3.366 | 3.064 / 3.100 |

So small fleets lose up to 4%. An unlabelled site with a misspelled room type now gets no blend.

CPU seconds of `benchmarks/kernel.py --clock cpu --compact`, alternately, at a load average of 45. They
were taken before the comparison of the previous section was added.

| Round | Version 3 | Version 4 |
|---|---|---|
| 4,000 typical uploads | 0.68, 0.66, 0.51 | 0.73, 0.79, 0.82 |
| 4,000 full uploads | 1.06, 0.99, 1.00 | 1.08, 1.12, 1.15 |
| 100,000 typical uploads, one run | 18.4 | 25.4 |

## Corrections before the release

An independent test found [unlike peers](bugs/bug-local-scale-admits-unlike-peer.md),
[rejected healthy holders](bugs/bug-screening-rejects-healthy-holders.md),
[errors across gaps](bugs/bug-gap-multiplies-tolerated-error.md) and
[hidden peers](bugs/bug-empty-room-labels-hide-labelled-peers.md). After their fixes, both properties have the
counts above, and the demo's error is 1.951. No MAE rose in `deployment` (20 and 200 sites), `six_sites` or
`faulty` (100 sites). CPU seconds for 4,000 typical uploads, alternately: 0.60, 0.66 and 0.59 before, and
0.54, 0.66 and 0.54 after.

## The demo against 0.3.0

With all corrections, also those of the site model, the demo's error is 1.952, against 1.993. Its fleet with
30 seeds, in one process, has 2.102 against 2.116. The standard error of that difference is 0.006. Twelve
seeds are worse, by at most 0.047.

## Small fleets with all corrections

MAE of `peer`, version 3 / 4, at `745ea85`. Seeds start at 401, and sites count in order.

| Scenario | `motion` | `latent` | `multipath` |
|---|---|---|---|
| `six_sites`, 12 seeds | 1.849 / 1.872 | 0.533 / 0.532 | 0.777 / 0.775 |
| `deployment`, 20 sites, 8 seeds | 4.084 / 4.197 | 3.483 / 3.540 | 3.121 / 3.343 |
| The same, 24 further seeds | | | 3.299 / 3.516 |

So fleets of 20 sites lose up to 7%, more than the first estimate. The standard error of the difference is about
0.1 with 8 seeds, and 0.07 in the last row.

### The cause

Three rules were turned off, one at a time, in `deployment` with 20 sites. These are changes of MAE from version 4, with
their standard errors over fleets. Sites count in order.

| Change | `multipath`, seeds 401 to 408 | `multipath`, 901 to 912 | `latent`, 401 to 408 | `motion`, 401 to 408 |
|---|---|---|---|---|
| Version 3 | -0.22 ± 0.12 | -0.17 ± 0.10 | -0.06 | -0.11 ± 0.09 |
| **Room types apply only if some upload has a mean** | -0.24 ± 0.13 | -0.14 ± 0.08 | -0.03 ± 0.08 | 0 |
| No comparison of curves if most types are small | -0.01 ± 0.01 | | | -0.05 ± 0.02 |
| Other types join a few of the own type whatever their curves | 0.00 ± 0.01 | | | -0.06 ± 0.08 |

So the loss of `multipath` is the price of [applying room types without a mean](bugs/bug-room-types-need-a-mean.md).
Its sites have no unlabelled history, so no upload has a mean for the first 256 of the 300 test rows. Version 3
ignores all tags until then. Most sites with a large loss hold only class 0, and their type has at most one site with
occupied labels. Version 3 gives them the classes of other room types, and version 4 few classes or none. Single sites
gain up to 10.8 people from those classes, and lose up to 7.1. Where sites saw their test rows before they
uploaded, version 3 was better by only 0.04 ± 0.05, and the screening, the local scales and the second search
changed no blend.

The rule stays. Without it, a bus that has labelled only its empty room learns from hotel rooms, which is the
bug that it fixed. `motion` has means from the start. Its loss is about the sum of the two comparisons of curves,
which also keep other room types out, but it is within the noise.

## Left open

- [Cells miss small cohorts](bugs/bug-cells-miss-small-cohorts.md).
- The feature weights and the widening of the cutoff still come from the whole space.
- [An error below about five steps passes](bugs/bug-small-error-of-sole-holder-passes.md) in a class with one or two holders.
- [Part of a sole holder's offset stays](bugs/bug-sole-holder-offset-stays.md).
- A site whose mean is far from its type and near another is [taken for wrongly tagged](bugs/bug-right-tag-is-overruled.md).
