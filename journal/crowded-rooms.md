# Crowded rooms without labels, unlabelled empty rooms, and the cost of a count

This continues [whole-day-model](whole-day-model.md). [block-means](block-means.md) supersedes its priors
and its interval.

## Problems

- Without labels, an always crowded Wi-CaL room scored 2.66, with a bias of -2.4 people.
- On `motion` with `mostly_empty`, `peer` scored 0.68, and always counting 0 scored 0.52.
- Sharing raised the error of up to 20% of generated sites by more than 0.05.
- A `trains_locally` encoder kept what it had learned from a withdrawn site.
- One row took three times as long to count as in 0.2.0.

## Counts

Changes were chosen on cached checkpoints of days 1 and 2, and on 50 sites of each generated
scenario. Day 0 was scored once, afterwards. The first four columns are sites without labels.

| Change | Five schedules | `hotel` | `full` | `crowded` | Kept |
|---|---|---|---|---|---|
| None | 1.76 | 1.65 | 2.41 | 2.52 | |
| No adaptation | 2.39 | 2.66 | 2.24 | 2.07 | |
| The prior of the rows' extremes ignores class frequencies | 1.73 | 1.73 | 2.23 | 2.04 | Yes |
| The curve moves no farther for a lack of labels | 1.77 | 1.63 | 2.47 | 2.36 | Yes: about 8% on generated days |
| Both | 1.74 | 1.73 | 2.31 | 1.94 | |
| No preference for a low lowest count | 1.74 | 1.72 | 2.30 | 2.24 | No: with both, vacant rooms rose from 0.03 to 0.14 |
| No peer frequencies in any prior | 1.72 | 1.74 | 2.20 | 2.02 | No: `motion` deployment +4% |
| Steady rows never move an unlabelled curve | 1.86 | 1.98 | 2.37 | 2.27 | No: vacant rooms 1.27 |
| One refinement step, not four | 1.76 | 1.66 | 2.39 | 2.49 | No: `links` +4% |
| Both, and a found empty room counts as the low end | 1.71 | 1.76 | 2.17 | 1.94 | No: `office` +0.09; not run on whole days |
| That, with `slow_noise_ratio` 10 | 1.71 | 1.89 | 2.14 | 1.61 | No |
| That, with `span_log_odds` 5 | 1.71 | 1.96 | 2.02 | 1.82 | No |

Most options only move error between full rooms and hotel rooms, which a site without labels cannot
tell apart. Three more changes were kept:

- **The empty room.** The first guess was the rule that a quiet cluster must fill two runs; removing
  it changed nothing. A fifth of the sites rejected rows 25 times quieter than their samples, because
  those were far from an extrapolated mean of class 0. A wide gap now holds wherever it lies: 1.16 to
  0.48 without sharing. Removing that test altogether changed no other checkpoint.
- **The interval** of a site with neither labels nor an empty room grows with the noise's share of
  its rows. Coverage of `crowded` rose from 0.91 to 0.98, and the width from 6.0 to 6.9. A fixed term
  covered as much, but gave generated deployments a width of 8.7, not 8.1 (7.0 before).
- **Harm.** Peers' class frequencies fade as labels arrive, and the local curve has a fixed weight.
  On 50 sites with few samples, that lowered the harmed share from 12% to 4% and 8%. The full
  benchmark did not confirm it. A local weight of 0.8 cost labelled days 1%.

| Full benchmark | Before | After |
|---|---|---|
| All schedules, 0 / 30 / 100 labels | 1.98 / 1.17 / 0.99 | 1.93 / 1.17 / 0.99 |
| The same on day 0 | 1.88 / 1.16 / 0.88 | 1.84 / 1.16 / 0.88 |
| Five schedules without labels; on day 0 | 1.92; 1.84 | 1.91; 1.85 |
| `crowded` (1.78 without adaptation); its coverage; that of its worst site | 2.66; 0.86; 0.44 | 2.26; 0.95; 0.51 |
| `full` (1.82 without adaptation); the coverage of its worst site | 2.58; 0.14 | 2.51; 0.23 |
| `motion`: `mostly_empty`, `deployment`, `standard` | 0.68, 1.94, 1.70 | 0.34, 1.88, 1.71 |
| Harmed on `latent`: `standard`, `few_samples`, `correlated` | 0.5%, 3.5%, 1% | 1%, 3.5%, 1% |
| The same on `multipath` | 4.5%, 6.5%, 20% | 5%, 5.5%, 18.5% |

The generated rows also include a repair of the scaler for rare classes. Adaptation still harms full
rooms without labels. The checkpoints understated that, so decide the next attempt on whole days.
On `multipath` with `correlated`, adaptation itself harms (0.81 against 0.75), which is where to look next.

## A trained encoder after a withdrawal

Gradient steps cannot be undone for one peer. The encoder therefore stores its initial parameters,
and returns to them whenever the site drops its blends. That doubles the stored size of such an
encoder. One that 0.2.0 trained returns only to its weights at the upgrade. Peers' uploads from before
their own reset can still carry some of the influence.

## Speed

A single row rebuilt the filter's matrices and a set of 2,048 labels, and ran the sensor checks twice.
Removing that took it from 565 to 299 us at 256 features. With a matrix product in the forward pass,
a stream went from 99 to 77 us a row. A round at 512 features went from 0.74 to 0.56 s: a calibration
inverts its covariance once, the move check rarely chooses a blend, and corrupt samples are found
once. These are single runs on a busy machine. Counts, intervals and statuses were equal on 7,280
rows of 52 sites.

Files still take 1.3 to 1.4 times the CPU of 0.2.0, because an adaptation fits two or three curves.
A cache of the samples' scatter might save a tenth, but needs 2 MB or more at 512 features.
