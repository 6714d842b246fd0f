# A disk that had become read-only blocked `recover` and `restore`

**Found by** an independent test of the cluster's core.

**Symptom.** After ext4 had remounted a disk read-only, both commands failed with "Read-only file system",
although every file was readable.

**Cause.** A scan fsyncs the segment first, which only a running node needs.

**Fix.** A survivor's store is opened read-only, and neither syncs nor deletes a file.

**Test.** `test_a_disk_that_became_read_only_after_an_error_is_recovered` in
`tests/unit/admin/backup/test_failed_disks.py`.
