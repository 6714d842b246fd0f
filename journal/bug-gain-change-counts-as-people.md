# A change of gain was counted as people

**Found by** an independent test of counting. Each person lowered 16 features by about 1 dB. After the gain
fell by 3 dB, ten fully labelled sites had an MAE of 2 to 3, with the status `ok`.

**Cause.** An [earlier fix](bug-attenuation-is-taken-for-gain.md) shrank the assumed gain error whenever it
was nearly parallel to the count's direction, even if the other directions separated the counts well.

**Fix.** The error stays whole if the site's samples put adjacent counts over two standard deviations apart
without the gain's directions. That is where a mixture of two normal classes has two modes. Below that,
a change of gain can still be counted as people.

**Test.** `test_change_of_gain_is_not_counted_where_the_labels_tell_it_from_people`.
