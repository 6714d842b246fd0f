# A correction left another label of its hour unlearned

**Found by** an independent test of sites. A wrong label used up the hour's limit for its count, and a right one with
that count never gave a sample.

**Cause.** Only the rows of the current import could become samples.

**Fix.** The samples of an hour are derived from all its [statements](../label-statements.md).

**Test.** `test_correction_frees_the_hourly_limit_for_another_source` in
`tests/unit/site/state/test_label_statements.py`.
