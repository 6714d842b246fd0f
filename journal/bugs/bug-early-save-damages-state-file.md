# The early save of an upload could make a state file unreadable

**Found by** a review of [that save](bug-killed-offline-client-loses-upload.md), with a real node.

**How it showed.** `send_upload` with a dictionary or a list raised `AttributeError`, as in 0.4.0. But every later client of that state file then raised `StateError`.
And with flushes of 80 ms, a short timeout expired before the upload was sent, which failed a test.

**Cause.** The value was saved before anything had read it. The save also counted toward the timeout, so `ClusterUnavailableError` could precede the end of the write.

**Fix.** Another type raises `TypeError` before the save, and the timeout starts after the save. On a stalled disk, the call thus waits for the disk, as it does for a blend.
An idle client that knows the open round skips this save, because its next step is the save under the upload's key.

**Tests.** `test_a_value_of_another_type_leaves_the_outbox_unchanged` and `test_a_timeout_is_raised_only_once_the_upload_is_saved` in `tests/unit/site/client/test_uploading.py`.
