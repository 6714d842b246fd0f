# A row that starts with `#N/A` was dropped as a comment

**Found by** an independent test of the clients. With the label in the first column, a spreadsheet's
unlabelled rows got no count and no message. In a label file, the previous label held on.

**Cause.** Every line that starts with `#` was a comment if the first column is the label or the time.

**Fix.** A spreadsheet's error value, followed by a delimiter and a digit, starts a row. `#N/A` is a
missing label, and `#REF!` an invalid one.

**Test.** `test_spreadsheet_error_in_the_first_cell_is_no_comment` in `tests/unit/site/agent/test_headers.py`.
