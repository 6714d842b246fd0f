# A healthy sensor was taken for a frozen one

**Found by** a review of the signal check, before its release. With the features of raw CSI, as few as 1% of an empty room's rows were `ok`, against 100% in 0.4.0,
and their intervals spanned the capacity. Slowly refreshed columns and quiet integer sensors lost `ok` too.

**Cause.** The check assumed fresh noise in every feature. In an empty room, 10 of the 19 CSI features are exactly 0, and most others change by under 1% of the occupied room's noise.
A few samples understate how often that happens. The first rows of an empty period also show motion, which moved the labelled mean far from the other rows.

**Fix.** See [the signal check](../signal-check.md#healthy-sensors-that-repeat).

**Tests.** `test_empty_room_of_raw_csi_is_neither_frozen_nor_a_misfit` and the three tests after it.
