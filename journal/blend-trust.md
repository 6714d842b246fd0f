# How far a site trusts its blend

## Problem

Sharing lowered the mean error, but made many single sites worse. A site is *harmed* if its MAE rises by over 0.05.
At `a183d6f6`, that was up to 31% of the sites of a generated scenario, 19% to 33% of the recorded site-days with
peers in the same room, and 23% to 54% with peers in the other room. The Gaussian process of the calibration
decided alone how much the blend counts. [Earlier attempts](sharing-harm.md) had shown that better peers do not help.

The aims: at most 5% of the generated sites, 15% of the site-days with 3 labels and 8% from 10 on, while keeping 70%
of the gain.

## Method

`python -m benchmarks.accuracy.sharing` caches the blends and prints every figure. For tuning, I saved each row's
posteriors with and without the blend, and tried rules on those.

Constants were searched on seed 0 with test days 0 and 1, and on `motion` and `latent`. I did look at day 2 and
`multipath` while choosing between designs, so they are no clean test. The result below is from seed 1, which has
other labels, schedules and fleets, but the same two recorded rooms. After its first run I added one term, the
threshold's growth above 5 people, and chose it on two further seeds.

Cells are the harmed share in percent, and the mean gain in MAE. Recorded days have 300 rows an hour.

## Designs

Seed 0, by peers and labels. `low` is 30 labels of the lowest 45% of the counts.

| Design | Same, 3 | Same, 10 | Same, 30 | Same, low | Other, 3 | Other, 10 | Other, 30 |
|---|---|---|---|---|---|---|---|
| `a183d6f6` | 26 / 0.37 | 25 / 0.13 | 18 / 0.09 | 9 / 0.49 | 57 / -0.31 | 38 / -0.05 | 31 / -0.04 |
| The curve with the blend alone (`full`) | 28 / 0.36 | 27 / 0.16 | 22 / 0.09 | 9 / 0.50 | 57 / -0.32 | 38 / -0.06 | 32 / -0.04 |
| A mixture of the two posteriors, half each | 14 / 0.23 | 12 / 0.10 | 16 / 0.05 | | 27 / 0.12 | 16 / 0.07 | 13 / 0.03 |
| 0.4 of the way between the two medians (`fixed`) | 11 / 0.33 | 4 / 0.13 | 8 / 0.05 | 4 / 0.28 | 30 / 0.09 | 19 / 0.04 | 13 / 0.00 |
| A threshold, and a prior on the room's size (`range`) | 7 / 0.29 | 6 / 0.14 | 4 / 0.04 | 2 / 0.12 | 18 / 0.12 | 9 / 0.06 | 7 / 0.01 |
| **A threshold, and evidence from the rows** | 7 / 0.25 | 5 / 0.12 | 5 / 0.04 | 3 / 0.29 | 17 / 0.11 | 8 / 0.04 | 9 / -0.05 |

`benchmarks/alternatives/blend_trust.py` runs the three named ones.

The gain comes from a few large disagreements, and the harm from many small ones. So a threshold beats a weight. A
fixed weight also halves the gain of a site that has labelled only low counts.

Most harm from the other room was at counts above the site's highest label: a room for 5 got the range of a room
for 10. `range` assumes that labels are a random sample of the room's counts. It was my choice until I added the
`low` labels, of whose gain it keeps a quarter. Filling unseen counts is the purpose of sharing, so I rejected it.
Of 21 signals that might tell the two cases apart, the best was the share of the site's rows beyond its own curve.

A logistic weight and threshold over 22 signals reached 8% harm with 3 labels in the other room, but still 10% and
11% with 10 and 30. It was fitted to the rows that scored it, and is not worth its 44 constants.

## What each term gains

The chosen design with a threshold of 1.45 and no growth above 5 people, less one term.

| Without | Same, 3 | Same, 30 | Same, low | Other, 3 | Other, 30 | `multipath` correlated |
|---|---|---|---|---|---|---|
| Nothing | 6 / 0.25 | 4 / 0.04 | 3 / 0.29 | 16 / 0.10 | 10 / -0.05 | 2 / 0.04 |
| The threshold | 25 / 0.34 | 20 / 0.09 | 9 / 0.42 | 38 / 0.10 | 24 / -0.03 | 31 / 0.02 |
| The weight above the labels | 10 / 0.33 | 5 / 0.04 | 3 / 0.39 | 43 / -0.31 | 17 / -0.08 | 5 / 0.04 |
| The free move of 0.1 | 5 / 0.22 | 2 / 0.04 | 3 / 0.27 | 17 / 0.10 | 9 / -0.06 | 1 / 0.04 |
| The match | 6 / 0.25 | 4 / 0.04 | 3 / 0.29 | 15 / 0.11 | 8 / -0.05 | 3 / 0.04 |

- The match gains nothing on these data. It is needed where the curve bends, so that high counts do not lie beyond
  the site's own curve: without it, the toy site's MAE on unseen counts was 9.0, and with it under 0.6.
- The threshold's growth above 5 people lowered the harm of five `motion` scenarios from 3%, 9%, 10%, 12% and 7% to 2%, 6%, 8%,
  9% and 4%, and cost at most 0.02 of their gain.
- Wrong guess: I expected the support to matter. The search drove its half weight to 0 samples, because the Gaussian
  process already uses it. It stays at 1 sample, which costs about 0.01 and weakens a class from a peer with three samples.
  A blend has no count of its peers, so a sole holder with many samples is not trusted less.

## Result on seed 1

| Peers | 3 labels | 10 | 30 | 100 | Low |
|---|---|---|---|---|---|
| Same room, before | 33 / 0.23 | 26 / 0.09 | 25 / 0.06 | 19 / 0.03 | 13 / 0.50 |
| Same room, now | 9 / 0.14 | 10 / 0.06 | 5 / 0.04 | 2 / 0.02 | 2 / 0.31 |
| Other room, before | 54 / -0.34 | 35 / -0.22 | 28 / -0.12 | 23 / -0.08 | 27 / 0.06 |
| Other room, now | 14 / 0.07 | 10 / 0.03 | 10 / -0.03 | 11 / -0.08 | 8 / 0.10 |

A site without a label of an occupied room counts as before: with the same blends, both versions have 1.74 and 2.61 without labels.

Of the 48 generated scenarios, 19 harmed over 5% of their sites, and now 4 do, all of `motion`: `drift` 12%, `continuous` 9%,
`correlated` 6% and `six_sites` 5.2%. They keep 95% of their summed gain. Without the two scenarios whose sites are mostly
unlabelled, that is 77%: 86% for `motion`, but 38% for `latent` and 50% for `multipath`, whose gains were mostly below 0.05.

Seed 2 checked two shortcuts. At 1,200 rows an hour and with 10 labels, the same room gave 7 / 0.10 and the other
8 / 0.02. Ten generated scenarios that were counted in order harmed at most 5% of their sites, except `motion` with
`correlated` (9%) and `multipath` with `gain_change` (8%).

## Attempts to lower the harm further

Each variant adds constants to the rule. All were searched again on seed 0 and on generated fleets, for the summed
gain with a penalty on harm, and scored on seed 1 and other fleets. None was kept: each moves along the same trade of
gain against harm. Each site-day is scored on about 400 of its rows. With 57, the sampling noise alone looked like harm, and the search
drove the free move to 0.

| Variant | Same, 3 | Same, 10 | Other, 10 | Other, 100 | `motion` drift |
|---|---|---|---|---|---|
| The rule as it is | 8 / 0.14 | 10 / 0.06 | 10 / 0.03 | 12 / -0.08 | 12 / 0.36 |
| Its constants, searched again | 10 / 0.15 | 10 / 0.06 | 10 / 0.03 | 9 / -0.08 | 12 / 0.37 |
| A slope above the threshold | 10 / 0.15 | 9 / 0.06 | 10 / 0.03 | 13 / -0.08 | 13 / 0.37 |
| A threshold from the two intervals' widths | 9 / 0.15 | 12 / 0.07 | 10 / 0.03 | 13 / -0.09 | 13 / 0.38 |
| A lower threshold below the labels | 14 / 0.17 | 13 / 0.07 | 10 / 0.04 | 13 / -0.08 | 11 / 0.37 |
| Half of each move above the labels, and a floor under its evidence | 10 / 0.14 | 11 / 0.06 | 10 / 0.02 | 12 / -0.04 | 9 / 0.38 |

A blend has no count of its peers, but a class that few of them hold has less support than the others. I made the half
weight a share of the blend's greatest support. On both seeds together, that did no better than a larger constant:

| Half weight | Same, 3 | Same, 10 | Other, 30 | `motion` correlated | `motion` drift |
|---|---|---|---|---|---|
| 1 sample | 7 / 0.20 | 7 / 0.09 | 10 / -0.04 | 8 / 0.52 | 9 / 0.33 |
| 8 samples | 5 / 0.18 | 5 / 0.08 | 9 / -0.03 | 7 / 0.46 | 7 / 0.28 |
| 0.1 of the greatest support | 5 / 0.18 | 5 / 0.08 | 10 / -0.04 | 7 / 0.47 | 7 / 0.29 |
| 0.3 of it | 3 / 0.13 | 3 / 0.05 | 8 / -0.03 | 5 / 0.37 | 5 / 0.23 |

Of the CPU time of rounds with 1,024 features, the state's fits take 57%, the site's own scoring 33% and the prototypes 7%.
No single step dominates: the largest is the inverse Cholesky factor, with 19%. Skipping the scoring in a round that refits would
stop it for good at a site with a door counter, which refits in every round.

## Another recording

WiCount (in `github.com/RS2002/CSI-BERT2`) has one ESP32-S3 link in a meeting room with 0 to 3 people. No constant was chosen on it.
I made four sites from 13 subcarriers each, with 15 motion features for every 3 s, and three days from thirds of each count's
recordings. The counts 0 and 3 have one recording each, so this shows little drift, and the peers see the same packets.

| Labels | 0 | 3 | 10 | 30 | 100 |
|---|---|---|---|---|---|
| MAE of occupied rows, without and with sharing | 2.00, 0.49 | 1.04, 0.63 | 0.81, 0.67 | 0.77, 0.59 | 0.48, 0.47 |
| Harmed % of 36 site-days | 0 | 3 | 3 | 3 | 3 |

## With answers to label requests

Answers span the room's counts, yet peers in a larger room harmed 9% to 23% of such sites. With many samples, `10 f^4` is nearly 0, so any row beyond the curve gave the
counts above the labels their full weight. The half weight now has a floor of 0.15, which vanishes once rows lie beyond the curve before its adaptation. These runs lack the match.

| Floor | Other, 4 answers | Other, 10 answers | Other, 100 | Same, `low` |
|---|---|---|---|---|
| None | 17 / -0.01 | 13 / -0.11 | 7 / -0.01 | 3 / 0.30 |
| A constant 0.21, with the other constants searched again | 9 / 0.03 | 5 / 0.00 | 2 / 0.00 | 2 / 0.16 |
| **0.15, vanishing** | 12 / 0.03 | 8 / 0.00 | 5 / -0.01 | 3 / 0.28 |

The floor also held back rows that clearly matched higher classes of the blend. In a test with labels of 0 to 8 and rows of 0 to 20, those classes got 70% of the weight, and the MAE rose
from 0.21 to 0.32. The share of matching rows now lowers the floor too. That restores 0.21, and changes no figure of the recorded sites with 4 or 10 answers and peers in the other room.

Nothing else moved the trade of gain against harm:

- Logistic weights for the moves within and above the labels, from about 10 of 30 signals, kept more of the gain with 3 labels (0.36 against 0.23). They harmed 22% to 27% of the
  sites with peers in the other room, against 11% to 16%.
- A free move of 0.25 gained 0.01 on `latent`, and harmed 12% to 20% of the recorded sites with 30 labels or more.
- A free move that grows with the signal's clarity, or with the variance that the blend removes from the curve, was searched back to about nothing.

## The second rule

The [drift terms](drift.md#the-second-attempt) changed both curves, and the first rule then missed the harm's limit in 17 of about 60 groups of sites. I saved the rows of 8,880 sites, and searched each family of
rules by CMA-ES, for the gain with a penalty on each group's harm. Families were compared on seed 1, `multipath` and CSI after a search on the rest. The final constants used both seeds.
[Accuracy](../docs/accuracy.md#harm-and-the-status-ok) has a further seed.

| Search on seed 0, scored on seed 1 | Same, 3 | Same, 30 | Same, low | Other, 10 | Other, 30 | Other, 100 | Groups over the limit |
|---|---|---|---|---|---|---|---|
| The first rule | 8 / 0.11 | 11 / 0.02 | 3 / 0.43 | 10 / 0.05 | 13 / -0.04 | 16 / -0.09 | 15 |
| Its constants, searched again | 10 / 0.11 | 4 / 0.02 | 1 / 0.12 | 5 / 0.05 | 5 / 0.02 | 7 / -0.03 | 7 |
| The same with six terms for the number of peers | 10 / 0.11 | 3 / 0.02 | 1 / 0.09 | 6 / 0.05 | 3 / 0.02 | 7 / -0.02 | 5 |
| **Counts above the labels follow the share of rows at the highest label** | 9 / 0.12 | 3 / 0.02 | 2 / 0.21 | 7 / 0.05 | 6 / 0.01 | 3 / -0.01 | 7 |

- **The share at the highest label** was 0.4 to 0.95 in most rooms that were really fuller, and mostly under 0.4 on days of drift. The share beyond the unadapted curve, on which the first rule
  relied, reached 0.7 in both. The price is half of the gain with `low` labels on Wi-CaL. A clear signal keeps it: with labels of 0 to 2 in simulated rooms for 8, sharing gains about 1.8 with either rule.
- **The blend's misfit** on the unlabelled rows lowers the threshold. It raised the share of the gain that generated fleets keep from 0.67 to 0.70. With 3 labels any blend fits better, and the term
  raised the harm from 15% to 25% in the other room. It therefore fades with the label deficit.
- **A free move that falls with the drift and the samples' autocorrelation.** Without any free move, `latent` kept 14% of its gain, and with this one about half. The size of a step between counts did not separate
  the cases, because few labels overstate it.
- The floor, its decay and the threshold's dependence on the deficit are gone.

### The number of peers

Wrong guess: that a class of one or two peers would do more harm. It does not, on these data. Every search left its terms near 0, and sites with a single peer were harmed less often than those with three. The calibration
already measures the peers' error from the site's labels and from the blend's roughness, which includes the masking noise of a sole holder.

The product still uses it, where it costs nothing. Algorithm version 5 counts a peer as at most 32 samples of `support`, which needs no new field. A class of one peer then has a weight of at most 0.89, and one of ten up to 0.99.
Its risk for the [status](ok-status.md#the-fourth-rule) is also higher, and there the term does help. A cap of 16 changed the MAE of sites by under 0.04 and that of plain clients by under 0.02, but caused more
near ties in the plain clients' calibration. The half weight of 4 was the last constant that I set: with 2, one of the 40 sites of `test_sharing_harms_few_sites_with_correlated_rows` was harmed.

On seed 4, 0.3.1 gains 0.25 with 3 labels and 0.11 with 10, and the second rule 0.11 and 0.07. A site alone had become better by 0.09 and 0.06, so less was left to gain.

## The third rule

The second rule never asked whether the blend predicts the site's own samples. So it [moved counts without evidence](bugs/bug-blend-moves-counts-without-evidence.md), [overcounted rooms at their highest
label](bugs/bug-highest-label-counts-as-fuller-room.md), and [gave like peers too little weight](bugs/bug-fitting-blend-gets-little-weight.md). Its constants had seen one arrangement of the recordings.

**Data.** I saved both curves' rows for about 8,300 recorded and 6,300 generated sites. The recorded ones vary the days (pooled, the same, the next, two later), the features, the labels, the day's counts, the peers' room and
`capacity`. The generated ones include whole days, sites without unlabelled rows, blends of another room type, and a fourth generator with white noise. Coefficients were fitted by L-BFGS on the label days 0 and 1, and on even seeds of
`motion` and `latent`, for the gain with a penalty on each group's harm above 4.5% (9% with 3 labels). The table has the rest. I saw it while choosing terms. [Accuracy](../docs/accuracy.md#harm-and-the-status-ok) has other labels and schedules.
The recorded rooms are the same in both parts.

Cells are the harmed share in percent, and the mean gain. `top` stays at its highest label of 1 or 2, and `full` is far fuller than those labels.

| Design | Same, 3 | Same, 10+ | Other, 3 | Other, 10+ | `top` | `full` | `motion` | `latent` | `multipath` | White noise |
|---|---|---|---|---|---|---|---|---|---|---|
| The second rule | 10 / 0.14 | 6 / 0.03 | 18 / 0.09 | 7 / 0.02 | 27 / -0.12 | 0 / 1.27 | 1 / 0.12 | 0 / 0.03 | 1 / 0.03 | 0 / 0.09 |
| The curve with the blend alone | 38 / 0.20 | 27 / 0.07 | 50 / -0.06 | 32 / -0.04 | 61 / -0.60 | 4 / 1.85 | 20 / 0.29 | 4 / 0.07 | 10 / 0.04 | 1 / 0.18 |
| Two logistic weights | 5 / 0.12 | 2 / 0.04 | 12 / 0.12 | 5 / 0.00 | 13 / -0.05 | 0 / 1.44 | 8 / 0.22 | 2 / 0.06 | 4 / 0.04 | 1 / 0.13 |
| **And a threshold above the labels** | 5 / 0.12 | 1 / 0.04 | 12 / 0.11 | 4 / 0.00 | 6 / -0.03 | 0 / 1.40 | 7 / 0.22 | 2 / 0.06 | 4 / 0.04 | 1 / 0.13 |
| And a stricter match, and the rows' position on the labelled line | 5 / 0.12 | 1 / 0.04 | 7 / 0.12 | 3 / 0.00 | 5 / -0.02 | 1 / 1.44 | 8 / 0.22 | 3 / 0.06 | 4 / 0.04 | 1 / 0.12 |

The last design needs more code, and loses a quarter of the gain of `latent` with few labels. Terms were chosen greedily from about 70 signals. The numbers are what each added to the objective, of a total near 9.

- **The blend's misfit on the samples** (1.8) and **its Bayes factor** (0.3 beside the misfit). The misfit's median is 1.4 with white noise, 2 to 3 for `latent` and `multipath`, 6 to 14 for `motion` and 19 on the recordings.
- **The day's mean move** (0.5). Curves that disagree all day usually lie on both sides of the truth.
- **Few samples** (0.5). The misfit then says little, so a large disagreement is no longer followed blindly.
- **Above the labels:** the share of the rows beyond the unadapted curve (0.9), and the row's own count (0.8).

Wrong guesses:

- That many peers would be the evidence. The search gave support a negative weight, because the generated blends have less than the recorded ones. I excluded it and the rate of count changes, which also only identify the
  data set. The half weight of the support fell from 4 to 1; the search wanted 0.
- That the misfit on unlabelled rows would decide. It is within 1% of 1 for most sites.
- That two paths, one for a fitting blend and one for a large disagreement, would beat one sum of log odds. They were worse by 0.5.

Three terms were added after existing tests failed, and were not fitted. A copy of the site's own prototypes predicts its samples perfectly, so the weight also needs the blend's error to contain the samples' noise. A match needs
support. A matched row counts as five beyond the curve, as in the second rule.

The rule then still harmed one of the 40 sites of `test_sharing_harms_few_sites_with_correlated_rows`. I added the samples' autocorrelation, and fitted it and two other coefficients with a limit of 3% for generated groups and with the even seeds
of `multipath`. That lowered the harm of `motion` from 8% to 5%, and its gain from 0.21 to 0.18. The test passes, but two other seeds of it have one and two harmed sites, where the second rule has none.

The tables of Accuracy then showed that peers in the larger room raised the mean error by 0.05 to 0.09 from 10 labels on, through a few days of strong drift that lost up to 5. So I added 1,660 such recorded days, and fitted the weight above
the labels again, on two thirds of the recorded sites from all days. A term for the number of labelled counts lowered that loss from 0.042 to 0.006 on the other third, where the second rule has 0.004. The gain of `full` fell from
1.10 to 0.97, against 0.98. A cap on the weight, and the share at the highest label, did less. Those tables are therefore no clean test of this term.
It cost the generated sites some gain, which the same test of correlated rows noticed. So positive evidence from the samples now counts more above the labels. That raises the held-out gain from 0.061 to 0.064 on `latent` and from
0.125 to 0.130 with white noise, and concerns 0.1% of the added recorded days. Existing tests decided this coefficient: twice as much gained slightly more, but overcounted the fully labelled rooms of one.

**The cost.** Generated sites are harmed more often: 11% of a `motion` fleet of 600 to 800 sites, against 5%. A fit with a blend needs two more calibrations.

## Result of the third rule

From the tables of Accuracy, against those of 0.4.0. The mask and the curve below the labels changed too. The tables ran under a driver that skips the sites' own scoring and caches equal fits. The recorded ones lack the last term above.

| Figure | Aim | Measured | Met |
|---|---|---|---|
| Harmed site-days, 3 labels | 15% | 3.3% and 12.5% | Yes |
| Harmed site-days, from 10 labels on | 8% | 9.2% with 10 labels and the other room, and at most 6.7% elsewhere | No |
| Harmed generated sites | 8% | 10% in `motion` with `correlated`, and at most 7% in the other 47 | No |
| The gain of 0.4.0, same room, summed over the labellings | 90% | 0.46 against 0.51, but 0.19 against 0.30 without `low` | Barely |
| The same with the other room | 90% | -0.01 against 0.24 | No |
| The gain without labels | All | 2.52 and 1.67, against 2.53 and 1.66 | Yes |
| The gain of 0.3.1, `standard`, summed over the generators | 70% | 0.18 against 0.24 | Yes |
| The same for `few_samples` | 70% | 0.24 against 0.63. A site alone is better by 0.27 | No |
| The rise of a mean error | 0.03 | 0.04 to 0.11 in five lines: both of 3 labels, and the other room with 10, 30 and `low` | No |

So on whole recorded days the rule is no better than the second. It is better on the other arrangements of the recordings, and on generated fleets.

## The fourth rule

The third rule [followed peers with too high labels](bugs/bug-high-peer-labels-raise-counts.md). Its weight above the labels grew with the share of the rows that the *blend* put there, and with fewer labelled counts. Both are
largest exactly where the blend cannot be checked. The fourth rule replaces that weight by a margin, and keeps the rule within the labels.

**Data.** Each recorded site got blends from its own room, from the other room, and from peers that doubled their labels. Constants were fitted by CMA-ES on the small room, on one set of seeds of `motion` and `latent`, and on a
generator of bent curves with white noise. The objective was the relative gain, with a penalty on each group's harm above 5% (8% with doubled labels, 12% with 3 labels). The medium room and other seeds were not fitted, but I saw
them while choosing terms. `multipath` served only the last choices. The earlier rules had been fitted to both rooms.

Cells are the harmed share in percent, and the mean gain, on data that the fourth rule was not fitted to. All rules use today's curves. `top` stays at its highest label, and `full` is far fuller than its labels.

| Group | Sites | Second rule | Third rule | Margins for both parts | **A margin above the labels** |
|---|---|---|---|---|---|
| Medium room, doubled labels, 3 labels | 198 | 20 / 0.14 | 31 / -0.09 | 14 / 0.08 | 13 / 0.07 |
| The same, from 10 labels on | 480 | 11 / 0.01 | 10 / -0.01 | 10 / -0.01 | 12 / -0.01 |
| Medium room, same room's peers, 3 labels | 198 | 13 / 0.17 | 10 / 0.20 | 4 / 0.16 | 9 / 0.15 |
| Medium room, `top` | 318 | 29 / -0.22 | 10 / -0.10 | 4 / -0.03 | 4 / -0.05 |
| Medium room, `full` | 222 | 0 / 1.56 | 0 / 1.60 | 0 / 1.41 | 0 / 1.49 |
| `motion`, `standard` and its sizes | 158 | 1 / 0.09 | 2 / 0.19 | 4 / 0.07 | 2 / 0.13 |
| `motion`, few samples | 160 | 4 / 0.10 | 8 / 0.15 | 6 / 0.07 | 6 / 0.13 |
| `motion`, drift and a constructed like blend | 115 | 11 / 0.04 | 38 / -0.03 | 35 / -0.01 | 34 / -0.02 |
| `multipath`, few samples | 320 | 1 / 0.04 | 1 / 0.11 | 1 / 0.07 | 1 / 0.09 |
| `multipath`, low labels | 48 | 0 / 1.77 | 0 / 2.60 | 0 / 2.89 | 0 / 2.93 |
| `multipath`, whole days, doubled labels | 48 | 17 / 0.04 | 17 / 0.16 | 15 / 0.05 | 15 / 0.03 |

So the rule removes most large losses, and gives up a part of the third rule's gain with few labels. With doubled labels and 3 of its own, a site lost over 0.5 in 16% of the cases, and now in 2%.

What failed:

- **A posterior over the scale of the peers' labels.** I compared the calibration's evidence for the blend with that for the blend at half and at twice its labels. It told doubled labels from correct ones with an area under the
  ROC curve of 0.44 to 0.68 in the small room, and the slope of the site's means against the blend's reached 0.71. The first person causes most of the signal, so the samples hardly show the scale.
- **A logistic model of each step between two counts.** The absolute error is a sum over those steps, so this is the natural model. It kept under half of the gain of `full`, and harmed 22% to 35% of `top`.
- **Margins for both parts.** Within the labels, the margin was `0.28 (1 + a)^0.75 V^0.42 exp(-1.51 asinh(B) - 2.16 (1 - f) max(ln(M), 0))`, in the symbols of [the
  reference](../docs/algorithm-reference.md#trust-and-status). That needs five fewer constants, but gains less on `motion`, and harmed 5 of 160 `multipath` sites with correlated rows, against 2.
- **Fitting to the drifting `motion` sites too.** Their blend predicts the samples, and then drift makes it worse than the site's own curve. A term for the drift got a coefficient near 0. The fit removed most of the Bayes
  factor instead, which lowered their harm to 24%, but cost a quarter of the gain on `latent` and failed three tests of a blend that is right. This regression against the second rule stays open.
- **A limit on the move** beside the margin changed the objective by under 0.1 of about 4.

In a fit before the last, the objective was 5.69. It was 5.44 without the margin's growth with the move, 5.56 without the share of labelled counts, and 5.26 if the shares at and beyond the highest label were added instead of multiplied.
Repeated fits gave coefficients that differ by up to a factor of two at equal objectives, so their digits mean little.

No constant was set to pass a test, but tests did steer the design. A first fit failed eight tests of a clear signal. I then added the generator of bent curves, the rows' misfit ratio, and the error `V` in place of the whole misfit,
and fitted again. Tests also spoke against the third and fourth attempts above.

**Result** on the recorded days of [Accuracy](../docs/accuracy.md#harm-and-the-status-ok), which chose nothing. Cells are the harmed share and the mean error, for 0.4.0, the third rule and the fourth.

| Peers | 3 labels | 10 | 30 | 100 | `low` |
|---|---|---|---|---|---|
| Same room | 4 / 1.58, 3 / 1.63, 3 / 1.66 | 3 / 1.28, 6 / 1.31, 5 / 1.30 | 3 / 1.11, 1 / 1.12, 2 / 1.12 | 0 / 0.88 in all | 3 / 1.97, 3 / 1.92, 3 / 1.96 |
| Other room | 8 / 1.65, 13 / 1.70, 7 / 1.69 | 7 / 1.31, 9 / 1.36, 9 / 1.35 | 7 / 1.13, 7 / 1.18, 5 / 1.17 | 7 / 0.92, 3 / 0.92, 1 / 0.89 | 5 / 2.02, 4 / 2.14, 5 / 2.18 |

The worst harm fell, but the five mean errors that the third rule raised are still 0.04 to 0.16 above those of 0.4.0, and one line still misses the 8%. The mean loss of links that stay at a highest label of 1 or 2 is 0.05 to 0.09 on four
seeds, against 0.04 to 0.06 with the third rule. The table of generated fleets was not measured again.

## The fifth rule

The fourth rule [overcounted drifting rooms](bugs/bug-fitting-blend-counts-as-fuller-room.md) whose blend predicted their samples. I split each move at the highest label, and scored the two parts alone. For drifting
`motion` sites, the part above the labels harmed 25% and the part within them 12%. The second rule did better because it never asked the samples about that part.

The fifth rule keeps the weight within the labels, and replaces the margin. The margin loses the Bayes factor, the share of labelled counts, and the rows at the highest label as evidence of their own. It gains one signal:
how far the adaptation has shifted the blend's counts. And it compares the two curves' misfits before the adaptation, which moves both onto the rows.

**Data.** I cached both curves' rows and about 60 signals for 23,000 sites, so that a fit took seconds. They cover whole recorded days with four kinds of peers, the arrangements of the earlier bugs, aggregated fleets,
constructed blends with and without unlabelled rows, and bent curves. Constants were fitted by L-BFGS on the small room and on one set of seeds of `motion`, `latent` and the bent curves. The objective was the relative gain,
with losses counted twice, and with a penalty on harm that was raised for each group above its limit. Terms were chosen with the medium room and a second set of seeds. The table has further seeds and `multipath`.
It is no clean test: the recorded rooms and days are the same, and I saw most of its sites once, for the rejected third design below.

Cells are the harmed share in percent, and the mean gain. All rules use today's curves. `drift` stays within its labels, `top` at its highest label, and `full` is far fuller than its labels.

| Group | Sites | Second rule (0.4.0) | Fourth rule | **Fifth rule** |
|---|---|---|---|---|
| `motion`, `drift`, exact blend | 72 | 12 / 0.03 | 49 / -0.06 | 14 / 0.02 |
| The same with doubled labels | 72 | 25 / 0.00 | 60 / -0.23 | 29 / -0.02 |
| `motion`, `top` of 2 to 7 | 160 | 12 / 0.08 | 29 / -0.05 | 19 / 0.06 |
| `motion`, low labels | 72 | 0 / 0.40 | 0 / 1.34 | 0 / 1.19 |
| `multipath`, `drift`, exact blend | 192 | 1 / 0.02 | 18 / -0.02 | 12 / -0.01 |
| Generated whole days, like peers | 166 | 13 / 0.11 | 8 / 0.19 | 8 / 0.10 |
| `motion` fleets | 1,015 | 4 / 0.18 | 5 / 0.21 | 6 / 0.21 |
| `multipath` fleets | 1,759 | 3 / 0.03 | 5 / 0.05 | 4 / 0.06 |
| Recorded, same room, 3 labels | 192 | 11 / 0.11 | 6 / 0.09 | 7 / 0.09 |
| Recorded, other room, 3 labels | 192 | 19 / 0.06 | 7 / 0.07 | 6 / 0.07 |
| Recorded, doubled labels, 3 labels | 72 | 21 / 0.09 | 15 / -0.02 | 7 / 0.06 |
| The same, from 10 labels on | 144 | 8 / -0.02 | 6 / -0.07 | 3 / 0.00 |
| Recorded, same room, `low` | 72 | 0 / 0.25 | 3 / 0.20 | 3 / 0.27 |
| Recorded, other room, `low` | 72 | 6 / 0.19 | 4 / 0.03 | 3 / 0.10 |
| Recorded, `top` of 1 or 2 | 143 | 39 / -0.18 | 14 / -0.06 | 13 / -0.05 |
| Recorded, `full` | 72 | 0 / 1.70 | 0 / 1.22 | 0 / 1.11 |
| All sites | | 6.5 / 0.227 | 7.1 / 0.264 | 5.8 / 0.264 |
| Of those, with a loss of over 0.5 | | 0.5% | 1.2% | 0.7% |

The cost is a tenth of the gain of a far fuller room, and half of that of generated whole days with few random labels. On the rooms of the expected failure, 0.4.0 is still better: with 3, 14 and 35 labels, the second rule harms 23% of 90
sites, the fourth 47% and the fifth 30%. Nearly all of the rest is within the labels.

What failed:

- **Another prior for the alignment.** I guessed that the blend's longer curve draws the highest rows upward, because the prior favours a full room. A prior that is flat above the highest label changed almost nothing.
- **A curve with the blend that ends at the highest label.** It harmed 8% of 24 drifting `motion` sites within their labels, against 29%. But it cannot fill higher counts, so it would be a third curve in every fit. It also
  lost over half of the gain on 24 recorded days with 3 labels, and a quarter on 36 sites of a `motion` fleet.
- **A refitted weight within the labels, and a margin that falls with the rows at the highest label alone.** That raised the gain of the same room with 3 labels from 0.07 to 0.12. But it harmed 22% with the other room,
  against 10%, and followed any blend for a room that stays at a highest label of 5. Existing tests showed the second fault, and my data lacked that case, so I added it. With a lower limit on the harm,
  no refit of the weight was clearly better than the fourth rule's.
- **One margin for the whole move,** with nine terms. It matched the objective of two parts, but harmed 15% of `motion` with `correlated`, against 6%, and follows every large disagreement.

I could not reproduce the 28% of [`multipath` sites whose peers halve their labels](bugs/bug-high-peer-labels-raise-counts.md), whose script was not kept. In eleven constructed groups, the second rule harms 0% to 10% of them, the
fourth 0% to 10% and the fifth 0% to 7%. Whole generated days with aggregated blends gave 7%, 8% and 8%.

**Result** on the recorded days of [Accuracy](../docs/accuracy.md#harm-and-the-status-ok), which chose nothing. Cells are the mean error for 0.4.0, the fourth rule and the fifth.

| Peers | 3 labels | 10 | 30 | 100 | `low` |
|---|---|---|---|---|---|
| Same room | 1.58, 1.66, 1.66 | 1.28, 1.30, 1.30 | 1.11, 1.12, 1.11 | 0.88 in all | 1.97, 1.96, 1.93 |
| Other room | 1.65, 1.69, 1.70 | 1.31, 1.35, 1.34 | 1.13, 1.17, 1.15 | 0.92, 0.89, 0.89 | 2.02, 2.18, 2.08 |

Three lines are still over 0.03 above 0.4.0. With 3 labels, a site alone has also lost 0.03. The rest is the price of the weight within the labels, which harms fewer sites than the second rule on other seeds.

## Still open

- `benchmarks.accuracy.regression` failed on `latent` with the second rule. Most of that gap exists without a blend: 0.512 against 0.490 for `standard`. Of eight constants, only the session effects
  mattered, by 0.04 on `correlated`, and Wi-CaL needs those. Its saved figures stay, because new ones would hide the cost.
- A day of strong drift can look like a fuller room.
- Every fit with a blend needs two curves. With 1,024 features, a round builds ten metrics. Their Cholesky factors take 26% of its CPU time, products with them 19%, and their scatter matrices 11%.
  Each is an operation on the whole matrix, so only fewer metrics or float32 would help much. I tried neither.
