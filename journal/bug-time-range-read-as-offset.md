# `09:00-10:00` was read as 09:00 in Hawaii

**Found by** an independent test of the clients. The labels went to the rows of 19:00 UTC.

**Cause.** A range has the syntax of a time with a negative offset.

**Fix.** Without seconds and without ISO 8601's `T`, it is refused if it could be a range of up to 12 hours,
unless the offset is that of `--time-zone` or of the previous row. With `T`, it is refused if it starts
where the previous range would end. Offsets with seconds or below -12:00 are refused.

**Tests.** `test_spellings_of_one_time` and `test_ambiguous_time_is_refused` in `tests/unit/site/agent/test_times.py`.
