# Empty rows far from the curve were left to class 1

**Found by** the whole-day benchmark, as the cost of [the fix for steady people](bug-steady-people-become-empty-room.md).
Two recorded sites with 30 labels, none of class 0, counted their empty room as 0.67 and 1.00.

**Cause.** Class 0 followed the low anchor only if it was the nearest class. Those anchors were four steps
from the curve, and up to 3% nearer to class 1.

**Fix.** It also follows an anchor that is over half a step farther from the curve than the high anchor is.
Steady people give two equal anchors. Among 788 saved states, the MAE of empty rows with 30 labels fell from
0.06 and 0.08 to 0.00 for `shop` and `hotel`, and from 0.17 to 0.00 for `latent` with `mostly_empty`. Of 435
random sites without a label of class 0, none lost over 0.2.

**Test.** `test_rows_far_from_the_curve_become_class_0_although_class_1_is_nearer`.
