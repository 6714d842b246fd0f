# Labels were off by an offset if rows had a Unix time and a local time

**Found by** an independent test of the site. Its rows had the columns `timestamp,date,time`.

**Cause.** The date and time are preferred, and recorded as UTC. Labels in Unix time, on a device in
UTC, gave no reason to ask for their zone.

**Fix.** If another column of most rows is an absolute time that differs by a zone's offset, an import
needs `--row-time-zone`. Preferring the Unix time was rejected: the week of rows that 0.3.0 recorded
would then be off instead.

**Test.** `test_unix_time_beside_a_local_time_requires_its_zone` in
`tests/unit/site/agent/test_times.py`.
