# Blends with a single peer

## Problem

The [audit](audit.md) sent a tags-only upload with the tags of a one-of-a-kind site, and got that
site's prototypes to within 2.4e-7. Reading the rule gave four such paths under `peer`:

| Path | What came back |
|---|---|
| Tags that match one site. Any tag served, such as a serial number | All of its prototypes |
| Tags that match a cohort, in which one site holds a class | That prototype, less most of the site's offset |
| A labelled upload whose neighbours include one holder of two classes | The exact difference between them |
| A space with two sites, or a site with one peer | All prototypes, up to a common offset |

A second holder does not close them: its weight can be below exp(-8.75).

## Options

Each option by itself, with the site model of commit cff858f. MAE is `latent` / `multipath`, with
seed 101, and seeds 101 to 130 for `six_sites`. The published accuracy figures use other seeds.

**Classes that one holder dominates.**

| Option | `uneven` | `night` | `six_sites` | The same, blend as it comes | Fill rate (target 95%) |
|---|---|---|---|---|---|
| No protection | 0.665 / 0.522 | 0.506 / 0.660 | 0.543 / 0.774 | 1.23 / 1.00 | 100% / 96% |
| Drop a class with under 2 holders | 0.666 / 0.520 | 0.508 / 0.661 | 0.543 / 0.774 | 1.16 / 0.96 | 80% / 77% |
| Drop it with under 3 | | | | | 65% / 59% |
| Noise of half the neighbour distance | 0.666 / 0.522 | 0.504 / 0.661 | 0.547 / 0.778 | 1.86 / 1.64 | 100% / 96% |
| Twice that noise | 0.668 / 0.523 | 0.509 / 0.663 | 0.547 / 0.779 | 2.61 / 2.26 | 100% / 96% |
| **Half the neighbour distance or class step, whichever is smaller** | 0.665 / 0.522 | 0.504 / 0.660 | 0.543 / 0.773 | 1.23 / 1.01 | Unchanged |

Dropping costs the site model almost nothing, because it interpolates. But it leaves a fifth of the
unseen classes unfilled, which is final for a plain client, and two sites could never share.

Wrong guess: I took the neighbour distance for a safe size. Among six unlike sites it is the distance
between unlike sites, and the noise swamped the classes. The step between the holder's own adjacent
classes bounds it.

**Cold start**, in `installation` with seeds 101 to 103. All rows but the first have that noise.

| Option | 1,000 sites, 10 labelled a cohort | 200 sites, 2 labelled a cohort |
|---|---|---|
| No protection | 1.192 / 1.319 | |
| Noise only | 1.181 / 1.314 | 2.06 / 2.23 |
| Each class needs 2 holders | 1.237 / 1.320 | |
| Each class needs 3 holders | 1.236 / 1.339 | |
| The tags must match 2 sites | 1.181 / 1.314 | 3.63 / 3.77 |
| The tags must match 3 sites | 1.181 / 1.314 | 4.76 / 4.54 |
| **2 sites, or else the same room type** | | 2.42 / 1.97 |
| 3 sites, or else the same room type | | 2.92 / 2.04 |
| 2 sites, or else the same hardware | | 3.04 / 2.73 |
| 3 sites, or else the same hardware | | 3.41 / 3.07 |

Noise alone is not enough here: it would still hand a one-of-a-kind site's class means, nearly
intact, to anyone who names its tags. A minimum looked free until it was tried on a small fleet,
where a site without a blend predicts 0. The fallback to the room type recovers that, and also
serves hardware that no labelled site has. Against noise only, the choice costs `latent` 17% in that
fleet and gains `multipath` 12%.

## Choice

- A cold start needs two sites that each have a tenth of the largest weight in some class. Matching
  tags is not enough, because an unlike second site gets almost no weight.
- A class whose main holder has weight `w` above 1/2 gets noise in proportion to `w - 1/2`. For a
  sole holder, the result is at most as far from its prototype as the mean of two neighbours.
- The seed is a hash of the holder's prototype and the noise's size. Without the size, two multiples
  of one noise vector would reveal it. Every site that has the same sole holder gets the same noise,
  so more tokens give nothing to average within a round.
- The noise is added after alignment and before the fit to the site, so that fit cannot carry the
  exact values into other classes.

This prevents exact copies and no more. `docs/security.md` lists what a site can still learn.
Noise on every row would also resist solving for several holders, and was not tried.

## Version 2: noise that could be 0

Two buses without a shared class and a third with only tags returned both buses' prototypes exactly:
with no comparable pair, the fleet scale is 0, and so was the noise. The same happened if most sites
were copies, if a holder's adjacent classes coincided, or if two copies split a class's weight
evenly. Each distance now stands in for the other, and copies count as one holder.

Wrong guess: I first bounded the noise from below by the span of the holder's classes. One wrong
class of 3e38 then put noise of 1e35 into the holder's healthy classes, which an existing test
caught. The span now only limits that bound.

The seed included the noise's size, which changes a little in every round, so averaging rounds
removed the noise. Each value's amplitude is now a power of two, and the draw depends on that power.
Rounding to the nearest power raised the noise by up to 40% in the reference test, so each value has
its own secret rounding threshold, which keeps the variance.

## Version 3: `support` was a histogram

With one holder, `support` was its sample count, class by class. With two, a search over pairs of
integers could recover both from the exact value. MAE with the site model of 0.2.0, for `motion` /
`latent` / `multipath`:

| A holder's count in `support` | `standard`, 100 sites | `deployment`, 60 sites | `deployment`, 200 | `six_sites` |
|---|---|---|---|---|
| That of the class | 1.57 / 0.512 / 0.734 | 2.30 / 1.70 / 2.00 | 2.06 / 1.17 / 1.39 | 1.96 / 0.526 / 0.744 |
| Its harmonic mean over the classes, as a power of two | 1.56 / 0.517 / 0.734 | 2.26 / 1.75 / 1.93 | 2.08 / 1.16 / 1.43 | 1.95 / 0.525 / 0.746 |
| **Its mean, rounded down to a power of two** | 1.56 / 0.516 / 0.733 | 2.22 / 1.70 / 1.92 | 2.04 / 1.17 / 1.48 | 1.95 / 0.525 / 0.745 |

I had planned to coarsen only classes with few holders. Coarsening all costs no more than the
variation between these fleets, and needs no threshold. Clients that use a blend as it comes lose at
most 0.7%. The weights still depend on the counts, so `support` is also rounded to 3 significant bits.

In larger fleets, where every class has a full list of holders, `support` no longer says how frequent
a count is. The site model of 0.2.0 lost 4% by that at 250,000 `motion` sites. The whole-day model
loses 1.5% at 1,500 sites, 0.4% on `multipath`, and gains 0.9% on `latent`.
