# After an upgrade, an unchanged file replaced nearly all samples

**Found by** an independent test of [an earlier fix](bug-correction-selects-evicted-rows.md), which caused it. Older rows
replaced 1,983 of 2,046 samples.

**Cause.** The ledger lacks the labels that 0.3.0 gave to evicted samples, so each of those counted as corrected.

**Fix.** Where the ledger lacks the label, the import compares with the label in the sample's digest.

**Test.** `test_evicted_samples_from_0_3_0_are_replaced_only_by_a_correction` in `tests/unit/site/state/test_label_import.py`.
