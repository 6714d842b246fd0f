# One saved sample stopped all uploads after a change of encoder

**Found by** an independent test of the SDK. The new encoder took the logarithm of a 0 in one of 90
samples, and every upload failed.

**Cause.** Embeddings were checked only when a sample was added.

**Fix.** An upload leaves out the block of such a sample. The sample stays, for a later encoder.

**Tests.** `test_rows_that_a_new_encoder_cannot_encode_stop_no_upload_or_label` in
`tests/unit/site/state/test_saved_encoders.py`.
