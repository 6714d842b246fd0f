# `evaluate` chose a new site's peers with its later rows

**Found by** the [whole-day benchmark](../whole-day-benchmark.md). An audit of the tests found that
`test_count_depends_on_no_later_row` had been lengthened so that it did not show it.

**Cause.** A site with under 256 earlier unlabelled rows uploaded the mean of its first 512 test rows,
and then counted those rows with the resulting blend.

**Fix.** It uploads what it has before its first test row, as a device does in its first round. The
sites of the whole days have earlier rows, so their figures do not depend on this. Those of `latent` have
none: in a `deployment` of 50 sites, 30% now get no blend, and the MAE is 2.93, against 1.50 with all rows at once.

**Tests.** `tests/unit/evaluation/test_look_ahead.py`, and the test above with its former 576 rows.
