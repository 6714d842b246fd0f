# Which rules of the site model pay

## Problem

The site model had grown to 5,500 lines, with a rule for each reported bug. The aim was to delete each rule whose removal costs nothing on held-out
data, and 1,200 lines in all. **Only three rules could go.** Most of the others change nothing on the benchmarks, but a test of a real bug fails without them.

## Method

I switched off one rule at a time, on the checkpoints of [drift](drift.md). "Recorded" is the range of the change in MAE over eight labellings, and
"generated" that over three generators and WiCount. I then ran the model's tests without all the rules that had cost nothing. For the rules marked with a
star, I also ran the failed tests without that rule alone. For the others, the test's subject names the rule.

| Without | Recorded | Generated | Kept because |
|---|---|---|---|
| Session effects | -0.01 to +0.33 | +0.01 to +0.08 | Error |
| The anchors' positions | -0.07 to +0.11 | -0.04 to 0 | Error |
| Differences of consecutive rows | -0.11 to +0.13 | -0.02 to +0.04 | Error |
| Block means | -0.01 to +0.08 | 0 | Error without labels |
| Expectation-maximization | -0.04 to +0.03 | -0.03 to +0.09 | Error on `latent` and `motion` |
| The samples' ages | -0.01 to 0 | 0 to +0.05 | Error on `motion` |
| The correction of the loading | -0.02 to +0.04 | -0.01 to +0.01 | Error |
| Smoothing within runs | -0.01 to +0.03 | 0 to +0.01 | Error, and 0.03 of coverage |
| The labels' frequencies | -0.01 to +0.02 | +0.01 to +0.03 | Error |
| The variance of the end steps | -0.03 to +0.01 | 0 to +0.01 | 0.013 on empty rows |
| The vacant room's prior | -0.02 to 0 | 0 | 0.013 on empty rows |
| The last rows' range | 0 | 0 | 0.013 of coverage |
| Screening the blend's classes* | 0 | 0 | One of 51 sites of `motion` `faulty` is harmed without it |
| The blend's outliers* | -0.06 to 0 | 0 to +0.01 | A test of one wrong class |
| The unadapted fallback* | -0.01 to 0 | 0 | A test of stale rows |
| The largest gain of a run* | -0.01 to +0.01 | -0.01 to 0 | Tests of a change of gain |
| No adaptation to sparse rows* | 0 | 0 | A test of sparse features |
| A low anchor that stands for the empty room* | -0.01 to 0 | 0 to +0.01 | A test of an empty night on `multipath`, which loses 0.2 without it. The [drift terms](drift.md) hid that, so the rule was deleted with them in place, and restored after their removal |
| The limit on the gain | 0 | 0 | Tests of people who look like a gain |
| The quiet rows' nearest count | 0 | 0 | Tests of people who keep still |
| The mode `fallback`, glitches, the choice between blends, rare classes, samples of one count | 0 | 0 to +0.01 | A test each |
| The variance of sparse features* | 0 | 0 | No benchmark has sparse features, so nothing shows its cost |
| The blend's signal strength | -0.01 to 0 | 0 | Other clients implement it from the reference and its test vectors |
| Detecting a blend that copies the site* | 0 | 0 | **Deleted**. In a test, a copy raises the error by up to 3% |
| The variance of the signal's strength* | -0.01 to +0.01 | 0 | **Deleted** |
| Dropping the runs before a sudden change* | -0.03 to +0.01 | 0 | **Deleted** |

The last rule was meant for a change of gain, so I also scored that condition, on 32 site-days. Without the rule, occupied rows improved by 0.01 to 0.14.
The empty rows of sites without labels worsened by 0.04 to 0.09.

## What would remove more

The rules for a change of gain are about 100 lines, and those for the empty room about 150. Both infer something that a sensor or an operator could declare: features
that do not depend on the gain, and an answer about the empty room. Once deployed sites have both, those rules and their tests can go.

## A second pass

The rules that came with [the drift model](drift.md#the-second-attempt) and [the second trust rule](blend-trust.md#the-second-rule) were switched off on a new seed, with 820 sites. Cells are for the test days 0 and 1 with `motion`
and `latent`, and then for day 2 with `multipath`. **No rule could go, and no constant moved.**

| Change | Recorded MAE | Generated MAE | Harmed % |
|---|---|---|---|
| None | 1.476, 1.614 | 1.256, 0.994 | 2.9, 3.2 |
| Without the fleet's deviations | 1.491, 1.595 | 1.277, 0.970 | 2.9, 3.2 |
| Without the loading for white noise | 1.466, 1.628 | 1.266, 1.043 | 2.5, 3.6 |
| Without the error across the curve | 1.541, 1.690 | 1.285, 0.982 | 2.5, 2.7 |
| Without the slow noise of a block | 1.489, 1.591 | 1.256, 0.994 | 2.9, 3.2 |
| Without the blend's misfit | 1.474, 1.604 | 1.256, 0.993 | 3.9, 3.2 |
| Without the threshold's growth above 5 people | 1.477, 1.613 | 1.245, 0.987 | 3.7, 3.6 |
| Without the autocorrelation in the free move | 1.475, 1.613 | 1.251, 0.992 | 4.4, 5.0 |
| Without the matched rows' weight, which a test of unseen counts needs | 1.476, 1.614 | 1.256, 0.994 | 2.7, 3.2 |
| Without the weight of rows beyond the curve | 1.481, 1.634 | 1.259, 0.995 | 2.9, 3.2 |
| Without the allowance for a chance misfit | 1.477, 1.618 | 1.250, 0.993 | 3.7, 4.1 |
| A threshold of 0.7, not 1.1 | 1.467, 1.598 | 1.242, 0.984 | 4.6, 5.0 |
| Twice the free move | 1.475, 1.608 | 1.252, 0.988 | 3.5, 5.0 |
| Half the weight above the labels at a share of 0.75, not 1 | 1.467, 1.618 | 1.246, 0.992 | 3.1, 3.6 |
| Half the weight at a support of 2, not 4 | 1.474, 1.614 | 1.263, 0.985 | 3.7, 3.6 |

On all 2,460 sites, the fleet's deviations gained 0.18 on recorded sites without labels and 0.37 on `motion` with `deployment`, and lost 0.32 on `latent` with it.
The run without residuals ended the pass: it divided by a scatter of no rows, which the fit now checks. Five later variants did not run.
