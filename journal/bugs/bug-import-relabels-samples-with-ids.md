# An import relabelled samples that had identifiers

**Found by** an independent test of sites. Calibration samples of three integers got the label of an hour with equal
rows.

**Cause.** A sample without a time was joined to the first row with its values. `add_samples` matched coarse rows
without identifiers in the same way.

**Fix.** A coarse sample with an identifier is joined only by its time. Other rows are not equal by chance, so they
still are one sample.

**Test.** `test_coarse_sample_with_an_identifier_is_no_equal_row` in `tests/unit/site/state/test_label_statements.py`.
