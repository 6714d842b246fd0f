# A restart changed the report and the pending settings of long-absent sites

**Found by** an independent test of fleet management. Four labelled sites were offline for longer
than the upload retention. After a restart, the estimate for 20 others was gone.

**Cause.** Summaries of expired uploads were saved only with a retention of under a day, and only
for the last day's sites.

**Fix.** Every aggregator loads a table twice in each retention period, counted from the round in
its file, so restarts do not postpone that. It saves every site that has been absent for a quarter
of the period: a fleet that stops for the night is not written. A node that lacks a summary asks the
others. Summaries in the replicated state would survive a restore too, but would need a log entry
for each absent site and grow every checkpoint. That was not built.

**Test.** `test_restarts_lose_no_site_that_is_absent_for_longer_than_days_of_retention` in
`tests/unit/reporting/test_table_loader.py`.
