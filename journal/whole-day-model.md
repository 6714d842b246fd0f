# A site model for whole days

In part superseded by [crowded-rooms](crowded-rooms.md), which changes the priors and the empty room,
and by [block-means](block-means.md), which changes the sample, the anchors and the parameters.

## Problem

The adaptation of release 0.2.0 moved the count curve until the mean count matched the prior, so it
read steady occupancy as drift. Through whole Wi-CaL days, a hotel room with 100 labels scored 2.0,
and a vacant site without labels counted over 3 people. Its sample of rows spanned seven hours, so
every night evicted the day. Five caches were invalidated by hand, and `save()` changed later counts.

## Design

Unlabelled rows show the offset across the count curve, and the empty room. They show the position
along it only as far as they are seen to span it. The interval takes the remainder.

| Step | File | Method |
|---|---|---|
| Sample | `unlabelled.py` | 32 runs of 16 rows. The run that is nearest to a later one leaves, so steady hours take few slots |
| Empty room | `empty_room.py` | Windows of 6 rows, by their variance relative to that of the quietest windows |
| Position | `alignment.py` | Three anchors: the lowest rows, the highest and the empty room. A posterior over the first two's counts, then Gaussian process regression |
| Refinement | `adaptation.py` | Expectation-maximization in which a change of the count, not a row, is one observation |
| Filter | `filtering.py` | A forward hidden Markov filter, used only while it predicts better than the prior |
| Range | `curve.py` | One extrapolated class beyond the highest count |
| Fit | `state_fit.py` | A pure function of the state, with a key that is derived from the state |

## Method

The real code ran on cached checkpoints: for each site, three windows of 200 rows at occupied times
and one at an empty time, each with the sample that the site had then. The cases were whole Wi-CaL
days (eight schedules, 0, 30 and 100 labels), `links`, `days` and `paper`, 30 sites of six scenarios
of each generator, and two throwaway fleets with white noise. Constants were changed one at a time.
These figures are therefore near those of [the benchmark](../docs/accuracy.md), but not equal.

**Left out:** only days 1 and 2 were scored during development. Day 0 was first scored for the last
table below. That is a weak hold-out: its recordings served as labels and history for the other two
days, and `days` and `paper` test on them. No room was left out. The schedule `random` was seen in a
few tables, and one sweep that included it lowered `strength_variance`.

## Each change by itself

Triples are occupied rows with 0, 30 and 100 labels. The rows come from different stages of the
model, so compare within a row.

| Change | Case | Without | With |
|---|---|---|---|
| The filter | Whole days | 2.00 / 1.29 / 1.15 | 1.98 / 1.13 / 0.98 |
| Its switch probability from the sample's change rate | `links`, labelled | 1.25 | 1.17 |
| Online odds against the prior, in place of a second regime | Shuffled rows after an ordered sample, against no filter | +116% | +11%, and under 2% with a decay of the odds |
| Anchors have a variance of their own (1, not 0.15) | Whole days | 1.96 / 1.35 / 1.15 | 1.83 / 1.25 / 1.07 |
| Anchors move a labelled curve only along itself | Whole days, with two smaller changes | 2.00 / 1.44 / 1.23 | 1.96 / 1.35 / 1.15 |
| The move is scaled by the measured drift | 30 / 100 labels; `multipath` | 1.11 / 1.02; 0.671 | 1.08 / 0.99; 0.659 |
| An anchor's variance includes its rows' spread | `multipath` | 0.77 | 0.66 |
| No expectation-maximization with rows as observations | 30 / 100 labels; `motion` | 1.35 / 1.15; 2.09 | 1.23 / 1.07; 1.82 |
| Noise from residuals less their run's mean | 30 labels | 1.22 | 1.18 |
| Session effects at weight 5, not 1.3 | 30 / 100 labels | 1.30 / 1.21 | 1.22 / 1.07 |
| The gain's direction in the metric | Generators with a change of 2 dB | 1.54 | 1.08 |
| More loading for uncorrelated noise | White noise; `multipath` | 0.625; 0.671 | 0.570; 0.656 |
| The first step has its own variance | Empty rows, 100 labels | 0.21 | 0.10 |
| The empty room is narrow along the curve | 0 labels | 1.84 | 1.74 |
| A weakly quiet cluster must fill two runs | One link, always 3 to 10 people, 32 labels | 3.55 | 2.44 |
| Logits averaged with those without the blend | Sites harmed: `latent` drift; `multipath`, few samples | 8.5%; 17% | 3%; 3.5% |
| Sorted chunks of digests | 256 labels after a million (4.3 ms after 20,000) | 110 ms | 5.3 ms |
| A nearly equal blend waits | Agent CPU in a round, 512 features, on a busy machine | 1.7 to 2.6 s | 0.6 to 1.8 s |

## Failures and wrong guesses

- **Anchoring the whole curve at the empty room** was the first plan. It was worse than no
  adaptation (1.59 against 1.01 with labels, 2.79 against 2.48 without). The empty room shows the
  static channel, which drifts most. A crowd averages it out, so the top of the curve transfers best.
- **The first alignment** trusted its anchors in all dimensions, and scored 1.63 and 1.50 with 30 and
  100 labels, against 1.31 and 1.26 without it. Differences between two days became count directions.
- **Nearest-neighbour density** missed the empty room in about half of the samples, once nights were
  thinned to two runs. Letting the position veto a quiet cluster rejected true ones; a rule with two
  gaps separated the clusters better.
- **A bank of three switch probabilities** chose the slowest on `links`, because correlated noise
  looks like a lasting count: 1.26 against 1.16 without any filter, and 1.79 against 1.55 on `motion`.
- **Moving only the empty class across the curve** made it the nearest class for a single guest: one
  generated site counted 0 for 99% of such rows.
- **Matching the prior when the count changes often** did not repair `links` with few labels (1.48
  to 1.44), and cost unlabelled generated sites 18%.
- **The median of the widened posterior** counted 1.7 people in vacant rooms.
- **Mixing the means** with those without the blend reduced no harm; mixing the logits did.
- **A free mean for the class beyond the range** did not find 40 people on `latent`, whose curve bends
  back after 20. Signals that keep rising are marked. On Wi-CaL with labels up to 4, 10 people are
  marked in 24% to 97% of the rows, by link: the other rows look like 3 or 4.
- No gain: a third pass, adapted class frequencies, a smooth deformation across the curve.

## What remains

- Without labels, signal strength differs fourfold between Wi-CaL's links, and slow noise looks like a
  span of counts. Adaptation therefore helps most schedules and every empty row (3.0 to 0.04), but a
  room that is always nearly full is worse than without it (3.1 to 3.3 against 1.9, on 8 sites, before
  the last changes to the empty room). The unadapted counter reads nearly everything as full. The
  interval is what covers this case.
- `links` with 0, only empty or 3 labels is 9% to 21% worse than in 0.2.0, and labelled `days` up to
  6%. Their rows do follow the prior.
- The model did not shrink. With the filter, statuses, corrections and the digest index, it has 3,860
  lines and 150 named constants, against 3,010 and 132. The table shows that most tuned ones are flat.

## Each parameter

Each cell has the MAE with half of the parameter, then with twice it. "Days 1, 2" and "Day 0" are
occupied rows of the five main schedules, averaged over 0, 30 and 100 labels. "Empty" and "Coverage"
are of day 0. "Generated" is `standard`, `drift` and `installation` of `latent` and `multipath`.

| Parameter | Value | Days 1, 2 | Day 0 | Empty | Coverage | `links` | Generated |
|---|---|---|---|---|---|---|---|
| Release 0.2.0 | | 1.813 | 1.839 | 0.53 | 0.65 | 1.165 | 0.698 |
| **Defaults** | | 1.271 | 1.319 | 0.00 | 0.84 | 1.185 | 0.705 |
| No filter | | 1.379 | 1.432 | 0.00 | 0.85 | 1.177 | 0.705 |
| `half_deficit_sample_count` | 7 | 1.276, 1.268 | 1.319, 1.317 | 0.00, 0.00 | 0.83, 0.85 | 1.188, 1.181 | 0.703, 0.708 |
| `loading` | 0.15 | 1.269, 1.281 | 1.315, 1.323 | 0.00, 0.00 | 0.84, 0.84 | 1.184, 1.185 | 0.705, 0.703 |
| `loading_per_dimension` | 0.7 | 1.262, 1.290 | 1.316, 1.329 | 0.00, 0.00 | 0.84, 0.83 | 1.184, 1.183 | 0.708, 0.701 |
| `white_noise_loading` | 6 | 1.270, 1.283 | 1.311, 1.330 | 0.00, 0.00 | 0.84, 0.83 | 1.184, 1.185 | 0.710, 0.699 |
| `fleet_weight` | 3 | 1.287, 1.276 | 1.335, 1.304 | 0.00, 0.00 | 0.82, 0.85 | 1.182, 1.189 | 0.699, 0.713 |
| `session_weight` | 6 | 1.282, 1.268 | 1.339, 1.309 | 0.00, 0.00 | 0.83, 0.84 | 1.196, 1.181 | 0.705, 0.705 |
| `gain_deviation` | 0.06 | 1.270, 1.272 | 1.319, 1.321 | 0.00, 0.00 | 0.84, 0.84 | 1.187, 1.185 | 0.704, 0.705 |
| `difference_weight` | 0.5 | 1.289, 1.265 | 1.330, 1.317 | 0.00, 0.00 | 0.84, 0.84 | 1.178, 1.190 | 0.703, 0.709 |
| `residual_weight` | 0.8 | 1.283, 1.266 | 1.310, 1.325 | 0.00, 0.00 | 0.84, 0.84 | 1.184, 1.186 | 0.700, 0.711 |
| `quiet_range` | 1.3 | 1.295, 1.326 | 1.298, 1.367 | 0.01, 0.00 | 0.85, 0.80 | 1.173, 1.214 | 0.719, 0.704 |
| `min_quiet_gap` | 1.35 | 1.284, 1.361 | 1.321, 1.346 | 0.00, 0.11 | 0.82, 0.84 | 1.244, 1.225 | 0.705, 0.700 |
| `max_empty_motion` | 0.8 | 1.268, 1.290 | 1.326, 1.361 | 0.05, 0.00 | 0.84, 0.82 | 1.183, 1.193 | 0.705, 0.701 |
| `quiet_evidence` | 4 | 1.271, 1.273 | 1.315, 1.321 | 0.00, 0.00 | 0.84, 0.83 | 1.189, 1.181 | 0.705, 0.705 |
| `max_drift` | 0.3 | 1.289, 1.286 | 1.337, 1.293 | 0.00, 0.00 | 0.86, 0.80 | 1.188, 1.179 | 0.711, 0.704 |
| `deformation_ratio` | 1.8 | 1.284, 1.285 | 1.337, 1.304 | 0.00, 0.00 | 0.83, 0.84 | 1.188, 1.186 | 0.701, 0.711 |
| `strength_variance` | 0.15 | 1.279, 1.272 | 1.319, 1.323 | 0.00, 0.00 | 0.84, 0.84 | 1.186, 1.182 | 0.701, 0.713 |
| `end_step_variance` | 0.4 | 1.267, 1.289 | 1.304, 1.334 | 0.00, 0.00 | 0.84, 0.84 | 1.186, 1.186 | 0.705, 0.704 |
| `anchor_share` | 0.11 | 1.284, 1.267 | 1.326, 1.324 | 0.00, 0.00 | 0.83, 0.84 | 1.196, 1.170 | 0.717, 0.699 |
| `anchor_ratio` | 3 | 1.276, 1.283 | 1.325, 1.302 | 0.00, 0.00 | 0.83, 0.84 | 1.191, 1.180 | 0.708, 0.702 |
| `slow_noise_ratio` | 5 | 1.286, 1.280 | 1.306, 1.317 | 0.00, 0.00 | 0.83, 0.84 | 1.183, 1.188 | 0.705, 0.709 |
| `full_signal_share` | 0.75 | 1.264, 1.273 | 1.319, 1.311 | 0.00, 0.00 | 0.84, 0.84 | 1.186, 1.178 | 0.705, 0.721 |
| `effective_dimension` | 7 | 1.280, 1.274 | 1.320, 1.320 | 0.00, 0.00 | 0.84, 0.83 | 1.180, 1.198 | 0.702, 0.705 |
| `labelled_position_weight` | 0.8 | 1.274, 1.271 | 1.320, 1.317 | 0.00, 0.00 | 0.84, 0.83 | 1.180, 1.190 | 0.704, 0.705 |
| `unlabelled_position_weight` | 0.17 | 1.278, 1.290 | 1.303, 1.339 | 0.00, 0.05 | 0.84, 0.83 | 1.203, 1.188 | 0.709, 0.704 |
| `span_log_odds` | 3 | 1.275, 1.288 | 1.326, 1.307 | 0.00, 0.00 | 0.84, 0.84 | 1.188, 1.179 | 0.716, 0.695 |
| `vacant_step` | 0.035 | 1.286, 1.291 | 1.324, 1.332 | 0.05, 0.00 | 0.83, 0.87 | 1.185, 1.236 | 0.705, 0.705 |
| `refinement_share` | 0.1 | 1.272, 1.272 | 1.313, 1.327 | 0.00, 0.00 | 0.84, 0.83 | 1.187, 1.182 | 0.705, 0.704 |
| `inverse_temperature` | 0.5 | 1.241, 1.325 | 1.273, 1.380 | 0.00, 0.00 | 0.86, 0.81 | 1.180, 1.219 | 0.737, 0.712 |
| `local_weight` | 0.5 | 1.268, 1.280 | 1.319, 1.319 | 0.00, 0.00 | 0.84, 0.84 | 1.185, 1.184 | 0.706, 0.706 |
| `out_of_range_prior` | 0.002 | 1.271, 1.271 | 1.319, 1.319 | 0.00, 0.00 | 0.84, 0.84 | 1.182, 1.186 | 0.705, 0.704 |
| `max_change_rate` | 0.06 | 1.272, 1.271 | 1.319, 1.319 | 0.00, 0.00 | 0.84, 0.84 | 1.183, 1.185 | 0.705, 0.705 |
| `history_weight` | 0.25 | 1.262, 1.292 | 1.307, 1.347 | 0.00, 0.00 | 0.85, 0.83 | 1.188, 1.182 | 0.705, 0.705 |
| `drift_deviation` | 0.47 | 1.271, 1.271 | 1.319, 1.319 | 0.00, 0.00 | 0.74, 0.92 | 1.185, 1.185 | 0.705, 0.705 |

On day 0, the defaults score 1.80 / 1.30 / 0.86 with 0, 30 and 100 labels, against 2.37 / 1.75 / 1.39
in 0.2.0. On days 1 and 2 they score 1.74 / 1.10 / 0.97. No default was changed after this table.
Constants outside `Parameters` were not swept.
