# A client that was killed while offline lost its upload

**Found by** an independent test of the SDK.

**How it showed.** With the cluster down, one `send_upload` timed out, and the process was killed during the next. After its restart, `flush_outbox` sent the older upload.

**Cause.** An upload without a round was saved only when its call timed out.

**Fix.** An upload that is passed as a value is saved at the start of the call. That is one more write of the state file if the client does not know the open round. `Site` passes a function, so agents write no more than before.

**Test.** `test_an_offline_upload_survives_the_end_of_its_process` in `tests/unit/site/client/test_uploading.py`.
