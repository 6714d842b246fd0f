# `evaluate` said that sharing hurts where it helps

**Found by** an independent test of the clients against 0.3.0. For 12 untagged sites in an `.npz` file,
half of them without labels, it reported an MAE of 2.58. Real sites reached 0.18 on the same rows.

**Cause.** Our fix of the look-ahead computed one round, before any test row. Arrays hold no earlier
unlabelled rows, so no site had a mean to find its peers with, and an unlabelled one counted 0 all day.
We had documented that as a new device's first round, but a device has a second one.

**Fix.** A site whose first upload has no mean uploads again after 256 test rows, or later if those were
a stuck sensor's. It counts the remaining rows with the blend of a second round. Fleets in which every
site has earlier rows get no second round, so their figures are unchanged.

**Test.** `test_untagged_site_without_earlier_rows_gets_a_blend_after_256_test_rows`, which also checks
that no count depends on the site's later rows.
