# The report gave no verdict although every site was hurt

**Found by** an independent test of the report. Twelve sites reported gains near -1 after 24 rounds
without one, and sharing had "no clear effect". A cohort of three also lost its verdict after two rounds
of absence.

**Cause.** The sample size was the measured site-rounds divided by all rounds, so twelve sites counted
as one.

**Fix.** It is the [effective number of sites](../paired-gain-trend.md#sample-size), which rounds without a
gain do not change.

**Test.** `test_verdict_follows_sites_that_have_just_started_to_measure` and
`test_cohort_keeps_its_verdict_while_it_is_absent` in
`tests/unit/reporting/report/test_changing_fleet.py`.
