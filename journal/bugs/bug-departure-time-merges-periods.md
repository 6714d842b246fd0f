# A constant time of day merged all periods

**Found by** an independent test of the last fixes. Rows had a date, an uptime and a departure time of
`07:30`. `--every 60` gave one line for 20 minutes, also with `--ignore-column departure`.

**Cause.** Periods followed the first time of day in any column.

**Fix.** An uptime has priority over an ignored column, which gives 20 lines.

**Open.** Without the option there is still one line, as in 0.3.0. One row does not show that a column is
constant. Always preferring the uptime gave 20 lines here, but
[split periods](bug-uptime-column-splits-periods.md) where its unit was unknown. The rows `07:30,0` to
`07:30,59000` are 16 hours of a trip in seconds, and also one minute of a clock in milliseconds.

**Test.** `test_periods_follow_an_uptime_rather_than_a_departure_time` in
`tests/unit/site/agent/test_times.py`.
