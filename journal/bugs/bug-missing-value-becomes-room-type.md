# `#N/A` in a list of sites became a room type

**Found by** an independent test of input files.

**Cause.** Only the readers of rows and labels knew the missing values.

**Fix.** The list of sites reads them as empty cells too, and refuses a spreadsheet's other error
values.

**Test.** `test_a_missing_value_is_an_empty_cell` and `test_an_error_value_is_refused` in
`tests/unit/admin/provisioning/test_site_list.py`.
