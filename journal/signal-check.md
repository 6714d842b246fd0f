# The signal check

## Problem

`ok` followed from a narrow posterior and enough labels. [Faulty sensors](bugs/bug-faulty-sensor-stays-ok.md) kept it: up to 39% of their rows were `ok` and off by over 3.
The aim: a fault loses `ok` within 64 rows, and healthy sites keep four fifths of their `ok` rows.

## Design

The reference is the labelled curve, because the adapted one follows a fault from the next refresh on. The statistic is the mean absolute value of a moving average of the residuals, in
deviations of the labelled noise. Averaging first removes the noise, and leaves the offset. Repeats are runs of unchanged features, or of equal row hashes at one distance.
The samples say how long a run can be by chance. The check's state is stored as optional arrays beside the unlabelled rows, so the format's version is unchanged.

The first constants came from one day of the medium room and from `motion`, seed 401. **They did not hold** on the small room and the other generators: sites with 10 labels kept 26% of their `ok` rows,
and `multipath` `mostly_empty` kept 8%. Few samples understate the noise, and an unlabelled empty room is far from its extrapolated class. Both got an allowance, and those rows joined the tuning set.

| Statistic, at the limit that keeps 88% of the recorded occupied `ok` rows | Moved rows that pass: recorded | `multipath` | `latent` |
|---|---|---|---|
| Residual without a gain and the curve's axes, with the allowance for few samples | 11% | 11% | 3% |
| Its median over features | 15% | 15% | 2% |
| In units of the rows' own changes | 12% | 25% | 9% |
| Whitened, which costs the square of the features | 8% | 4% | 0% |
| **Also without three axes of the noise** | 9% | 4% | 0% |

| Other attempt | Result |
|---|---|
| A limit of 0.75, not 0.85 | On a third set of seeds, `drift` kept only 72% of its `ok` rows with two generators. Recorded moves passed in 9% of the rows, not 14% |
| After a long misfit, withhold `ok` until 64 rows fit | Recorded moves passed in 10%, not 17%, but sites with low labels kept 78%, not 94% |
| One wide limit for every quiet row of count 0 | A quieter room with 5 people passed as the labelled empty room |

## Results

`python -m benchmarks.accuracy.sensor_faults --wical CLONE --seed 2`, on which nothing was chosen, although the recorded rooms are the same. Cells are the rows from the 65th on that are `ok`, and that are `ok` and off by over 3,
in percent of all rows, before and after.

| Case | Small room | Medium room | `motion` | `latent` | `multipath` |
|---|---|---|---|---|---|
| Healthy | 73 / 0.4 to 72 / 0.1 | 39 / 0.1 to 39 / 0.1 | 55 / 0.1 to 55 / 0.1 | 97 / 0 to 97 / 0 | 100 / 0 to 100 / 0 |
| Dead | 28 / 10 to 0 | 3 / 1 to 0 | 4 / 2 to 0 | 83 / 39 to 0 | 100 / 23 to 0 |
| Partly frozen | 50 / 17 to 0 | 25 / 9 to 0 | 59 / 13 to 0 | 97 / 29 to 0 | 100 / 33 to 0 |
| Looping | 50 / 6 to 0 | 22 / 11 to 0 | 57 / 15 to 0 | 99 / 33 to 0 | 99 / 31 to 0 |
| Times 1/4 | 62 / 5 to 0 | 23 / 1 to 0 | 49 / 3 to 0 | 97 / 0 to 0 | 100 / 14 to 0 |
| Moved | 13 / 0.5 to 3 / 0 | 3 / 0.6 to 0 | 29 / 6 to 0.03 / 0.03 | 24 / 10 to 0 | 11 / 2 to 0 |
| Moved, with each 24th feature | 60 / 9 to 16 / 1.8 | 17 / 7 to 0.3 / 0 | 31 / 7 to 7 / 2.4 | 43 / 12 to 13 / 3.5 | 60 / 15 to 0 |

With each 24th feature, the other faults have no `ok` row either, and healthy sites keep at least 86% of theirs. Fourteen groups of the sharing benchmark keep 88% to 100%. Those are the third set of seeds, which the last two constants had seen.

On one core of a busy machine, in three alternating runs, a call with one row takes a median of 0.63 to 0.68 ms, against 0.50 to 0.61 ms. A row of a long stream takes 38, 49 and 162 µs with 3, 64 and 512 features, against 37, 46 and 126 µs.

## Healthy sensors that repeat

All sensors above add fresh noise to every feature of every row. A review with other sensors found [healthy ones that lost `ok`](bugs/bug-healthy-sensor-is-taken-for-frozen.md).
Cells are the `ok` rows in percent. All rooms are simulated, and the changes were chosen on these rows.

| Sensor | 0.4.0 | First design | Now | Change |
|---|---|---|---|---|
| Raw CSI, empty room, 4 rooms with 4 numbers of labels | 98 to 100 | 1 to 99 | 98 to 100 | At count 0 only equal values repeat, and the samples' quartiles fit. A value at a bound of the samples is no repeat |
| A third of the features refreshed every 20 rows | 97 to 99 | 38 to 40 | 95 to 99 | Up to half of the features need a run of 60 rows |
| 16 ambient columns among 48 | 74 | 9 | 74 | Frozen features need a tenth of the curve's variance |
| 3 integers, quiet empty room | 99 to 100 | 48 to 88 | 91 to 93 | At count 0, three quarters of coarse features need a run of 60 rows |

For the integers, the longer run alone gave 58 to 91. Not testing their single features at all gave 96, but would pass a partly frozen sensor.

## Still open

- One or two integers that rest for over 60 rows in an empty room look frozen: 23% to 84% of such rows are `ok`, against 45% to 95%. Ambient columns that leave their labelled range count as drift.
- Where features are near 0 in an empty room, a dead sensor is an `ok` empty room. A frozen sensor that adds 3% of the usual noise stays `ok` too.
- **A move to a similar room passes.** Some links of the small room are nearer to each other than to their own rows of another day, so no limit separates them. With another seed, 0.65% of that room's moved rows were wrongly `ok`.
  With a few features, more rooms are similar.
- A loop of over 128 rows passes. The benchmarks themselves replay 199 recorded rows.
- A dead sensor is `uncertain`, and does not become `moved`, so the report does not list it.
- The risks of [the labels' rule](ok-status.md) are unchanged. On seed 1, 3.3% of the healthy small room's `ok` counts were off by over 3, before and after.
