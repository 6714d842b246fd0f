# The periodic sync wrote rows into a state that had just been copied in

**Found by** a review of the tests for races, which ran the site's tests with an immediate periodic sync.
`test_state_that_appears_late_is_untouched_and_gets_the_new_samples` then found new rows, in another
column order, in the `rows.bin` of the copied state.

**Cause.** A copy into the directory of a running site keeps the lock file, so only the state files show
the replacement. The site reads them once a second and before each save, but did not before the periodic
sync. A sync within a second of the copy therefore wrote to the other state's file.

**Fix.** The periodic sync first checks for a replacement. Rows above 1 MB have
[their own check](bug-full-buffer-changes-copied-rows.md).

**Test.** `test_periodic_sync_writes_no_row_into_a_copied_state` in
`tests/unit/site/state/test_ownership.py`.
