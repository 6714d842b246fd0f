# An uptime in milliseconds gave a period for each row

**Found by** an independent test of the recent fixes to the site. Rows with `date,Uhrzeit,uptime` gave
180 periods instead of 3.

**Cause.** The uptime, whose name has no unit, was read as seconds and preferred to the time of day.

**Fix.** A time of day comes first, because it needs no unit.

**Test.** `test_periods_follow_a_time_of_day_rather_than_an_uptime` in
`tests/unit/site/agent/test_times.py`.
