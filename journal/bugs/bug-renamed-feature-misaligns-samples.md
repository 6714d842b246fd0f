# One renamed feature turned off the check of the column order

**Found by** an independent test of the SDK. A program sorted its columns, so a rename moved the
other seven. The mean absolute error rose from 0.01 to 5.15.

**Cause.** The order was checked only if both sets of names were equal.

**Fix.** Every name that remains, in any case or spacing, must keep its index. So must names that all
get another prefix or suffix.

**Limit.** If every name changes otherwise, a reordered program passes the same arguments as one that
only renamed its features. Refusing both would end the documented way to rename them.

**Tests.** `test_renamed_feature_must_not_move_the_others` in
`tests/unit/site/state/test_saved_encoders.py`.

`test_unrelated_names_do_not_move_the_columns_of_saved_samples` in `tests/unit/site/test_foreign_blends.py` shows the
limit, with a mean absolute error of 3.5, and is expected to fail.
