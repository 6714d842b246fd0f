# The interval of a vacant room without labels excluded 0

**Found by** an independent test on Wi-CaL. A vacant room was counted as 3.5, and 91% of its intervals
began at 1.

**Cause.** The site knew that it could not place the rows: their deviation was 9 people. But that
distribution was cut to the counts 0 to 10 and normalized, and the tenth percentile of 11 equal counts is 1.

**Fix.** While an uncalibrated site has not found its empty room, the lower bound takes every error that
ends below 0 for the count 0. On all eight links, at most 12% of the intervals now miss. The count
itself can still be wrong: an offset from the peers cannot be told from people
([block-means](../block-means.md) has the attempts), and the status is `uncalibrated`.

**Test.** `test_interval_of_a_vacant_room_without_labels_includes_zero`.

**Later.** [ok-status](../ok-status.md#the-nine-bugs) closes what was open here, and replaced the tests that were expected to fail.
