# Peers of sites without labels

Algorithm version 3 treats unknown and unverified room types differently: see [room-types.md](room-types.md).

## Problem

A site without labels was served by its tags alone. With wrong tags its error on generated fleets was
up to seven times that with right ones, and without tags it had no blend.

## The mean as one more row

The unlabelled mean joins the distance as a 22nd row, so cells, weights and explanations apply
unchanged, and a query with one row is cheaper than a labelled one. MAE of sites with few labels or
none, with a prototype of the site model, on one or two seeds:

| Peers by | `motion`, 200 / 1,500 sites | `latent` | `multipath` | `latent`, continuous | Wi-CaL `links`, no labels |
|---|---|---|---|---|---|
| Right tags | 2.99 / 2.97 | 0.74 | 1.39 | 1.57 | 1.97 |
| Wrong tags | 4.53 / 3.77 | 5.35 | 5.93 | 3.55 | 2.88 |
| The mean | 3.68 / 3.08 | 0.75 | 1.29 | 1.28 | 1.89 |
| The mean, and twice the distance for each other tag | 3.34 / 2.50 | 0.75 | 1.31 | 1.31 | 2.10 |
| The same with wrong tags | 4.03 / 3.25 | 0.79 | 1.29 | 1.91 | 2.21 |
| The mean, whitened by differences of neighbours | 3.59 / 2.86 | 0.77 | 1.26 | 1.33 | 1.79 |
| The mean, whitened within tag groups | 3.26 / 2.47 | 0.77 | 1.28 | 1.37 | 1.93 |
| The right room type on any hardware, flatter weights | 2.56 / 2.31 | 0.71 | 1.25 | 1.18 | 2.34 |
| **The inferred room type, flatter weights** | 2.61 / 2.24 | 0.72 | 1.24 | 1.21 | 1.72 |

Wrong guess: I expected the mean alone to be enough. Where offsets are large, as in the recordings,
the nearest means share the offset and not the room. Weighting the mean by 0.3 or 3 changed little.

## Inferring the room type

A linear classifier on all sites' means, unlabelled ones included, recovers the type. Ridge
regression in its dual form gives exact leave-one-out scores from one inverse, whatever the
dimension. Its products use BLAS on integers, which is exact in any order. Share of right types with
30% wrong tags, over nine fleets:

| Classifier | `motion`, 60 / 120 / 384 sites | `latent`, 60 / 200 |
|---|---|---|
| Raw means | 0.76 / 0.88 / 0.97 | 0.77 / 0.97 |
| arcsinh of the means | 0.83 / 0.98 / 1.00 | |
| Raw, three times the ridge | 0.81 / 0.92 / 0.98 | 0.85 / 0.98 |
| Raw, six relabellings instead of three | 0.78 / 0.92 / 0.98 | 0.81 / 0.98 |
| **8th root, with both** | 0.85 / 0.99 / 0.99 | 0.86 / 0.99 |

Square roots are exact in IEEE arithmetic, and libm is not. On eight recorded links the classifier
changed one right tag in eight, so it must first beat chance. With that check, three of nine fleets
of 60 sites are left uncorrected. With 30% wrong tags among 120 sites, one fleet kept five wrong
types, and each such site had an MAE near 10. In a continuous fleet, which has no types, wrong tags
still cost 26%.

The penalty at first applied without condition, so a site with a misspelled or rare type lost all its
peers. Such a tag now counts as missing, and the penalty needs two near peers of the type.

## Each preference by itself

With the site model, on the seeds of the constants. The base has a room type penalty of 10, bandwidth
growth 1.5, limit growth 3 and sufficient evidence 6.

| Change | `motion` deployment, 200 / 120 sites | `motion` standard | `latent`, 500 sites | `links`, no labels |
|---|---|---|---|---|
| Base | 2.68 / 2.52 | 1.72 | 1.27 | 1.19 |
| No room type penalty and no class limit | 3.61 / 3.88 | 2.09 | 1.43 | 1.49 |
| No bandwidth growth | 3.08 / 3.29 | 1.77 | 1.64 | 1.46 |
| Bandwidth growth 4, limit growth 10 | 2.55 / 2.61 | 1.71 | 1.78 | 1.17 |
| The same, with a room type penalty of 100 | 2.63 / 2.28 | 1.70 | 1.46 | 1.17 |
| Penalty 3 for peers with few labels | 2.28 / 2.43 | 1.71 | 1.41 | 1.19 |
| Penalty 10, limit growth 10 | 2.07 / 2.32 | 1.71 | 1.72 | 1.22 |
| Sufficient evidence 20 | 2.68 / 2.49 | 1.64 | 1.27 | 1.19 |

Wider searches help `motion`, whose curves carry over between hardware, and hurt `latent`, whose
curves do not. The constants are a compromise: a room type penalty of 100, a penalty of 3 for peers
with few labels and sufficient evidence 12 give 2.19 / 2.20, 1.64 and 1.19 on `links`, and cost
`latent` at 1,000 sites 2% (0.745 to 0.761). A penalty of 8 gave 2.00 / 2.31 and cost it 7%.
Choosing them in each round, by predicting labelled
sites from their means, was not tried.
