# Withdrawn samples kept two thirds of the window

**Found by** an independent test of corrections. After `--replace` removed a faulty day, the site never had over 663 samples.

**Cause.** Withdrawn blocks [kept the share of their first label](bug-corrected-class-is-evicted.md).

**Fix.** A block whose three samples are withdrawn is evicted before any other.

**Test.** `test_withdrawn_blocks_are_evicted_first` in `tests/unit/site/model/test_sample_eviction.py`.
