# Noise that needs no sample identity

[deterministic-masking](deterministic-masking.md) has replaced this design.

## Problem

[The first noise](sample-noise.md) was one term for each sample. Its seed had rules for guessable, frequent and narrow rows,
and its scale had one for quantized rows. Eight tests showed inputs that the rules left exposed, four of them worse than in 0.3.1.
The cause was that one term had three jobs with opposite needs. To survive a deletion it must follow from the row. To resist
guessing it must not. To leave a frequent row unbiased it must change with each occurrence.

## Design

The [second step](#second-step) changed the weights, and added three parts.

Each job has its own term, and every input gets all of them. No seed has a key or a time.

| Term | Seed | Why it holds |
|---|---|---|
| Row, variance 1/4 | The row's digest, without a secret | The same row has the same noise in any block and state, so no number of uploads averages it. It counts once in a block, so one row has at most a third of a class's noise, which bounds the bias by 0.29 deviations |
| Weights 1.25, 1.25, 0.5 | The block's digests | This noise lies in the plane of the block's rows, so it is in every subspace that contains them, whatever the correlations or the encoder. A block still has one set of weights |
| Prototype, variance 1/8 | The secret, all blocks and the scale | The noise of the sum of `n` samples has the variance `n / 8`, and is new in each upload. The information in `k` growing uploads is a harmonic sum, of order `log k`. A factor that grows with the resets does the same for them |

Two additions cover degenerate blocks. Equal samples of a block add a term that grows with their number of pairs. A feature
without spread in its class borrows a step from the other classes or features.

At first only integers and few decimals created the secret. Rows such as `k / 255` are as easy to guess, so every state directory
now has one. A bare `SiteModel` keeps the earlier test, so that experiments on floats repeat. The float columns below have no
secret. With one, they should match the integer columns after 100 deletions.

The weights apply to the noisy rows. The [earlier correlated noise](sample-noise.md#correlated-features) applied to the exact ones, so
35 blocks of 7 samples separated each row from its noise, and left the error 0.20. It is now 0.56.

## Results

`python -m benchmarks.upload_privacy`, with 8 seeds. Each cell has the errors of 0.3.1, the first noise and this design, in
standard deviations. A dash marks a replay that is not published, which leaves the 0.85 to 0.91 of one block. The estimator has no prior,
so an error can exceed 1.

| | 64 floats | 32 integers | 3 integers | Common factor | The same, integers | 8 floats in 512 |
|---|---|---|---|---|---|---|
| 4 deletions | 0, 0.61, 0.93 | 0, 0.82, 0.83 | 0, 0.73, 0.97 | 0, 0.08, 0.63 | 0, 0.22, 0.49 | 0, 0.09, 0.54 |
| 100 deletions | 0, 0.61, 0.93 | 0, 0.16, 0.71 | 0, 0.16, 0.85 | 0, 0.08, 0.63 | 0, 0.04, 0.52 | 0, 0.09, 0.54 |
| 35 deletions, 7 rows | 0, 0.55, 0.56 | 0, 0.29, 0.54 | 0, 0.29, 0.62 | 0, 0.06, 0.19 | 0, 0.06, 0.21 | 0, 0.07, 0.20 |
| 100 deletions, rerounded | 0, 0.18, 0.22 | 0, 0.17, 0.22 | 0, 0.16, 0.20 | 0, 0.02, 0.09 | 0, 0.03, 0.12 | 0, 0.02, 0.13 |
| 100 resets, rerounded | 0.18, 0.18, 0.54 | 0.17, 0.17, 0.52 | 0.15, 0.16, 0.45 | 0.02, 0.02, 0.12 | 0.03, 0.03, 0.17 | 0.02, 0.02, 0.18 |
| 100 replays | – | –, 0.58, 1.02 | –, 0.14, 1.27 | – | –, 0.24, 0.55 | – |
| 100 replays in runs | – | –, 0.63, 0.75 | –, 0.15, 0.84 | – | –, 0.32, 0.59 | – |
| 100 replays, held row | – | –, 0.53, 1.52 | –, 0.16, 1.45 | – | –, 0.13, 0.51 | – |
| 100 replays, rerounded | 0, 0.18, 0.82 | 0.20, 0.38, 0.91 | 0.03, 0.30, 1.00 | 0, 0.02, 0.17 | 0.24, 0.26, 0.40 | 0.34, 0.37, 0.39 |

Replayed integer rows with a common factor are still known better than in 0.3.1. That version published no repeated row,
which [biased its prototypes](sample-keys.md).

The row's noise has no secret, so we also tried every block of small integer rows against one upload, and took the likeliest.
It was right in 11%, 19% and 2% of 400 trials, for 3 features of 3 values, 5 of 2, and 2 of 6. The exact mean gives 10%, 18% and 3%.

## Cost

The total variance rose from 1/3 to about 1/2 of the sampling variance, so `is_copy` now has the threshold 0.8. MAE of `peer`, with
the first noise and with this one. The generated fleets have seed 401, or 12 seeds for `six_sites`.

| | `motion` | `latent` | `multipath` |
|---|---|---|---|
| `six_sites` | 1.838, 1.838 | 0.517, 0.517 | 0.763, 0.765 |
| `few_samples` | 2.089, 2.083 | 0.589, 0.589 | 0.785, 0.785 |
| `deployment` | 1.865, 1.888 | 1.054, 1.030 | 1.128, 1.146 |

On 72 Wi-CaL site-days, the MAE of occupied rows went from 1.580 to 1.600 without labels, and from 1.098 to 1.100 with 30.

The noise left in a prototype of 600 samples, in standard deviations, is larger where few rows make up a class:

| | 8 floats | 8 integers | 2 integers | 1 integer | 8 sparse counts | 70% rows of zeros |
|---|---|---|---|---|---|---|
| First noise | 0.02 | 0.02 | 0.02 | 0.08 | 0.20 | 0.15 |
| Now | 0.03 | 0.03 | 0.07 | 0.18 | 0.10 | 0.18 |

### A later bug: `is_copy` discarded the best blends

The threshold 0.8 assumed that an independent blend has the ratio 1 or more. But the test first subtracts the common offset, which
leaves `1 - 1 / C` of the variance with `C` classes. With two classes, 12 samples each and 24 or 64 features, 44% and 38% of the
blends of identical rooms were ignored, against 19% and 6% at 0.6 (16 seeds). Ignoring them cost 15% to 18% of MAE. The ratio now has
that factor. Its median is then 0.4 to 0.8 for copies and 0.95 to 1.7 for identical rooms, with 2 to 10 classes of 12 samples,
and 8 to 64 features. With 3 samples in a class, most copies pass either test. The rule was later
[deleted](model-ablation.md), because a copy now raises the error by 3% at most.

## Other options

Only the first was built at first, and the last in the second step. The terms were not measured one at a time.

| Option | Why not |
|---|---|
| Weights 1.2, 1.2, 0.6 | The common factor had the error 0.41 on average, but 0.33 for some rows |
| A secret from the token or the machine's identifier | The cluster knows the token. Containers lack the identifier, or share it |
| Round each row to a grid of twice the spread | It survives other rounding, but all zeros of a sparse feature get one error, and the errors of correlated features average out |
| New weights in each upload | Several weightings of one block split it, and so would give up the guarantee for corrections and resets |
| Noise in a custom encoder's input, as the difference of the outputs for `x + n` and `x - n` | It would keep the error of a wide embedding near 0.5 in any number of blocks. It triples the encoding, and feeds the encoder values outside its domain |

## Second step

Four expected failures remained, with arguments that no design could pass them. Three of these arguments were wrong, and one of the cases
was worse than in 0.3.1. Each change below addresses one case. They were measured together.

**Guessable rows.** Whatever survives a deletion is a known function of the rows, so 40 deletions identified nearly every small block.
But that function need not depend on more than the exact mean does. A block of few possible values now gets the noise of other rows that
follow from its rounded sum and the power of two of each range. `python -m benchmarks.upload_privacy --guess` takes the likeliest block after
40 deletions, in 60 trials. The second and last columns call its function with other values:

| Features, values | 4, 2 | 2, 3 (in steps of 1/255) | 2, 4 | 2, 6 | 1, 16 |
|---|---|---|---|---|---|
| Exact mean | 34% | 33% | 15% | 3% | 7% |
| Before | 97% | 98% | 90% | 54% | |
| Now | 34% | 33% | 15% | 4% | 10% |

With up to four values, the uploads of all blocks with one mean have the same distribution. A first
version stopped there, and left 31% for six values. The price is that such a row's noise differs between blocks: the error of 3 integers in 35
blocks fell from 0.62 to 0.44.

**Other roundings.** We had argued that rounding must bias a prototype. That holds for each row, but rounding the class's sum costs only a
step divided by the number of samples. Rows with other last digits nearly always give the same rounded sum, and no average undoes it.
The error after 100 deletions rose from 0.20 to 0.37.

**A common factor.** We had argued that no noise within a block's plane is the same in all blocks of a row. But each plane contains the common factor.
The row that loses weight is now the one that lies furthest against the sum of the rows' noise, so a row pushes the factor to one side in most of its
blocks. The error in 35 blocks rose from 0.19 to 0.36, which passes the test's 0.35 narrowly. That choice prefers outlying rows, so its
probability, the exterior angle, is subtracted. A frequent row of zeros pushed all blocks to one side, and raised the bias from 0.12 to 0.17.
Random weights for blocks with repeats left 0.16. A row of zeros now has no direction.

**A wide embedding.** Half of a row's noise is now the encoder's response to a sixteenth of the noise in its input, scaled to the
embeddings' spread. So an encoder with steps cannot enlarge it, and no feature changes its sign. The error rose from 0.20 to 0.52.

| | 64 floats | 32 integers | 3 integers | Common factor | The same, integers | 8 floats in 512 |
|---|---|---|---|---|---|---|
| 4 deletions | 1.07 | 0.91 | 1.29 | 0.51 | 0.71 | 0.73 |
| 100 deletions | 1.07 | 0.83 | 1.17 | 0.51 | 0.69 | 0.73 |
| 35 deletions, 7 rows | 0.62 | 0.61 | 0.44 | 0.36 | 0.39 | 0.52 |
| 100 deletions, rerounded | 0.38 | 0.37 | 0.40 | 0.15 | 0.22 | 0.18 |
| 100 resets, rerounded | 0.62 | 0.60 | 0.58 | 0.16 | 0.28 | 0.22 |
| 100 replays | – | 1.12 | 1.17 | – | 0.72 | – |
| 100 replays in runs | – | 0.78 | 1.06 | – | 0.76 | – |
| 100 replays, held row | – | 1.67 | 1.42 | – | 0.69 | – |
| 100 replays, rerounded | 0.84 | 0.98 | 1.08 | 0.22 | 0.46 | 0.48 |

The common factor of 4 deletions fell from 0.63 to 0.51. Each such figure rests on 32 values.

| MAE of `peer` | Wi-CaL without labels | With 30 | `few_samples`: `motion` | `latent` | `multipath` |
|---|---|---|---|---|---|
| Before | 1.803 | 1.130 | 2.223 | 0.655 | 0.795 |
| Now | 1.804 | 1.129 | 2.234 | 0.656 | 0.795 |

Those are 120 site-days and 100 sites each, of `benchmarks.accuracy.sharing`. The noise of 3 samples of 8 floats rose from 0.41 to 0.49
standard deviations, and that of 12 from 0.21 to 0.23. With 600 samples it fell from 0.16 to 0.07 for 4 binary features, and from 0.12 to 0.05 for 30% rows of
zeros. The prototypes of 2,048 samples of 256 features take about 28 ms, against 18 ms. The accuracy with a custom encoder was not measured.

## What remains

**The rough spread of a block.** Take two blocks with one mean, and the spreads 10 and 1,000. If their uploads have the same distribution, the noise swamps the
first or leaves the second exposed. Otherwise enough deletions tell them apart, which their exact mean does not. So any useful noise shows something
that 0.3.1 did not. Here a range from `2^j` steps on has sums in steps of `2^j`, from `j = 2`. A feature therefore has about
`1 + 1/4 + 1/8 + ... = 1.5` times as many outcomes as its exact mean, after any number of deletions. A test counts them for 16 values.

**The step of a constant feature.** Three rows whose feature is 0 have the same bytes whether its other values are 0.01 or 100. Noise
that hides the second swamps the first.

Two cases have no proof, and keep an expected failure in `test_upload_privacy.py`:

- **Few values with another step.** The values 0.371, 0.742 and 1.113 are identified in 75% of the trials, against 36%. Three values
  seldom show their step.
- **A common factor with other roundings.** Each feature's sum is rounded alone, so these errors average out, to 0.15.

Not measured: several common factors, of which a block's plane holds only two; other roundings in many different blocks; guessable blocks with repeated
rows; and a removed column, which changes the digests, so that a block gets other weights and noise once.
