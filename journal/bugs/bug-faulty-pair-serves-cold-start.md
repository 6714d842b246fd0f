# One of a type's two labelled sites corrupted its cold starts

**Found by** an independent test of blends, as a lead. One of two labelled sites was 1,000 times too large,
and an unlabelled site got values near 19,000.

**Cause.** The blend by tags takes its scale from the matching peers. Of two, that is their distance.

**Fix,** in [algorithm version 4](../algorithm-version-4.md). Two peers whose slopes differ over 32 times
give no blend by tags, and no fleet scale if they are alone in their space.
The healthy one alone is below `min_cold_start_peers`.

**Test.** `test_faulty_one_of_two_labelled_sites_reaches_no_blend` in
`tests/unit/aggregation/test_faulty_sites.py`.
