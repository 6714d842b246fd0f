# A site with its own encoder class could not open its state

**Found by** an independent test of the agent. The second start raised `StateError`, although it
passed the encoder, and so did `site reset`.

**Cause.** The store loaded the model before it knew the encoder, and the state holds only affine
and ONNX encoders.

**Fix.** A model opens with a `MissingEncoder`, which can be labelled, reset and saved. `Site` then
supplies the real one, and the blends stay.

**Tests.** `test_custom_encoder_reopens_after_commands_without_it` and
`test_custom_encoder_keeps_its_blend` in `tests/unit/site/state/test_saved_encoders.py`.
