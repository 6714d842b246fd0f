# Held measurements

## Problem

A sensor may print its latest measurement in every row, beside a value that it reads anew, such as the RSSI. These rows are distinct, so they fill blocks. The mask follows each
feature's spread in its block, which is 0, so [the prototype was the measurement](bugs/bug-held-measurement-is-uploaded.md). The same holds for the difference of two uploads when a hold joins
a class of ordinary rows, and for a part of the features, as when one of two links stalls.

## Design

`site/samples/holds.py` judges the blocks at each upload. Blocks, keys and files are unchanged, so the rules also cover the states of earlier releases.

| Rule | Reason |
|---|---|
| Two rows have one measurement if they share 4 times as many nonzero values as differ. They must share 8, of which a fraction counts twice, and 4 distinct ones | Sparse, padded, saturated and narrow integer rows share values by chance |
| Values are equal within 1% of both their size and the site's spread | A hold may have other last digits. A quiet class of small values has none |
| One gain or offset of the whole row is removed first, unless that explains 90% of the site's blocks | A held measurement may be scaled by a new RSSI. A sensor of proportional columns measures just that gain |
| Blocks near the class's median are no hold if a third of its nonzero features leave the median by a tenth of the site's spread, and return | [Quiet integers](bugs/bug-quiet-integer-sensor-shares-nothing.md) change seldom, but in most features. A hold's new values are always in the same few |
| A class with under three measurements has no prototype | As for a class with under three rows |
| Of consecutive blocks of one measurement, only the first is published | A long hold would become the prototype |
| That block's values are rounded to a secret grid, with an error of 0.8 deviations. So is a continuous feature that is constant in any block | The error is the same in each sample, so neither a longer hold nor more uploads average it out. Zero stays zero |

## Options

These were judged on paper, not built.

| Option | Why not |
|---|---|
| Require a rank of the class's rows | A hold with two new columns has the rank 2, like every block. Proportional columns have the rank 1, and are ordinary |
| Withhold each block of one measurement | A sensor that prints every measurement 3 or 6 times would share nothing |
| Fill blocks by measurements | The index of blocks has only hashes of rows, and existing blocks would stay exposed |
| Round the class's sum more coarsely | As a hold grows, the uploads at which its sum crosses the grid show its value |
| Add noise in proportion to the site's spread | That spread changes. Two uploads with the same noise at two scales show the value |

The first version removed a gain even if the site had one block, and so withheld `(1, 1), (1, 3), (2, 2)` in 16 combinations. It now needs three blocks.

## Cost

The checks take about a quarter of the time of `compute_prototypes`: 60 of 256 ms for 2,048 samples of 512 features, on a busy machine. Its peak memory is 13.3 MiB, against 10.6 in 0.4.0.

## Limits

The rows alone cannot tell these from ordinary ones:

- Under 8 held integers, or under 80% of the features, if those features have few values. A quiet room gives the same rows.
- A part of the features, if no block of the site shows their spread.
- A hold with a changing gain, or with noise in its last digits, at a site that has almost no other rows.

In the other direction, a class that is 400 times quieter than the site's others is withheld.

## Constant columns

At first a sensor shared nothing if constant columns outnumbered its live ones 4 to 1, because [its rows equal those of a stalled sensor](bugs/bug-constant-columns-stop-sharing.md).
No test of the rows separates the two, so the upload must suit both. Cells are the mean error in people of 16 simulated sites in two cohorts, with 3 live and 29 constant columns, over 3 seeds.
The three figures are of sites with 66 labels, with 9 labels of 0 to 2, and with none.

| Constant columns | Identity encoder | 16 of 32 dimensions | Quadratic encoder | A stalled sensor's measurement |
|---|---|---|---|---|
| Withhold the prototypes | 1.45, 3.81, no count | 1.43, 3.70, no count | 1.36, 3.60, no count | Exact in the unlabelled mean |
| Publish them | 1.46, 1.75, 1.48 | 1.45, 1.78, 1.57 | 1.39, 1.94, 2.01 | Exact in both |
| Round down to a power of two | 1.47, 1.77, 1.57 | 1.45, 1.80, 4.51 | 1.39, 1.99, 2.51 | Known within a factor of 2 |

The third option was built, and [withdrawn](bugs/bug-changed-setting-empties-blend.md). Its simulation had only sites of one release whose settings never changed.
Each site decides alone which columns to round, and a site that decides otherwise than its peers is hundreds of standard deviations away from them.
So a decision of that kind may choose whether a class is published, but must not change its values.

Now `find_setting_columns` only takes settings out of the hold test, and every value is published as in 0.4.0, with any encoder.

| A setting | Reason |
|---|---|
| Has one value in all published samples | A hold in some classes, or in some blocks, stays a hold |
| Has that value in 90% of the unlabelled rows | A sensor that stalled only while it was labelled is recognized. A changed setting returns to the hold test, where a few constant columns do no harm |
| Needs another column that separates the classes: `n ln(total / residual squares) > 14 + 2 classes` | A stalled sensor beside a column of noise is withheld. The limit is strict, because each upload repeats the test |

Cells are the mean error in people of one site among 8 labelled peers, with the same columns and 5 seeds. It has 66 labels, 9 labels of 0 to 2, or none.

| Release | Identity encoder | 16 of 32 dimensions | Identity, no unlabelled rows |
|---|---|---|---|
| 0.4.0 | 0.56, 1.92, 0.56 | 0.61, 1.80, 0.58 | 0.54, 1.96, 2.67 |
| Settings leave the hold test | 0.55, 0.91, 0.56 | 0.61, 1.45, 0.58 | 0.55, 1.60, 2.63 |

Nine labels did not separate the classes in any seed, so that site published no prototype, and still got its blend.
The cost is that of 0.4.0: a sensor that has always been stalled shows its measurement in the unlabelled mean, and in its prototypes if a live column follows the count.
Withholding that mean would leave sensors with settings and no labels without peers.
