# Labels that span few counts

## Problem

A site with one labelled count, or with two neighbouring ones, counted far worse than the same site without labels. That is the state of every
site after its first one or two answers. No benchmark showed it: the recorded labellings nearly always span several counts, and
under a tenth of the sites of a generated scenario have a single count.

I found it by accident. [Factoring the metric in float32](round-cpu-time.md) should have changed no count, but it changed up to 93% of the counts of a few generated
sites. All of those had labels of one count.

## Causes

1. **One count gives a flat curve.** Its slope is rounding noise, and the adaptation then spreads the rows along that direction. The
   [trust rule](blend-trust.md) took the result for the site's own count, and held the count near it.
2. **The floor on the slope,** which [the drift model](drift.md#the-second-attempt) added, keeps 70% of the slope of the site's own class means. Between
   neighbouring counts that slope is mostly noise, and the floor added it to the blend's curve, over all 21 classes.

## Method

The checkpoints are those of [drift](drift.md), on a new seed. I added sites with one label or 20 labels of a random count `c`, and with 22 or 24 labels of two counts.
Each recorded cell has 40 or 60 site-days, and each generated one 20 or 32 sites through whole days. Cells are the MAE of the occupied rows, and of the empty ones.

## One count

The fix: a site with fewer than two labelled counts has no count of its own, and counts with the blend, shifted to its samples.

| Peers or generator, and labels | Alone | Before | **With the blend alone** | Harmed before and now |
|---|---|---|---|---|
| Same room, 1 | 3.32 / 2.58 | 2.23 / 0.95 | 1.62 / 0.24 | 7%, 12% |
| Same room, 20 | 3.23 / 2.97 | 2.42 / 1.46 | 1.99 / 0.65 | 10%, 17% |
| Other room, 1 | 3.32 / 2.58 | 2.67 / 1.35 | 2.43 / 0.33 | 13%, 18% |
| Other room, 20 | 3.23 / 2.97 | 2.52 / 1.45 | 2.45 / 0.76 | 5%, 22% |
| `motion`, 1 | 6.25 / 2.58 | 4.80 / 0.45 | 2.70 / 0.00 | 0%, 9% |
| `latent`, 1 | 7.57 / 4.14 | 3.92 / 1.22 | 0.73 / 0.06 | 0%, 0% |
| `multipath`, 1 | 7.91 / 4.68 | 3.33 / 1.52 | 0.73 / 0.00 | 0%, 0% |
| 58 such sites of three `motion` scenarios | 4.31 / 3.59 | 2.77 / 1.08 | 2.37 / 0.84 | 7%, 9% |

More of these sites count as harmed, because the count alone is arbitrary and sometimes lucky. On the 20 such sites of the first generated sample, the MAE rose from 3.10 to 3.15, and that of empty rows from 1.58 to 2.02.

Without a blend, such a site still counts along rounding noise, with the status `uncalibrated`. Its label as a constant is better for occupied rows (2.67) and
worse for empty ones, so I left it.

## Two neighbouring counts

| With a blend | Same room, `c, c+1` | Other room, `c, c+1` | `motion`, `c, c+1` | `latent`, `c, c+1` | Same room, 3 labels | Other room, 3 labels |
|---|---|---|---|---|---|---|
| Before | 2.19 / 1.61 | 2.22 / 1.52 | 5.23 / 4.70 | 3.90 / 3.02 | 1.76 / 0.53 | 1.81 / 0.59 |
| No floor, also without the blend | 2.13 / 0.49 | 2.31 / 0.65 | 5.14 / 0.05 | 2.32 / 0.04 | | |
| The floor less the slope's sampling noise | 2.14 / 0.79 | 2.37 / 0.98 | 5.15 / 0.05 | 2.32 / 0.04 | | |
| No floor with a blend | 1.84 / 0.60 | 2.06 / 0.77 | 4.23 / 0.27 | 2.11 / 0.05 | 1.69 / 0.31 | 1.81 / 0.40 |
| No floor with a blend, if the labels span under 3 | The same | The same | The same | The same | 1.73 / 0.44 | 1.79 / 0.49 |
| **The same, under 4** | The same | The same | The same | The same | 1.71 / 0.41 | 1.79 / 0.46 |

Without any floor beside a blend, the harm with 3 labels in the other room rose from 8% to 16%. With a span of 4 it was 9%. I compared the spans 3, 4 and 5 on the test days 0 and 1, and day 2 agreed
(1.609 with 3, and 1.599 with 4). On the seed of [Accuracy](../docs/accuracy.md#harm-and-the-status-ok), that harm rose from 8.3% to 12.5% and the MAE from 1.65 to 1.66. The upload mask changed at the same time.

## Not taken

| Change | Gain | Why not |
|---|---|---|
| Two neighbouring counts above 0 give no count of its own either | Same room 1.84 to 1.49, `latent` 2.11 to 0.78 | Such a site can be calibrated, and would lose its fallback from a wrong blend. With two labels and peers in the other room, 2.20 became 2.36 |
| Labels of 0 and one other count give none | Same room 1.79 to 1.43, `latent` 1.89 to 0.66 | Other room 1.99 to 2.41, with 52% harmed |

**Test.** `test_labels_of_a_narrow_range_do_not_override_the_blend`.
