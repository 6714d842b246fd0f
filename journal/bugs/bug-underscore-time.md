# `20270108_1430` was read as a number

**Found by** an independent test of the clients. It became a time in 1976.

**Cause.** `float` ignores underscores.

**Fix.** A time is a number only without underscores, and [the clock's pattern](bug-dotted-clock-loses-minutes.md)
reads this spelling and `2027-01-08_14-30-00`.

**Tests.** `test_spellings_of_one_time` in `tests/unit/site/agent/test_times.py`.
