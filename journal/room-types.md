# Sharing only where it helps

This changes the use of room types in [unlabelled-peers.md](unlabelled-peers.md), from algorithm
version 3. Unless a section says otherwise, figures are with the site model of 0.2.0.
[new-room-types.md](new-room-types.md) supersedes its rule for unknown names.

## Problem

Version 2 penalized other room types only if two peers of the site's own type were near, and took
any type without labelled sites for a typo. So a bus without labels got a blend from hotel rooms and
never counted above 2. A room of 0 to 2 people with 100 labels got classes up to 10 from larger
rooms: through whole days on Wi-CaL, its MAE rose from 0.42 to 0.92, and 14 of 16 sites were harmed.

## Is an unknown name a typo or a new kind of room?

Wrong guess: I expected the unlabelled mean to decide this. I left each room type out of the
classifier in turn, and counted the left-out type's sites and the held-out sites of known types that
a test accepts. Means are of whole days, in fleets of 300 sites with three seeds.

| Test of the mean | `motion`: new / known | `latent` | `multipath` |
|---|---|---|---|
| None, as in version 2 | 100% / 100% | 100% / 100% | 100% / 100% |
| Residual of the classifier's scores under 4 times the members' | 42% / 95% | 14% / 97% | 4% / 96% |
| Leverage among the type's members under 1.5 times theirs, same ridge | 86% / 100% | 0% / 98% | 0% / 99% |
| The same with a tenth of the ridge | 24% / 97% | 0% / 93% | 0% / 96% |
| Both, at 5 and 1.5 | 15% / 95% | 0% / 92% | 0% / 94% |
| **Both, at 7 and 2** | 53% / 98% | 0% / 98% | 0% / 99% |

With offsets as large as recorded ones, a mean cannot rule out a new kind of room. So the name does
most of the work, and the mean has a say only where the fleet shows that means tell types apart:

- A name that differs from a labelled type in case, punctuation or one character is that type. The
  site must still be near its peers: it never gets the blend by tags alone.
- Any other name without labelled sites is replaced only if the classifier is verified, has at least
  two labelled types to choose from, and finds the mean typical. With only hotel rooms labelled, that
  never happens. The looser limits keep sites with arbitrary names served as before; the price is
  that half the unlabelled sites of a new type in `motion` get the blend of a type that they resemble.

## Small fleets, whose tags cannot be verified

| Rule for other types | Wi-CaL `links`: 0 labels / empty room only | `deployment`, 24 sites: `motion` / `latent` / `multipath` | `motion`, 30 sites, 30% wrong tags |
|---|---|---|---|
| Version 2: 1.3 times the distance | 1.31 / 1.40 | 2.75 / 2.21 / 1.85 | 1.79 |
| The full penalty, and none for sites without occupied labels | | 2.80 / 2.54 / 2.53 | 1.88 |
| None for sites without occupied labels | A mean of 1.54 against 1.29, on one seed | 2.86 / 2.54 / 2.48 | 1.78 |
| Up to three, ranked after three of the own type | 1.32 / 1.58 | | |
| **Up to three, no nearer than the nearest of the own type** | 1.31 / 1.46 | | |

Excluding other types was my first choice, and wrong: three peers leave too much of each one's own
pattern in the blend. The remaining loss on `links` is one link of the medium room, whose signal is
nearest to the small room's. The loss among 24 sites is mostly that of sites which now get no blend,
and are scored as counting 0. Fleets of 60 and 200 sites did not change.

## The range of a room without peers of its type

Its blend now ends at its highest label plus the mean gap between its labelled counts, so a site that
labelled 0, 1 and 2 gets no class above 2. On `six_sites` that changed MAE by -5%, +2% and -1%. A site
with peers of its type is not limited: filling counts that it never labelled is the purpose of a blend.

## Measuring how far a level transfers

An earlier prototype suggested that the cluster could tell a site without labels how far to trust
its peers' level. I built that outside the kernel: up to 12 labelled sites are each left out, get a
blend from their mean alone, and the error is the logarithm of the ratio between the amplitudes of
their own curve and of the blend. The whole-day site model then took four times its mean square as
`strength_variance`. MAE of occupied rows without labels, on the schedules `random`, `hotel` and `full`:

| Source | Measured error (rms) | With the measured value | Constant 0.025 | 0.1 | 0.4 | 1.6 |
|---|---|---|---|---|---|---|
| Wi-CaL | 0.72 | 2.08 | 1.94 | 1.95 | 2.05 | 2.03 |
| `motion` | 0.27 | 3.27 | 3.28 | 3.26 | 3.32 | 4.00 |
| `latent` | 0.24 | 2.60 | 2.82 | 2.58 | 2.63 | 2.78 |
| `multipath` | 0.09 | 1.59 | 1.59 | 1.72 | 2.01 | 2.75 |

The error does differ eightfold between fleets, but knowing it gains 7% on one generator and loses 7%
on the recordings, against one constant. Where the level transfers badly, the site has nothing better
to put in its place. So blends have no such field. Its use for the width of intervals was not tried.
