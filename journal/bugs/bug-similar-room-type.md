# A ship learned from shops

**Found by** a review of the documented limits. An unlabelled `ship` got every class of four `shop`
sites.

**Cause.** A name within one character of a labelled type was taken for a misspelling.

**Fix,** in [algorithm version 4](../algorithm-version-4.md). Only case, spaces and punctuation are
ignored.

**Test.** `test_ship_does_not_learn_from_shops` in `tests/unit/aggregation/test_room_type_matching.py`.
