# The summary's error range left out the pooled cohorts

**Found by** an independent test of the dashboard. It gave 0.40 to 1.10 while a cohort beyond the 64
largest had 8.00.

**Cause.** The summary used only cohorts with a name, also in the sentences on whom sharing helps or
hurts.

**Fix.** All of these sentences include "the pooled smaller cohorts", with their mean.

**Test.** `test_error_range_covers_the_pooled_cohorts` in
`tests/unit/reporting/report/test_changing_fleet.py`.
