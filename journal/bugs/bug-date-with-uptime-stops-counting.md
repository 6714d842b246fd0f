# A date beside an uptime stopped all counting

**Found by** an independent test of the recent fixes to the site. With `date,millis`, 0 of 120 rows
were counted. Version 0.3.0 counted all. Some spellings that it read rightly were refused too, such
as `2027-01-08@14:30` and `2027-01-08 18:00-05:00`.

**Cause.** A time without a time of day made the whole row invalid, although only later labels need
it.

**Fix.** Such a row is counted and learned, with one warning, but not recorded. A label file is
still refused. The spellings are accepted again, and `UTC` in the name of the date column counts.

**Tests.** `tests/unit/site/agent/test_times.py`.
