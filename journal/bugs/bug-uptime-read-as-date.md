# An uptime that looked like a date stopped the counting

**Found by** an independent test of the agent. A millisecond uptime that started at 20450517 gave 55
counts, dated 2045 and later, for 3,600 rows.

**Cause.** One value of the form YYYYMMDD, even an invalid date, made every later number invalid.

**Fix.** Eight digits decide nothing about later values, and are no date beyond next year. Among longer
compact times a number is still invalid, but the third in a row is accepted.

**Limit.** An uptime that starts on a valid past date has the bytes of a column of dates. Its rows are
counted, but dated wrongly until the first value that is no date.

**Tests.** `test_uptime_that_starts_like_a_date_stays_an_uptime` and
`test_garbled_compact_time_affects_no_other` in `tests/unit/site/agent/test_times.py`.
