# An unchanged file from 0.3.0 overrode a correction from after the upgrade

**Found by** an independent test of upgrades. After a nightly import, 160 of 719 samples had a wrong label.

**Cause.** The file's earlier labels were known only at its samples' times. Between those, the same line counted as new.

**Fix.** The [ledger](../label-ledger.md) inserts possible repeats below all labels from after the upgrade. The import
warns about the rows that keep another label. An [edited line](bug-edited-correction-stays-released.md) or `--replace` overrides them.

**Test.** `test_unchanged_file_keeps_a_correction_from_after_the_upgrade` in `tests/unit/site/state/test_label_import.py`.
