# A clock that started in the year 2000 stayed an uptime after it was set

**Found by** an independent test of the agent. No row was recorded until the agent restarted.

**Cause.** A number below twice the previous uptime continued it, and the step from 2000 to 2027 is smaller.

**Fix.** A step from the year 2000 to after 2023 is a clock that was set. A tighter factor for all steps would take an uptime in microseconds
for a Unix time after a short pause.

**Test.** `test_clock_that_starts_in_the_year_2000_gives_unix_times_once_it_is_set`.
