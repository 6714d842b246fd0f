# After retention was raised, a restart lost the health of long-absent sites

**Found by** an independent review of reporting. The upload retention went from 4 to 576 rounds.
After a restart, a site whose upload had expired before had no gain and no label count.

**Cause.** A node saved only the summaries of uploads older than a quarter of the present retention,
and assumed that every younger upload still exists.

**Fix.** It also saves the summary of every upload that has expired.

**Test.** `test_the_file_keeps_the_uploads_that_expired_before_retention_was_raised` in
`tests/unit/reporting/test_table_loader.py`.
