# A distant cohort lost its peers at 512 sites

**Found by** an independent test of blends. Twenty buses with an offset of -60 had empty blends beside
492 hotel rooms, but not beside 490.

**Cause.** From 512 sites, rows have 7 or 8 bits if that suits 95% of the sites. The buses' rounding
error exceeded their distance limit.

**Fix,** in [algorithm version 4](../algorithm-version-4.md). A site whose rounding error is over 5% of its
second smallest distance gets its 256 smallest from the float32 rows.

**Test.** `test_small_distant_cohort_keeps_its_peers_in_a_large_space` in
`tests/unit/aggregation/test_unrelated_cohorts.py`.
