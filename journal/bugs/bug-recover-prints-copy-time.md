# `recover` printed the time of a copy

**Found.** An independent test of backups found it. A stale survivor that was copied with `cp -r`
looked 5 s newer than the backup.

**Cause.** The time was the checkpoint file's modification time.

**Fix.** It is the time of the state's last close or audit entry.

**Cost.** None.

**Test.** `test_recovery_reports_the_time_of_the_state_and_not_of_its_files` in
`tests/unit/admin/backup/test_restoration.py`.
