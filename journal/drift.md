# Drift between days

## Problem

Drift between days is the largest part of the error on Wi-CaL: an earlier prototype measured 0.24 from the rows' noise, and 0.73 with
drift. The aim was an MAE of 0.85 with 10 labels and 0.75 with 100, from about 1.3 and 0.9. A second aim was no loss on any other recording or generator.
The first attempt failed at both, and was removed; commit `330b6c9b` has it. [The second](#the-second-attempt) is in the product.
It gains 0.04 to 0.09 on Wi-CaL without a blend, **which is still far from the aim**, and loses up to 0.03 on WiCount.

## Method

The real model ran on cached checkpoints: two windows of 260 rows for each of 60 recorded site-days and each labelling, with peers in the same room.
I also scored 84 sites of each generator, and WiCount, from which I made four sites of 13 subcarriers each. Cells are changes of the MAE.
Weights were chosen on one seed of labels, schedules and fleets, and checked on another. The two rooms are the same in both.

## The lead

Of 30 rules that I [switched off one by one](model-ablation.md), one mattered far more than the others: without the session effects in the metric,
the error with 100 labels rises by 0.33. So drift has preferred directions, and ignoring them helps. Labels show those directions only if they come from
several recordings. I looked for them in the unlabelled rows.

| Change, on the first seed | 3 labels | 10 | 30 | 100 | 4 answers | `motion` | `latent` | WiCount |
|---|---|---|---|---|---|---|---|---|
| The MAE before | 1.651 | 1.317 | 1.321 | 1.071 | 0.896 | 2.008 | 0.692 | 0.484 |
| Discount the empty room's offset from class 0 | +0.075 | -0.036 | -0.032 | -0.054 | +0.011 | +0.048 | 0 | +0.008 |
| The same, only if the site has labelled class 0 | +0.030 | -0.026 | -0.012 | -0.062 | +0.012 | +0.007 | 0 | +0.004 |
| Discount the variance between runs of the empty room | +0.025 | -0.026 | -0.055 | -0.039 | +0.054 | +0.002 | 0 | -0.002 |
| Discount the occupied runs' residuals from a line | +0.063 | -0.013 | -0.038 | -0.017 | -0.046 | +0.035 | +0.022 | +0.021 |
| The same, with less weight for few labels | 0 | -0.020 | -0.023 | -0.020 | -0.042 | +0.019 | +0.004 | +0.011 |
| **The second and the fifth together** | +0.022 | -0.038 | -0.026 | -0.052 | -0.040 | +0.029 | +0.004 | +0.014 |
| Move the labelled classes halfway to a line | 0 | +0.002 | -0.028 | -0.043 | -0.015 | -0.007 | +0.009 | -0.007 |
| Temper the likelihoods by the measured drift | -0.006 | +0.005 | +0.006 | +0.004 | +0.011 | -0.005 | -0.002 | +0.003 |
| A diagonal loading of 1, not 0.15 | +0.044 | -0.009 | +0.013 | +0.012 | +0.051 | +0.014 | -0.010 | +0.004 |
| Session effects at weight 15, not 6 | 0 | -0.020 | -0.016 | -0.005 | +0.001 | +0.009 | +0.006 | +0.002 |

On the second seed, the chosen pair gave -0.030, -0.024, -0.032 and -0.043 with 3, 10, 30 and 100 labels. It cost 0.071 with labels of low counts alone,
0.019 on WiCount and at most 0.004 on a generator. So the gain is small and not free. At first I kept it, because it also holds for answers to label requests, which is how
sites should be labelled. The offset's weight in `330b6c9b` falls a little faster with few labels than in these runs.

The full benchmarks, which also include [the deleted rules](model-ablation.md), agree only in part. Without a blend, seed 4 at 300 rows an hour went from 1.40, 1.16 and 0.96 to 1.36, 1.14 and 0.91
with 10, 30 and 100 labels. Seed 0 at 1,200 rows an hour went from 1.17 to 1.15 with 30 labels, but from 0.92 to 0.94 with 100.

A later run found one more cost. On `latent` with `correlated`, the runs' residuals raise the MAE from 0.650 to 0.675, and the empty room's offset changes nothing.

## Why the terms were removed

With them, the MAE was 1.27 with 10 labels and 0.90 with 100, far from the aim. Their gain of about 0.03 was measured in the two rooms on which their
weights were chosen. On the only other recording, WiCount, they lost 0.01 to 0.02, and on `latent` up to 0.025. Nothing shows that a new room would gain.

The removal has costs too. These are the benchmarks of [Accuracy](../docs/accuracy.md), with peers. The second column also has the two changes below the table.

| Figure | With the terms | Without |
|---|---|---|
| MAE with 30 and 100 labels, at 1,200 rows an hour | 1.11, 0.93 | 1.11, 0.91 |
| MAE with 10 and 100 labels, at 300 rows an hour | 1.27, 0.90 | 1.28, 0.95 |
| MAE with 4 and 10 answers | 0.86, 0.67 | 0.88, 0.71 |
| The same for empty rows | 0.11, 0.09 | 0.09, 0.05 |
| `ok` rows with 100 labels, and with 4 answers | 55%, 22% | 43%, 15% |
| Wrong `ok` rows with `30 low` labels, peers in the same and the other room | 2.1%, 3.0% | 0.5%, 1.5% |
| The same with 10 labels and peers in the other room, and on `motion` with `correlated` | 1.7%, 0.8% | 3.4%, 2.0% |
| Generated scenarios that harm over 5% of their sites | 2 of 48 | 4 of 48 |

The terms had hidden the need for [one deleted rule](model-ablation.md), which is back. Matching rows now also [lower the floor of trust](blend-trust.md#with-answers-to-label-requests).
The constants of the status `ok` were not searched again after the removal.

## Failures

- **The line** gained on every recording, but it assumes the shape of the curve. Four tests failed in which a count is a linear function of the
  features, one with an error of 1.0. I dropped it.
- **Averaging counters.** A quarter of a counter with a diagonal metric gained 0.04 to 0.08 with up to 10 labels and 0.15 on `motion` with drift,
  but lost 0.03 to 0.10 with answers and on `latent`. A quarter of the unadapted counter gained nothing.
- **A bias.** Occupied rows are counted 0.2 to 0.4 too low, but adding 0.25 or 5% changed the MAE by under 0.02.

What remains of the drift lies along the count's direction. There it looks like people, and only a label shows it: ten answers from two days
reach about 0.7, where 100 labels of one day give 0.9.

## Was 0.3.1 better?

An earlier prototype had measured 1.16 and 0.91 for 0.3.1, against our 1.28 and 0.95. Those were other labels and another row rate. On the same 120 site-days
(seed 4, 300 rows an hour, peers in the same room), these are the MAEs alone and with peers, and the harmed share:

| Labels | 3 | 10 | 30 | 100 |
|---|---|---|---|---|
| 0.3.1 | 1.89, 1.64, 30% | 1.40, 1.29, 30% | 1.16, 1.12, 23% | 0.96, 0.93, 14% |
| Before the second attempt | 1.89, 1.67, 12% | 1.39, 1.28, 8% | 1.16, 1.13, 8% | 0.96, 0.95, 3% |
| After it, with the [refitted trust](blend-trust.md#the-second-rule) | 1.80, 1.69, 8% | 1.34, 1.27, 6% | 1.08, 1.07, 3% | 0.92, 0.91, 1% |

So there was no regression beyond 0.03. With 3 labels we are now 0.05 behind, for a quarter of the harm.

## The second attempt

The first attempt discounted single directions. A plot of the recordings' class means showed something else: features differ. The deviations
of the amplitudes move by under half of their noise between days, and the amplitudes' levels by up to three times it. A site can see which of its features
have drifted, from the offset across the curve.

I saved two checkpoints of each site-day with about 340 occupied rows each, and 60 sites of ten scenarios of each generator. The rows come in runs of 24, so the filter
lags and all MAEs are about 0.1 too high. The forms were tried on seed 0. The constants were chosen on its days 0 and 1, `motion` and `latent`. Day 2 of seed 1, `multipath`, WiCount
and simulated CSI were then scored once, and showed two faults, which I fixed. So they are no clean test either.

Changes of the MAE without a blend. `d` is each feature's offset in deviations of its noise, and `S` the noise's covariance.

| Added to `S` | 3 labels | 10 | 30 | 100 | 4 answers |
|---|---|---|---|---|---|
| The MAE before | 1.924 | 1.543 | 1.263 | 0.999 | 1.174 |
| `0.1 d^2` on the diagonal | +0.020 | -0.093 | -0.022 | 0 | -0.013 |
| 0.3 of the offsets' outer products | -0.027 | -0.032 | -0.025 | -0.020 | -0.021 |
| `0.3 S`, times the mean of all `d^2` | -0.016 | -0.149 | -0.018 | -0.002 | -0.031 |
| **`0.25 diag(d) S diag(d)`**; the product has 0.3 | -0.084 | -0.118 | -0.040 | -0.028 | +0.001 |

With 10 labels, most of the gain comes from the larger noise, which the third line has too. From 30 on it comes from the features' differences. In a toy
room in which a quarter of the features drift, the error falls by 37% to 75%. If half of them drift, nothing is gained.

Three terms were kept. Each line is the change by that term, on top of those above it. The first two are with peers and the third without.

| Term | 10 labels | 30 | 100 | 30 low | 4 answers | `motion` drift | `motion` correlated | `latent` correlated | WiCount, 10 |
|---|---|---|---|---|---|---|---|---|---|
| Drift by feature | -0.116 | -0.024 | -0.013 | -0.055 | -0.004 | -0.113 | +0.030 | -0.002 | +0.011 |
| An error that a recording's samples share, at 0.6; the product has 0.5 | -0.002 | -0.051 | -0.038 | -0.163 | -0.047 | -0.146 | +0.022 | +0.008 | +0.015 |
| At least 70% of the own slope | -0.027 | -0.006 | 0 | -0.001 | -0.073 | -0.112 | -0.186 | 0 | 0 |

- A site without labels must not use the first: its offsets are from its peers' curve. With peers in the other room, it lost 0.39.
- The offsets must leave out the directions of a gain, which the metric already has. With them, `latent` with `gain_change` lost 0.15.
- They must also leave out runs of extrapolated classes. An empty room that the site had not found was otherwise taken for drift.
- Wrong guess: I first gave the shared error to all labels that come in runs. It then smoothed clean curves, failed three tests, and cost WiCount 0.04. The samples' own autocorrelation
  tells the two apart.
- The calibration averages over all dimensions, so it can take a signal in a few of them for noise. It flattened the curve of 20 of 720 sites, and of 63 with the two new terms.
  I found that among the wrong `ok` rows, which were crowds counted as 0. The third term prevents it.
- A lower temperature for few labels gained up to 0.05 without labels, but raised the error of empty rows. Eleven other constants, each doubled or halved, gained under 0.01 in the mean.
