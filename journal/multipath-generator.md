# The multipath fleet generator

## Problem

A generator written with the aggregation rule in mind flatters it. `fleets/multipath.py` derives
its features from a radio channel instead, and was written and calibrated without sight of the
other generator, the aggregation rule or the site model. It must be as hard as real CSI, where
held-out days scored 38% to 65% (design-study figures), and take about 5 ms for 400 samples.

## Model

- **Static paths:** line of sight, six image sources and eight pieces of furniture, over 2x2 links
  and 32 subcarriers in 80 MHz. Sites of one room type share a layout up to a small jitter, but
  not carrier phases. Each site therefore has its own fading pattern, which no peer can supply.
- **People** occupy 24 positions. They block nearby paths, add single-bounce paths, shorten the
  diffuse tail and make it vary in time. The effective count saturates exponentially.
- **Hardware** sets frequency response, chain imbalance, gain control, noise floor and timing offset.
- **Features:** 114 window statistics in dB, as closed-form expectations plus estimation noise.
  Simulating packets would multiply the work by the hundreds of packets in a window, so it was not built.

## Calibration

Test accuracy on 100 default sites (seed 0). *Oracle* is the nearest of 21 true class means, each
from 60 draws at test time. *Whitened* is the same after whitening with the covariance of 1,200
residuals. *Local* is the nearest mean of the site's training samples.

| Estimation noise (dB) | Activity (log deviation) | Body size (log deviation) | Oracle | Whitened | Local |
|---|---|---|---|---|---|
| 0.35 | 0.05 | 0 | 72% | 80% | 65% |
| 1.0 | 0.05 | 0 | 68% | not run | 56% |
| 0.35 | 0.15 | 0 | 52% | not run | 49% |
| 0.7 | 0.15 | 0 | 51% | 59% | 48% |
| 0.35 | 0.05 | 0.10 | 51% | 49% | 48% |
| **1.0** | **0.08** | **0.08** | **52%** | **49%** | **47%** |
| 1.0 | 0.08 | 0.12 | 47% | 43% | 43% |
| 1.5 | 0.08 | 0.10 | 48% | 45% | 43% |

The first guess (row 1) was too easy. Independent noise barely helps, because it averages out over
114 features. Variation in activity reaches the range, but whitening undoes part of it: people
absorb power whether or not they move. Variation in body size looks exactly like a change in count,
so no classifier can undo it. The chosen row mixes all three and sits mid-range. Whitening loses
accuracy there, probably because it amplifies the error of the estimated means and covariance.

## Result

200 sites on a fresh seed (11); accuracy, with MAE in parentheses.

| Fleet | Oracle | Local | Classes with 3 or more samples |
|---|---|---|---|
| Default | 52% (0.79) | 47% (0.93) | 8.4 |
| Default, buses | 42% (0.96) | 34% (1.18) | 9.5 |
| Default, classrooms | 37% (1.20) | 34% (1.33) | 8.4 |
| Default, hotel rooms | 82% (0.21) | 80% (0.26) | 6.3 |
| Default, shop floors | 48% (0.80) | 42% (0.96) | 9.5 |
| Continuous | 53% (0.70) | 47% (0.84) | 9.0 |
| `drift=1` | 52% (0.79) | 45% (1.01) | 8.4 |
| `time_correlation=0.9` | 52% (0.78) | 34% (1.65) | 5.1 |

A site with 400 samples takes 4.5 to 5.1 ms of one core (three runs of 200 sites, shared machine).

Hotel rooms are easier than the range, because counts of 0 to 4 are far from saturation.

Most of the error is irreducible: at the defaults, true class means lower MAE by only 15% against
local means. A larger gain on this generator has to come from the classifier (class frequencies,
ordered counts), not from better prototypes. The constants were not changed to widen that gap.
