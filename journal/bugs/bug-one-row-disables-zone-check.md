# One blank Unix time let labels land an hour off

**Found by** an independent test of the recent fixes to the site. Fifteen empty rows got label 5.

**Cause.** [The check for local times](bug-local-time-hides-unix-time.md) needed evidence in every row.

**Fix.** The majority of a column's absolute times decides.

**Test.** `test_one_unix_time_does_not_hide_that_times_are_local` in
`tests/unit/site/agent/test_times.py`.
