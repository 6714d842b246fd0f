# A cut last cell is accepted in a short file

**Found by** a review of the changed tests. A file of up to eight rows that ended within its last cell
was read as complete.

**Cause.** The check compares the last cell with those of at least eight earlier rows.

**Fix.** None yet. The README lists it.

**Test.** The case `short_file_hides_truncation` in `tests/unit/site/agent/` is expected to fail.
