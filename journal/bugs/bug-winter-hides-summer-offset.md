# A winter at UTC+0 hid that the rows' times were local

**Found by** a review of the last fixes. After the change to summer time, labels went to rows an hour off,
without a request for `--row-time-zone`.

**Cause.** A majority of all rows since the agent's start decided whether another column showed an offset.

**Fix.** Rows without an offset lead by at most 100.

**Test.** `test_winter_in_utc_does_not_hide_the_offset_of_summer_time` in `tests/unit/site/agent/test_times.py`.
