# A row without a time of day gave a period at midnight

**Found by** an independent test of the recent fixes to the site. With `--every 60`, each empty time
cell printed an extra period.

**Cause.** Such a row is counted at the start of its day.

**Fix.** A row with [an empty time cell](bug-blank-time-relabels-samples.md) is skipped again, as in
0.3.0.

A date beside an uptime gave one period per day. Periods within a day now follow the uptime, or a time
of day in another column. The time of arrival would be wrong for a piped recording.

**Tests.** `tests/unit/site/agent/test_times.py`.
