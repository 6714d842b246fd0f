# One row with a future time made `--replace` keep wrong labels

- **Found by** an independent test of the agent.
- **Symptom:** one row was 6.9 days ahead. `--replace` then left yesterday's wrong label, and exited with 0. `--undo` had the same fault.
- **Cause:** the last 7 days ended at the latest row.
- **Fix:** they end no later than the clock, unless most rows are ahead of it.
- **Test:** `test_future_row_does_not_shorten_the_period_that_an_import_replaces` in `tests/unit/site/state/test_label_import.py`.
