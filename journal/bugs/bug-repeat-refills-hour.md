# A repeated import added samples in an hour that two sources share

**Found by** an independent test with three sources and a full window. A repeat changed up to 62 samples. No label was wrong.

**Cause.** Another source's samples counted toward the limit of their hour and label only while they were retained.
After their eviction, a repeat selected further rows.

**Fix.** An import also reads the other labelled rows of its hours. An evicted one counts toward the limit of its
present label, unless this import changes that label.

| Evicted rows outside the import that count | Repeats that changed a sample, of about 1,900 random imports with a window of 60 |
|---|---|
| None | 101 |
| Those logged with their present label | 14, after corrections |
| All with an unchanged label | 0 |

In 383 imports that evicted nothing, the number of samples was the same as before, and no label was wrong.

**Cost.** An import reads up to an hour of further rows for each hour that it touches.

**Tests.** `test_repeated_import_replaces_no_evicted_sample_of_another_source` and the two tests after it, in
`tests/unit/site/state/test_label_import.py`.
