# People who kept still were counted as an empty room

**Found by** an independent test of ordinary use. A site with 60 labels of each count gave 0, the
interval 0 to 0 and the status `ok` for 2,966 of 3,000 rows at the labelled mean of two people.

**Cause.** `find_empty_room` took rows that were much quieter than the labelled visitors for the empty
room, wherever they lay.

**Fix.** The labels decide. Drift has no preferred direction, so the odds of the nearest class against
class 0 are the ratio of their distances to the power of `effective_dimension`. Above `quiet_evidence`,
the rows are occupied. Below it they count as empty, but the interval reaches the nearest class. No
constant was added or changed.

**Tried.** The same rule against a blend alone raised the MAE of empty rows in `rooms` from 0.46 to 1.76.
Trusting a class 0 from the blend or from extrapolation took one of 24 empty `motion` rooms for one
person. Trusting an extrapolated class 1 counted 2 of 120 empty rooms as over 16 people, which only the
full table of generated fleets showed. An unlabelled class 0 may therefore lie anywhere from half a
step off the lowest labelled class.

**Cost.** After a change of gain by 2 dB, one of 32 recorded sites takes its empty room for people.
See also [wrong-counts](../wrong-counts.md).

**Test.** `test_people_who_keep_still_are_not_an_empty_room`, also without a label of the empty room.
