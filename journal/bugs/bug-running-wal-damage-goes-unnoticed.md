# A running node did not notice damage to etcd's write-ahead log

- **Found by** a review of the checks for damaged disks.
- **Symptom:** nothing showed the damage until a restart. If it had reached a majority by then, the cluster needed `recover`.
- **Cause:** etcd and the guard read that log only before a member starts.
- **Fix:** a running node verifies the files from the device, and [has etcd delete a damaged one](../wal-rotation.md).
- **Test:** `tests/unit/control/membership/disk/test_wal_rotation.py`, and `test_damage_to_every_running_write_ahead_log_needs_no_recovery` in `tests/faults/test_retention.py`.
