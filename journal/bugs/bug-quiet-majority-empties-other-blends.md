# A uniform majority emptied another cohort's blends

**Found by** an independent test of blends. Beside 60 hotel rooms with a fifth of their spread, all 40
buses had empty blends.

**Cause.** Every site's distance limit was a multiple of the space's median bandwidth.

**Fix,** in [algorithm version 4](../algorithm-version-4.md). A site that is far from its peers by that
scale takes the scale of the nearest sites of its type.

**Test.** `test_uniform_majority_leaves_another_cohort_its_peers` in
`tests/unit/aggregation/test_unrelated_cohorts.py`.
