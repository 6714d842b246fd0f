# A round that expired during a backup was reported as lost after its restore

**Found by** an independent test of the operator's commands, with a receipt retention of 5 and a backup that paused for 3 s.
`backup` reported nothing, but `restore` printed "Missing or damaged records". On a one-node cluster with 2 s rounds and a pause of 6 or 24 s,
the restored node also logged "data is lost" and raised `protoblend_lost_segments`, so `ProtoblendDataLost` would fire. So did 0.3.0.

**Cause.** The backup left expired rounds out of its report, but its saved state still listed their receipts as retained.

**Fix.** The saved state expires its oldest rounds as far as their receipts had expired before they were copied.

**Undone.** A first version applied the cluster's whole present retention. When an independent test of that fix lowered the
retention during a backup, its restore had 5 of the 37 rounds that the file held intact.

**What remains.** A second independent test found `expired_gap_is_reported_as_lost`. If expiry overtakes a backup that has
already copied a round, the restore still reports the gap as lost. A state can expire only its oldest rounds, so the choice is
between that alert and dropping intact rounds. One case of `test_a_round_that_expired_before_its_copy_is_not_lost` is expected
to fail. Earlier backup files also cause the report.

**Tests.** `test_rounds_that_expire_during_a_backup_are_expired_in_its_restore` and
`test_a_round_that_expires_after_it_was_copied_is_restored`.

**Closed in 0.4.0** by [a pin on retention](../backup-pin.md).
