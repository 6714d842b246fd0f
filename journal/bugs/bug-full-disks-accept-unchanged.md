# Full disks acknowledged unchanged uploads

**Found by** an independent test of storage. With every disk below `min_free_disk_bytes`, a repeated
upload got 201, and a changed one 503.

**Cause.** Free space was checked only for requests with a payload, although a receipt takes space too.

**Fix.** A reference needs the same free space.

**Test.** `test_full_disks_refuse_an_unchanged_upload` in
`tests/unit/ingest/test_uploads.py`.
