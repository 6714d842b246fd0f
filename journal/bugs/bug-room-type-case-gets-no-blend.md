# `City_Bus` got nothing from `city_bus`

**Found by** an independent test of room types. Three unlabelled sites with other spellings of their
type had empty blends.

**Cause.** Blends by tags matched the exact spelling, and peers were counted before names were
normalized.

**Fix,** in [algorithm version 4](../algorithm-version-4.md). Every name is normalized when it is read,
with the fixed tables of Unicode 3.2.

**Test.** `test_room_type_matches_in_any_case_and_punctuation` in
`tests/unit/aggregation/test_room_type_matching.py`.
