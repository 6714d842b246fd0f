# Block means: telling slow noise from a span of counts

This continues [whole-day-model](whole-day-model.md) and [crowded-rooms](crowded-rooms.md).

## Problem

Whole Wi-CaL days scored 1.91 / 1.15 / 0.97 with 0 / 30 / 100 labels, and adapting cost a labelled
crowded room 0.23. Nobody had looked at unlabelled *generated* days: they scored 2.39, and a crowded
`motion` bus 10.7, although its blend was almost exactly right.

Plotting each site's runs along its count axis showed why. The sample keeps the runs that differ most,
and in a steady room those are the extremes of slow noise. The alignment took them for a span of counts.

## Method

The real code ran on cached checkpoints of 2,500 sites: whole days of Wi-CaL and of three generators,
days with 60 rows an hour or a new count every 8 rows, gain changes, the recorded splits, and eight
scenarios of each generator. A search perturbed four parameters at a time on single sites. Its result
was rounded, partly undone, and adjusted until the unit tests passed.

**Left out:** the last two searches never scored the small room. It is still no clean hold-out. The
earlier constants and a first search had seen it, several tables showed it, and the empty room's rules
were repaired after failures there. WiCount was a clean one for one run (below).

## Each change by itself

Rows come from different stages of the model, so compare within a row. "Recorded" and "generated" are
occupied rows of whole days without labels.

| Change | Case | Without | With |
|---|---|---|---|
| Removed repeats and glitches no longer shift the runs' boundaries | `crowded`, 30 / 100 labels | 1.72 / 1.38 | 1.53 / 1.23 |
| Anchors from the centers of 256-row blocks | Generated | 2.29 | 1.68 |
| Trimmed means as those centers, not medians | Recorded | 1.85 | 1.76 |
| A stream under 4,096 rows uses its rows instead | `deployment` | 1.44 | 1.35 |
| So does one whose rows vary widely within blocks | A new count every 8 rows | 1.59 | 1.56 |
| A filtered row counts as about half an observation | Medium room, 30 / 100 labels | 1.27 / 1.20 | 1.24 / 1.17 |
| Still rows at the curve's low end, or far quieter than the labels, are empty | `vacant`, without / with labels | 0.67 / 0.39 | 0.00 / 0.14 |
| A row falls back to the unadapted curve at half the residual, not 0.7 | Generated days, 30 labels | 0.67 | 0.59 |
| A gain may multiply signed features too | `multipath`, `gain_change` | 1.35 | 0.95 |
| A smoothed histogram replaces the fitted class prior of 70 lines | All groups | | Within 0.02 |

A window's activity is now the mean of its features' log variances. With the old measure, the loudest
tenth of an empty day reached the median of one person on two links; with the new one, on one.

## Failures and wrong guesses

- **A level does not transfer between Wi-CaL's links.** Ridge regression on six links' class means,
  given the seventh's true class means and its capacity, scored 2.1 to 2.6, and 1.9 at best when
  anchored at the empty room. So blends get no fleet-wide discriminant.
- **A full room and a hotel room still trade one for one.** Shrinking the blend by a third took `full`
  from 2.36 to 1.89, but `hotel` from 1.54 to 2.37 and generated days from 1.40 to 2.01. Odds of 20 for a
  full room gave 2.09 and 2.30. The unadapted counter wins three schedules only because it reads
  nearly everything as full, and an empty room as three people. Neither change was kept.
- **Block medians gained nothing on the recordings at first.** Early, short blocks are noisy, so they
  never left the sample, and a median of each feature is no row that the room can produce.
- **Only block means** were simpler, but cost `motion` with a new count every 8 rows 20%, together with a
  lower temperature for all rows. That temperature also let the filter harm shuffled rows by 15%.
- **Three deletions were undone.** The measured change of gain, the limit for steady rows, and the
  term that locates unlabelled classes moved no benchmark group by more than 0.05. Each broke a unit test.
- **`links` with at most three labels** stays behind 0.2.0. Forcing short streams to span the curve
  took the case with only empty labels from 1.73 to 1.63, and that without labels from 1.42 to 1.49.
- No gain: the posterior's median in place of its mean, a Student-t likelihood, a class prior from the
  anchors' range, more loading without labels, a smoothed blend, the blend's session effects.

## What an independent check found

WiCount ([recorded-csi](recorded-csi.md)) was replayed through the five main schedules, with thirds of
its recordings as days. **The change was no gain there.** One repair followed, so the last row is no
longer held out: without labels, a quiet cluster high on the curve needs a smaller gap.

| | Occupied, 0 / 30 / 100 labels | Empty, no labels | `vacant`, no labels |
|---|---|---|---|
| Before | 0.81 / 0.43 / 0.37 | 0.13 | 0.12 |
| With block means | 0.77 / 0.49 / 0.41 | 0.58 | 0.75 |
| After the repairs | 0.71 / 0.49 / 0.38 | 0.11 | 0.75 |

The vacant loss remains. It is one band of four, whose empty room lies beyond its peers' full one. A
heavy-tailed position term was tried, and cost the medium Wi-CaL room 0.18.

| Fault | Repair |
|---|---|
| With sparse features, a steady room of 2 counted 0 in 16 of 16 runs | They add no activity, and a labelled site does not adapt to mostly sparse rows |
| With noise that grows with the count, 1 to 3 people counted 0 in 18 of 18, also before this change | Rows far louder than the labelled empty room are not empty. That needs such labels |
| One faulty column looked like a change of gain: MAE 0.35 against 0.02 | Offsets are clipped first: 0.13 |
| A loop of two rows, or the copy that replaced a glitch, looked still | Such rows leave their run |
| In a small room, one person was taken for none: 0.52 against 0.44 before | `max_empty_motion` is 0.65, not 0.8: 0.46 |

## Result

Whole Wi-CaL days score 1.72 / 1.11 / 0.91, and unlabelled generated days about 1.4. The model did not
shrink: it has about 3,900 lines and 155 constants, against 3,010 and 132 in 0.2.0.

## Each parameter

Each cell has the change of MAE with half of the parameter, then with twice it, on checkpoints. The
recorded columns are `shop`, `hotel` and `full` on two days. With the defaults, the columns score 1.83,
1.11, 0.07, 1.58 and 0.49. No default was changed after this table.

| Parameter | Value | Recorded, no labels | 30 labels | Empty, no labels | Generated days, no labels | `latent` |
|---|---|---|---|---|---|---|
| `half_deficit_sample_count` | 7 | 0, 0 | +0.01, 0 | 0, 0 | 0, 0 | 0, 0 |
| `loading` | 0.15 | 0, 0 | 0, 0 | 0, 0 | +0.01, 0 | 0, 0 |
| `loading_per_dimension` | 0.7 | -0.04, +0.01 | 0, 0 | 0, 0 | +0.01, +0.03 | -0.01, +0.01 |
| `white_noise_loading` | 6 | -0.01, 0 | 0, 0 | 0, 0 | +0.01, +0.02 | -0.01, +0.01 |
| `fleet_weight` | 4 | -0.02, -0.03 | 0, +0.01 | -0.02, 0 | +0.08, -0.01 | 0, 0 |
| `session_weight` | 6 | 0, 0 | -0.01, -0.01 | 0, 0 | 0, 0 | 0, 0 |
| `gain_deviation` | 0.06 | 0, 0 | 0, 0 | 0, 0 | +0.01, 0 | 0, 0 |
| `difference_weight` | 0.5 | 0, -0.03 | +0.01, +0.01 | 0, -0.02 | +0.05, -0.03 | 0, 0 |
| `residual_weight` | 0.6 | 0, -0.03 | 0, 0 | 0, -0.02 | -0.01, +0.04 | 0, 0 |
| `quiet_range` | 1.2 | -0.10, -0.01 | 0, +0.01 | +0.05, -0.03 | -0.03, -0.06 | 0, 0 |
| `min_quiet_gap` | 1.35 | -0.04, -0.14 | 0, +0.04 | -0.06, +0.31 | -0.02, 0 | 0, 0 |
| `wide_quiet_gap` | 2.3 | 0, +0.03 | 0, 0 | 0, +0.02 | 0, -0.05 | 0, 0 |
| `max_empty_motion` | 0.65 | -0.05, 0 | +0.01, 0 | 0, -0.04 | -0.02, -0.01 | 0, 0 |
| `quiet_evidence` | 4 | +0.01, -0.01 | 0, -0.01 | +0.01, -0.01 | 0, 0 | 0, 0 |
| `half_drift` | 1.2 | -0.01, 0 | 0, 0 | 0, -0.01 | -0.03, +0.09 | 0, 0 |
| `deformation_variance` | 2.3 | -0.01, 0 | -0.01, +0.03 | 0, -0.04 | -0.01, +0.11 | 0, 0 |
| `strength_variance` | 0.3 | -0.01, 0 | 0, 0 | 0, -0.03 | 0, +0.01 | 0, 0 |
| `end_step_variance` | 0.2 | -0.01, +0.01 | 0, 0 | 0, 0 | -0.01, +0.03 | 0, 0 |
| `turn_weight` | 3 | -0.02, +0.01 | +0.01, 0 | 0, -0.04 | -0.05, +0.07 | 0, 0 |
| `anchor_share` | 0.08 | -0.04, 0 | +0.01, 0 | 0, -0.01 | 0, +0.07 | 0, 0 |
| `anchor_variance` | 1.4 | -0.01, 0 | +0.01, 0 | -0.01, -0.01 | +0.06, -0.02 | 0, 0 |
| `max_slow_noise` | 0.2 | +0.03, 0 | +0.01, -0.01 | 0, 0 | +0.23, -0.02 | 0, 0 |
| `effective_dimension` | 13 | -0.01, -0.03 | 0, -0.01 | -0.02, -0.02 | -0.05, +0.18 | 0, 0 |
| `position_weight` | 0.8 | +0.01, -0.02 | +0.01, -0.01 | -0.04, +0.02 | -0.09, +0.09 | 0, 0 |
| `span_log_odds` | 6 | -0.03, +0.07 | -0.01, +0.01 | -0.02, +0.08 | +0.18, -0.19 | 0, 0 |
| `vacant_step` | 0.035 | +0.01, -0.05 | 0, 0 | +0.05, -0.06 | -0.02, 0 | 0, 0 |
| `refinement_weight` | 0.14 | -0.03, +0.02 | +0.01, 0 | 0, -0.02 | +0.04, -0.03 | 0, 0 |
| `inverse_temperature` | 0.45 | -0.08, +0.09 | -0.04, +0.04 | -0.03, -0.04 | +0.01, +0.32 | 0, +0.01 |
| `local_weight` | 0.4 | 0, 0 | -0.01, 0 | 0, 0 | 0, 0 | 0, 0 |
| `out_of_range_prior` | 0.002 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| `max_change_rate` | 0.055 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| `row_weight` | 0.5 | -0.04, +0.04 | 0, +0.01 | 0, -0.03 | -0.02, +0.10 | 0, 0 |
| `history_weight` | 0.12 | -0.02, +0.01 | -0.02, +0.01 | 0, 0 | +0.03, -0.01 | 0, 0 |
| `drift_deviation` | 0.38 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
| `unspanned_share` | 0.9 | 0, 0 | 0, 0 | 0, 0 | 0, 0 | 0, 0 |
