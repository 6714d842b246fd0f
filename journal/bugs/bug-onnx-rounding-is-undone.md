# Least squares undid the rounding of a custom encoder's prototype

**Found by** an independent test of [rounded means](bug-repeats-evict-prototype.md), which recovered 37 of 399 readings
from an ONNX encoder with 4 integer features and 1,024 outputs.

**Cause.** Each output was rounded separately, so 1,024 independent errors covered only 4 unknowns.

**Undone attempt.** The mean is rounded along the principal axes of the class's embeddings. Every linear combination of outputs
then has a rounding error of the order of its own standard error. None of 399 readings is recovered.

**Rejected, without a run.** Encoding the rounded mean of the features is biased for a nonlinear encoder. Shifting all rows
to that mean gives the encoder inputs that may be invalid, such as negative counts.

**Fix.** Rounded means were [removed](bug-held-reading-is-isolated.md).

**Test.** `test_held_reading_changes_no_prototype` in `tests/unit/site/samples/test_sample_identity.py`.
