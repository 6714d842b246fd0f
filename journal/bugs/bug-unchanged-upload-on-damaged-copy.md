# An unchanged upload was acknowledged on a damaged copy

**Found by** an independent test of storage. One bit of a payload changed, but not the file's
timestamps. The site repeated its upload and got 201, and then 410 for its blend. A test of same-size
rewrites had failed now and then for the same reason.

**Cause.** A reference to an earlier payload was confirmed from the segment's index and the file's
metadata.

**Fix.** Each node reads the payload from the device before it confirms it. If a majority does not
within 1 s, the upload is stored again. A confirmation of a 0.3.0 node does not count. That costs one
uncached read on each aggregator for each unchanged upload.

**Test.** `test_a_reference_needs_payloads_that_were_read_back` and
`test_a_confirmation_of_release_0_3_0_does_not_count` in `tests/unit/ingest/test_uploads.py`.
