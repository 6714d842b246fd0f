# The trend was "worsening" when sites were only absent

**Found by** an independent test of the report. Twenty buses with a gain of 0.5 missed four of eight
rounds beside twenty hotel rooms with 0.05. The change was -0.225.

**Cause.** The trend compared the means of different sets of sites.

**Fix.** Each site is [compared with itself](../paired-gain-trend.md). The change is now 0.

**Test.** `test_absent_sites_do_not_change_the_trend` and the other tests of the trend in
`tests/unit/reporting/report/test_changing_fleet.py`.
