# A generator that matches recorded CSI

## Problem

The site model was tuned on `latent` and `multipath`, where it is far better than the nearest class
mean. On the Wi-CaL recordings, tested on another day, it was worse than a constant. CI cannot hold
the recordings, which have no licence, so a generator has to show the same failure.

`benchmarks/accuracy/signal_statistics.py` measures nine statistics in the same way on a room's four
links and on a generated cohort. It showed what the old generators lack:

| Statistic | Small room | Medium room | `latent` | `multipath` |
|---|---|---|---|---|
| Cosine of two sites' count curves | 0.72 | 0.55 | 0.93 | 1.00 |
| Day offset | 0.64 | 0.24 | 0.07 | 0.05 |
| Noise correlation of consecutive rows | 0.65 | 0.77 | 0.19 | 0.30 |
| Empty room's noise over an occupied one's | 0.20 | 0.26 | 0.85 | 0.96 |

Their class offset within a day, 0.12, is only the sampling error of the measurement.

The design study's figures differ in part: a step of 0.4 from 3 to 4 people against 0.23 to 0.29
here, 0.9 to 2.4 from 0 to 1 against 0.71 to 0.78, and cosines of 0.45 to 0.6. This measurement
divides by one deviation for the whole room, which the noisiest link dominates; that may explain
it. The generator follows this measurement, because the test repeats exactly it.

## Options

| Option | Outcome |
|---|---|
| Retune `latent` | Not built. Its figures guard against regressions, so its rows must not change |
| Draw packets, then compute window statistics | Not built: tens of times more random numbers a row, and no parameter that maps to one statistic |
| Closed-form statistics of Rician fading, with log-normal effects for site, day, session and row | Chosen. 7 ms for a site of about 800 rows |

The features are those of Wi-CaL: deviation, extremes, quartiles and mean of each subcarrier. Three
properties then need no constant of their own: gain is multiplicative, an empty room is quiet, and
one component (how much people move) dominates the noise.

## Fitting

The constants were set against the nine statistics only, never against a counting error.

| Step | Step 0 to 1 | Step 3 to 4 | Correlation | Day offset | First component |
|---|---|---|---|---|---|
| First guess | 1.55 | 0.47 | 0.40 | 0.68 | 0.38 |
| Larger and slower row effects, smaller day effects | 1.27 | 0.33 | 0.62 | 0.45 | 0.45 |
| Scatter as the 0.6th power of the crowd, not the 0.5th | 1.09 | 0.37 | 0.62 | 0.49 | 0.45 |
| Larger row and site effects | 0.94 | 0.30 | 0.67 | 0.38 | 0.46 |

The step from 0 to 1 remains about a quarter too large. The test requires every statistic to be
within 25% of the two rooms' range, on a seed that the fitting did not use.

## Check

The site model of release 0.1.0 fails on `motion` as it does on the recordings. On `deployment`
(seeds 401 and 402), `peer` scores 4.06, a constant 3.69, local ridge 3.86 and central boosted trees
2.07. On the recorded `links` with 10 labels, `peer` scores 2.07, a constant 2.01, ridge 1.67 and
central trees 1.42.

## What is assumed

The recordings have one hardware kind and two rooms. The differences between hardware kinds and room
types, counts above 10, and the shares of sites with each amount of labels are guesses. Counts
persist for about 8 rows and are otherwise independent, so that no model gains from a smooth
occupancy that the recordings cannot confirm.

`latent` and `motion` share their cohorts, tags and faults (`population.py`). After that move, the
rows of `latent` and `multipath` had the same hash as in release 0.1.0, for 12 sites in each of five
scenarios.
