# Rows of a site's only labelled count became class 0

**Found by** a comparison of the demo with 0.3.0. In six fleets, the 181 labelled sites without class 0 had an
MAE of 3.96 without sharing, against 3.43.

**Cause.** An [extrapolated class 0](bug-empty-room-degrades-counts.md) follows the rows that are nearest to
it. With one known class, there is no curve to extrapolate, and any rows can be the nearest.

**Fix.** That rule needs two known classes. The MAE is 3.57.

**Open.** Sites with a few labels of two classes still lose about 0.2 without a blend. Undoing the rule wherever
the empty room is found gained 0.07, and took `multipath` with `mostly_empty` from 1.01 to 1.56.

**Tried.** Class 0 followed [an anchor far from the curve](bug-empty-rows-nearer-to-class-1.md) only if class 1
was the nearest. Of 68 `deployment` sites without class 0, four gained 0.3 to 2.7 and three lost 0.3 to 0.6.
But three of 178 `mostly_empty` sites went from an MAE below 0.1 to between 2.0 and 2.9, and the test of two
counts still failed.

**Test.** `test_rows_of_the_only_labelled_count_do_not_become_class_0`.
`test_adapting_does_not_raise_the_error_with_a_few_labels_of_two_counts` is expected to fail: its MAE is 2.95,
against 2.03 without adapting and 2.07 in 0.3.0.
