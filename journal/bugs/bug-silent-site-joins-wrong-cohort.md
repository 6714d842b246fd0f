# A silent site was counted in a wrong cohort

**Found by** a review of the documented limits. It needs over 64 cohorts, an expired upload and a
restart.

**Cause.** The cohort was recovered from an 11-bit hash, which was checked for collisions only among the
history's named cohorts.

**Fix.** If the site's last round had pooled cohorts, the hash proves nothing, and the site counts in
its enrolled cohort. In such a fleet, a site that was enrolled without tags is then untagged even if its
hash was right.

**Test.** `test_silent_site_of_a_pooled_cohort_is_not_counted_in_another` in
`tests/unit/reporting/report/test_changing_fleet.py`.
