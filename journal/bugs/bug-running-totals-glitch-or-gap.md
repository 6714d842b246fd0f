# A glitch or a gap in running totals shifted all later labels

**Found by** independent tests of inputs. One line of zeros added the totals' difference to the balance again. After a night without
readings, the evening's exits were subtracted from the new day.

**Cause.** Every fall counted as a restart, and every step as lying wholly within its line's interval.

**Fix.** A step has the whole period since the last valid reading. If that spans the reset or a restart, the balance is used only if every
split of the passages gives the same one. A fall is a restart only if the totals do not continue the earlier ones, and are small enough for one
step. Otherwise nothing is labelled until the next reset, and the message names the line.

**Tests.** `test_a_glitch_of_running_totals_gives_no_wrong_label` and `test_running_totals_with_a_gap_across_the_reset`.
