# Importing an unchanged file again changed samples

**Found by** an independent comparison with 0.3.0. After a day of hourly imports of a growing file, three
repeats changed 63, 22 and 2 samples.

**Cause.** Only retained samples counted toward the 15 of a label and hour. Another row replaced each
evicted one, and evicted more.

**Fix.** Rows in the digest log count too.

**Test.** `test_repeated_import_replaces_no_evicted_sample` in `tests/unit/site/state/test_label_import.py`.
