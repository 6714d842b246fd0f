# Below the labels, the curve turned back

**Found by** independent tests of counting: [adjacent high labels](bug-high-labels-interval-excludes-zero.md) counted an empty room as 12, and
[one person](bug-one-person-becomes-class-0.md) counted as 0. Both had only been marked `uncertain`.

**Cause.** Far from the labels, the calibration returns to their mean.

**Fix.** An earlier attempt replaced the lower classes with the labels' line, which shortened the curves of saturating signals and harmed them. The line is only a bound: a class
moves out to it, and never in. Both cases now count right, and so does one of three [undetected empty rooms](bug-undetected-empty-room-counts-as-crowd.md).

With a lowest label of 1, the bound raised the error of `latent` `mostly_empty` from 0.33 to 0.44, on the seed 403. It therefore starts at a lowest label of 2. These sites of other seeds
have no blend and no label below 2:

| Sites | MAE before / after |
|---|---|
| 216 of `mostly_empty`: `motion`, `latent`, `multipath` | 0.372 / 0.370, 0.316 / 0.316, 0.108 / 0.107 |
| 44 of `correlated` | 2.735 / 2.760, 1.055 / 1.042, 1.407 / 1.401 |
| 38 of `deployment` | 2.524 / 2.479, 1.854 / 1.790, 1.478 / 1.478 |
| 48 recorded, with 3, 12 and 45 labels | 1.848 / 1.801, 1.565 / 1.563, 1.562 / 1.562 |

**Still open.**

- The two other undetected empty rooms still count as 15 and 18. The bound does not change them.
- [A change of gain](bug-gain-change-counts-as-people.md) still counts as people where the labels barely tell them apart. Counting with the curve that assumes no constant gain,
  wherever it differs by over one person, lowered the MAE after a change of 1 dB from 2.59 to 0.87. It raised that without a change from 0.07 to 0.53, so it was not kept.

**Tests.** `test_empty_room_is_not_counted_as_a_crowd_with_adjacent_high_labels` and `test_one_person_near_an_extrapolated_class_0_is_counted`. Both open cases are expected failures
in `test_known_wrong_counts.py`.
