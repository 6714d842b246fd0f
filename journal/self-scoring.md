# How a site scores itself

## Problem

A site held out its latest 30% of samples, and counted them without adaptation or filter. With 35
adjacent samples of four periods, the held-out rows were neighbours of the training rows. One such site
reported an error of 0.0, and its true error was 6.68. In a pilot of 24 sites the report said "Sharing
hurts", while the true error fell from 0.73 to 0.41. All of that gain was at the sites with 20 minutes
of labels, which cannot measure it in any way: their labels do not show the counts that they lack.

## Design

- Whole periods are held out, with a gap of one period. A site with too few reports nothing.
- Each trial is the whole fit, with adaptation and filter.
- The stream to which a trial adapts is the site's own samples without their labels.
- The site repeats the trial with no labels and with few, for the [fleet's estimate](fleet-gain-estimate.md).

| Option for the stream | Verdict |
|---|---|
| None, as before | Not kept. A site without labels depends on adaptation, so its score would describe another counter |
| The site's unlabelled rows | Not built. They change every 1,024 rows, and so would the upload. They are also of a later day than the test rows |
| The samples | Chosen. Scores are a function of samples and blends, and need no stored state |

The fallback check stays as it was. It runs in every counting fit, and cannot afford whole fits.

## Unchanged uploads

Ten numbers change more often than two. In a `motion` fleet of 40 sites over 23 rounds, a third of the
well-labelled sites got 3 labels a round. These are the shares of unchanged uploads at the other 12
well-labelled sites, before the estimator began to weigh its blends:

| Version | Unchanged |
|---|---|
| 0.3.1 | 78% |
| New scores, always published | 49% |
| New scores, repeated until one clearly changes | 94% |

The sites with few labels or none were unchanged in every round, in all three. The model compares with its
last upload, and `Site` also with the saved one, so a restart changes nothing.

## CPU time

A fit costs 20 to 70 ms up to 256 features, mostly overhead, and 200 to 350 ms with 1,024. The first version ran all
12 trials in one upload. A round with a new blend and 600 counts then took a median of 1.0 s with 64
features, against 0.36 s without scoring. Scoring on a subset of the features would have overstated the error,
and was not built. An upload now runs at most 6 trials, and fewer with many features.

| Features | 0.3.1: median and slowest round | Now |
|---|---|---|
| 64 | 0.32 s, 0.56 s | 0.57 s, 0.88 s |
| 128 | 0.36 s, 0.78 s | 0.70 s, 1.18 s |
| 256 | 0.41 s, 0.92 s | 0.71 s, 1.32 s |
| 512 | 0.71 s, 1.30 s | 0.80 s, 2.29 s |
| 1,024 | 1.76 s, 4.02 s | 2.21 s, 5.81 s |

These are 14 rounds of a site with a full window and a clearly different blend in every round, in one run
on 32 cores with a load average of 45. "Now" includes the other changes to the estimator. The slowest round is
the first after a start. Up to 256 features, no later one took over 0.9 s. The process's peak memory rose by 0 to 5 MB, to
106 MB with 1,024 features. A round without a new blend or new labels runs no trial.

## Wrong guesses

- A third of the periods can be most of the samples, if one period is long. Such a split trained on almost
  nothing, and gave a site that had fallen back a gain of +0.38. A split may now hold out half of the samples at most.
- With 16 periods as the minimum, only 2 of the 6 sites with door counters scored themselves in one pilot,
  because a classroom has 12 periods a day. The minimum is 12.
- A visit's start was a fixed share of the periods, so it moved as labels arrived, and one cohort's estimate
  rose by 0.89 within four rounds. The start is now the period with the lowest hash.
