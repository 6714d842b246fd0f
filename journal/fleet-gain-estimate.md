# Estimating the gain of the whole fleet

## Problem

The verdict was the mean gain of the sites that measure one. In 100 simulated pilots, those sites' true gain
is about 0.02 people and the fleet's 0.8, so the verdict answered another question than it was asked. Under `fedproto`,
unlabelled sites got six times worse and the verdict improved.

## Design

Sites that [score themselves](self-scoring.md) report their gain at four label levels. Every other site reports
its level, and gets the interpolated mean of its cohort's scorers. The recorder does that on the site table's
arrays. With a million sites and 3% of changed uploads, a summary took 1.6 to 1.8 s of CPU time, against 0.95 to 1.1 s
before (`python -m benchmarks.report_cost`, on a busy machine).

`gain` keeps its meaning, for programs that read it. The verdict and the trend use the estimate.

A site without labels has no count alone. Scoring it against 0 would make any blend look good, even
`fedproto`'s, so it is scored against the best constant, as in `simulate`.

## What a label level is

The choices below were made on 45 generated pilots with seeds 0 to 44, and 5 of Wi-CaL.

| Level | Bias of the fleet's estimate | Standard deviation |
|---|---|---|
| The number of distinct counts above 0, scored at 0, 1, 3 and 8 (commit f65ea6be) | +0.13 | 0.28 |
| The width of the labelled range, scored at 0, 1, 5 and 20 | +0.04 | 0.35 |
| The same, with visits that start in the middle half of the counts | +0.10 | 0.35 |

The number of counts was the first guess. But 10 scattered labels span the room's range and need no blend, while a
scorer's visit of as many counts covers a corner of it. In pilots with staged scorers, such sites were
credited with about 2.0 and gained about 0.2. The third row was meant to reduce noise, and did not measurably.
Its run also had later labels, so the rows differ in more than that. The number of samples was not tried: 35 adjacent ones are worth
four labels.

## The margin

The sampling margin treats the scorers as a sample of their room type. A cohort without scorers gets the whole
variance between sites, because its sites may all differ in one direction. That margin alone covered 88% of the
pilots, and 67% of those with 60 sites: bias does not shrink with more scorers. Scores miss later drift, and a scorer's
peers were chosen by its labels. So the margin also has shares of each site's error and gain.

| Shares of error and gain | Covered | Under `fedproto` | Median margin |
|---|---|---|---|
| 0, 0 | 88% | 82% | 0.47 |
| 0.05, 0.15 | 94% | 88% | 0.49 |
| 0.1, 0.25 (chosen) | 100% | 90% | 0.57 |
| 0.15, 0.25 | 100% | 98% | 0.58 |

The last row's margin was mostly allowance in larger fleets: 0.49 against a sampling margin of 0.30, at 400 sites.
The measured gain's margin covered 82% without such a term, and 92% to 96% with 0.1 and 0.3.

## The trend

Each round stores the change of the estimate for the same scorers and levels.

| A change above 0.1 is a trend if | Switches to `fedproto` found, of 33 that cost over 0.2 | False trends in 50 pilots |
|---|---|---|
| It exceeds the margin of the paired changes (commit f65ea6be) | 14 | 0 |
| It exceeds half of that margin | 29 | 3 |
| It exceeds the estimate's sampling margin, or the scorers agree on its direction (chosen) | 29 | 0 |

Under `fedproto` nearly all scorers lose, but by 0 to 8 people, and a t-test takes that spread for noise. Limiting each
change to 0.5 keeps the agreement. The test is made for each stored period, because a week of small changes would
drown one large round.

Counting the loss of a blend as a change, but not its return, would add up to a fall in a site that flips. Neither counts.

## Without an estimate

An upgraded cluster with 40 sites of 0.3.1 still said "Sharing hurts", for a measured loss of 0.04 people. Once half of the sites ran 0.4.0, the
estimate was a gain of 1.0. Nodes are upgraded before sites, so every fleet passes through that state. A measured loss is now a verdict only if it
outweighs a gain of 0.5 people at each unmeasured site. That value is below the pilots' mean gain, and no other was tried.

## Absent sites

95 sites had constant gains. When only 3 uploaded, the chart fell from +0.16 to -0.15. And once 60 buses with falling
gains were absent for half of the period, "worsening" became "improving". Both came from summing only a round's participants.

| Option | Verdict |
|---|---|
| Chain the chart from the paired changes | Not built. Every report would rewrite the past when sites join |
| Count the sites of the last day | Not built. The chart would move a day later |
| Count every site with a token, by its last upload | Chosen |

A restarted node lacks the summaries of expired uploads. It carries on the part of the last stored sums that its own table does not
explain, in proportion to the sites that are still missing. That is exact until some of them return. The price of the design is
that a dead site keeps its last gain until it is revoked.

Shares describe a state, so they are those of the newest round. "79% share no labels" had been an average.

## Results on fresh seeds

[The monitoring page](../docs/monitoring.md#how-often-it-is-right) has the totals for seeds 1000 to 1099. They were run with the
estimator of commit 65dcc4b2, while an upload still ran all trials. An earlier run, with the estimator before that and the shares
0.15 and 0.25, covered 97, 95 and 95 of the pilots. No constant was changed after either.

| Generator | Estimate covered | Mean estimate and true gain | Covered under `fedproto` | Switches found |
|---|---|---|---|---|
| `latent` | 33 of 34 | 0.79, 0.72 | 32 | 17 of 19 |
| `multipath` | 33 of 33 | 0.95, 0.94 | 32 | 18 of 22 |
| `motion` | 31 of 33 | 0.53, 0.63 | 29 | 13 of 18 |

The weakest case is `fedproto` with scorers that only have staged visits: 15 of 20 are covered. Five of the six trends
without a switch are in the `deployment` mix. That round adds labels, and its true change was not measured, so some may be real.

The margins are wide. Only 57 pilots get the verdict "helps". The default fleet of `simulate` at 400 sites gets 0.55 ± 0.58,
which is still unclear, although an in-process run of that fleet had a true gain of 0.72. A second blend for each scorer, chosen as
if it had no labels, would remove one source of bias and allow a smaller margin. It needs a change of the protocol, and was not built.

## Attempts at a narrower margin

Each row changes one thing, on the stored uploads of 36 pilots (seeds 0 to 35). A switch to `fedproto` costs over 0.2 in 22 of them.

| Change | Covered | Under `fedproto` | "Helps" | Switches found | False trends | Median margin |
|---|---|---|---|---|---|---|
| None | 36 | 33 | 19 | 19 | 1 | 0.58 |
| A cohort with under 3 scorers takes those of its room type | 35 | 32 | 20 | 19 | 1 | 0.56 |
| A score's gain counts up to 5 people | 36 | 33 | 20 | 19 | 4 | 0.53 |
| The bias shares 0.05 and 0.15 | 35 | 32 | 20 | 19 | 1 | 0.53 |
| A trend needs half of the sampling margin | 36 | 33 | 19 | 20 | 3 | 0.58 |
| **A trend needs the periods' median margin, if the newest is larger** | 36 | 33 | 19 | 20 | 1 | 0.58 |

The estimate's root mean square error is 0.35, so the margin is no wider than its error requires. Only better scores can narrow it.
The last row was kept, because one switch had widened the margin so far that a fall of 3.4 people was "unknown".

With the final code, 42 of the fresh pilots were run again: the even seeds from 1000 to 1054, and the odd ones to 1027. The estimate covered 40, also under
`fedproto`. The verdict was "helps" in 22, and never had the wrong sign. 21 of 26 switches were found, and 4 pilots had a trend without one. The median
margin for trends changed none of these counts.

`simulate` prints a gain of 1.18 for its fleet of 400 sites, which is above the report's interval. Its baselines differ: it lets a site that has labelled only
its empty room count alone, and the report gives that site the best constant. How much of the difference that explains was not measured again.

## A bug of `simulate`

Its default rounds were meant to be just long enough for the sites to apply their blends. But the sites compared that length with the time left in a round,
23.9 s of 24. So 400 sites in two processes applied no blend and got no warning, and neither would a run with the interval that the warning advises.
They now compare the interval itself. `test_a_run_gives_a_report_of_the_gain_by_labels` uses exactly the required length.
