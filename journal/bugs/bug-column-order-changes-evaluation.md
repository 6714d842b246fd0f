# Reversing a fleet file's columns changed `evaluate`'s counts

**Found** during [earlier work on the input](../agent-input.md), as one count of 108. In eight noisy fleets,
3 to 6 of 144 counts changed with the strategy `peer`, and none without sharing.

**Cause.** Features had the file's order, and the results with blends depend on that order. Which step of
the blend does so was not isolated.

**Fix.** Features are ordered by name, unless `--feature-columns` or an encoder gives their order.

**Test.** `test_order_of_the_columns_changes_no_feature` in `tests/unit/evaluation/test_fleet_csv.py`.
