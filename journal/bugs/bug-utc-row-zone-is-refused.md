# `--row-time-zone UTC` did not satisfy the request for a zone

**Found by** an independent review of the recent fixes to the site. Rows in UTC beside a shifted Unix time
could get no labels.

**Cause.** [The check for local times](bug-local-time-hides-unix-time.md) could not tell that option from
its absence.

**Fix.** The label request has the optional field `has_utc_rows`.

**Test.** `test_row_time_zone_utc_overrides_a_shifted_unix_time` in `tests/unit/site/agent/test_agent.py`.
