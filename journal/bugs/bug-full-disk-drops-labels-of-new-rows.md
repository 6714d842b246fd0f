# On a full disk, the labels of new rows were dropped without an error

**Found by** an independent test of sites.

**Cause.** An import read only the file, not the rows that a failed write keeps in memory. Nothing changed, so the save
succeeded.

**Fix.** Reads include those rows, and the statement is stored even without a row. A short write of a row now counts as
failed.

**Test.** The event `fill_disk` of `test_samples_follow_the_reference_model` in
`tests/unit/site/state/test_label_statements.py`.
