# Adapting to unlabelled rows

This describes the estimator of release 0.1.0. [recorded-csi.md](recorded-csi.md) has its successor.

## Problem

In the `drift` scenario of `latent`, sharing made 19% of sites worse by over 0.05 MAE, although it
helped on average. Drift adds an offset to a site's rows. The counters with and without the blend
project it onto slightly different discriminants, so each gets its own random bias. No labelled
sample shows that bias, so no fallback rule can choose the better counter. The rows that the site
counts do show it.

## Method

NumPy prototypes, then the real model, on 60 to 200 sites of seed 1. Choices used `latent` and two
throwaway generators, each at several noise levels, scales and feature counts. `multipath` was in
every comparison as a check, and prompted the choice of the temperature, so only its fresh seeds are
held out.

- **Isotropic:** 20 cohorts with smooth curves, site offsets, skewed classes and white noise, in 64 to
  256 dimensions. Variants add noise that is correlated in time, or test on all counts equally.
- **Rough:** random-walk or unordered class means and low-rank noise. Sites label 9 classes, or
  Dirichlet-skewed ones. Variants have ReLU features, heavy tails, and 2 to 1,024 features.

Pairs are the MAE of `none` / `peer`. "Mean" is the geometric mean over 14 to 18 fleets; the set
differs between tables, so compare within one.

## Each step

Each row adds one change to the row above.

| Step | `latent` | `latent`, drift | Isotropic, 256 features | Mean |
|---|---|---|---|---|
| No adaptation | 0.556 / 0.531 | 0.967 / 0.924 | 0.745 / 0.563 | 1.035 / 0.848 |
| Means, by expectation-maximization | 0.608 / 0.567 | 0.667 / 0.615 | 0.989 / 0.716 | 1.097 / 0.895 |
| Leave each row out of its own score | 0.565 / 0.532 | 0.621 / 0.574 | 0.646 / 0.549 | 1.021 / 0.863 |
| The class prior | 0.526 / 0.502 | 0.616 / 0.564 | 0.607 / 0.533 | 0.960 / 0.791 |
| The noise covariance, once | 0.477 / 0.460 | 0.579 / 0.536 | 0.608 / 0.531 | 0.884 / 0.707 |
| Three times, with twice the iterations | 0.465 / 0.452 | 0.527 / 0.498 | 0.608 / 0.532 | 0.863 / 0.681 |

Plain expectation-maximization is worse than nothing. With many dimensions a row pulls its class
mean toward itself, and then keeps its first assignment. The leave-one-out correction needs only
inner products that the iteration has already.

Later changes, each by itself:

| Change | Fleet | Without | With |
|---|---|---|---|
| First noise estimate in iteration 2, not 4 | Rough, 256 features | 1.533 / 0.462 | 1.219 / 0.406 |
| Count rows as noisier while the offset is large | `latent`, drift | 0.608 / 0.574 | 0.574 / 0.531 |
| Fit the drift's size as if rows were 16, not 4 times noisier | `multipath`, no labels | 1.208 | 1.131 |
| Fit the prior's uniform share | Isotropic, all counts tested | 0.904 / 0.835 | 0.820 / 0.744 |
| The same | Isotropic, correlated | 1.222 / 0.885 | 1.301 / 0.890 |
| Three steps an iteration | `latent`, no labels | 0.787 | 0.736 |
| The same, so not taken there | `latent`, 3 labels (`peer`) | 0.818 | 0.908 |
| The fitted prior counts as 1,000 rows, not 100 | Rough, 1,024 features, 250 or more labels | 0.953 / 0.720 | 0.858 / 0.705 |
| Decide with the temperature that the labels fitted | `multipath` | 0.752 / 0.733 | 0.730 / 0.716 |
| Wait for 32 independent rows, by the labelled rows' autocorrelation (measured at 24) | Isotropic, correlation 0.8, 40 rows | 1.593 / 0.905 | 0.891 / 0.752 |
| No adaptation below 8 features | Rough, 2 features | 1.106 / 1.105 | 1.031 / 1.030 |

Three noise estimates in 12 iterations gain about 1% over two in 10, and were not taken: the
evaluation of 4,000 sites would pass a minute on 8 cores.

## Failures

- **Predictive variances** in the likelihood, so that uncertain classes attract rows: mean 1.000 /
  0.743 against 0.836 / 0.696. They widen the gain over `none`, but only by weakening `none`.
- **Matching the mean row to the class prior** finds drift along the curve faster (0.611 to 0.533
  with `peer`), but mistakes new class frequencies for drift (0.808 to 1.089). A guarded version
  gained nothing on average, and was removed.
- **Adding the assignments' ambiguity to the covariance,** as exact expectation-maximization does:
  0.880 / 0.699 against 0.859 / 0.684.
- **Starting the blend's adaptation from the noise of the unshared one** saved time, and made 35% of
  drifting sites worse.
- **Counting all rows as noisier** helped under drift, but cost `none` its whole gain on the
  isotropic fleet (0.693 against 0.589). The first guess was that the residuals then held signal.
  Residuals from unshrunk means changed nothing, so that guess was wrong.
- No gain: a noise factor from the labelled rows' autocorrelation, over-relaxation, smoothing the
  adapted prior, and a cap on each class's rows.

## Harm

Adaptation alone left 8% of drifting sites worse, because the two iterations stop at slightly
different shifts along the curve. Averaging their results cancels part of that. `z` is the blend's
held-out gain in standard errors; "harm" is the share of sites worse than `none` by over 0.05.

| Rule, 15 fleets of 200 sites | Mean MAE of `peer` | Harm: all fleets; `latent`; drift |
|---|---|---|
| The blend alone | 0.655 | 3.8%; 9.0%; 12.0% |
| Mix the means before adapting, 0.75 + 0.2 z (the earlier rule) | 0.658 | 3.2%; 7.5%; 9.0% |
| Pool the posteriors, equal weights | 0.731 | 1.3%; 3.5%; 5.0% |
| Pool, unshared weight 0.5 - 0.2 z | 0.660 | 1.8%; 3.5%; 5.5% |
| **Pool, 1.2 - 0.3 z, times the uncertainty that the blend leaves** | 0.667 | 1.1%; 1.5%; 3.0% |

The last factor keeps the blend in charge of classes that the site never labelled: without it, the
fleet with unordered classes scored 1.16 against 0.85. The likelihood of the unlabelled rows was no
better a guide than `z`, because it cannot see a shift of all counts.

## Misleading rows

`none`, scored on ordinary rows after adapting to 512 others. The guard gives each row to the
adapted or the unadapted counter, whichever makes it likelier.

| Adapted to | `latent`: no guard, guard | `multipath`: no guard, guard |
|---|---|---|
| Nothing | 0.556 | 0.726 |
| Ordinary rows | 0.466, 0.466 | 0.715, 0.716 |
| An empty room | 0.486, 0.490 | 1.125, 0.738 |
| One other count | 0.559, 0.556 | 0.800, 0.790 |
| 90% empty rooms | 0.465, 0.467 | 0.969, 0.865 |
| Rows of a much later time | 0.674, 0.564 | 0.975, 0.709 |
| A stuck sensor | 0.929, 0.558 | 1.277, 0.726 |
| Random numbers | 3.701, 0.556 | 3.999, 0.726 |

The loss with 90% empty rooms comes from sites that never labelled an empty room. It remains.

The evaluation adapts to the rows that it then scores. A running site mostly adapts to earlier ones.
Adapting to 300 other rows of the same period scored 0.468 / 0.451 against 0.471 / 0.453 on `latent`,
and 0.718 / 0.705 against 0.721 / 0.703 on `multipath`. With strongly correlated rows it is worse
(0.583 / 0.550 against 0.559 / 0.522, and 1.004 / 0.935 against 0.969 / 0.875).

Smoothing counts over time was not built. It would gain on correlated rows, but a file that is
sorted by label would leak its labels through it.

## Result on the built-in generators

The model before and after all of this, on the same fresh fleets (seeds 401 and 402), with the share
of sites that sharing makes worse.

| Fleet | Before | After |
|---|---|---|
| `latent`, `standard` | 0.562 / 0.526 (3.2%) | 0.473 / 0.452 (1.0%) |
| `latent`, `drift` | 0.919 / 0.872 (14.8%) | 0.561 / 0.502 (2.2%) |
| `latent`, `correlated` | 0.831 / 0.677 (2.0%) | 0.635 / 0.528 (1.8%) |
| `multipath`, `standard` | 0.736 / 0.721 (2.8%) | 0.726 / 0.713 (0.5%) |
| `multipath`, `drift` | 0.773 / 0.758 (4.0%) | 0.756 / 0.738 (0.8%) |
| `multipath`, `correlated` | 1.078 / 0.932 (6.0%) | 1.039 / 0.938 (4.5%) |

Unlabelled rows supply part of what a blend supplied, so the gain over `none` shrank in most of these.
The share of `fedapa`'s gap to the oracle that `peer` leaves grew too (0.54 to 0.68 in the first row).
Evaluating 4,000 sites on 8 cores went from 33.3 s to 52.7 s (medians of three alternating runs).

## Result on the throwaway generators

The final code on a fresh seed (401), 200 sites each, read from fleet files. The last column is `peer`
without adaptation.

| Fleet | `local` / `none` / `fedapa` / `peer` | Against `local` | Against `none` | Sites worse | Unadapted |
|---|---|---|---|---|---|
| Isotropic, 128 features, low noise | 0.534 / 0.171 / 0.171 / 0.158 | -70% | -8% | 0.0% | 0.175 |
| Isotropic, 256 features | 1.352 / 0.574 / 0.567 / 0.497 | -63% | -13% | 0.0% | 0.532 |
| Isotropic, 64 features, high noise | 1.655 / 1.134 / 1.087 / 1.032 | -38% | -9% | 1.0% | 1.062 |
| Isotropic, all counts tested | 2.475 / 0.782 / 0.883 / 0.629 | -75% | -20% | 4.5% | 0.972 |
| Isotropic, correlated and drifting | 1.351 / 1.173 / 0.895 / 0.841 | -38% | -28% | 1.5% | 0.962 |
| Random walk, 9 classes labelled | 2.702 / 1.183 / 1.176 / 0.807 | -70% | -32% | 0.0% | 1.197 |
| Unordered, 9 classes labelled | 5.549 / 4.154 / 3.931 / 0.927 | -83% | -78% | 0.0% | 2.008 |
| A straight line, 16 features | 1.796 / 0.821 / 0.822 / 0.818 | -54% | -0% | 1.0% | 1.073 |
| ReLU features | 2.309 / 0.974 / 0.951 / 0.675 | -71% | -31% | 1.5% | 0.792 |
| Heavy tails, correlated | 2.816 / 1.086 / 1.012 / 0.808 | -71% | -26% | 1.0% | 1.128 |

Adaptation does not help everywhere. On the correlated isotropic fleet it costs `none` 4% (1.227 to
1.282, seed 1), which overstates the gain from sharing there. With noise so high that the MAE passes
2, it cost 4% to 5% with and without sharing. With unordered classes and almost no noise, where the
blend lacks some counts, `peer` rose from 0.08 to 0.14.

## Why `multipath` gains so little

Its body size varies by 8% and looks exactly like a change in count. A classifier that knows each
site's class frequencies and sees the effective count with no other noise has an MAE of 0.51, where
`local` has 0.89. So even that is only 43% below `local`, before any activity or estimation noise.

Its signal also lies in few directions, which 20 samples find: the true class means gain 2% over
`none`. Whatever else a blend's means could say, such as the signal's subspace or the curve's shape,
the oracle's blend says too, and the calibration already fits the shape. No separate subspace model
was built.

## Cost at 1,024 features

A round took 1.8 s and 170 MB: three eigendecompositions of order 1,024, and several copies of the
window. Only the final noise model needs all samples. The models for the calibration's metric and
for the folds now take 384 evenly spaced contrasts, which also bounds their order. Contrasts and the
eigenvalue shrinkage run in blocks, the window is not copied to float64, a complete basis whitens
with one product, and an encoder with orthonormal rows is inverted without a decomposition (0.5 s at
start). These were measured together.

The adaptation's noise estimates have a total order of 720 at most. Above that it moves only the
means and the prior, which helps `peer` (0.734 to 0.705) and costs `none` (0.910 to 0.916) on a very
noisy fleet with 1,024 features and 250 to 1,500 labels a site.
