# The CPU time of a site's round

## Problem

A round should cost a device at most 1 s of CPU time. With 1,024 features it does not.

The benchmark had also understated it. It applied the same blend in every round, which a site recognizes, so it timed one fit where a changed blend causes two. With a new blend in each
round, it took 3.3 s instead of 2.3 s. These are single runs on one core of a shared AMD EPYC, which vary by about a fifth.

## Change

Such a round estimates 15 metrics. Each was factored in float64, because the errors of the means can exceed the noise by any factor. The loading alone bounds the condition number at a few thousand.
So the loaded noise is now factored in float32, and the errors are added afterwards by a low-rank update.

| Features and samples | float64 | float32 |
|---|---|---|
| 420 and 180 | 0.86 s | 0.75 s |
| 420 and 2,048 | 0.80 s | 0.81 s |
| 1,024 and 180 | 3.33 s | 2.10 s |
| 1,024 and 2,048 | 2.85 s | 2.01 s |

On 2,460 sites, every figure of the 13 recorded groups was equal to three decimals. Six of 15 generated groups moved, by up to 0.02. In the one that I traced, the large changes were all at sites with [labels of one count](narrow-labels.md).

## What stands in the way

The factorizations now take 16% of the round, the scatter matrices 14% and the products with the factor 9%. The rest is spread over many steps. So even free matrix operations would leave
about 1.3 s. Only fewer fits would reach 1 s: the check of the blend, the unadapted curves and a trial of the site's own scoring take over half of the metrics, and none of them can go.

`test_round_with_new_samples_and_a_new_blend_estimates_few_metrics` is expected to fail.
