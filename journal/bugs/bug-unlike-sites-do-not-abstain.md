# Six unlike sites learned from each other

**Found by** a review of the documented limits. Six sites of six types with unrelated signals did not
abstain.

**Cause.** Their fleet scale was itself a distance between unlike sites.

**Fix,** in [algorithm version 4](../algorithm-version-4.md). In such a space, a site of another type is a
peer only if each curve predicts the other better than a constant. One direction was not enough: a weak
curve predicts any other about as well as a constant does.

**Test.** `test_six_unlike_sites_get_nothing_from_each_other` in
`tests/unit/aggregation/test_room_type_matching.py`.
