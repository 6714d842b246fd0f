# A restore or a restart emptied the lists of sites

**Found by** an independent test of the dashboard. After a restore and one round of 3 sites among 59, no
visit or unreliable site was listed, and the absent sites were untagged. A restart did the same with
under a day of upload retention.

**Cause.** A restore clears `latest_rounds`, so that no old blend is served, and the site table found
absent sites through it. After a restart, the summaries of expired uploads are gone, and the next
round's lists replaced the stored ones.

**Fix.** The table reads the receipts of the retained rounds before a restore, newest first, until every
site is found or it has read ten million. This needs no new state, so it works for older backups. An ID
that was deleted and enrolled again shows its upload from before the restore until it sends a new one.

A site whose upload has expired keeps its entries in the stored lists until it returns or has been
absent for a day, and the stored count of unreliable sites carries over. The count can be too high while
some of those sites pass the day and others do not.

**Second fix.** With at most a day of upload retention, a node saves its summaries of absent sites in `data/absent-sites`.
After a restart it uses one only if the site has no later upload, so an old file gives no wrong entry.

**Third fix.** A node summarized uploads only while it wrote the report or served the dashboard. The state names 20
unreliable sites, so in a test with 30 any other node counted 30 and named 20. Naming all would make the report's state grow with the fleet: a typical entry takes 91 bytes,
so about 15,000 sites would exceed the size limit of the log entry that each round writes. Summarizing each round on every node would repeat
the report's work on each. That was not needed: one table in each half of the retention period sees every upload before it expires,
which is one in 288 rounds by default. Every aggregator now loads that table, and a node that lacks a recent site asks the others for their files.
The list is short only if no node that answers has the summary, or below feature level 5.

**Test.** `test_absent_sites_keep_their_round_cohort_and_list_entries_after_a_restore` in
`tests/unit/reporting/test_table_loader.py`, and the tests of restarts in
`tests/unit/reporting/report/test_changing_fleet.py`.
