# A site model for recorded CSI

[whole-day-model.md](whole-day-model.md) supersedes the adaptation, the empty room and the decision against
smoothing. The metric, the calibration and the unlabelled mean still work as described here.

## Problem

On the Wi-CaL recordings (Choi and others, 2022), tested on another day, the estimator of release
0.1.0 was worse than a constant: MAE 2.2 to 4.1 on `links` against 2.0. On the `latent` and
`multipath` generators it was near the oracle. One estimator had to do both.

## Method

NumPy prototypes, then the real code, on cached cases: Wi-CaL `links`, `days` and `paper`, variants
with 80% to 90% empty rows, and 60 sites of each generator scenario. Constants came from a coordinate
search on the mean log ratio to each case's goal, and were then rounded by hand. The search used seeds
0 to 2 and 10 to 13 of the splits, and generator seeds 1 and 7. **No room or day was left out:** seeds
change only the labels and the order of rows, so the Wi-CaL figures are those of development data.
The generators, which share every constant, are the only independent constraint.

"0", "10", "30" and "100" are `links` by labels. Prototype tables use an idealized blend (all other
sites, aligned, cut to the room's range) and differ in other settings, so compare within a row.

## Each idea by itself

| Idea | Case | Without | With |
|---|---|---|---|
| Fleet deviations in the metric | 0 / 10 / 30 | 1.88 / 1.18 / 1.14 | 1.35 / 1.14 / 1.13 |
| `arcsinh` of magnitudes, at the site | 0 / 10 / 30 | 1.48 / 1.23 / 1.16 | 1.35 / 1.14 / 1.13 |
| The empty room as a dense cluster | 0 / 30, mostly empty; `motion`, mostly empty | 0.97 / 0.81; 1.87 | 0.37 / 0.49; 0.66 |
| Its range 1.25, not 1, and a lower bound on its separation | 0, 90% empty; `motion`, mostly empty | 0.76; 0.50 | 0.43; 0.31 |
| The empty room as a dense cluster | 0 / 30 | 1.43 / 1.14 | 1.35 / 1.13 |
| Hidden Markov assignments, in the adaptation only | 3 / 10 / 30 | 1.42 / 1.21 / 1.16 | 1.33 / 1.14 / 1.13 |
| Smooth drift of the means (prior variance 0.0006 against 0.006) | 0 | 1.54 | 1.35 |
| A gain of the whole curve | 0 | 1.40 | 1.35 |
| An offset from the mean row | 0 / 30 | 2.70 / 1.54 | 2.19 / 1.43 |
| Session effects (the class means' residuals from a smooth curve) in the metric | 100 / `days` 100 / `paper`, small room | 1.12 / 0.73 / 0.41 | 1.00 / 0.64 / 0.35 |
| The offset's variance as the square, not the root, of that across the curve | `days` 30; `latent` drift | 0.92; 0.51 | 0.82; 0.45 |
| The offset's precision grows with the independent rows | `latent`, many samples; correlated `multipath` | 0.385; 1.01 | 0.373; 0.98 |
| A blend that repeats the site's own samples is ignored | Four sites that replay one recording | 0.33 | 0.14 |
| Logits averaged with those of a fit without the blend (weight 0.5) | 30 / 100; sites harmed in `latent` drift, shuffled `multipath` | 1.05 / 0.98; 5%, 7% | 1.04 / 0.93; 2%, 2% |
| Rows count by their persistence | `days` 30; 0 | 0.76; 1.31 | 0.65; 1.23 |
| A run of one label counts once in the prior | 30 | 1.19 | 1.12 |
| A second start when the rows are skewed | `latent`, 90% empty; 0 | 2.94; 1.29 | 0.42; 1.32 |
| Only the classes of the site's room type | 0 / 30; `motion` | 1.57 / 1.26; 3.33 | 1.31 / 1.14; 2.46 |
| Older samples thinned, not dropped | `paper`, medium room | 0.56 | 0.47 |
| Restart after a sudden change | 30, mostly empty | 0.64 | 0.52 |
| All adaptation | 0 / 30 / 100 / `days` 30 | 2.14 / 1.44 / 1.23 / 1.06 | 1.28 / 1.17 / 1.09 / 0.89 |

Three defaults cost a little on recordings, and stay for the cases that they rescue: the second start
(above), the limit on the offset when rows show little variety (0: 1.28 to 1.32), and scoring a row
without the adaptation when that fits it much better (only empty labels: 1.33 to 1.34). Diagonal loading has a flat
optimum once residuals replace differences: from 0.1 to 0.4, no `links` case moves by more than 2%.

## Failures and wrong guesses

- **Noise from differences of consecutive rows.** One difference in eight spans two counts, and that
  little signal in the metric cancels the true signal wherever the estimated curve is slightly off:
  `days` 30 scored 1.52, against 0.87 with only differences within a count. They now only start the
  iteration, trimmed and weighted by the autocorrelation.
- **The true noise within counts** gives 1.09 with 30 labels and 0.98 with 100. No estimate without
  labels came close, and that is most of the remaining gap.
- **`arcsinh` as the default encoder** cost `multipath`, whose decibel features cross zero, 5% to 25%,
  and would have split fleets into two spaces. Choosing it by Box-Cox likelihood did not separate
  `links` from `latent`. The site applies it to features that are positive and vary widely.
- **A search over class frequencies by the mixture's likelihood** solved the empty night (0.25 with
  100 labels), but prefers narrow hypotheses when the curve's amplitude is wrong: 2.16 without labels,
  and 3.6 on correlated `multipath`.
- **Otsu's and the minimum-error threshold** for the dense cluster called up to 25% of occupied rows
  empty. A fixed range above the densest rows, with a required gap, calls 1% so.
- **The fleet's covariance of offsets,** in the metric or as the offset's prior, gained nothing (1.31
  against 1.30 to 1.81), so blends do not carry it. Nor do they carry the fleet's mean curve, which
  gained 4% without labels and cost `latent` installation 12%.
- **The fleet deviations at full weight for labelled sites** cost the generators up to 13%. Their
  weight now falls with the number of samples.
- **A limit on the posterior's sharpness** for persistent rows raised the intervals' coverage on `days`
  from 63% to 82%, but cost correlated `multipath` 7% and `paper` 10%. Not taken.
- **Against harm from unlike peers** in six-site `motion` fleets (2.05 alone, 2.19 with the blend): mixing
  in the unshared means gave 2.16, trusting a thin blend's range less 2.13, and falling back at one
  standard error nothing. Each cost other cases. A site with a few dozen correlated labels cannot
  tell that its peers are other rooms, and this harm remains.
- No gain: Student-t weights, leaving a row out of its own score, noise that grows with the count, an
  eigenvalue floor in place of loading, more than three iterations.
- **Smoothing the predictions over time** gained only on `paper` (0.47 to 0.38), and would make a
  count depend on its neighbours in a file. Not taken.

## What the earlier estimator did better

It had nonlinear eigenvalue shrinkage and a cross-validated temperature.
They suit independent noise, and are gone. `benchmarks.accuracy.regression` measures the cost on the
generators. Four unit tests on the toy site changed:

| Test | Before | Now |
|---|---|---|
| Ordinary rows after adapting to random numbers | Under 0.04 worse | 0.053 worse; the limit is 0.06 |
| 324 features, 40 labels, white noise: gain from 500 rows | Over 20% | None (1.17 to 1.20). The drift prior is too tight to learn means from rows; removed |
| Waiting for more rows when noise is correlated | Unchanged after 100 rows (1.77) | It adapts at once (0.20); removed |
| A blend that repeats the site's classes at higher counts | Fallback | The range prior makes it harmless. Another test provokes the fallback |

## Detecting a move

The statistic is the least mean squared residual of the last 12 runs, without the curve and the two
directions of a gain, relative to the noise. Its limit is 0.9.

| Rows | Median | Highest |
|---|---|---|
| The same link on the next day, also with a gain of 2 dB | 0.05 | 0.45 |
| `latent` with strong drift | 0.36 | 0.88 |
| Another room, one link | 0.9 | |
| Another room, four links; another `motion` or `latent` site | 3.5 or more | |

So a move between two similar rooms is noticed about half of the time with one link. The first version
took the gain's direction from the new rows, which removed the very offset that it looked for.

## Privacy of the unlabelled mean

Blocks of rows are not enough. If 256 rows are both labelled and counted, and 255 are published, the
exact mean minus the prototypes is the last row. Weights that are seeded by the rows themselves leave
noise of about 4.6 standard deviations in that difference, and move the mean by 0.02 of one.

## One check on another recording

The constants were chosen on all of Wi-CaL, with no room or day left out, so its figures are
development figures. WiCount (the public repository `RS2002/CSI-BERT2`) played no part in that, and
the final model was run on it once. It has one meeting room, one ESP32-S3 link, one evening and 0 to 3
people. Four bands of 13 subcarriers stand in for sites, a row is 7 amplitude statistics of 25
packets, and the labels follow the `links` split. Training rows are the first 45% of a recording and
test rows the last 45%, of another recording for the counts 1 and 2.

| MAE by the target's labels | 0 | 30 empty | 3 | 10 | 30 | 100 all |
|---|---|---|---|---|---|---|
| A constant | 0.94 | 0.94 | 0.97 | 0.92 | 0.92 | 0.94 |
| Local ridge | 0.94 | 1.51 | 0.92 | 0.74 | 0.77 | 0.48 |
| `none` | 1.51 | 1.51 | 0.72 | 0.59 | 0.58 | 0.45 |
| `peer` | 0.56 | 0.55 | 0.53 | 0.51 | 0.49 | 0.44 |
| Coverage of the 80% interval | 0.86 | 0.86 | 0.90 | 0.91 | 0.93 | 0.95 |

The order of the methods is that of Wi-CaL. It is a weak check: its sites are more alike than real
ones, and it has no second day.
