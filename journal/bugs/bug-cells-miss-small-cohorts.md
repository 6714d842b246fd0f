# Cells miss peers among thousands of small cohorts

**Found by** a review of the documented limits. Above 16,384 sites, thousands of unrelated cohorts of
ten filled fewer classes than with all pairs.

**Cause.** Such cohorts have no centroid. Two of their sites that hold different classes lie in different
directions, so the lists of remote sites split them.

**Failed attempt.** All remote sites were kept in one list. At 50,000 sites (`benchmarks/kernel.py
--fleets small-cohorts`), the filled classes rose from 15.2 to 16.5, where [all pairs](../cell-search.md)
gave 17.3. The CPU time rose from 18 s with version 3 to 36 s, and then grows with the square of the sites.

**Fix,** in algorithm version 5. Each remote site is linked to its four nearest peers in half of its list. A connected
component of up to a cell's size joins one list whole. A site outside the reference set follows its nearest peer.
The lists keep their bound. The links cost half as many comparisons again, and only in a space with over 16,384 remote sites.

Share of the classes of all pairs that are filled, with `candidate_count` 128:

| Sites | Cohorts | Version 4 | Version 5 |
|---|---|---|---|
| 4,000 | 400 | 97.6% | 99.96% |
| 4,000 | 800 | 95.2% | 99.76% |
| 6,000 | 1,200 | 95.3% | 99.61% |
| 6,000, of which 2,900 are references | 300 | 95.6% | 99.94% |

At full size, the first version of this fix gained little. Of 400 sites among the 50,000 above, all pairs filled 17.43 classes,
version 4 filled 14.70, and the links 15.19. A third of the sites were linked, but too noisy to count as remote, so they kept their
ordinary cell. Every linked site now uses its component's list, which gives 17.19. Preparing that fleet takes 7.9 CPU seconds instead of 2.3.

**Test.** `test_search_by_cells_fills_the_classes_of_many_small_cohorts` in
`tests/unit/aggregation/test_unrelated_cohorts.py`.
