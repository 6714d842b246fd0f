# An unreadable block silently dropped every later record

**Found by** an independent test of the cluster's core, on Btrfs.

**Symptom.** `recover` kept none of 40 readable uploads behind a bad block, and named no file. A one-node
cluster reported them as lost.

**Cause.** `pread` returns the bytes before a bad block without an error, and the scan took that for the end of
the file.

**Fix.** After a short read, the rest is read block by block, up to the file's size.

**Tests.** `tests/unit/storage/test_blocks.py`, and `test_a_bad_sector_costs_only_its_record` in
`tests/unit/admin/backup/test_failed_disks.py`.
