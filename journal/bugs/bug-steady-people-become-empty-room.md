# Without a label of the empty room, steady people became class 0

**Found by** an independent test of counting. With labels of 1 to 10 people and then 1,200 rows of two,
39 of 40 sites ended at a count of 0.

**Cause.** Since an [earlier fix](bug-empty-room-degrades-counts.md), an extrapolated class 0 followed any
anchor undamped, even one at a labelled class.

**Fix.** It does so only if the empty room was found, or if the low anchor is nearest to class 0.

**Test.** `test_steady_people_are_not_the_unlabelled_empty_room`.
