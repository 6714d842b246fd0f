# Two uploads revealed a row of four integers

**Found by** an independent test of the recent fixes to the site. Alternating readings gave the sums `2a
+ b` and `a + 2b`. A constant empty room gave `3e` and `2e + x`.

**Cause.** Blocks with equal rows were withheld only in a list of cases.

**Fix.** [Only the first sample with a row's values enters a
block](bug-equal-rows-reveal-single-samples.md).

**Test.** `test_values_of_a_row_are_in_at_most_one_published_block` in
`tests/unit/site/samples/test_sample_identity.py`.
