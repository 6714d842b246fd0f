# Renumbered columns could not be renamed

**Found by** an independent comparison with 0.3.0. `--feature-columns` refused `f_1` to `f_48` as the new
names of `f_0` to `f_47`.

**Cause.** [Every remaining name had to keep its index](bug-renamed-feature-misaligns-samples.md).

**Fix.** The option accepts names that differ only in their numbers, if those keep their order. `Site`
still refuses them, because `feature_names` does not say that this is a rename. Its error names the way
out: rename in two steps.

**Test.** `test_listed_columns_may_be_renumbered` in `tests/unit/site/agent/test_features.py`.
