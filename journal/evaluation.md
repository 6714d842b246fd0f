# The evaluation harness

## The oracle's true class means

Generators expose only a function that draws samples, so the oracle's class means are estimated.
The first version averaged 500 independent samples a class. A profile showed that this took 32 ms
(`latent`) and 74 ms (`multipath`) a site, against 2 and 5 ms to generate the site. For 4,000
`multipath` sites that is 37 s of the one-minute budget on 8 cores.

Checking whether fewer samples would do showed a second fault: 500 were already too few. A
classifier that whitens the noise amplifies the error of the means in every quiet direction, so the
oracle was understated, which flatters any strategy that is measured by its gap to the oracle.

The fix is common random numbers: every class replays the same random stream. The sampling error
is then nearly one offset for all classes, and cancels in the differences that a classifier uses.

MAE of a linear discriminant with the true covariance, 40 `standard` sites, 2,000 test rows each:

| Samples a class | `latent` MAE | CPU a site | `multipath` MAE | CPU a site |
|---|---|---|---|---|
| 500, independent | 0.466 | 28 ms | 0.818 | 68 ms |
| 128, independent | 0.489 | 9 ms | 0.881 | 22 ms |
| 128, common | 0.453 | 12 ms | 0.752 | 27 ms |
| **64, common** | 0.452 | 8 ms | 0.756 | 18 ms |
| 2,000, common (reference) | 0.451 | | 0.752 | |

The reference reaches 64% accuracy on `latent` and 53% on `multipath`.

## Memory

Keeping every site's model between the upload and the blend would hold all samples of a built-in
fleet, and all blends of three strategies, in one process. Instead a site is loaded twice: once to
upload, and once to predict. Workers are forked after the rounds are prepared, compute the blends
of their own batch, and return one byte for each prediction. A user's arrays are held once and
shared copy-on-write. Spawned workers were not built: each would need its own copy of the rounds.

With a nearest-class-mean site model, on 4 cores, summing the proportional set size of all
processes (one run each):

| Fleet | Methods | Wall time | Peak memory |
|---|---|---|---|
| 4,000 `latent` sites | all nine | 26 s | 281 MiB |
| A 1.0 GiB file of 40,000 sites | `--strategy peer` | 37 s | 1.8 GiB |

## Intervals

Test rows of one site share its model and are correlated in time, so the site is the sampling
unit. The interval of an MAE ratio comes from the delta method with Student's t. A bootstrap was
not built: it adds randomness to the report and costs a resampling for each of the many groups. In
2,000 simulated fleets of 6 and of 200 sites, the interval's coverage is within 1.5 points of 95%.
