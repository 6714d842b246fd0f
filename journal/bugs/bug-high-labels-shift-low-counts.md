# Adapting moved an extrapolated class 0 past the empty rows

**Found by** independent tests of counting. With labels of 4 to 6 people, the empty room counted 0.9 with the
status `ok`. The MAE was 0.42 and 0.50, against 0.01 in 0.3.0. Four other sites without class 0 had 1.0 to 2.1.

**Cause.** Since an [earlier fix](bug-empty-room-degrades-counts.md), such a class follows the low anchor
undamped. But its large variance made the alignment take that anchor for class 1, so it moved one step too far.

**Fix.** An anchor that is nearest to an extrapolated class 0 has the count 0 in every hypothesis. All six sites
have the MAE of 0.3.0 again. With `mostly_empty`, that of occupied rows went from 0.70 to 0.60 on `latent`,
from 1.02 to 1.01 on `multipath`, and from 1.98 to 2.03 on `motion`.

**Tried.** Damping the anchor unless its hypothesis is class 0 gave 0.69, 1.06 and 1.98.

The extrapolation itself can be a count off. The interval [includes that error](bug-extrapolated-counts-have-narrow-intervals.md).

**Test.** `test_adapting_does_not_move_class_0_past_the_empty_rows`.
