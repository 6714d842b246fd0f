# A restored device could not correct a label

**Found by** an independent test of a pilot.

**Cause.** A restore dropped the table, and an import reached a sample only through a recorded row, which a backup
lacks.

**Fix.** A restore keeps the [statements](../label-statements.md), and a sample of the last 7 days stands in for its
row.

**Test.** The event `replace_device` of `test_samples_follow_the_reference_model` in
`tests/unit/site/state/test_label_statements.py`.
