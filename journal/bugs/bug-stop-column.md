# A bus's `stop` column was taken for the end of a period

**Found by** an independent test of the clients. `time,stop,label` with names or numbers of stops was
refused, and no option helped.

**Cause.** The name alone decided, as it did for `from` and `to`.

**Fix.** Beside a time column, such a column is a start or an end only if one of its first 100 values
looks like a time.

**Tests.** `test_spellings_of_one_time` and `test_stop_column_with_times_is_the_end` in `tests/unit/site/agent/test_times.py`.
