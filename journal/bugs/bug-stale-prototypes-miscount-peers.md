# Prototypes of coarse rows stayed at old levels

**Found by** an independent test of the last fixes. Four integer features were 4.5 dB lower for a while.
After 12,000 later labels, three prototypes were still over two people off. A peer's mean absolute error
was 0.71, and the site's own 0.46.

**Cause.** [A repeat was never published](bug-equal-rows-reveal-single-samples.md), so each class reserved
an eighth of its samples for first occurrences. Those came from the latest unusual period, and never expired.

**Fix.** All samples expire by age. Three repeats with one label and the values of a logged block are
published as that block, once, and with its noise after a reset. Its sum is the same, so each row's values
are still in at most one block. Both errors are now 0.02.

**Cost.** An upload of a site with repeats scans the digest log. A class whose samples complete no block
has no prototype. Only removing the reserve was rejected, as every class of few distinct rows would lose
its prototype.

**Open.** Rare rows still weigh too much where classes overlap. One run each, with six classes:

| Features, decimals, deviation, signal per person | Rows | Largest prototype error in people |
|---|---|---|
| 4, 0, 1, 1 | 20,000 | 0.27 |
| 5, 0, 0.7, 0.5 | 5,000 | 0.44 |
| 8, 0, 0.4, 0.3 | 5,000 | 0.17 |
| 2, 1, 0.3, 0.3 | 5,000 | 0.39 |
| 1, 2, 0.05, 0.1 | 2,000 | 0.59 |

**Tests.** `test_prototypes_follow_levels_that_return_to_earlier_values` and
`test_repeats_of_a_block_after_a_reset_have_the_same_noise` in
`tests/unit/site/samples/test_sample_identity.py`.
