# A full row buffer was written into a state that had just been copied in

**Found by** reading the fix for [the periodic sync](bug-periodic-sync-changes-copied-rows.md), and reproduced with the
SDK. After a copy into an open site's directory, 5,000 rows changed the copied `rows.bin`. Later labels would have
matched rows of the other sensor. With another feature count, the file was renamed, so no label matched its rows.

**Cause.** Above 1 MB, the counting thread writes the pending rows. It checked only the lock, which a copy keeps.
The check for a replacement needs the disk lock, for which counting must not wait.

**Fix.** Every write of rows first compares the state files with the site's log, in a check that changes nothing
and takes no lock. It reads a file only if its signature has changed.

**Cost.** Two `open` and `fstat` calls for each write of rows.

**Limit.** Until a copy has replaced the state files, nothing shows it. Stop the agent before copying.

**Test.** `test_full_row_buffer_is_not_written_into_a_copied_state` in `tests/unit/site/state/test_ownership.py`.
