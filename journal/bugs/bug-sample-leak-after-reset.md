# Samples with another rounding could be recovered after resets

**Found by** a test of the documented limits. After each of three resets, it added three of the same
four samples with another rounding. The uploads gave all four within 0.0007.

**Cause.** [Retired blocks](../reset-blocks.md) identify a row by its exact values.

**Fix.** The sum of each block that forms after a reset gets secret noise, with the variance of its
three samples. A hash of the block seeds it, so repeated uploads cannot average it out. The same
attack now misses by about as much as a block's mean does. If every site of a fleet of 100 has been
reset, `evaluate --all-at-once` gives:

| Generator | MAE without the noise | With it |
|---|---|---|
| `motion` | 2.068 | 2.118 |
| `latent` | 0.486 | 0.486 |
| `multipath` | 0.736 | 0.737 |

The first version left out the noise once a block was retired. With two forms of one block, the test
of one-hot rows recovered a sample, so a block now keeps its form. Two other options were not built:

- Secret weights within a block move its mean toward one sample, and the same block with equal
  weights reveals the direction.
- Matching rows within a tolerance needs the raw rows, which evicted samples lack, and fails for
  other units.

A deleted state directory leaves no trace of a reset, so it is not covered. Samples that are merged
after [a late mount](bug-late-mount-truncates-state.md) count as added after one.

**Tests.** `test_samples_that_are_added_again_after_resets_cannot_be_isolated` and
`test_samples_with_other_columns_after_resets_are_as_hidden_as_in_one_block` in
`tests/unit/site/samples/test_upload_privacy.py`.

**Open after a deletion.** Four new state directories with three of the same four samples gave all four within 2e-7.
Noise in every block would cover it, but every site would then have the errors of the table's last column.
`test_samples_that_are_added_again_after_deletions_of_the_state_cannot_be_isolated` is expected to fail.
