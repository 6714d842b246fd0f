# Sites without labels counted recorded rooms worse than in 0.3.0

**Found by** the whole-day benchmark. The MAE of `vacant` had risen from 0.13 to 0.38, and that of occupied
rows from 1.72 to 1.77. For `vacant`, each of two causes changed one of 24 links and days.

**First cause, fixed.** Since the fix of [full rooms](bug-full-room-is-undercounted.md), steady rows hardly
move a curve without labels. That now applies only if they do not look vacant. On saved states, `vacant` fell
from 0.36 to 0.28, and occupied rows of the split `rooms` rose from 2.41 to 2.46. Undoing that fix gained as
much, but took `crowded` on `motion` from 1.95 to 2.97.

**Second cause, open.** [Version 4](../algorithm-version-4.md) admits another room type only if its curve differs
at most 1.5 times as much as those of the own type do. The last column is for three labelled buses whose
curves vary by 70%, beside ten unrelated hotels, in 60 fleets.

| Ratio | `vacant` | `hotel` | `full` | Unlabelled buses that learn from a hotel |
|---|---|---|---|---|
| Version 3 | 0.07 | 1.75 | 2.17 | 100% |
| **1.5** | 0.28 | 1.84 | 2.23 | 5% |
| 2 | 0.07 | 1.86 | 2.18 | 18% |
| 4 | 0.07 | 1.75 | 2.17 | 83% |
| 1.5, or any if the curves predict each other better than a constant | 0.28 | 1.84 | 2.23 | Not measured |

The last row shows that the links which helped have unlike curves. The ratio stays: one link on one day is
too little evidence for admitting those. The old bug was worse: every unlabelled bus learned from a hotel.

The benchmark now has 0.30 for `vacant`, and 1.76 for occupied rows.

**Test.** `test_steady_rows_move_an_unlabelled_curve_only_if_they_look_vacant`. The recordings cannot be
in the repository, so the second cause has no test. `test_vacant_room_without_labels_is_counted_as_empty` shows
the symptom, and is expected to fail.
