# A restart before a new device's first valid row kept an empty column for good

**Found by** an independent test of the agent; 0.3.0 has it too. A device on a pipe got a blend while
it waited for a value in an always-empty column, and was restarted. Every later start skipped every
row as a warm-up: 0 counts of 1,200.

**Cause.** The header's names are saved at the start. `_find_increasing_features` took a blend as proof
that the columns had been checked, although it can arrive before the first row. Columns of text and
counters stayed for the same reason.

**Fix.** A site with a blend and no saved row is treated as new, unless its model has accepted an
unlabelled row. That exception keeps the features of a site whose rows have no time and are not
recorded. An affected state recovers at its next start, unless it has counted rows with a counter.

**Cost.** A site that loses power before the first save of its rows checks its columns again.

**Tests.** `test_restart_with_a_blend_and_no_row_still_drops_a_column` and
`test_site_that_has_counted_unrecorded_rows_keeps_its_features` in `tests/unit/site/agent/test_features.py`.
