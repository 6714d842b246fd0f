# After an upgrade, a corrected label returned to its wrong value

**Found by** an independent test of upgrades. A nightly job imported a door counter's file, then its corrections.
After the upgrade, 285 of 720 samples kept the counter's wrong label.

**Cause.** Version 0.3.0 stored no source's labels. The corrections were inferred from the samples, so they counted as
repeats, while the counter's unchanged lines counted as new.

**Fix.** A layer of the [ledger](../label-ledger.md) records that its source labelled those times with 0.3.0. Any later
import overrides such a layer, as in that version. `--replace` clears the flag.

**Rejected.** Treating no inferred label as a repeat would let the counter's file override a correction from after the upgrade.

**Test.** `test_repeated_imports_keep_a_correction_through_an_upgrade` in `tests/unit/site/state/test_label_import.py`.
