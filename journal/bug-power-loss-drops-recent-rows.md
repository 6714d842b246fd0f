# Open: a power loss drops the last 10 minutes of recorded rows

**Found by** a review of [flash writes](flash-writes.md). Later labels cannot match those rows.

**Cause.** Rows are written every 10 minutes, to spare the flash. That is unchanged, because nothing
confirmed is in this window: `add_samples` and `add_labels` return after both copies are synced, and
an import now also syncs the rows, so its labels stay correctable.

**Tests.** In `tests/unit/site/test_interruptions.py`,
`test_power_loss_keeps_confirmed_labels_and_the_rows_to_correct_them` passes, and
`test_rows_from_before_a_power_loss_take_labels` is expected to fail. Both copy a live directory, so
they cannot show a missing sync.
