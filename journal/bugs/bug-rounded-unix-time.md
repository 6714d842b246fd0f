# A spreadsheet's `1.79941E+09` was taken for an exact time

**Found by** an independent test of the clients. Such a time is up to 83 minutes off.

**Cause.** The number of digits was not checked.

**Fix.** A Unix time whose last digit is worth over 15 minutes is refused. Programs that print the
shortest notation write `1.8e+09` for an exact time, so one within 15 minutes of the previous time is kept.

**Tests.** `test_ambiguous_time_is_refused` and
`test_shortest_notation_of_an_exact_time_is_not_rounded` in `tests/unit/site/agent/test_times.py`.
