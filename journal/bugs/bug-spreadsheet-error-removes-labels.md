# A broken formula removed the labels of an earlier import

**Found by** an independent test of the site. A label file was imported again with `#N/A` or `#DIV/0!`
in its label column. Its earlier labels were removed, with exit status 0.

**Cause.** These values were read like an empty cell, which takes a label back.

**Fix.** Such a line still ends the previous label, but leaves the labels of its own period as they are,
unless `--replace` is given. A warning names the first one. Refusing the file was rejected: a lookup
writes `#N/A` for every period without a count, and 0.3.0 accepted that. `NA` and `NaN` stay empty
cells, because R and NumPy write a deleted label that way.

**Test.** `test_spreadsheet_error_takes_back_no_label` in `tests/unit/site/test_labels.py`.
