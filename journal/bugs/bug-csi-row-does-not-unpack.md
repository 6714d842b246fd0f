# A row of `CsiExtractor` no longer unpacked into three values

**Found by** a review of compatibility, before the release. `time, features, still_score = row` worked in 0.4.0, and raised `ValueError`.

**Cause.** The status `mixed_sources` was a fourth field of the named tuple.

**Fix.** Such a row is a subclass with the same three fields and another `status`.

**Test.** `test_dated_row_has_three_fields_and_keeps_its_status`.
