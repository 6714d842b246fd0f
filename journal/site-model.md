# The site model

This describes the estimator of release 0.1.0. [recorded-csi.md](recorded-csi.md) has its successor.

## Problem

A site has 20 to 200 labelled samples of 21 classes, in up to 1,024 dimensions, and a blend of
unknown quality. The design study showed that a site's own interpolation cuts MAE by 29% with no
sharing at all, so a weak baseline would make any blend look good. Users' features are unknown, so
no constant may be tuned to a generator.

## Method

NumPy prototypes, one change at a time, on `latent` seeds 1 and 2 (200 sites each). One generator
was too narrow a check, so throwaway fleets were added: isotropic noise in 256 dimensions, ReLU
embeddings, features whose units span several decades, unordered classes, large site offsets, and 8
features. "Mean" below is the geometric mean of MAE over 10 or 12 such fleets; the set and the
blends differ between tables, so compare within a row only. `multipath` was not used for any choice here.

## The noise covariance is most of the gain

`latent`, no sharing. Nearest class mean scores 1.076, and the true covariance 0.51 to 0.53.

| Covariance estimate | MAE |
|---|---|
| Linear shrinkage, chosen by leave-one-out likelihood on residuals | 0.683 |
| Cross-validated eigenvalues | 0.620 |
| Analytical nonlinear shrinkage | 0.610 |
| Helmert contrasts in place of residuals, quadratic-inverse shrinkage | 0.574 |
| **The same with a smoothed resolvent** | 0.554 |

- Plain residuals are linearly dependent (two samples of a class give r and -r). Leave-one-out then
  believes that the noise is tiny in the directions it has seen. The symptom was an oracle only 9%
  better than no sharing, with a fitted temperature of 0.35.
- Adding the rough contrasts between class means to the rows: 0.584 to 0.574.
- **Standardizing each feature broke on ReLU embeddings:** 1.39, against 0.99 for nearest class
  mean. A feature that is nearly dead in training gets a huge weight. A variance floor chosen on
  held-out rows gave 0.80, and still handles mixed units (0.76 against 3.13).
- Student-t sample weights: no gain (0.572 against 0.574). Only gross outliers are dropped.

**Wrong guess: sharing the covariance.** The true covariance looked like a 25% gain, so a blend was
given rows of peers' residuals. Every variant was worse than none (0.551 to 0.91, against 0.534):
prototypes' residuals contain signal. Even noise drawn from the nearest peers' true covariances gave
only 0.527 against 0.530. For sites without labels it lost too (mean 1.12 to 1.28, against 1.08).
Blends got no new field.

## Calibration

The design was a Gaussian process on (own minus blend). The model used is a joint process over both,
with shared, own and peer terms and 23 weights fitted by likelihood. It smooths the blend, fills
classes that both lack, and reduces to the unshared model when the shared weights vanish.

| Change, by itself | Without | With |
|---|---|---|
| One gain parameter for the whole curve (mean) | 0.614 | 0.610 |
| Separate own and peer weights (ReLU fleet, before the variance floor) | 1.45 | 1.37 |
| Squared updates, in place of 40 plain iterations (mean; 40 give 0.608) | 0.610 | 0.608 |
| Start at "like the peers" when there are few classes (mean, 2 samples) | 1.94 | 1.22 |
| The final covariance as the metric for a blend (mean) | 0.610 | 0.608 |
| Three periods with a random walk (50 rounds of drift, no sharing; shared 0.433 and 0.431) | 0.445 | 0.434 |
| The blend's support in the class prior (mean) | 0.613 | 0.610 |
| Any class prior (`latent`, no sharing) | 0.692 | 0.683 |
| 10% uniform prior (mean; with all classes weighted equally 0.945 and 0.928) | 0.575 | 0.576 |
| Noise that grows with the count (mean) | 0.610 | 0.610 |

The last one gained nothing on these fleets. It stays because it switches itself off, and motion
raises the variance of real CSI. The periods cost 3% to 7% on the ReLU fleet, which does not drift.

Failed: separate weights for the leading signal directions (0.97 against 0.76 with isotropic noise:
the directions are chosen on the same data); separate weights for loud and quiet noise directions
(0%); predictive variances in the likelihood (0.95 against 0.81 on the ReLU fleet).

## Fallback

| Rule | Mean MAE | Sites worse than no sharing |
|---|---|---|
| Always use the blend | 0.610 | 4.5% |
| Fall back on any held-out loss | 0.617 | 2.7% |
| Fall back on a loss of one standard error | 0.614 | 3.5% |
| A fixed share of 0.7 | 0.619 | 2.8% |
| A share of 0.7 + 0.15 z | 0.611 | 3.3% |

With 20 samples a hard switch is mostly noise. The choice is a share of 0.75 + 0.2 z, with a hard
fallback below z = -2. A start of 0.5 cut harm from 2.2% to 1.8% and cost 0.5% of MAE; it was not
taken. The remaining harm followed drift: 22% of sites in `drift`, where both counters are off by a
random shift that no training sample shows. [adaptation.md](adaptation.md) removes that shift, and
replaces the share of the means by a pool of the two posteriors.

## Cold start

Whitening along the blend's second differences looked like a large gain (0.85, against 1.53 for the
raw blend). That experiment was wrong: its blends had been shifted with the site's own samples. The
evaluation exposed it, with an oracle at 2.85 behind `peer` at 1.07. A precise blend's differences
are curvature, and whitening removed the signal. Without the leak, per-feature scales alone score
0.97 (mean) against 1.14, and are used.

Adapting the offset and covariance to unlabelled rows by expectation-maximization gave 0.82 against
1.08. It was built later, for all sites: see [adaptation.md](adaptation.md).

## Keeping earlier blends

A moving average converges to Saturday's blend within a weekend of 360 rounds. So the site keeps two
blends, and its samples choose by conditional likelihood; on 25 sites the full fleet's blend beat the
weekend's every time. The first version completed the winner with the loser's classes, and Sunday
was 1.8% worse than Friday. Now only the latest blend is ever completed.

## Faulty rare classes

A harsher fault than the generators': every tenth site claims 40% of the classes that it barely has,
so it is often the only holder. MAE of healthy sites, isotropic fleet (0.532 without faults):

| The claimed rows are | No defence | Screening and outlier test |
|---|---|---|
| Another count's | 0.596 | 0.583 |
| Random | 0.574 | 0.554 |
| 10,000 times too large | 0.623 | 0.561 |

On `latent` the first row falls from 0.546 to 0.542 (0.536 without faults). A first rule dropped
every class that lay nearer to a distant count than to its neighbour. It gained a little more (0.578)
but tripled the error on a true curve that bends back, which a unit test caught. This fault remains
the model's weak point.

## Privacy

"Change a class only when three samples changed" is not enough: {a,b,c}, {a,b,c,d,e,f,g} and {d,e,f}
give g. Blocks of whatever is pending fail after a restore, when {a,b,c} is followed by {a,b,c,d}.
Fixed blocks of three in order of arrival depend on the sample stream alone. They withhold up to two
samples a class, which still count locally.
