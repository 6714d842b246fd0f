# Room types were ignored unless some upload had a mean

**Found by** an independent test of room types. A bus that had labelled only its empty room got four
classes from 22 hotel rooms.

**Cause.** `PeerSpace` built the room types only if a mean could check a tag.

**Fix,** in [algorithm version 4](../algorithm-version-4.md). Any tag turns them on. An empty room without
a mean no longer refutes a tag either.

**Test.** `test_room_types_apply_without_any_unlabelled_mean` and
`test_empty_room_alone_does_not_refute_a_tag` in `tests/unit/aggregation/test_room_type_matching.py`.
