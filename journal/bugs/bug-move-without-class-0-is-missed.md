# Without a label of class 0, a move to an unrelated curve was missed

**Found by** an independent test of counting, before the release. None of six sites reported the move, and
their MAE was 2.1 to 3.0 with the status `ok`. In 0.3.0, all six did.

**Cause.** The fix of [false reports](bug-unmoved-site-reports-move.md) omitted the rows' principal direction.
After a move, that is the new room's count axis.

**Fix.** That fix is undone, and all six report the move. A false `moved` is visible; a missed move is not.

**Test.** `test_move_to_an_unrelated_curve_is_noticed_without_a_label_of_the_empty_room`.
