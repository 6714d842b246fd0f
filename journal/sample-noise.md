# Noise on every published sample

[upload-masking](upload-masking.md) has replaced this design.

## Problem

Blocks hide a sample only while it stays in one. Four new state directories with three of the same four
samples [gave all four within 2e-7](bugs/bug-sample-leak-after-reset.md). Keeping each sample in one block
through corrections and resets also left samples unpublished, and needed most of the rules that
[sample-keys](sample-keys.md) removes.

The first version relied on noise alone after a correction or a reset, and the tables below describe it.
[The log of blocks](block-log.md) has since restored the exact guarantee, so no sample has a later block.
The higher noise remains for a row that is most of its block.

## Options

| Option | Result |
|---|---|
| Noise for each block, as 0.3.1 had after a reset | Not kept. Each new combination of samples has new noise, so many deletions average it out |
| Noise for each value | A frequent integer row keeps its one offset, and biases the prototype. [Used for rare rows](#quantized-rows) |
| A random seed for every site | Not built. Each deletion would draw new noise |
| **Noise for each sample, seeded by its values, and scaled by its block's spread** | Chosen |

An observer could enumerate rows of few digits, and check a guess against their noise. Their seed
therefore includes a random secret of the state. For them the two demands conflict: noise that survives a
deletion can be computed by anybody, and other noise averages out over repeated deletions.

With an affine encoder the noise is added to the features. In a wider embedding it could be projected away.

## How much

The error of the best linear estimate of the best known sample, in standard deviations, with 1,024
independent features. The observer knows each prototype's samples, and half of every sample's features.
The mean of a sample's block has the error 0.82. The first two columns are the worst of three seeds.

| Variance in a first block, and in later ones | 25 corrections | 9 resets | Deletions, 4 samples | All 35 blocks of 7 |
|---|---|---|---|---|
| 0, 0 | 0.00 | 0.00 | 0.00 | 0.00 |
| 1/12, 1/12 | 0.23 | 0.22 | 0.28 | 0.27 |
| 1/3, 1/3 | 0.42 | 0.41 | 0.50 | 0.49 |
| 1/3, 2 | 0.68 | 0.69 | 0.50 | 0.49 |
| 2, 2 | 0.74 | 0.75 | 0.80 | 0.79 |

MAE of `peer` by the variance in a first block. The generated rows are `run_evaluation` with seed 401 and
all rows at once; `six_sites` has 20 fleets. Wi-CaL is the occupied rows of `benchmarks.accuracy.whole_days`,
in a shop, a classroom and a bus. The column 0 equals version 0.3.1 wherever both were run.

| | 0 | 1/12 | **1/3** | 2 |
|---|---|---|---|---|
| `motion`, `standard` | 1.670 | 1.667 | 1.672 | 1.673 |
| `motion`, `few_samples` | 1.994 | 2.001 | 1.969 | 1.990 |
| `motion`, `deployment` | 1.824 | 1.821 | 1.831 | 1.841 |
| `motion`, `six_sites` | 1.822 | 1.819 | 1.842 | 1.826 |
| `latent`, `standard` | 0.488 | 0.488 | 0.488 | 0.490 |
| `latent`, `few_samples` | 0.552 | 0.549 | 0.554 | 0.558 |
| `latent`, `deployment` | 0.952 | 0.958 | 0.969 | 1.010 |
| `latent`, `six_sites` | 0.496 | 0.498 | 0.497 | 0.500 |
| `multipath`, `standard` | 0.720 | 0.721 | 0.721 | 0.721 |
| `multipath`, `few_samples` | 0.756 | 0.756 | 0.756 | 0.762 |
| `multipath`, `deployment` | 1.084 | 1.084 | 1.085 | 1.107 |
| `multipath`, `six_sites` | 0.746 | 0.745 | 0.745 | 0.746 |
| Wi-CaL, 30 labels, 24 site-days | 0.986 | 0.986 | 0.986 | 0.984 |
| Wi-CaL, no labels, 24 site-days | 1.589 | 1.626 | 1.633 | 1.623 |
| Wi-CaL, no labels, 72 site-days of another seed | 1.530 | 1.508 | 1.557 | Not run |

So 1/3 costs labelled sites nothing, and sites without labels about 2%. The standard error of those
Wi-CaL differences is 0.02, and a variance of 0.0001 moved the last row by 0.013. A variance of 1/12 is
nearly free, but hides half as much. A leak cannot be undone, so we chose 1/3, which is also the size of
the noise that 0.3.1 added after a reset. A later block is rare, and gets 2.

`is_copy`, which detects a blend of the site's own recording, needed a threshold above 1/3.

## Correlated features

We first tested only independent features. With 100 features that share 90% of their variance, the
observer averages the noise over them. The last column is the error of that common factor after four
resets. The others are the attacks above.

| Further noise with the block's correlations | Corrections | Deletions, 7 samples | Common factor |
|---|---|---|---|
| None | 0.67 | 0.49 | 0.16 |
| In every block, instead of half of the other noise | 0.29 | 0.20 | 0.39, after deletions |
| **In later blocks, with the variance 1/3** | 0.49 | 0.49 | 0.60 |
| In later blocks, with the variance 1 | 0.44 | 0.49 | 0.98 |

Such noise is a combination of the block's rows, so it weighs them unequally, and gives an observer who can
learn the weights more equations. In first blocks it would weaken every site, so only later blocks have it.

## Quantized rows

Two leaks of integer rows were [worse than in 0.3.1](block-log.md#open). A replay with other times had other
keys and so other noise, which averaged out. A feature that was equal in a block had no noise, so an integer
in a prototype showed it.

The first row of the table is the error of a sample of 32 integers after 100 replayed blocks, in standard
deviations. The second is the share of a prototype's values within 0.02 of an integer that all three rows have, for
rounded unit normals. The others are the root mean square of the noise in a prototype of 600 samples, in
standard deviations, over 10 secrets.

| | 0.3.1 | Seed by key | Floor alone | Seed by value for rare rows alone | **Both** | Both, also for narrow rows | Floor, and seed by value for all rows |
|---|---|---|---|---|---|---|---|
| Error after replays | 0.84 | 0.17 | 0.17 | 0.60 | 0.60 | 0.60 | 0.60 |
| Shared among the integers | 0.26 | 0.75 | 0.16 | 0.74 | 0.18 | 0.18 | 0.18 |
| 2 integers | | 0.03 | 0.03 | 0.03 | 0.03 | 0.08 | 0.11 |
| 8 integers | | 0.02 | 0.02 | 0.02 | 0.02 | 0.02 | 0.02 |
| 8 counts with the mean 0.1 | | 0.07 | 0.11 | 0.10 | 0.19 | 0.19 | 0.68 |
| 8 counts, 30% of the rows all zero | | 0.04 | 0.04 | 0.10 | 0.10 | 0.10 | 0.21 |
| The same with 70% | | 0.15 | 0.15 | 0.15 | 0.15 | 0.15 | 1.08 |
| Only 4 distinct rows of 32 integers | | 0.06 | 0.06 | 0.18 | 0.18 | 0.18 | 0.32 |

A row is rare if it has 6 features or more and occurs once in its block. Such occurrences of one row are at most
a third of a class, which bounds its bias. The floor is the deviation of 0, 0 and 1 in the block's last digit. It depends on the block
alone. The site's own deviation was not tried, because each new sample would then rescale the noise of old blocks.

The first floor was the smallest deviation among the block's other features. We dropped it on reading: beside a
feature of large scale, it would swamp one with three decimals.

On 8 generated fleets of 8 sites with 16 integers, the MAE of sites with half of the classes went from 0.410 to
0.417, and that of sites with all classes from 0.311 to 0.310. With 4 features that are always 0, and now
have noise, they went from 0.513 to 0.514 and from 0.379 to 0.378. Prototypes of float rows kept their bytes.

## Limits

- After deletions, the common factor is recovered within 0.06. What the features do not share stays hidden.
- The noise shows a little about the spread of a block, and is 0 in a feature that is constant in a block of floats.
- Blocks that an earlier version published exactly stay exact, so an upgrade changes no prototype of theirs.
