# A range through the night was read as a UTC offset

**Found by** an independent test of the recent fixes to the site. With `--time-zone Asia/Tokyo`,
`2027-01-04 22:00-06:00` gave label 0 to 24 daytime rows.

**Cause.** An overnight range was limited to 3 hours, even if the offset contradicted `--time-zone`.

**Fix.** If it contradicts a time zone other than UTC, a possible range of up to 12 hours is
refused.

**Limit.** Without such a time zone, the text cannot be told from an evening at UTC-6.

**Tests.** `tests/unit/site/agent/test_times.py`.
