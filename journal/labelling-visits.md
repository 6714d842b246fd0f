# Which site to label next

Superseded by [labelling-rule.md](labelling-rule.md).

## Problem

Labels cost a visit, and most sites have none. A node sees only uploads: each site's classes, tags and,
from algorithm version 2, one mean of its unlabelled rows. From these it must rank the sites whose
labels would lower the whole fleet's error most.

`python -m benchmarks.labelling_visits` makes 20 visits of 80 labels in a fleet of 240 sites, and
measures the fleet's MAE with the real site model and kernel. A random visit labels the counts that
occur at the site. A listed visit labels the listed counts equally often, in independent rows, which
is more than consecutive rows of a real visit give. `deployment` has 50% unlabelled sites; `sparse`
has 85%, in cohorts of very different sizes. Both have 10% wrong tags.

## Options

Both planners model a site's error on a count as 1 / (1 + n), for n similar sites with labels of it,
and choose visits greedily. The first took "similar" to mean equal tags, and listed 8 counts. The
second weighs every pair of sites by tags and by the distance of their unlabelled means, and lists
every count with a tenth of the largest gain.

One seed, with a development version of the present site model:

| MAE | `motion` deployment | `motion` sparse | `latent` deployment | `latent` sparse |
|---|---|---|---|---|
| No visits | 3.75 | 4.17 | 1.23 | 2.90 |
| Random sites | 3.42 | 3.96 | 0.88 | 1.46 |
| Random unlabelled sites | 3.54 | 3.68 | 1.10 | 1.31 |
| By tags, 8 counts | 3.50 | 3.33 | 0.89 | 1.32 |
| By similarity | 3.37 | 3.27 | 0.80 | 1.17 |
| The same sites, with the counts that occur | 3.40 | 3.52 | 0.87 | 1.15 |
| By similarity, a differing tag costs 4 and not 1.5 | 3.42 | 3.17 | 0.80 | 1.17 |
| By similarity, own gain 2 and not 0.25 (chosen) | 3.30 | 3.24 | 0.77 | 1.17 |

Differences under about 0.1 are within the variation between seeds, so the constants are barely tuned.

## Wrong guesses

- That few counts with many samples each would be best. With the earlier site model, the first
  planner's 8 counts were worse than whatever occurred at the same sites, in all four fleets (for
  example 1.19 against 0.91), and lost to random visits in two. A blend needs the whole curve.
- That the unlabelled mean would matter much. With the earlier site model and two seeds, leaving it
  out changed the geometric mean over the four fleets from 1.762 to 1.764. It stays because tags can
  be missing or coarse, which these fleets do not test; a unit test covers that case.
- That a room type holds every count that any of its sites has labelled. On a running cluster the
  list asked for 13 people on shop floors that hold 10, because of wrong tags. A count now needs a
  quarter of the holders of the most common one. The effect of this rule alone was not measured.

With the earlier site model and three fresh seeds, the list did not beat random visits on `motion`
deployment (3.44 against 3.40). It did on `latent` (0.73 against 0.85), and tied on `multipath` (1.40
against 1.42).

## The check on fresh seeds

With the first complete version of the present site model, seeds 601 to 603:

| MAE by seed | Random sites | The list |
|---|---|---|
| `motion` deployment | 2.23, 1.90, 1.90 | 2.25, 1.88, 2.03 |
| `motion` sparse | 1.98, 2.10, 2.06 | 2.22, 2.14, 2.05 |
| `latent` deployment | 0.88, 0.78, 0.95 | 0.72, 0.72, 0.63 |
| `latent` sparse | 1.14, 1.47, 0.94 | 0.90, 1.17, 0.93 |

The list wins all six `latent` runs, by 18% on average, and loses on `motion` by 2% and 4%. The win on
`motion` under Options did not hold: it was one seed, with a model whose error there was far higher.

## Separating the sites from the counts

On `motion` deployment, seed 501, the sum of the changes in MAE:

| Visits | At the 20 visited sites | At the other 220 |
|---|---|---|
| Random sites, the counts that occur | -8.7 | -19.3 |
| Listed sites, the counts that occur | -7.9 | -27.5 |
| Listed sites, the listed counts equally often | +2.0 | -27.3 |

So a staged visit made the visited site worse: the model took the labels' frequencies for its class
prior. That was a fault of the model, and was fixed there. Weighting a site's need by the spread of
its counts, on the guess that large rooms have more error to remove, sent most visits to one room
type and was worse in three of four fleets (for example 2.29 against 2.09).

| Mean MAE | Seeds | No visits | Random sites | Random unlabelled | The list |
|---|---|---|---|---|---|
| `motion` deployment, after that fix | 501 to 503 | 2.11 | 2.00 | 2.05 | 2.02 |
| `motion` sparse | 501 to 503 | 2.20 | 2.01 | 1.96 | 1.85 |
| `motion` deployment, the final model | 701 to 704 | 1.88 | 1.83 | 1.85 | 1.85 |
| `motion` sparse | 701 to 704 | 2.12 | 1.95 | 1.91 | 2.01 |
| `latent` deployment | 701 to 704 | 0.95 | 0.82 | 0.78 | 0.70 |
| `latent` sparse | 701 to 704 | 1.76 | 1.19 | 1.05 | 0.91 |

The list wins 7 of 8 `latent` runs on the fresh seeds, and 2 of 8 on `motion`. There, 20 visits of any
kind gain only 1% to 10%, because most of the error comes from each site's own offset and curve, and
the sign of the difference changes with the seeds. The constants were not tuned further on that noise.

## Cost

The planner keeps 2,048 labelled and 2,048 unlabelled sites, chosen by a hash of the site's identifier
and weighted to stand for the rest. With one sample of both, a million sites with 200 labelled ones
would show almost no labels. Planning then takes about 1 s in a thread, whatever the fleet's size, and
above 1,000 sites runs at most every five minutes. In a larger fleet only sampled sites are listed.
