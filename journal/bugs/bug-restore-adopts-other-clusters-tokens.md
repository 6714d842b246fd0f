# A one-node restore took another cluster's sites and admins

**Found by** an independent test that combined faults and commands. Two clusters had the same absolute `data_directory`, and the output called the wrong tokens current.

**Cause.** Only the disk record identified a disk, and a one-node cluster writes none. The error of the SQLite log about its `cluster_id` was suppressed.

**Fix.** A disk is identified by that log, or else by its checkpoint. [The rules](../restore-state-rules.md) have the options.

**Test.** `test_another_clusters_disk_at_the_configured_path_is_not_read` in `tests/unit/admin/backup/test_source_identity.py`.
