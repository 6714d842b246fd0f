# A misspelled room type got a blend only sometimes

**Found by** a review of the documented limits. Of the sites with one wrong character, 16% to 29% got no
blend, and the reason did not mention the name.

**Cause.** A mean had to confirm a near name, and no mean tells a misspelling from a new kind of room.

**Fix,** in [algorithm version 4](../algorithm-version-4.md). No misspelled name gets a blend, since that
is the same case as [the ship](bug-similar-room-type.md). `explain` says that the name has too few
labelled sites. The two tests that expected a blend were replaced. Arbitrary names, which an earlier
change had dropped from the test of inferred types, have a test again in
`peer/test_unlabelled_means.py`.

**Test.** `test_misspelled_type_gets_no_blend_and_a_reason_that_names_it` in
`tests/unit/aggregation/test_room_type_matching.py`.
