# The `peer` rule

## Problem

FedAPA's weights differ by at most e^4, so in a large fleet unlike sites outvote like ones. In the
design study, a distance pooled over classes with 64 peers scored 0.125 against FedAPA's 0.567, but
gained only 30% to 43% over local on a second generator (design-study figures). That rule was the
starting point.

## Method

Float prototypes, one change at a time, on six `latent` fleets and the throwaway fleets of
[site-model.md](site-model.md). Figures are geometric means of MAE over 10 or 12 fleets. "Calibrated"
is the site model. "As it comes" is the nearest class mean on the blend.

## Blends as they come were harmful

On `latent`, the starting rule made 74% of sites worse than their own class means (1.53 against
1.08). Peers share a curve, but every site has its own offset. The site model removes that; a plain
client does not. So the kernel now fits the blend to the site.

| Blend as it comes (own means: 1.331) | MAE | `latent` sites worse |
|---|---|---|
| Peers only | 1.422 | 75% |
| Shifted to the site's mean | 1.090 | 23% |
| Shift and per-class shrinkage, variances from a variogram | 1.120 | 14% |
| Shift and a random walk, variances from a variogram | 1.077 | 12% |
| **Shift, slope and random walk, by likelihood** | 1.046 | 10% |
| The same with a free per-class variance | 1.064 | 10% |

The site model must not get that blend: it counts its own samples twice and validates on them (0.695
against 0.603). Undoing the fit at the site would need to know which upload the round used. So the
tag `peers_only` asks for the shift alone, to which the calibration is invariant.

With features in mixed units the fit does not help a Euclidean client (3.37 against 3.13).

## Changes to the weights

Calibrated MAE.

| Change, by itself | Without | With | Taken |
|---|---|---|---|
| Remove peers' offsets (0.526 to 0.485 with large offsets) | 0.614 | 0.603 | yes |
| Scale features in the distance (mixed units; own-cohort weight 76% to 100%) | 0.697 | 0.655 | yes |
| Cut off against the nearest site overall, not the class's nearest holder | 0.650 | 0.645 | yes |
| 32 peers in place of 64 | 0.603 | 0.603 | yes: cheaper |
| Reliability n/(n+5) in place of n/(n+10) | 0.645 | 0.642 | yes |
| Overlap penalty 1 in place of 0.5 | 0.603 | 0.602 | yes |
| Remove half of each site's offset from the distance | 0.603 | 0.598 | no: own-cohort weight falls from 82% to 49% (isotropic fleet) |
| Subtract the expected sampling noise from the distance | 0.645 | 0.669 | no |
| Full whitening in place of feature scales | 0.640 | 0.646 | no |
| Power-law weights | 0.645 | 0.648 | no |
| A second, robust pass over the holders | 0.603 | 0.603 | no |
| Discount support by distance | 0.603 | 0.603 | no |

- Aligning each peer to the site's own noisy prototypes (0.653) was worse than aligning the peers to
  each other (0.645). The latter is one 21 x 21 linear system, which needs only a mean row per peer.
- Feature scales from the spread between all sites scored as well here, but would suppress exactly
  the features in which cohorts differ. The spread between nearest neighbours does not.
- Debiasing the distance is the textbook step, and failed: the noise level cannot be told from a
  rough signal (unordered classes: 1.26 against 0.95).

On clustered `latent` fleets the rule equals true cohort labels (0.537 against 0.536), and on a
throwaway continuous fleet it beats them (0.774 against 0.795). What separates it from the oracle is each
site's own deviation from its cohort, which no peer holds.

## The cutoff left classes unfilled

The first full benchmark (seeds 101 and 102) showed that `multipath` filled only 85% to 90% of the
unseen classes that a site's cohort held. Simple, well-separated fleets showed the same: a rare
class's only holder often has few samples, and its noise puts it past the cutoff.

| Fill rate / weight from the own cohort | Separated, 200 sites | Separated, 2,000 | `latent` | Isotropic, weakly separated | `multipath` |
|---|---|---|---|---|---|
| Exponent 3.5 | 93% / 100% | 89% / 100% | 98% / 99% | 100% / 80% | 93% / 99% |
| Exponent 8 | 98% / 100% | 96% / 100% | 100% / 97% | 100% / 70% | 99% / 98% |
| Exponent 14 | 99% / 100% | 97% / 100% | 100% / 89% | 100% / 62% | 99% / 96% |
| **3.5 to 8.75, by the fleet's separation** | 99% / 100% | 96% / 100% | 100% / 97% | 100% / 80% | 99% / 97% |

The cutoff may now reach a quarter of the median distance between sites. This is the one change that
`multipath` prompted, so its fill rate is not a held-out result. The published figures use new seeds.

## Single peers

Masking and the minimum for a cold start came later: see
[single-peer-blends.md](single-peer-blends.md).

## Left open

A rare class with one faulty holder reaches plain clients unchecked. Under the harsh fault of
[site-model.md](site-model.md), MAE as it comes rose from 0.81 to 1.26. The site model screens such
classes; the kernel does not, because a dropped class would be final for a plain client. In a
fleet of six unlike sites, the fleet scale is itself a distance between unlike sites, so the kernel
does not abstain and only the fit to the site limits the harm.

## The FedAPA baseline

`fedapa` was written from summaries of the paper (arXiv 2511.21048), not from its text or code. The
temperature, the inclusion of the site itself and the padding rule are therefore interpretations.
