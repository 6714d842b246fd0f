# `site reset` needed onnxruntime

**Found by** [a trial of the commands](../user-trials.md). Without the extra `onnx`, a state with an
ONNX encoder could be neither reset nor given another encoder.

**Cause.** Opening the state started the saved model.

**Fix.** It opens with a [`MissingEncoder`](bug-custom-encoder-cannot-reopen.md) that keeps the
model's bytes.

**Tests.** `test_onnx_state_is_reset_without_onnxruntime` in
`tests/unit/site/state/test_saved_encoders.py`.
