# A date column hid the time column

**Found by** an independent test of the agent. With `Date,Time (UTC),Label`, every label was read as
midnight, and 15 rows of the empty room got the label 7.

**Cause.** Only the exact names `date` and `time` were paired. Otherwise the first time-like name won.

**Fix.** Any date column is paired with any time column, also that of `--time-column`, a start or an end.
The values decide: a cell that is a complete time stands alone. `UTC` in the name gives the zone.
No list of names is complete, so a date without a time is refused if another cell holds a time of day,
and so is a label file with only dates and no end.

Adding `time of day` to the names was tried and undone: `time_of_day` may be a feature of existing sites.

**Tests.** `test_spellings_of_one_time`, `test_ambiguous_time_is_refused` and
`test_date_column_hides_no_time_of_a_row` in `tests/unit/site/agent/test_times.py`.
