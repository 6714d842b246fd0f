# `--ignore-column` deleted the recorded rows

**Found by** an independent test of the SDK. After a restart with that option, a corrected file
matched no row, and 15 samples kept a wrong label. A start that then failed deleted the rows too.

**Cause.** `select_features` replaced the model, which unlinked `rows.bin` at once and forgot the
sources of labels.

**Fix.** The file keeps its columns, and the state records which of them are features, so one
transaction changes both. Digests are converted, so that no row becomes a sample twice. A reset or
other features rename the file, and only if the state is saved.

**Tests.** `test_dropped_feature_keeps_the_recorded_rows` and `test_failed_start_changes_no_file` in
`tests/unit/site/agent/test_features.py`.
