# A sample keeps its block

## Problem

With [noise on every sample](sample-noise.md), a correction or a reset let samples join new blocks. An
independent test compared the uploads of that design with those of 0.3.1. The figures are the errors of the
best known sample, in standard deviations, and the worst of three seeds. The first three rows have 12 samples
of 1,024 features, and an estimator that learns from half of them. The others solve four blocks of four samples.

| Uploads through | 0.3.1 | Noise alone | Now |
|---|---|---|---|
| 60 random corrections: floats, integers | 0.75, 0.75 | 0.36, 0.33 | 0.77, 0.80 |
| 30 resets | 0.78, 0.78 | 0.39, 0.40 | 0.77, 0.81 |
| 30 deleted state directories | 0.00, 0.00 | 0.48, 0.30 | 0.48, 0.31 |
| 4 resets: the common factor of correlated features | 0.84 | 0.72 | 0.84 |
| 4 deletions: the same | 0.00 | 0.06 | 0.06 |
| 100 resets, each with another rounding | 0.15 | 0.20 | 0.20 |
| 100 replays of integer rows with other times | **0.84** | 0.18 | **0.16** |

Noise also disabled the remaining test of one-hot rows: it makes any blocks linearly independent, so that
test could not fail. The exact tests now turn the noise off.

## Options

| Option | Result |
|---|---|
| Noise alone | The table. It is the parent of commit `44fd5ee5` |
| Never publish a sample that returns | Not built. After a reset and a replay, the site would be nobody's peer |
| Derive blocks from the log of labels, as 0.3.1 did | Not built. Blocks now vary in size, and that log does not say where one ends |
| **A second log, with the members of each complete block** | Chosen. It also replaces the retired keys and two fields of a sample |

No correction moves a sample, even in an open block, and a withdrawn sample leaves a vacancy. Otherwise the
blocks would depend on how calls split the corrections, and a restored older state would form other blocks.
A removed column can leave a block with equal rows. Such blocks are joined whole, which splits none.

A random comparison of a continuous and a restarted model found two bugs in the first version. A sample could
return in the very call that completed its block, or get a time and with it a key that had a block. Each then
joined a second block, which was never published.

## Cost

A block with different labels or a missing sample is not published, as in 0.3.1. Publishing its parts
would split it. A corrected period thus withholds at most one block at each end.

Single runs on a busy machine:

| | 0.3.1 | Noise alone | Now |
|---|---|---|---|
| A million samples of 64 floats | 16.4 s, 78 MB | See [sample-keys](sample-keys.md#cost) | 16.9 s, 95 MB |
| A million rows of 8 integers, then labels | 30.8 s, 403 MB | The same | 18.0 s, 333 MB |
| Sent to the disk for one saved label: 256 floats, 8 integers | 12.4, 10.4 kB | 13.0, 11.1 kB | 12.2, 10.3 kB |
| For an hourly import | 143, 30 kB | 146, 34 kB | 149, 37 kB |

The second log first raised a saved label to 13.4 and 11.5 kB. Chunks of 16 entries at the end of both logs removed that.

Of the 17 MB of extra memory, 10 are the second log. The rest came from `save`, which built all new records
of both logs before it wrote the first. It now builds one at a time, and the million samples peak at 86 MB.

The noise's cost was measured again, as the MAE of 72 Wi-CaL site-days without labels for each seed:

| Variance | Seed 0 | Seed 1 | Seed 2 | Mean |
|---|---|---|---|---|
| 0 | 1.601 | 1.530 | 1.580 | 1.570 |
| 1/12 | 1.644 | 1.534 | 1.576 | 1.585 |
| 1/3 | 1.678 | 1.569 | 1.547 | 1.598 |

So 1/3 costs 1.8%, with a standard error of 2% between seeds. It stays, because a reset needs it to match 0.3.1.

## Open

[upload-masking](upload-masking.md) has since dealt with each of these. Two revealed more than 0.3.1, and are now
[closed for most integer rows](sample-noise.md#quantized-rows). These parts of them remain:

- Integer rows that are replayed with other times get new noise if they have fewer than 6 features, or repeat
  in their block. Version 0.3.1 published no repeated row, which biased its prototypes.
- An integer feature that is equal in a block has no noise if the other features are floats, and too little
  if its step is far above 1. Only then is its mean a multiple of the step.

The others reveal less than 0.3.1: the common factor, integer rows and wide custom embeddings after
deletions, and many roundings after resets.
