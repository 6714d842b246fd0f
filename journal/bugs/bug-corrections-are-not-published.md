# Uploads left out corrections

**Found by** a review of the documented limits. Samples that `add_samples` had corrected were never
published. A background round also kept sending two prototypes with a wrong sample each.

**Cause.** A correction was a new sample outside all blocks. [Deferring minor
changes](../site-traffic.md) did not tell a correction from a new label.

**Fix.** A corrected sample stays in its block, which is published once its three labels agree, and
a round after a correction defers nothing. A block whose labels differ stays unpublished: moving a
sample to another block would let two uploads isolate it.

**Tests.** `test_background_round_defers_no_correction` in `tests/unit/site/test_labels.py`.
