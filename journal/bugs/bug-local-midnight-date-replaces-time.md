# A date that is exported as local midnight in UTC replaced the row's time

**Found by** an independent test of the last fixes. With `date,timestamp` and the date `2027-01-06T23:00:00.000Z`,
all rows of a day had one time, without a message. None of 12 labels matched, as in 0.3.0.

**Cause.** Such a date is also [a complete time, which has priority](bug-complete-date-loses-to-other-column.md).

**Fix.** The input is ambiguous if all dates are whole quarter hours at least 23 hours apart, and one stays constant while
the other column advances by over 15 minutes. A label file is then refused. A sensor's rows are counted, with a warning that
names the row and `--time-column`.

**Open.** Without that option the rows still get no labels. The first row has the same values as a complete time at 23:00
that a database received the next morning, so it cannot decide. Always preferring the other column was worse:
524 of 555 samples got a wrong label, on input that 0.3.0 read correctly.

**Tests.** `test_local_midnight_in_utc_beside_an_advancing_time_is_ambiguous` and
`test_local_midnight_in_utc_does_not_replace_a_timestamp` in `tests/unit/site/agent/test_times.py`.
