# Overlapping or late batches could not be labelled

**Found by** an independent test of the recent fixes to the site. It was a lead from reading. A
sliding window of rows marked them as ambiguous, and so did batches longer than a minute.

**Cause.** A repeated row looked like a clock that was set back. The late rows of a batch looked
like an earlier pass of the clock.

**Fix.** A live row that has arrived before is skipped, and late rows advance the time of the
present pass.

**Tests.** `test_overlapping_or_late_batches_are_not_ambiguous` in
`tests/unit/site/state/test_label_import.py`.
