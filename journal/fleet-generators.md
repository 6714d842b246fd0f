# Fleet generators and scenarios

## Problem

No public CSI data set has hundreds of sites, so sharing is evaluated on synthetic fleets. A kind
generator proves nothing. Design-study figures show the risk: on the study's first generator, true
class means gave an MAE of 0.084 and sharing cut the error by 88%; on a second one, the same
algorithm gained 30% to 43%. Real recordings scored 38% to 65% accuracy on held-out days.

## Choice

Two generators share only the types in `fleets/fleet.py`. `latent` was written and calibrated
without reading the other generator, the kernel or the site model. `multipath` computes a channel
from propagation paths. The scenarios in `fleets/scenarios.py` were fixed before any tuning, and
each departs from `standard` in one respect, so a failure points to its cause.

`latent` is a statistical model with 64 features:

| Part | Model |
|---|---|
| Room type | A curve in 24 latent dimensions: empty room, presence, `1 - exp(-count / saturation)` and four harmonics of it. 35% of its variance is common to all room types |
| Hardware | A mixing matrix (60% common), feature offsets, gains, a noise level and soft compression |
| Site | Its own deviation in every term of the curve (20% to 70%), saturation count, offsets, gains and noise axes |
| Noise | Power-law anisotropic room noise that grows with the count; activity noise along the curve, which no whitening removes; white sensor noise with 3% bursts |
| Time | Labels are a sticky Markov chain and room noise is AR(1). Drift is a sum of four slow sinusoids in the offset, trend and first harmonic |
| Classes | Per room type, an empty-room mass plus a heavy-tailed mode, perturbed for each site |

Fractions (faulty, unlabelled, unique, wrong tags) select sites by rank in a permutation, not by a
coin flip for each site. A six-site fleet then has exact counts, and `faulty` has the same healthy
sites, sample for sample, as `standard`, which makes the cost of faulty peers a paired comparison.

## Calibration

The only classifier used was a Euclidean nearest class mean on raw features. "True means" come from
100 fresh samples of each class in the training period. 200 sites, 300 test samples each, seed 0.

Room noise, with the first drift setting:

| Room noise | True means: accuracy, MAE | Local means: accuracy, MAE |
|---|---|---|
| **0.42** | 53%, 0.73 | 44%, 1.00 |
| 0.6 | 46%, 0.99 | 38%, 1.26 |
| 0.8 | 40%, 1.29 | 34%, 1.56 |

0.42 sits in the middle of the range of real recordings, and leaves room for the harder scenarios.

The first drift setting was a wrong guess. At `drift=0.7` it cost the true means only 2.6 points of
accuracy against means from the test period, far less than a held-out day costs on real CSI. Scaled
by 2.3, it costs 1.2 points at the default of 0.2 and 10.5 points at 0.7.

Final figures:

| Scenario | True means | Local means | Classes with 3 or more samples | Test samples of unseen classes |
|---|---|---|---|---|
| `standard` | 52%, 0.75 | 44%, 1.02 | 8.9 | 11% |
| `standard`, seed 1 | 53%, 0.79 | 45%, 1.08 | 8.8 | 10% |
| `standard`, seed 2 | 51%, 0.78 | 42%, 1.08 | 9.1 | 11% |
| `many_samples` | 52%, 0.76 | 51%, 0.83 | 16.6 | 0.4% |
| `correlated` | 52%, 0.75 | 38%, 1.27 | 7.2 | 31% |
| `drift` | 43%, 1.05 | 38%, 1.25 | 8.9 | 11% |
| `continuous` | 47%, 0.85 | 38%, 1.16 | 9.2 | 13% |

Hotel rooms are easy (81% with true means) and the other room types hard (41% to 46%). Sites of
different cohorts are 3.9 times as far apart as sites of one cohort; in `continuous` the ratio is
1.3. A site takes 2 ms to generate.

Perfect class means are only 26% better in MAE than local ones under this classifier. A larger gain
has to come from modelling the noise and the class frequencies as well.
