# Corrected samples were evicted as members of their wrong class

**Found by** an independent test of corrections. The only samples of count 18 were gone after three days of lower
counts, and 18 people were counted as 5.

**Cause.** A sample's first label decided both its block and the class whose share of the window it used.

**Fix.** The first label still forms the blocks, which leave whole. A block is evicted as a member of the rarest of its current labels.
An import applies its corrections before it adds samples.

**Failed attempt.** Using the labels at the start of each call made the state depend on the batch size, in 3 of 3 seeds of
`test_corrections_do_not_depend_on_the_batch_size`. Corrections are now replayed between the arrivals.

**Rejected.** A share of the window for each combination of labels: mixed blocks, which are not published, could fill it.

**Test.** `test_block_is_evicted_as_its_rarest_current_label` in `tests/unit/site/model/test_sample_eviction.py`.
