# A round that expired during a backup was reported as lost after its restore

**Found by** an independent test of the operator's commands, with a receipt retention of 5 and a backup that paused for 3 s.
`backup` reported nothing, but `restore` printed "Missing or damaged records". On a one-node cluster with 2 s rounds and a pause of 6 or 24 s,
the restored node also logged "data is lost" and raised `protoblend_lost_segments`, so `ProtoblendDataLost` would fire. So did 0.3.0.

**Cause.** The backup left expired rounds out of its report, but its saved state still listed their receipts as retained.

**Fix.** If a missing record has expired, the backup applies the cluster's present retention to its saved state. That state then
needs only records that the cluster kept throughout the backup.

**Cost.** Such a backup also restores as expired any round that it had copied before the cluster expired it. Earlier backup files
still cause the report.

**Test.** `test_rounds_that_expire_during_a_backup_are_expired_in_its_restore` in `tests/unit/admin/backup/test_backups.py`.
