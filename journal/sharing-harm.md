# Why `latent` and `multipath` trail release 0.1.0

Figures are with the site model of [crowded-rooms.md](crowded-rooms.md), on seed 401.

## Problem

`benchmarks.accuracy.regression` put `latent` 9% to 15% behind release 0.1.0, with up to 18.5% of the
sites harmed by sharing. The targets are 5% and 2%. The cause could be the choice of peers, their
weights, or the site's use of the blend.

## Much of the gap was the comparison

The reference figures are of sites that saw all test rows before they counted, and the benchmark
counted in order. MAE of `peer` on `standard`:

| Counting | `latent`: 0.1.0 / now | `multipath` |
|---|---|---|
| All at once | 0.469 / 0.488 | 0.711 / 0.720 |
| In order; 0.1.0 adapts every 32 rows | 0.502 / 0.513 | 0.714 / 0.735 |

With `--all-at-once --orders ordered`, 28 of 32 cases are within 5%, 15 harm at most 2% of the sites,
and 14 do both. `large` and shuffled rows were not run.

## Better peers gain nothing

Wrong guess: I expected harmed sites to have unlike peers. I replaced a site's blend by that of all
sites of its true cohort, and by its own true class means. MAE and harmed share of 80 or 100 sites;
`standard` is counted in order:

| Case | No blend | `peer` | True cohort | True means |
|---|---|---|---|---|
| `latent` standard | 0.559 | 0.533, 1% | 0.535, 1% | 0.498, 0% |
| `latent` correlated | 0.755 | 0.612, 1% | 0.610, 0% | 0.521, 1% |
| `latent` mostly_empty | 1.313 | 0.840, 12% | 0.819, 12% | 0.062, 0% |
| `multipath` standard | 0.821 | 0.722, 4% | 0.720, 0% | 0.720, 2% |
| `multipath` correlated | 0.955 | 0.911, 22% | 0.914, 21% | 0.896, 10% |
| `multipath` mostly_empty | 0.117 | 0.127, 10% | 0.126, 12% | 0.077, 1% |
| `multipath` gain_change | 1.603 | 1.510, 42% | 1.503, 36% | 1.560, 48% |

So the rule is unchanged.

## The four cases beyond 5%

| Case | Loss | Cause |
|---|---|---|
| `multipath` gain_change | 25% | The site takes signed features for decibels, to which a gain adds. The scenario multiplies them. With both directions in the metric, MAE falls from 1.43 to 0.89, and other `multipath` cases lose about 1% |
| `latent` mostly_empty | 32% | No site has labelled 0, and this generator's empty room is not quiet. Over half of the sites count it as 1 or more |
| `latent` six_sites | 8% | A count cannot exceed the highest known label. Rows above the site's own force an MAE of 0.040, and the loss is 0.036. Release 0.1.0 extrapolated to 20 |
| `latent` correlated | 11% | Not found. Without a blend the loss is 13%. Session effects explain 1.5 points |

## Much of the harm comes from the fleet deviations

They enter a labelled site's metric with the weight `3 * label_deficit`. MAE and harmed share of 120
sites, and occupied rows of whole Wi-CaL days:

| Deviations | `latent` six_sites | `multipath` few_samples | `multipath` correlated | Wi-CaL: 0 / 30 / 100 labels |
|---|---|---|---|---|
| As they are | 0.501, 6% | 0.742, 7% | 0.892, 22% | 1.82 / 1.009 / 1.013 |
| None | 0.499, 2% | 0.732, 5% | 0.945, 8% | |
| Of each sampled site from its own blend | 0.506, 10% | 0.732, 5% | 0.971, 11% | 1.90 without labels |
| Weighted by the deficit squared | 0.499, 2% | 0.735, 6% | 0.870, 8% | 1.033 / 1.037 with labels |
| The same, only for labels in short runs | 0.499, 2% | 0.735, 6% | 0.892, 22% | 1.009 / 1.013 with labels |

The recordings rule out the third and fourth rows. The last one costs them nothing. Together with the
second gain direction it puts 29 of 32 cases within 5%, but still only 15 within 2% harmed.

## No gain

On 48 `standard` sites, none of these gained over 1%: less loading, a higher inverse temperature,
stronger refinement along or across the curve, a prior from the rows, no alignment, and Student-t
weights. A weight of 0.8 for the curve without the blend did not reduce the harm.

## A later attempt

MAE of `peer` and harmed share of 80 `correlated` sites, with the model of [wrong-counts](wrong-counts.md).
None reaches 2% on `multipath`, and each costs `latent` accuracy, so none was kept.

| Change | `multipath` (1.131 without a blend) | `latent` (0.684) |
|---|---|---|
| None | 0.920, 22% | 0.606, 4% |
| Fall back at any loss on held-out samples | 0.927, 15% | 0.625, 2% |
| Labelled counts use only the local curve | 0.932, 18% | 0.613, 1% |
| Both, without fleet deviations | 0.892, 5% | 0.635, 2% |
