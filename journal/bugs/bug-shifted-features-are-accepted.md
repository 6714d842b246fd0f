# Another selection of unchanged columns was taken for a rename

**Found by** an independent test of the last fixes. Under one header, `--feature-columns` changed from `f_0` to `f_7`
to `f_1` to `f_8`. The mean absolute error rose from 0.21 to 3.4, with the status `ok`.

**Cause.** As in 0.3.0, any list of the same length [was a rename](bug-renumbered-columns-are-refused.md).

**Fix.** A saved feature that the header still has was not renamed, so a site that can count refuses to replace it.
`--ignore-column` declares that the old name now means another column.

**Test.** `test_another_selection_of_the_same_header_is_no_rename` in `tests/unit/site/agent/test_features.py`.
