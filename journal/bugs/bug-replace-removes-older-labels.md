# `--replace` removed labels from before the last 7 days

**Found by** an independent test of the clients. It removed a label that was three weeks old, whose
row no later one had overwritten.

**Cause.** It cleared all of the source's periods.

**Fix.** It clears the last 7 days of rows, and the time that the file covers.

**Tests.** `test_import_removes_no_label_from_before_the_last_seven_days` in
`tests/unit/site/state/test_label_import.py`.
