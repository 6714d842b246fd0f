# A backlog missed its labels after the hourly scan and a kill

**Found by** a review of the label statements, from the code. A test then showed that only the last two
hours of the backlog got samples.

**Cause.** A start labels the hours that were found after the last scan. An hour is labelled 5 minutes
after its last row, so the scan could note an hour that still awaited its labels.

**Fix.** The saved time of a scan is that of its start, so the hours that it found count as new. A
checkpoint labels every hour and advances that time, so a start after a clean exit reads no more rows.

**Test.** `test_label_reaches_a_backlog_after_a_scan_and_a_kill` in `tests/unit/site/test_labels.py`.
