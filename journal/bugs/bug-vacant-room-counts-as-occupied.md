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

**Limit.** A site does not know its offset from its peers. A vacant room with the offset `o` and a steady count `k` with the offset `o - (mean(k) - mean(0))` have the same mean row, and a site without labels has
no noise level to compare with. In one of the four rooms of the former expected failure, the second history has the smaller offset, and so is the likelier under the test's own generator. A rule that answers 0 there is wrong
for the likelier history. `test_vacant_room_without_labels_has_the_rows_of_an_occupied_room_with_another_offset` has the same four rooms. It asserts that, and that no row is `ok` and every interval covers both counts.
