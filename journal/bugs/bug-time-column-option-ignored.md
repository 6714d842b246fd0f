# `site label` ignored `--time-column` beside a `start_time` column

**Found by** an independent test of the SDK and agent. A bus's export had each trip's start beside each
count's time, and all 45 samples got a wrong label.

**Cause.** Columns named like a start were preferred to the time column, even an explicit one.

**Fix.** The option always gives the start. If another column is named like a start, its end is ignored
too. Without the option, a file with a start, a time and no end is refused.

**Tests.** `test_spellings_of_one_time` and `test_ambiguous_time_is_refused` in `tests/unit/site/agent/test_times.py`.
