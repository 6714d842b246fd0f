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
| Needs that column to fit the classes about as well as [a smooth drift](#drift-and-the-unlabelled-mean) | Labels come in runs |

Cells are the mean error in people of one site among 8 labelled peers, with the same columns and 5 seeds. It has 66 labels, 9 labels of 0 to 2, or none.

| Release | Identity encoder | 16 of 32 dimensions | Identity, no unlabelled rows |
|---|---|---|---|
| 0.4.0 | 0.56, 1.92, 0.56 | 0.61, 1.80, 0.58 | 0.54, 1.96, 2.67 |
| Settings leave the hold test | 0.55, 0.91, 0.56 | 0.61, 1.45, 0.58 | 0.55, 1.60, 2.63 |

Nine labels did not separate the classes in any seed, so that site published no prototype, and still got its blend.
A stalled sensor still shows its measurement in its prototypes if a live column follows the count, as in 0.4.0.

## Drift and the unlabelled mean

A review broke the design above [in two ways](bugs/bug-stalled-sensor-shows-measurement.md).

**Drift.** The test of separation took samples for independent. Cells are the simulated stalled sensors, of 100, that pass it: with a ramp of 6 noise deviations, a random walk of 0.3 a sample,
and a sine of amplitude 4. The last two columns are healthy sensors with 3 runs, which should pass.

| Test | 3 runs of 30 | 11 runs of 6 | 8 runs of 15, 4 counts | 100 runs of a door counter | Healthy | One weak column |
|---|---|---|---|---|---|---|
| Independent samples | 100, 66, 77 | 100, 65, 100 | 83, 63, 73 | 98, 98, 99 | 100 | 100 |
| Sample size reduced by the autocorrelation | 100, 49, 23 | 100, 62, 100 | 40, 22, 10 | 70, 38, 54 | 100 | 100 |
| Classes must add to a polynomial in time | 0, 2, 72 | 2, 0, 1 | 0, 4, 20 | 0, 98, 3 | 100 | 12 |
| Classes must fit better than that polynomial | 1, 8, 22 | 20, 28, 1 | 0, 5, 0 | 0, 0, 0 | 100 | 88 |
| **Cosines must not fit clearly better** (20 seeds, whole model) | 5, 40, 60 | 95, 35, 25 | 0, 30, 0 | 10, 0, 0 | 100 | Not measured |

The fourth withheld the weak sensor of an existing test, so the chosen one allows a statistic of 8. It protects sites whose counts recur. With one run for each count,
a drift and a weak signal give nearly the same rows. The price is a healthy sensor with mostly settings, whose live columns all drift far more than people change them.

**The mean.** It ignored holds. So it also showed a sensor that stalled after months, once the sample's live rows had expired. It now omits each measurement that is in over 32 of the
512 rows, unless these rows are quiet. With under 256 other rows, the site keeps its previous mean or has none. Dropping every held row would leave no mean to a sensor that prints each
measurement 6 times. The check runs when a mean is due, and took 0.05 to 0.4 s for 512 features.

A sensor with 80% settings that its labels have not proven gets no mean either. Cells are its error in people, without labels and with 9, among 16 labelled peers in two cohorts, over 5 seeds.

| | With `room_type` | Without tags |
|---|---|---|
| With the mean | 1.02, 1.33 | 1.02, 1.33 |
| Without it | 1.01, 1.29 | No count, 3.64 |

We first accepted that cost, because a tag removes it. A review [did not](bugs/bug-healthy-sensor-loses-unlabelled-mean.md), because 0.4.0 gave such a site its counts. Two rules now keep a healthy sensor's rows.

| Rule | Reason | Price |
|---|---|---|
| Until a day after the first mean, constant columns are settings if another column rises and falls between runs. Its runs' means must vary 5 times as much as noise explains, and their squared steps must exceed half of that variance | People come and go. Noise fails the first condition, and a drift the second. Later, the rows that showed a column to be live may have left the sample | A sensor that is stalled from its first row shows its measurement if a live column follows the count, as its prototypes do. A sensor with unproven settings keeps the mean of its first day |
| A measurement is no stall if the sensor returns to it after a run of live rows | Integers with a noise of 0.06 or less hardly change in an empty room | None found |

Undoing the check was the other option. It would again show the measurement of every sensor that stalls after months.
