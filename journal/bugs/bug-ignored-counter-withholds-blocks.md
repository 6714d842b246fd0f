# Ignoring a counter column withheld nearly all samples

**Found by** an independent reading of the code. With 4 integer features and three classes of 300 samples, the upload
then had 0, 3 and 6 samples.

**Cause.** Without the counter, most rows equal an earlier one. Their blocks left the exact mean, and were not among the blocks of repeats.

**Undone attempt.** Such blocks enter the [rounded mean](bug-repeats-evict-prototype.md).

All three prototypes were then within 0.15 of their means, but rounded means [leaked rows](bug-held-reading-is-isolated.md).

**Open.** The exact sums of blocks with equal rows [reveal those rows](bug-narrow-pairs-reveal-rows.md).

**Test.** `test_removing_a_counter_keeps_every_prototype` in `tests/unit/site/samples/test_sample_identity.py`.
