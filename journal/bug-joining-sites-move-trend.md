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
