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
