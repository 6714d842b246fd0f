# With one row a minute, a correction of evicted samples was not learned

**Found by** an independent test of corrections. The import changed no sample, and 18 people were counted as 10.

**Cause.** Every row of the hour had been a sample, and an evicted row was never added again.

**Fix.** An import restores the evicted rows whose label it changes, until their class has 15 samples. They return as
repeats: they are learned, but published only if their whole earlier block returns with one label.

**Rejected.** A new block for such a row could isolate it. Without the limit, a long correction could replace all
published samples by unpublished ones.

**Test.** `test_correction_restores_evicted_samples_in_their_blocks` in `tests/unit/site/state/test_label_import.py`.
