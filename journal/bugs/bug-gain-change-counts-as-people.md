# A change of gain was counted as people

**Found by** an independent test of counting. Each person lowered 16 features by about 1 dB. After the gain
fell by 3 dB, ten fully labelled sites had an MAE of 2 to 3, with the status `ok`.

**Cause.** An [earlier fix](bug-attenuation-is-taken-for-gain.md) shrank the assumed gain error whenever it
was nearly parallel to the count's direction, even if the other directions separated the counts well.

**Fix.** The error stays whole if the site's samples put adjacent counts over two standard deviations apart
without the gain's directions. That is where a mixture of two normal classes has two modes. Below that,
a change of gain can still be counted as people.

**Test.** `test_change_of_gain_is_not_counted_where_the_labels_tell_it_from_people`.

**Cost,** together with [the fix for steady people](bug-steady-people-become-empty-room.md), in one run of
`whole_days --quick --fleets 2` with 0, 30 and 100 labels: the MAE of occupied rows stayed at 1.94, 1.12
and 0.80. That of empty rows with 30 labels rose from 0.01 to 0.04, and to 0.13 for `hotel`. That is
[fixed](bug-empty-rows-nearer-to-class-1.md).

**Later.** [ok-status](../ok-status.md#the-nine-bugs) closes what was open here, and replaced the tests that were expected to fail.
