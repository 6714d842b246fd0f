# Two new sites lowered the participation from 100% to 91%

**Found by** an independent test of the dashboard. The sites were enrolled without tags.

**Cause.** Sites are untagged until their first upload. That cohort was dropped only while it was empty,
so one new site brought back the whole fleet's rounds of waiting.

**Fix.** A cohort counts with at most its largest size in the newest period or in one in which it took
part.

**Test.** `test_enrolling_untagged_sites_lowers_the_participation_only_by_their_share` in
`tests/unit/reporting/report/test_changing_fleet.py`.
