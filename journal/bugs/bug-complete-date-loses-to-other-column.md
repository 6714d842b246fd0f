# Another column replaced a complete time in `date`

**Found by** an independent comparison with 0.3.0. With `date,label,created_at`, 524 of 555 samples got a
wrong label. A Unix time in `date` beside `millis` was divided by 1,000.

**Cause.** `date` was [paired with any time column](bug-date-column-hides-time.md), whose value, unit and
zone then had priority.

**Fix.** As in 0.3.0, a complete time in a date column has priority over later columns, other than `time`,
`start`, `end` or one that `--time-column` names. Midnight is complete once the column has had another time
of day; a file is read 100 rows ahead for that. A UTC time beside a local `time` is refused.

**Limit.** On a pipe, first rows at exactly midnight follow the other column.

**Tests.** `test_first_complete_time_has_priority` and
`test_local_time_of_day_does_not_get_the_offset_of_a_utc_time` in `tests/unit/site/agent/test_times.py`.
