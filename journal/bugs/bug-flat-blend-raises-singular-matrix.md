# A blend without a signal made counting raise `LinAlgError`

**Found by** an independent test of random site models, in 2 of about 2,250. A second run of 2,500 showed
it three times, always with one feature, no labels and a nearly flat blend.

**Cause.** `align_curve` solves with two kernels, but scaled its jitter to the first alone. Without a
signal that one is almost 0, and the second a singular matrix of ones.

**Fix.** The jitter follows the larger kernel. 5,000 random models then raised nothing.

**Test.** `test_single_feature_without_a_signal_gets_a_wide_interval`.
