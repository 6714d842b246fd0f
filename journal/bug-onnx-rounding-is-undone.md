# Least squares undid the rounding of a custom encoder's prototype

**Found by** an independent test of [rounded means](bug-repeats-evict-prototype.md), which recovered raw rows
from an ONNX encoder with 4 integer features and 256 outputs.

**Cause.** Each output was rounded separately, so 256 independent errors covered only 4 unknowns.

**Fix.** The mean is rounded along the principal axes of the class's embeddings. Every linear combination of outputs
then has a rounding error of the order of its own standard error. None of 399 readings is recovered.

**Rejected, without a run.** Encoding the rounded mean of the features is biased for a nonlinear encoder. Shifting all rows
to that mean gives the encoder inputs that may be invalid, such as negative counts.

**Test.** `test_difference_of_uploads_reveals_no_held_reading` in `tests/unit/site/model/test_rounded_means.py`.
