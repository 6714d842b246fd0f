# With only labels from 15 people, an empty room's interval excludes 0

**Found by** an independent test of the fix for extrapolated intervals. With labels 15, 17 and 20, every
empty row had the status `ok` and an interval of about 1 to 15.

**Cause.** From reading: a calibrated site drops the probability below 0 and normalizes the rest, so a
very wide error leaves class 0 under 10%.

**Fix.** None yet.

**Test.** `test_interval_of_an_empty_room_includes_zero_with_labels_from_15_people` is expected to fail.
