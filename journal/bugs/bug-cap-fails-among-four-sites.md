# Among four sites, the cap did not limit a faulty one

**Found by** an independent test of blends. One value of 9999 gave three healthy sites an error of 803.

**Cause.** With three peers, the bandwidth and the fleet scale were the distance to the faulty site, and
the cap grew with them.

**Fix,** in [algorithm version 4](../algorithm-version-4.md). The screening uses the second smallest
distance, and one remote site of up to four does not set the fleet scale.

**Test.** `test_cap_limits_a_faulty_site_among_four` in `tests/unit/aggregation/test_faulty_sites.py`.
