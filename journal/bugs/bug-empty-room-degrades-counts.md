# Unlabelled empty rows moved the labelled classes

**Found by** an independent test of counting. With no label of the empty room and 90% empty rows,
adapting raised the MAE of occupied rows from 0.53 to 1.33.

**Cause.** The drift was measured as the distance of the mean row from the curve. Empty rows are far
from an extrapolated class 0, so the site assumed the greatest drift, and moved every class.

**Fix.** Without a known class 0, the drift is the least distance of the mean row or of an anchor, and
class 0 follows the anchors fully. The MAE is about that without adapting. On `multipath` with
`mostly_empty` it fell from 1.73 to 0.98; on `motion` it rose from 2.04 to 2.13.

**Tried.** The first half alone left class 0 behind, and a night then cost 0.19. The least distance at
every site cost recorded rooms up to 0.08. The measured gain was a wrong guess: removing it changed nothing.

**Test.** `test_unlabelled_empty_rows_do_not_raise_the_error_of_occupied_ones`. The tolerance of
`test_adaptation_survives_an_unlabelled_empty_room` is 0.04 again.
