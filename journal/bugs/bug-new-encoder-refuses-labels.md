# One recorded row refused a label file after a change of encoder

**Found by** an independent test of the SDK. One of 30 rows had no finite embedding, and none became
a sample.

**Cause.** The import passed whole batches to a check that raises for any row.

**Fix.** It skips such rows.

**Tests.** `test_rows_that_a_new_encoder_cannot_encode_stop_no_upload_or_label` in
`tests/unit/site/state/test_saved_encoders.py`.
