# `--replace` removed labels that were over 7 days old

- **Found by:** an independent review of the fix for [a future row](bug-future-row-shortens-replace.md). No release had it.
- **Showed as:** The rows' times were 10 or 72 hours ahead of the device's clock, as local times or a slow clock make them. `--replace` then removed a label that was 7 days and 3 hours older than the newest row.
- **Cause:** The last 7 days ended at the clock unless most rows were ahead of it, so they spanned up to 10.5 days of rows.
- **Fix:** They end at the latest row up to which the rows after the clock have an eighth of the week's mean rate. A single future row, or a short burst of them, still has no effect.
- **Rejected:** A quantile of the times, which would always clear somewhat over 7 days.
- **Test:** `test_rows_ahead_of_the_clock_do_not_extend_the_period_that_an_import_replaces`.
