# Hotel rooms joined the few peers of a bus

**Found by** a review of the documented limits. Among 16 sites, 42% to 71% of the unlabelled sites had a
peer of another type.

**Cause.** Up to three sites of other types joined, by the distance of their means alone.

**Fix,** in [algorithm version 4](../algorithm-version-4.md). They join only if their count curves could be
of the site's type. Excluding all of them was tried first, and raised the recorded error of empty rooms
from 0.10 to 0.78.

**Test.** `test_unlabelled_bus_in_a_small_fleet_learns_only_from_buses` in
`tests/unit/aggregation/test_room_type_matching.py`.
