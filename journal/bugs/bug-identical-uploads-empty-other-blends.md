# Identical uploads emptied all other blends

**Found by** an independent test of blends. Beside 20 copies of one upload, 20 buses had a distance
limit of 0.

**Cause.** Copies have a bandwidth of 0, which became the fleet scale.

**Fix,** in [algorithm version 4](../algorithm-version-4.md). The local scale, which ignores copies.

**Test.** `test_identical_uploads_leave_another_cohort_its_peers` in
`tests/unit/aggregation/test_unrelated_cohorts.py`.
