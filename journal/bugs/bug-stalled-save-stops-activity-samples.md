# A stalled disk stopped a node's dashboard counts from expiring

**Found by** a review of `data/activity`.

**Cause.** One loop took the samples of each minute and awaited the file's write. While that stalled, the node's counts
of the last hour also included older uploads. No other work shared the loop.

**Fix.** Sampling and saving are separate loops.

**Test.** `test_counts_expire_while_a_save_stalls` in `tests/unit/reporting/dashboard/test_activity.py`.
