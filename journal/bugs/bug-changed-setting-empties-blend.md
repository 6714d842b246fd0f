# One changed setting emptied a site's blend

- **Found by** an independent test of the first fix for [constant columns](bug-constant-columns-stop-sharing.md). No release had the bug.
- **Symptom:** among nine equal sensors with 3 live and 29 constant columns, one changed its channel from 2437 to 2442. Its blend had no class, and its error rose from about 1 to 4 people. Glitches in 2% of the rows did the same, and so did peers of release 0.4.0.
- **Cause:** sites rounded constant columns down to a power of two. A site whose column varied, or that ran 0.4.0, published about 2440 where its peers published 2048.
- **Fix:** no column is rounded. Settings only leave the test for held measurements. See [held-measurements](../held-measurements.md#constant-columns).
- **Test:** `tests/unit/site/samples/test_setting_columns.py`.
