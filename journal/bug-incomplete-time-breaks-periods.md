# A row without a time of day gave a period at midnight

**Found by** an independent test of the recent fixes to the site. With `--every 60`, each empty time
cell printed an extra period.

**Cause.** Such a row is counted at the start of its day.

**Fix.** A row with [an empty time cell](bug-blank-time-relabels-samples.md) is skipped again, as in
0.3.0.

**Open.** A date beside an uptime still gives one period per day. The time of arrival would be wrong
for a piped recording. No fix was tried.

**Tests.** `tests/unit/site/agent/test_times.py`.
