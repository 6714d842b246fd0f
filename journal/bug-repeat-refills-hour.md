# A repeated import adds samples in an hour that two sources share

Open. **Found by** an independent test with three sources and a full window. A repeat changed up to 62 samples. No label was wrong.

**Cause.** Another source's samples count toward the limit of their hour and label only while they are retained.
After their eviction, a repeat selects further rows.

**Not tried.** Counting those evicted samples too, which requires reading rows outside the imported periods.

**Test.** `test_repeated_import_replaces_no_evicted_sample_of_another_source` in
`tests/unit/site/state/test_label_import.py` is expected to fail.
