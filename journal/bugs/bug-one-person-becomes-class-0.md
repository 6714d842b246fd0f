# One steady person had the interval 0 to 0

**Found by** an independent test of counting, before the release. With labels of 2 and 8 people on a bent
curve, one person counted as 0, and 92% to 98% of the intervals were 0 to 0 with the status `ok`.

**Cause.** An anchor that is nearest to an extrapolated class 0 [has the count 0](bug-high-labels-shift-low-counts.md).
That rule also removed the other hypotheses from the interval.

**Fix.** The variance of class 0 includes the anchor's expected squared count under all hypotheses. At most 1%
of those intervals miss. The mean width for `mostly_empty` on `latent` rose from 0.8 to 1.7 at twelve sites;
eight other pairs of generator and scenario kept theirs.

**Open.** The count is still 0, as in 0.3.0. Before that rule, 1% to 23% of these rows counted as 0, but an
empty room with labels of 4 to 6 counted 0.9, where 0.3.0 was right. An empty room is the more ordinary use.

**Tests.** `test_interval_covers_one_person_near_an_extrapolated_class_0`.
`test_one_person_near_an_extrapolated_class_0_is_counted` is expected to fail.

**Later.** [ok-status](../ok-status.md#the-nine-bugs) closes what was open here, and replaced the tests that were expected to fail.
