# Cells miss peers among thousands of small cohorts (open)

**Found by** a review of the documented limits. Above 16,384 sites, thousands of unrelated cohorts of
ten fill fewer classes than with all pairs.

**Cause.** Such cohorts have no centroid, and the lists of remote sites split them.

**Failed attempt.** All remote sites were kept in one list. At 50,000 sites (`benchmarks/kernel.py
--fleets small-cohorts`), the filled classes rose from 15.2 to 16.5, where [all pairs](../cell-search.md)
gave 17.3. The CPU time rose from 18 s with version 3 to 36 s. It then grows with the square of the
sites, which endangers the 60 s and fails `test_candidate_lists_are_bounded`, so the change was undone.
Nothing was tried for the loss of rare cohorts to the reference set above 100,000 sites.

**Test.** `test_search_by_cells_fills_the_classes_of_many_small_cohorts` in
`tests/unit/aggregation/test_unrelated_cohorts.py`, which is expected to fail.
