# A mask with a secret

## Problem

[The deterministic mask](deterministic-masking.md#found-by-a-review) was built against histories with 100 deletions, and made simpler ones
worse than in 0.3.1. Anybody could compute it, so each column added a fingerprint of the block: one upload identified 99% of the blocks of 16 values in 32
proportional columns, against 7% for the exact mean. And equal blocks added their masks linearly, which biased a class by up to half a standard deviation.

## Design

The mask is the same function, with three changes.

| Change | Reason |
|---|---|
| A secret seeds the basis of the row noise | An observer cannot compute it for a guess. The secret is in the model's header, so resets, backups and saved models keep it |
| The rounding step is a power of two times a secret unit | With many columns, the powers of two alone showed the block's spread precisely |
| The norm of the masks' sum is at most 4 times that of independent masks | The bias of equal blocks falls with the root of their number. Up to 16 copies of each block are masked as before |

The weights still follow the public basis. They are one of three choices, and are all that outlasts many deletions.

A [second step](#second-step) has moved the secret to the device, and added noise along a common factor.

The secret is random, or comes from `PROTOBLEND_MASK_SECRET`. All new models of a process share the random one, so two with the same samples still
give one prototype. `evaluate`, the tests and the accuracy benchmarks fix it, to be repeatable.

## Options

Blocks identified from one upload, in percent. The observer knows the code, and masks every block with 60 to 240 secrets of its own. It fits a mixture of three normal
distributions to each block, or counts the values of each column if their grid is public. Each cell rests on 1,008 or 2,240 uploads. Two versions of that
fit gave the ranges. Any such figure is a lower bound; the simpler observer of `--guess` gets 16, 48 and 10 for the chosen design.

| | `a`, `b`, `a + b`, `a - b` | `a` and `b` in 16 random combinations | 16 values in 32 columns |
|---|---|---|---|
| 0.3.1, nearest upload | 35 | 100, by the last digits of float32 | 6 |
| Deterministic mask | 51 | | 99 |
| Secret noise | 31 | 92 | 34 |
| **Secret noise and steps** | 12 to 15 | 66 | 19 to 20 |
| Secret weights too | 10 to 11 | 44 to 51 | 13 to 14 |
| Secret noise and steps, and secret noise of 0.4 on each weight | 13 | 58 | 10 |
| The same, with secret weights | 9 | 44 | 6 |

- Noise on the weights nearly closes the last column, but gives some row a large weight. Ordinary corrections of float rows then showed that row to 0.68 standard
  deviations, against 0.78. With less weight moved, it was still 0.72 to 0.75. A class of three samples from 16 possible rows must not cost every site.
- Secret weights gain little, and leave nothing that survives deletions.
- A secret from `/etc/machine-id` would survive deletions without an option. But the fleet guide suggests that value as the site id, so the cluster sees it.
  It also sees the token.
- A limit of 2 times the independent norm, not 4, left 100 replays of integer rows the error 0.30 to 0.49. Without a limit it was 0.72 to 0.90. Both
  ran with the noise on the weights.

## Results

`python -m benchmarks.upload_privacy`, 8 seeds. Each cell has the lowest error of its signals in standard deviations: first of independent features, then of the others.
The middle column has 16 seeds.

| | 0.3.1 | Deterministic | Now |
|---|---|---|---|
| 4 deletions | 0, 0 | 1.25, 0.53 | 1.25, 0.55 |
| 100 deletions | 0, 0 | 1.25, 0.53 | 0.60, 0.54 |
| The same, with `PROTOBLEND_MASK_SECRET` | | | 1.14, 0.55 |
| 35 deletions, 7 rows | 0, 0 | 0.69, 0.41 | 0.49, 0.35 |
| 100 resets, rerounded | 0.15, 0.02 | 1.07, 0.53 | 0.98, 0.53 |
| 100 replays, rerounded | 0, 0 | 1.07, 0.58 | 0.84, 0.38 |
| 100 replays of integers in runs | Not published: 0.88 | 0.94, 0.79 | 0.52, 0.54 |
| 680 such replays | Not published | | 0.22, 0.35 |

The best linear estimate of the best known of 7 rows after 70 deletions has the error 0.23. With a kept secret, it is above 0.4 as before.
A review's observer, who also tries the 81 choices of weights for 4 rows, reached 0.33 to 0.38 after 100 deletions in 3 of 4 seeds, and 0.25 after 400. The deterministic mask left
about 1.0. This loss has the expected failure `deleted_states_average_mask`: a secret outside the state directory could still remove it.

The error of a prototype of 600 samples, in standard deviations, over 12 seeds. Version 0.3.1 has no mask here, but leaves out repeated rows.

| | 8 floats | 8 integers | 2 integers | 1 integer | 4 binary | 600 nearly equal blocks |
|---|---|---|---|---|---|---|
| 0.3.1 | 0 | 0 | 0.25 | 0.59 | 0.07 | 0 |
| Deterministic | 0.04 | 0.03 | 0.06 | 0.22 | 0.17 | 0.52 |
| Now | 0.03 | 0.03 | 0.05 | 0.10 | 0.09 | 0.08 |

The mask's variance for 3, 12 and 60 samples is 0.76, 0.60 and 0.55 of the sampling variance, against 0.77, 0.63 and 0.58. In one run of `benchmarks.accuracy.sharing` with 40 sites
for each generator, the MAE of `peer` in `few_samples` went from 2.46, 0.63 and 0.75 to 2.44, 0.63 and 0.74.

## Second step

The design above left three expected failures, and one of them was worse than in 0.4.0 under defaults: a deleted state.

**The device keeps the secret.** A new state reads it from a random file in the user's state directory. Deleting the site's state is then the row "secret kept". If the file cannot be written, the secret
lasts for one process, as before. `/etc/machine-id` needs no write, but the cluster may know it, and images share it. Only a device that loses both keeps `deleted_states_average_mask`.

**Noise along a common factor.** Independent noise averages out over columns that follow from each other. Each row's noise now gets a second part with its block's correlations, scaled by the square of how
nearly the block's rows lie on a line. Independent features get almost none, so no row gets the large weight that ruled out noise on the weights.

These trials called `mask_sum` directly. The common factor is that of three fixed sets of rows after 40 deletions with other secrets; its test needs 0.35. The last column is the mask's variance for 3 correlated samples.

| | 10 values in 32 columns; exact mean 18% | Common factor | Variance |
|---|---|---|---|
| Before | 22% | 0.31 | 0.88 |
| Secret part 0.5, not squared | 12% | 0.32 | 1.01 |
| Secret part 1.5, not squared | 11% | 0.39 | 1.69 |
| Secret part 1, not squared, and 30% of all noise public | 21% | 0.62 | 1.59 |
| Secret part 0.75, not squared, and the moved weight 1.0 | 12% | 0.39 | 1.24 |
| Secret part 0.5, public part 0.15 | 12% | 0.36 | 1.06 |
| **Secret part 0.6, public part 0.3** | 11% | 0.43 | 1.18 |

Public noise in every feature raised the best known of 7 rows after lost secrets only from 0.33 to 0.42, and identified blocks again. No setting brought 16 combinations of 2 features below 42%,
which has the expected failure `combined_columns_identify_blocks`. With 40 sites for each generator, the MAE of `peer` in `few_samples` was 2.43, 0.63 and 0.74, both without and with this step and the
[checks for held measurements](held-measurements.md).

The releases on the same cases: errors for 32 integers and for a common factor. The releases have 4 seeds, and the nearest upload as their observer. "Now" has 8 seeds.

| | 0.3.1 | 0.4.0 | Now |
|---|---|---|---|
| 100 deletions | 0, 0 | 1.24, 0.42 | 1.14, 0.69 |
| The same, with a lost secret | 0, 0 | 1.24, 0.42 | 0.62, 0.65 |
| The same, rerounded | 0, 0 | 1.07, 0.47 | 0.55, 0.67 |
| The same, changed by 3% | 0.01, 0 | 0.30, 0.32 | 0.28, 0.43 |
| 35 deletions with a lost secret, 7 rows | 0, 0 | 0.70, 0.39 | 0.50, 0.49 |
| 35 resets, 7 rows, rerounded | 0.30, 0.02 | 0.70, 0.38 | 0.66, 0.39 |
| 100 resets, rerounded | 0.17, 0.02 | 1.07, 0.47 | 0.98, 0.69 |
| 100 resets, changed by 3% | 0.16, 0.01 | 0.30, 0.32 | 0.27, 0.38 |
| 100 replays; in runs; with a held row | Not published | 1.26; 0.90; 1.51 | 1.08; 0.67; 1.63 |
| 100 replays, rerounded | 0.27, 0 | 1.14, 0.54 | 1.11, 0.46 |
| Bias of 600 nearly equal blocks | 0 | 0.56 | 0.08 |
| Identified: 2 features of 3 values | 35% | 19% | 11% |
| The same, with their sum and difference | 35% | 51% | 16% |
| The same, in 16 combinations | 95% | 100% | 45% |
| 16 values in 8 and in 32 columns | 7%, 7% | 52%, 100% | 6%, 6% |

We kept this mask. It is worse than that of 0.4.0 after many lost secrets and replays in runs, where it still leaves half a deviation. Each release has a case that shows a row or a block outright.
Not repeated for this step: 680 replays of independent features, the observer who fits mixtures, and the one who tries every choice of weights.

## Third step, rejected

Each of two expected failures has a setting that passes its test. Both settings cost every site for a rare history, so the mask is unchanged.

**Smoother noise, for rows that return changed by 3%.** The errors are those of 64 floats and of a common factor after 100 resets, over 4 seeds. The bias is that of 600 samples, over 12 seeds.

| `_MIN_FREQUENCY` | Errors | Bias: 8 independent features | 32 with a common factor | Two clusters in 2 features |
|---|---|---|---|---|
| **8** | 0.29, 0.32 | 0.03 | 0.04 | 0.08 |
| 4 | 0.28, 0.52 | Not measured | Not measured | Not measured |
| 2 | 0.42, 0.45 | 0.03 | 0.10 | 0.11 |
| 1 | 0.66, 0.79 | 0.03 | 0.14 | 0.14 |

Noise that survives a change of a row is shared by its neighbours, and so does not average out. With 2, four tests of the prototypes' precision failed.

**Noise in the plane of every block, for 16 combinations of 2 features.** The exact mean identifies 35%. The observer has 40 secrets, and the variance is that of 3 independent samples.

| Noise in the plane | Identified | Mask's variance |
|---|---|---|
| **Only near a line** | 50% | 0.76 |
| Always | 35% | 1.04 |
| Always, doubled | 33% | 1.41 |

A site cannot choose that noise by its columns, because any three rows lie in a plane.

## What no mask can do

**Survive a lost secret, and resist guessing.** A site without state or secret has only its rows, what the cluster knows, and new random numbers. The part of a mask that
depends on the random numbers averages out over deletions, and an observer can compute the rest for a guess. So the part that survives must be too coarse to identify a block. Here it is
the choice of one row in three.

**Have no bias, and hide replays.** A room that repeats four rows and a replay of them [have the same bytes](deterministic-masking.md#what-no-mask-can-do), and a bias
of `e` in the first leaves an error of about `2.6 e` in the second. This design has 0.08 and 0.22. We chose the smaller bias, because sensors of few values do repeat rows, and a row
that is a quarter of a full window describes the class more than one moment. Replays with `ids` are recognized.

**Hide the spread.** Noise that suits both a narrow and a wide block [shows which it is](upload-masking.md#what-remains), and each derived column is one more measurement of that.
The last column of the options is what remains.

The limits on larger changes of a row and on constant features are unchanged. Not measured: an observer who learns the secret steps or the basis from many uploads with known rows.
