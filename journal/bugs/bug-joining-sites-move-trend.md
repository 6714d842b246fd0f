# Sites that joined moved the trend

**Found by** an independent test of the report. Ten sites had a gain of 0.6 instead of 0.2 in the round in
which 90 others joined. The report said "improving: +0.11", although no gain rose between the halves.

**Cause.** The index added each round's mean change. The rise was divided by 10 sites and the same fall by 100.

**Fix.** The index adds total changes, and the report divides by one number: the rounds' compared sites,
weighted by their squared changes. A rise and its fall cancel exactly. The size of a change is approximate
while a cohort grows: -0.012 here, where the mean over all 100 sites is -0.007.

**Rejected on paper.** The largest round as the divisor lets new sites dilute the fall of the old ones.
The smaller half magnifies a change of the new sites.

**Test.** `test_fluctuation_while_sites_join_leaves_no_lasting_change`. Its first draft also expected "steady",
but with 200 nearly equal sites, -0.012 exceeds the margin and is reported as "worsening".

That looked like a false trend, and was listed as a known issue. It is not one: the 20 old sites
had their high gain in the earlier half, and fell by 0.067. With independent noise and no change,
149 of 150 cohorts that grew from 10 to 100 sites read "steady", within the margin's 5%
(`test_noise_in_a_growing_cohort_is_within_the_margin_of_the_trend`).
