# `explain` blamed the distance for the room type

**Found by** an independent test of blends. It said that no site was within a distance within which 12
holders were.

**Cause.** The reason was chosen after the other types had been removed.

**Fix.** It now compares the site again, and names the room type for each class that only other types
hold nearby. It also names holders that look faulty.

**Test.** `test_explanation_does_not_blame_the_distance_for_the_room_type` in
`tests/unit/aggregation/test_room_type_matching.py`.
