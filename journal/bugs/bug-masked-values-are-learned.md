# The values under the mask of a masked array were learned

**Found by** an independent test of the SDK.

**Cause.** `np.asarray` drops the mask.

**Fix.** A masked value counts as NaN. So `add_samples` refuses it, and `add_labels` takes it for an absent label.

**Test.** `test_value_under_a_mask_is_never_learned` in `tests/unit/site/test_labels.py`.
