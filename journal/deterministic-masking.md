# A mask that is a function of the rows

[keyed-masking](keyed-masking.md) has added a secret to this design, and bounded its bias.

## Problem

[The previous noise](upload-masking.md) had seeds: a row's hash, and a secret of the state. Two expected failures remained, and each
came from a seed.

- A seed changes with a deletion or with a row's last digit, so the noise averaged out. After 100 deletions with other rounding, the
  common factor of correlated features had the error 0.16.
- The part that stayed was a hash of the rows with 16 bits in each feature, so it identified a block of few possible values.
  A list of known steps replaced such blocks. With the step 0.371, an observer identified 75% of the blocks, against 36% in 0.3.1.

## Design

The mask is one deterministic function of a class's blocks: add noise that is smooth in each row, change the weights, and round the sum **last**.

| Property | Consequence |
|---|---|
| No secret and no counter | Any number of deletions and resets with the same blocks gives one upload. There is nothing to average |
| Smooth, then rounded | The function is piecewise constant. Other last digits give nearly the same upload, so the same holds for them |
| Its values lie on nested grids | If uploads have `m` possible values, no observer identifies more than `m` of the possible blocks, whatever the noise is. For a feature whose values are a step apart, one block's sum is rounded to at least 1.3 steps |
| The noise follows the row, not the block | Many different blocks do not average it out |
| The grid's step grows with the root of the sample count | The difference of two uploads has an error that grows with the class, as the secret noise had |

The third property is a bound on `m`, not a proof that `m` is below the number of exact means: noise also widens the range, and a constant
feature has its own step. So we counted `m`. It was 0.11 to 0.55 of that number in the 18 cases of `--guess`. With an earlier noise function,
it was at most 1.0 of it in 200 alphabets with random steps and offsets, and 1.03 with a smaller step.

A row's noise is `cos(C sin(P x / s) + b)`, with 64 fixed projections `P`. The scale `s` is the block's spread, rounded down to a power of 8.
Anybody can compute it for a known row. But the phases change by several radians within an eighth of a standard deviation, and an upload locates
a row to about one. We know of no way to invert that, and have no proof that none exists. The bounds above do not depend on it.

An encoder that commutes with the mean gets the masked mean of the features, like a built-in one. Rounding its wide output would have
given each block its own upload. With any other encoder, the exact mean of the embeddings identified the block in 0.3.1 too.

The change deleted the secret, the reset count, `noise_secret` and the list of steps.

## Results

`python -m benchmarks.upload_privacy --seeds 16`. Each cell has the error before and now. Version 0.3.1 has 0 after deletions, at most 0.18 after
resets, at most 0.34 after rerounded replays, and publishes no other replay (8 seeds).

| | 64 floats | 32 integers | 3 integers | Common factor | The same, integers | 8 floats in 512 | The same, quadratic |
|---|---|---|---|---|---|---|---|
| 4 deletions | 1.04, 1.25 | 0.99, 1.25 | 1.42, 1.45 | 0.54, 0.53 | 0.63, 0.76 | 0.72, 1.28 | 0.70, 0.77 |
| 100 deletions | 1.04, 1.25 | 0.85, 1.25 | 1.28, 1.45 | 0.54, 0.53 | 0.61, 0.76 | 0.72, 1.28 | 0.70, 0.77 |
| 35 deletions, 7 rows | 0.63, 0.69 | 0.64, 0.72 | 0.41, 0.95 | 0.40, 0.41 | 0.44, 0.50 | 0.53, 0.78 | 0.50, 0.55 |
| 100 deletions, rerounded | 0.39, 1.07 | 0.42, 1.12 | 0.40, 1.33 | 0.16, 0.53 | 0.19, 0.73 | 0.18, 1.20 | 0.17, 0.73 |
| 100 deletions, changed by 3% | 0.37, 0.34 | 0.38, 0.30 | 0.43, 0.55 | 0.14, 0.37 | 0.15, 0.29 | 0.18, 0.36 | 0.17, 0.26 |
| 100 resets, rerounded | 0.63, 1.07 | 0.65, 1.12 | 0.68, 1.33 | 0.19, 0.53 | 0.22, 0.73 | 0.21, 1.20 | 0.21, 0.73 |
| 100 replays | – | 1.19, 1.22 | 1.56, 1.23 | – | 0.65, 0.85 | – | – |
| 100 replays in runs | – | 0.79, 0.94 | 1.06, 0.99 | – | 0.67, 0.79 | – | – |
| 100 replays, held row | – | 1.79, 1.75 | 1.45, 1.85 | – | 0.67, 0.73 | – | – |
| 100 replays, rerounded | 0.87, 1.07 | 1.00, 1.16 | 1.21, 1.22 | 0.37, 0.58 | 0.48, 0.77 | – | – |

The upload of one block is 0.81 standard deviations from its nearest row, against 0.79 before and 0.77 for the exact mean. With a common factor, those are
0.69, 0.64 and 0.42.

## Cost

MAE of `peer` in `benchmarks.accuracy.sharing`. The last column is the standard error of the difference, between seeds for the first row.

| | Before | Now | |
|---|---|---|---|
| Wi-CaL without labels, 4 seeds of 120 site-days | 1.744 | 1.751 | 0.019 |
| Wi-CaL with 30 labels, 120 site-days | 1.160 | 1.160 | 0.001 |
| `few_samples`, 6 fleets each of `motion`, `latent`, `multipath` | 2.148, 0.576, 0.795 | 2.159, 0.576, 0.796 | 0.015, 0.000, 0.001 |
| `deployment`, the same | 2.011, 1.432, 1.152 | 2.010, 1.436, 1.156 | 0.028, 0.006, 0.005 |

The mask's variance for 3, 12 and 60 samples rose from 0.66, 0.62 and 0.61 of the sampling variance to 0.84, 0.66 and 0.64. The prototypes of 2,048 samples take 24 ms
instead of 18 with 64 features, and 85 ms instead of 43 with 512.

A class of few distinct rows keeps more error, because a row's noise now stays where the replaced blocks let it average out. These are 600 samples, in standard
deviations. The effect on counts was not measured.

| | 8 floats | 8 integers | 2 integers | 1 integer | 4 binary | 8 sparse counts | 30% rows of zeros | 70% |
|---|---|---|---|---|---|---|---|---|
| Before | 0.03 | 0.04 | 0.04 | 0.11 | 0.05 | 0.06 | 0.05 | 0.10 |
| Now | 0.04 | 0.04 | 0.08 | 0.19 | 0.13 | 0.10 | 0.12 | 0.13 |

## Failures and wrong guesses

| Attempt | Result |
|---|---|
| Move more weight: 1.1 or 1.35, not 0.9, with half the row noise | Replayed integers with a common factor had the errors 0.77 and 0.92. But ordinary corrections then showed a row to 0.73, against 0.77 now. A rare history must not cost every site |
| One layer, `cos(P x / s)` | Its period can divide 1. Two integer features then had a bias of 0.29 |
| Half the frequency with one layer | Two clusters that were 20 deviations apart had a bias of 0.29, because each cluster shared its noise. It is now 0.05 |
| Noise that ignores a block's repeats | Two binary features had a bias of 0.50. It is now 0.17 |
| Coefficients from `numpy.random` | Its import costs the agent 3 MB |
| An encoder counts as affine within 1% | A logarithm passed for some classes, and its noise no longer followed the embeddings' spread. The limit is 0.1% |
| Find the step from the ratios of a feature's gaps | Not built. Two values show no step, so it would have been one more rule |

## Found by a review

| Case | Before | Now | Exact mean |
|---|---|---|---|
| Blocks identified from one upload: two features of three values, their sum and their difference | 42% | 51% | 35% |
| The same: 16 values in 8 proportional columns, and in 32 | 23%, 62% | 52%, 99% | 7% |
| Bias of 600 nearly equal blocks of three rows, in standard deviations | under 0.04 | 0.39 | 0 |
| Error of the common factor after 100 rerounded deletions: seeds 0 to 2, and 16 to 47 | 0.16 on 16 seeds | 0.32, 0.61 | 0 |

The identifications rest on up to 150 blocks each. The bound on `m` holds for each feature alone. A column that follows from others
adds uploads but no exact means, so with enough of them the mask can be inverted by trying every block.

## What no mask can do

**Replays with other times.** Take four distinct integer rows. In one history, a room gives `a, b, c` in one hour and `a, b, d` in the next, and so on.
In the other, someone replays four recorded rows with new times. The site gets the same bytes. Suppose that each prototype lies within `e` of the mean of
its samples. Let each of the four blocks in turn be repeated until it is nearly the whole class. The four prototypes are then within `e` of the four blocks' means, and
a row is the sum of all four, minus three times the one without it. So each row is known within `5 e`, or about `2.6 e` for independent errors.
A site that shows no more than one block's mean must thus keep an error of over 0.16 standard deviations in every direction, however many samples it has. It must keep 0.31
if the errors are independent, and more if the observer uses a prior. Version 0.3.1 chose that: it published no repeated row, so its prototypes of integer rows were
[off by half a person, or missing](bugs/bug-repeats-evict-prototype.md). Now independent features have the error 0.94 or more, and a common factor 0.73 to 0.85,
against 0.88 in 0.3.1. More weight closed that gap, but at the price in the first row above. With `ids`, a replay is recognized and shows nothing.

**Larger changes of a row.** A mask that ignores a change of `d` gives rows within `d` of each other the same noise, which then never averages out of a class. So
some `d` separates a returning row from a new one. The table has changes of 0.001 deviations as "rerounded", and of 0.03. Resets now have the same figures as
deletions. With such large changes that is a loss, because the earlier noise grew with each reset, and kept about 0.63 for independent features.

**The rough spread**, and **the step of a constant feature**: [the earlier arguments](upload-masking.md#what-remains) hold. The spread now shows only as the step
of the grid, and is included in `m`.

Not measured: several common factors, of which a block's plane holds only two; `m` for classes of several blocks; and estimators that are not linear.
