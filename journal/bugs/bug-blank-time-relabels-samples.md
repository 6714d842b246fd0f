# One empty time cell lost and relabelled samples

**Found by** an independent test of the recent fixes to the site. With three integer features, about
115 of 600 samples were lost, and 17 to 20 were relabelled.

**Cause.** One row without a time of day removed the times of its whole batch, so equal rows became
corrections.

**Fix.** Every complete time is kept. An empty cell in a `time` column, or after a complete time,
makes its row invalid.

**Tests.** `tests/unit/site/agent/test_times.py`.
