# An unchanged file overrode a correction that was edited after an upgrade

**Found by** an independent test of [an earlier fix](bug-upgrade-inverts-label-priority.md), which caused it. 285 of 570
samples had a wrong label.

**Cause.** Every line in a time that its source had labelled with 0.3.0 counted as a possible repeat, which any import overrides.

**Fix.** A line counts as new if its source is known to have given another label to any part of it. The label of a
sample that several sources may have given is no evidence.

**Limit.** At a source's first import after the upgrade, an edited line without such a sample cannot be told from a repeat.
0.3.0 stored no source's labels, so both cases have the same state and input, and no fix exists.
`test_first_edit_of_a_line_from_0_3_0_overrides_another_source` is expected to fail without `--replace`.

**Test.** `test_unchanged_file_keeps_a_correction_from_after_the_upgrade` in `tests/unit/site/state/test_label_import.py`.
